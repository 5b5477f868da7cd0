package ruler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/template"

	"vouch/internal/certificate"
	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/decide"
	"vouch/internal/ruler/rule"
	"vouch/internal/sched/exact"
	"vouch/internal/wire/refusal"
)

const (
	// maxInstances is the limit of a group that sets none.
	maxInstances = 50_000
	// maxDecisionBytes bounds the memory that a rule's alerts take. maxCompressedDecision keeps a decision
	// within one record, beside its rule's earlier steps and other rules' decisions.
	maxDecisionBytes      = 64 << 20
	maxCompressedDecision = shardlog.MaxEntry - 3*maxRecordBytes
)

var (
	errNotYet     = errors.New("the step cannot be decided yet")
	errNeedsExact = errors.New("summaries cannot decide the step")
	errTooLarge   = errors.New("the labels and annotations of the rule's alerts are too large; aggregate further, or leave out the series with long labels")
)

// An evaluator turns certified answers into decisions.
type evaluator struct {
	engine         *query.Engine
	options        query.Options
	externalLabels *atomic.Pointer[map[string]string] // a reload changes them
	externalURL    *url.URL
}

func newEvaluator(cfg Config, external labels.Labels) evaluator {
	cfg.Options.Class = exact.Alert
	parsed, _ := url.Parse(cfg.ExternalURL) // The settings have been checked.
	e := evaluator{cfg.Engine, cfg.Options, new(atomic.Pointer[map[string]string]), parsed}
	e.externalLabels.Store(new(external.Map()))
	return e
}

// ask takes the first reading of a rule.
func (e *evaluator) ask(ctx context.Context, r *rule.Rule, g engine.Grid, source certificate.Source, maxStaleness time.Duration) (*query.Answer, error) {
	req := query.Request{Expr: r.Expr, Grid: g, Options: e.options, Quiet: true, Reading: reading.Reading{Kind: reading.Gone}}
	if e.takesOneReading(r) {
		req.Reading.Kind = reading.Saved
	}
	req.Source = source
	req.MaxStaleness = maxStaleness
	return e.engine.Query(ctx, req)
}

// stalenessBound returns an answer's bound on staleness if that is beyond the cluster's, and else 0.
func (e *evaluator) stalenessBound(answer *query.Answer) int64 {
	if bound := int64(answer.Certificate.MaxStaleness * 1000); bound > e.options.MaxStaleness.Milliseconds() {
		return bound
	}
	return 0
}

// decide evaluates the step that follows a rule's state. Its only errors are errNotYet and, if the
// source is Summary, errNeedsExact: whatever else goes wrong is a decision that all is unknown.
func (e *evaluator) decide(ctx context.Context, r *rule.Rule, s *alert.State, source certificate.Source) (alert.Decision, error) {
	began := time.Now()
	d := alert.Decision{Rule: r.ID, After: s.Last, Step: r.Next(s.Last)}
	answer, seen, err := e.see(ctx, r, s, engine.Grid{Start: d.Step, End: d.Step}, source)
	// An instant query that is too early is answered for an earlier time.
	early := err == nil && answer.Certificate.Watermark < certificate.Seconds(d.Step)
	var at observation
	if err == nil && !early {
		at, err = seen.observation(ctx, 0, s)
	}
	refused, isRefusal := errors.AsType[*refusal.Error](err)
	early = early || (isRefusal && refused.Reason == refusal.Stale)
	d.StalenessBound = e.stalenessBound(answer)
	switch {
	case early && d.StalenessBound != s.StalenessBound: // Every server must know that the wait is no stall.
		d.Step = d.After
		return d, nil
	case early, errors.Is(err, context.Canceled):
		return d, errNotYet
	case err == nil:
		err = e.observe(ctx, r, s, at, &d)
	case !isRefusal:
	case source == certificate.Summary && refused.Reason != refusal.Overloaded: // Summaries that are late are waited for.
		return d, errNeedsExact
	case !refused.Final: // The step can wait, and is caught up.
		return d, errNotYet
	}
	if err != nil {
		d.Refuse(err)
	}
	d.Took = time.Since(began).Microseconds()
	return d, nil
}

