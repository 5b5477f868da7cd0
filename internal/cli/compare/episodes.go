package compare

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/verify"
	"vouch/internal/ruler/rule"
)

// An Episode is a time for which an alert would have fired on either side.
type Episode struct {
	Series     string   `json:"series"`
	Verdict    Verdict  `json:"verdict"`
	Prometheus []Firing `json:"prometheus"`
	Vouch      []Firing `json:"vouch"`
}

// A Firing is the steps from one through another.
type Firing struct {
	From model.Time `json:"from"`
	To   model.Time `json:"to"`
}

// A condition is the steps at which a rule's expression gives one series.
type condition struct {
	inPrometheus []model.Time
	differing    []model.Time // Vouch has the opposite
	withheld     []model.Time // likewise, but it has said why
}

// flips reports whether only one side has a result. An alert's value does not decide whether it fires.
func flips(p point) bool { return p.Exact == verify.Missing || p.Summary == verify.Missing }

func (c *Comparison) alert(ctx context.Context, it *Item, r rule.Spec, interval time.Duration) error {
	conditions := map[string]*condition{}
	of := func(series model.Metric) *condition {
		series = series.Clone()
		delete(series, model.MetricNameLabel)
		name := series.String()
		conditions[name] = cmp.Or(conditions[name], &condition{})
		return conditions[name]
	}
	whole := gridTo(c.End, c.RuleRange+time.Duration(r.For)*time.Millisecond, interval)
	for piece := range whole.pieces {
		o, err := c.measure(ctx, r.Expr, piece, flips)
		if err != nil {
			return err
		}
		it.take(o)
		for _, s := range o.prometheus {
			k := of(s.Metric)
			for _, p := range s.Values {
				k.inPrometheus = append(k.inPrometheus, p.Timestamp)
			}
			for _, p := range s.Histograms {
				k.inPrometheus = append(k.inPrometheus, p.Timestamp)
			}
		}
		for _, p := range o.differing {
			k := of(o.series[p.Series])
			k.differing = append(k.differing, p.Time)
		}
		for _, p := range o.excused {
			k := of(o.series[p.Series])
			k.withheld = append(k.withheld, p.Time)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(conditions)) {
		for _, e := range conditions[name].episodes(r, whole) {
			e.Series = name
			it.Episodes = append(it.Episodes, e)
			it.Verdict = worse(it.Verdict, e.Verdict)
		}
	}
	if it.Points == 0 && it.Compared {
		return c.inputs(ctx, it, r.Expr)
	}
	return nil
}

// inputs compares whether each side has anything for the selectors of an alert that is quiet on both. Without its samples, any alert is.
func (c *Comparison) inputs(ctx context.Context, it *Item, query string) error {
	expr, err := engine.Parse(query)
	if err != nil {
		return err
	}
	for _, matchers := range parser.ExtractSelectors(expr) {
		if ownseries.SeesBuiltin(matchers) {
			continue
		}
		present := fmt.Sprintf("group(%s)", engine.Print(&parser.VectorSelector{LabelMatchers: matchers}))
		if err := c.values(ctx, it, present, grid{start: c.End, end: c.End}); err != nil {
			return err
		}
	}
	return nil
}

// episodes replays both sides, and makes one episode of the firings that overlap.
func (k *condition) episodes(r rule.Spec, g grid) (all []Episode) {
	theirs := firings(k.inPrometheus, r, g)
	ours := firings(flipped(k.inPrometheus, slices.Concat(k.differing, k.withheld)), r, g)
	butForWithheld := firings(flipped(k.inPrometheus, k.differing), r, g)
	for len(theirs)+len(ours) > 0 {
		first := slices.MinFunc(slices.Concat(theirs[:min(1, len(theirs))], ours[:min(1, len(ours))]), func(a, b Firing) int { return cmp.Compare(a.From, b.From) })
		e, to := Episode{Verdict: Same, Prometheus: []Firing{}, Vouch: []Firing{}}, first.To
		takes := func(rest, taken *[]Firing) bool {
			if len(*rest) == 0 || (*rest)[0].From > to {
				return false
			}
			to = max(to, (*rest)[0].To)
			*taken, *rest = append(*taken, (*rest)[0]), (*rest)[1:]
			return true
		}
		for takes(&theirs, &e.Prometheus) || takes(&ours, &e.Vouch) {
		}
		if !slices.Equal(e.Prometheus, e.Vouch) {
			e.Verdict = Different
			apart := func(f Firing) bool { return f.To < first.From || f.From > to }
			if slices.Equal(e.Prometheus, slices.DeleteFunc(slices.Clone(butForWithheld), apart)) {
				e.Verdict = Withheld
			}
		}
		all = append(all, e)
	}
	return all
}

// flipped returns the steps that are in just one of two lists.
func flipped(steps, flips []model.Time) []model.Time {
	if len(flips) == 0 {
		return steps
	}
	has := map[model.Time]bool{}
	for _, t := range slices.Concat(steps, flips) {
		has[t] = !has[t]
	}
	maps.DeleteFunc(has, func(_ model.Time, is bool) bool { return !is })
	return slices.Sorted(maps.Keys(has))
}

// firings applies `for` and `keep_firing_for`, as Prometheus does, to the steps at which a condition is true.
func firings(steps []model.Time, r rule.Spec, g grid) (all []Firing) {
	step := model.Time(g.step.Milliseconds())
	kept := (model.Time(r.KeepFiringFor) + step - 1) / step * step // after the last true step
	var active, last model.Time
	for i, t := range slices.Sorted(slices.Values(steps)) {
		if i == 0 || t > last+step {
			active = t
		}
		last = t
		if n := len(all); n > 0 && t <= all[n-1].To+step {
			all[n-1].To = min(t+kept, g.end)
		} else if t-active >= model.Time(r.For) {
			all = append(all, Firing{t, min(t+kept, g.end)})
		}
	}
	return all
}
