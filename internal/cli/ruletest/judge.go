package ruletest

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/refusal"
)

const (
	unknown = "unknown"
	// onMissing is for the usual surprise in a test that was written for Prometheus.
	onMissing = "A host whose input stops or skips is missing. Give it more values, end them with `stale`, or write `exp_state: unknown`."
)

// judge takes the states of all the rules of its name. It returns "" if they are as expected.
func (c *alertCase) judge(states map[*rule.Rule]*alert.State) (failure string) {
	var want, got []string
	for _, a := range c.Alerts {
		named := labels.NewBuilder(labels.FromMap(a.Labels)).Set(labels.AlertName, c.Alertname).Labels()
		want = append(want, describeAlert(named, labels.FromMap(a.Annotations)))
	}
	rank, refused, missing := len(alert.RuleStates)-1, "", ""
	for r, s := range states {
		rank = min(rank, s.Rank(s.Unknown(r, s.Last)))
		refused = cmp.Or(refused, s.Refused)
		if s.Withheld {
			missing = fmt.Sprintf("\n  The rule is unknown, for lack of %s. %s", cmp.Or(s.Missing, `the producer "", which has all series without a host`), onMissing)
		}
		for _, a := range s.Alerts {
			if a.FiredAt != 0 {
				got = append(got, describeAlert(a.Labels, a.Annotations))
			}
		}
	}
	slices.Sort(want)
	slices.Sort(got)
	switch state := alert.RuleStates[rank]; {
	case refused != "" && c.State != unknown:
		return "the rule fails: " + refused
	case !slices.Equal(want, got):
		return difference("firing alerts", want, got) + missing
	case c.State != "" && c.State != state:
		return fmt.Sprintf("the rule is %s, and not %s%s", state, c.State, missing)
	}
	return ""
}

func describeAlert(named, annotations labels.Labels) string {
	if annotations = annotations.WithoutEmpty(); annotations.IsEmpty() {
		return named.String()
	}
	return fmt.Sprintf("%s with %s", named, annotations)
}

func difference(what string, want, got []string) string {
	list := func(all []string) string { return cmp.Or(strings.Join(all, "\n              "), "none") }
	return fmt.Sprintf("other %s than expected\n  expected:   %s\n  got:        %s", what, list(want), list(got))
}

// judge takes the engine's reply. It returns "" if that is as expected.
func (c *queryCase) judge(answer *query.Answer, err error) (failure string) {
	want, mistake := c.expected()
	refused, _ := errors.AsType[*refusal.Error](err)
	isAllWithheld := refused != nil && refused.Reason == refusal.Incomplete
	isUnknown := isAllWithheld || (err == nil && len(answer.Withheld) > 0)
	var got promql.Vector
	switch {
	case mistake != nil:
		return "exp_samples: " + mistake.Error()
	case err != nil && !isUnknown:
		return "the expression fails: " + err.Error()
	case err != nil && c.State != unknown:
		return fmt.Sprintf("the answer is refused: %v\n  %s", err, onMissing)
	case !isUnknown && c.State == unknown:
		return "nothing is withheld, so the answer is not unknown"
	case err == nil:
		switch v := answer.Value.(type) {
		case promql.Vector:
			got = slices.Clone(v)
		case promql.Scalar:
			got = promql.Vector{{F: v.V}}
		default:
			return fmt.Sprintf("the expression gives a %s, and only a vector or a scalar can be compared", v.Type())
		}
	}
	byLabels := func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) }
	slices.SortFunc(want, byLabels)
	slices.SortFunc(got, byLabels)
	if slices.EqualFunc(want, got, sameSample) {
		return ""
	}
	failure = difference("samples", describeSamples(want), describeSamples(got))
	if isUnknown {
		failure += "\n  Some results are withheld. " + onMissing
	}
	return failure
}

func (c *queryCase) expected() (all promql.Vector, _ error) {
	for _, s := range c.Samples {
		name, err := seriesParser.ParseMetric(cmp.Or(s.Labels, "{}"))
		if err != nil {
			return nil, fmt.Errorf("the labels %q: %w", s.Labels, err)
		}
		sample := promql.Sample{Metric: name.WithoutEmpty(), F: s.Value}
		if s.Histogram != "" {
			_, values, err := seriesParser.ParseSeriesDesc("{} " + s.Histogram)
			if err != nil || len(values) != 1 || values[0].Histogram == nil {
				return nil, errors.Join(fmt.Errorf("%q is not one histogram", s.Histogram), err)
			}
			sample.H = values[0].Histogram
		}
		all = append(all, sample)
	}
	return all, nil
}

func sameSample(a, b promql.Sample) bool {
	if a.H != nil || b.H != nil {
		return describeSample(a) == describeSample(b)
	}
	return labels.Equal(a.Metric, b.Metric) && closeTo(a.F, b.F)
}

// closeTo allows for the last digits, since Vouch rounds a sum once, and Prometheus at each term.
func closeTo(a, b float64) bool {
	const lastDigits = 1e-14
	areNaN := math.IsNaN(a) && math.IsNaN(b)
	return a == b || areNaN || math.Abs(a-b) <= lastDigits*min(math.Abs(a), math.Abs(b))
}

func describeSample(s promql.Sample) string {
	if s.H == nil {
		return fmt.Sprint(s.Metric, " ", s.F)
	}
	h := s.H.Copy().Compact(0)
	h.CounterResetHint = histogram.UnknownCounterReset
	return fmt.Sprint(s.Metric, " ", h.TestExpression())
}

func describeSamples(all promql.Vector) (lines []string) {
	for _, s := range all {
		lines = append(lines, describeSample(s))
	}
	return lines
}