// observeAll fills in a decision from all the results, or fails.
func (e *evaluator) observeAll(ctx context.Context, r *rule.Rule, s *alert.State, at observation, d *alert.Decision) error {
	if limit := min(cmp.Or(max(r.Group.Limit, 0), maxInstances), maxInstances); len(at.True) > limit {
		return fmt.Errorf("the rule has %d results, and its limit is %d; aggregate further", len(at.True), limit)
	}
	seen, bytes := make(map[string]bool, len(at.True)), 0
	known := map[string]bool{}
	for i := 0; at.full && i < len(s.Alerts); i++ {
		known[s.Alerts[i].Key()] = true
	}
	d.HeldBack = holdsBackAPage(at.HeldBack, s) && (s.HeldBack || !at.recovering)
	for _, result := range at.True {
		instance := e.instance(ctx, r, s, result.Sample, d.Step, maxDecisionBytes/4/len(at.True))
		instance.Partial = result.Partial
		if at.full && !known[instance.Key()] {
			d.HeldBack = true
			continue
		}
		if bytes += instance.Size(); bytes > maxDecisionBytes {
			return errTooLarge
		}
		if seen[instance.Key()] {
			return fmt.Errorf("two results become the same alert, %s; keep a label that tells them apart", instance.Labels)
		}
		d.True, seen[instance.Key()] = append(d.True, instance), true
	}
	if d.Withheld = at.short || len(at.Unknown) > 0 || d.HeldBack; d.Withheld {
		for i := range s.Alerts {
			if a := &s.Alerts[i]; !seen[a.Key()] && at.Unknown.Has(a.Series) {
				d.Unknown = append(d.Unknown, a.Key())
			}
		}
		slices.Sort(d.Unknown)
		if at.missing != s.Missing {
			d.Missing = at.missing
		}
	}
	if d.Size() > maxCompressedDecision && len(statelog.EncodeQuickly(d)) > maxCompressedDecision {
		return errTooLarge
	}
	c := at.certificate
	if len(d.True)+len(s.Alerts) > 0 {
		d.Evidence = &alert.Evidence{Step: d.Step, Source: c.Source, Watermark: c.Watermark, Cut: c.Cut, AbsentCount: c.Producers.AbsentCount, StalenessBound: d.StalenessBound}
		for _, p := range c.Producers.Absent {
			d.Evidence.Absent = append(d.Evidence.Absent, p.ID)
		}
	}
	return nil
}

// holdsBackAPage reports whether any of some series has no alert that is firing already.
func holdsBackAPage(held []labels.Labels, s *alert.State) bool {
	var firing decide.Set
	for i := 0; len(held) > 0 && i < len(s.Alerts); i++ {
		if s.Alerts[i].FiredAt != 0 {
			firing.Add(s.Alerts[i].Series)
		}
	}
	return slices.ContainsFunc(held, func(series labels.Labels) bool { return !firing.Has(series) })
}

func vectorOf(answer *query.Answer) promql.Vector {
	if s, ok := answer.Value.(promql.Scalar); ok {
		return promql.Vector{{T: s.T, F: s.V}}
	}
	v, _ := answer.Value.(promql.Vector)
	return v
}

// variables are those that Prometheus gives a rule's templates.
const variables = "{{$labels := .Labels}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}{{$value := .Value}}"

// instance gives the annotations so many bytes together, since a template that lists the dead hosts for each of them must not fail its rule.
func (e *evaluator) instance(ctx context.Context, r *rule.Rule, s *alert.State, result promql.Sample, step int64, room int) alert.Instance {
	failed := false
	expand := func(text string) string {
		if !strings.Contains(text, "{{") {
			return text
		}
		data := template.AlertTemplateData(result.Metric.Map(), *e.externalLabels.Load(), e.externalURL.String(), result)
		rounds := rounds{ctx: ctx, left: leastRounds + room/bytesPerRound}
		expander := template.NewTemplateExpander(ctx, countRounds(variables+text), r.Name, data, model.Time(step), rounds.query(e), e.externalURL, nil)
		expander.Funcs(rounds.funcs())
		expander.Funcs(boundedTexts)
		text, err := expander.Expand()
		if rounds.left < 0 {
			failed, text = true, text+"…"
		}
		if err != nil {
			failed = true
			return fmt.Sprintf("<error expanding template: %s>", err)
		}
		return strings.ToValidUTF8(text, "\uFFFD") // As the record's JSON would, and the key must not change on the way.
	}
	names, notes := labels.NewBuilder(result.Metric).Del(model.MetricNameLabel), labels.NewScratchBuilder(r.Annotations.Len())
	r.Labels.Range(func(l labels.Label) { names.Set(l.Name, expand(l.Value)) })
	if failed { // A query in a template may be refused for a moment. Other labels would resolve the alert, and raise another.
		if i := slices.IndexFunc(s.Alerts, func(a alert.Alert) bool { return labels.Equal(a.Series, result.Metric) }); i >= 0 {
			names.Reset(s.Alerts[i].Labels)
		}
	}
	r.Annotations.Range(func(l labels.Label) {
		text := expand(l.Value)
		if most := len(l.Value) + room/r.Annotations.Len(); len(text) > most {
			text = strings.ToValidUTF8(text[:most], "") + "…"
		}
		notes.Add(l.Name, text)
	})
	return alert.Instance{
		Series: result.Metric, Labels: names.Set(labels.AlertName, r.Name).Labels(), Annotations: notes.Labels(),
		Value: strconv.FormatFloat(result.F, 'e', -1, 64),
	}
}

func (e *evaluator) templateQuery(ctx context.Context, expr string, at time.Time) (promql.Vector, error) {
	answer, err := e.engine.Query(ctx, query.Request{Expr: expr, Grid: engine.Grid{Start: at.UnixMilli(), End: at.UnixMilli()}, Options: e.options, Quiet: true})
	return vectorOf(answer), err
}

// review evaluates again the decided steps from a time on, as far as they are remembered.
func (e *evaluator) review(ctx context.Context, r *rule.Rule, s *alert.State, from int64) ([]alert.Correction, error) {
	g := engine.Grid{Start: r.Next(max(from-1, s.Since, s.Last-alert.RecheckFor)), End: s.Last, Step: r.Group.Interval}
	if g.Len() == 0 {
		return nil, nil
	}
	patient := *e
	patient.options.Class = exact.Person // The present comes first.
	answer, seen, err := patient.see(ctx, r, s, g, certificate.Auto)
	if err == nil && answer.Certificate.Watermark < certificate.Seconds(g.End) {
		return nil, errNotYet
	}
	var found []alert.Correction
	if err == nil {
		found, err = seen.corrections(ctx, s)
	}
	if refused, ok := errors.AsType[*refusal.Error](err); ok && !refused.Final && refused.Reason != refusal.Incomplete {
		return nil, err
	} else if err != nil {
		return nil, nil // There is no answer to compare with.
	}
	return found, nil
}

// corrections compares the sight with what was decided. The second reading, which takes raw samples, can only
// take a correction back. So it is left out for the steps at which the first agrees with the decision.
func (v *sight) corrections(ctx context.Context, s *alert.State) ([]alert.Correction, error) {
	results := engine.ToMatrix(v.gone.Value)
	unknown := slices.Concat(v.gone.Withheld, v.gone.Unknown, v.gone.Undecided)
	suspected := s.Review(v.rule, v.grid, results, unknown)
	if len(suspected) == 0 {
		return nil, nil
	}
	steps := engine.Grid{Start: v.grid.End, End: v.grid.Start, Step: v.grid.Step}
	for _, c := range suspected {
		steps.Start = min(steps.Start, c.From)
		steps.End = max(steps.End, c.To)
	}
	disputed, err := v.disputed(ctx, steps)
	return s.Review(v.rule, v.grid, results, append(unknown, disputed...)), err
}
