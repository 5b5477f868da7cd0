package query

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// A group that lacks only a few producers is not withheld, and in a large fleet some are always missing. Yet one host's fading
// rate is a minimum, and a twentieth of the hosts are a drop of 5%. So before such a result raises or ends an alert, the rule is
// evaluated again as if the missing series had carried on. If that gives another outcome, the lack is its cause.

const (
	// confirmWithin bounds the wait for that. The outcome then stands as it is, since a busy cluster must still page.
	confirmWithin = 10 * time.Second
	// confirmPause is how long a rule is then hurried, so that it neither falls behind nor holds up the others.
	confirmPause = 60_000
	// confirmQuickly is the most that a hurried rule may take. If one takes longer from summaries, none is confirmed during such a pause.
	confirmQuickly = 500 * time.Millisecond
)

// An Alert is one that a rule has.
type Alert struct {
	Series labels.Labels
	// Steady says that being true changes nothing: it is firing, or has begun to wait and cannot fire yet.
	Steady bool
	// RaisedPartial says that it was found true in a withheld group, and so may end there too.
	RaisedPartial bool
}

// confirm leaves undecided the changes to a rule's alerts that missing samples explain.
func (a *attempt) confirm(ctx context.Context) error {
	if !a.req.Confirm || a.alerting.MinCoverage == 0 || a.evidence.Missing == 0 || a.grid.Len() == 0 {
		return nil
	}
	hurried, summarized := a.req.Hurried || a.now < a.query.confirmFrom.Load(), a.answer.Certificate.Source == certificate.Summary
	within := confirmWithin
	if hurried && (a.rawTook > confirmQuickly/2 || a.now < a.hurriedFrom.Load()) {
		return nil
	} else if hurried && !summarized { // It has just read all its raw samples, so that tells how long it takes to do so again.
		hurried, within = false, confirmQuickly
	}
	// again evaluates the rule with some samples made up. ok is false if that could not be done.
	again := func(fill filler) (_ promql.Vector, exact, ok bool, _ error) {
		if a.req.Source == certificate.Summary {
			return nil, false, false, refusal.New(refusal.Unplanned, "only raw samples can show whether the missing producers explain the outcome")
		}
		soon, cancel := context.WithTimeout(ctx, within)
		defer cancel()
		began := time.Now()
		results, over, err := a.resultsIfWhole(soon, fill, hurried)
		if soon.Err() != nil && ctx.Err() == nil && within == confirmWithin {
			a.query.confirmFrom.Store(a.Now() + confirmPause)
		}
		if hurried && time.Since(began) > confirmQuickly {
			a.hurriedFrom.Store(a.Now() + confirmPause)
		}
		return results, over, err == nil && ctx.Err() == nil, ctx.Err()
	}
	results, fill := samplesOf(a.answer.Value), a.newFilling
	raising, ending := a.changes(results)
	if len(raising)+len(ending) == 0 {
		return nil
	}
	if e := a.endings(); len(e.at) > 0 { // Nothing is in doubt about those, so each change is decided as it would be with their markers.
		marked, exact, ok, err := again(func(_ parser.Expr, reads batch.Span) *filling { return e.addTo(emptyFilling(reads)) })
		if err != nil {
			return err
		} else if ok && exact {
			results = slices.Concat(except(results, raising), except(marked, except(marked, slices.Concat(raising, ending))))
			a.answer.Value = valueOf(results, a.grid)
			raising, ending = a.changes(results)
			fill = func(expr parser.Expr, reads batch.Span) *filling { return e.addTo(a.newFilling(expr, reads)) }
		}
	}
	if a.req.Beside {
		return nil
	} else if raising, ending = a.swayable(raising, ending); len(raising)+len(ending) == 0 {
		return nil
	}
	whole, over, ok, err := again(fill)
	if !ok {
		return err
	}
	unfounded := except(raising, whole)
	if over && len(unfounded) > 0 { // They are all back, and their samples bear that out. So no page is being held back.
		a.answer.Value = valueOf(except(results, unfounded), a.grid)
	} else {
		unfounded = a.estimate(unfounded)
	}
	a.answer.leaveUndecided(slices.Concat(unfounded, except(ending, except(ending, whole))))
	if a.answer.Assessment.Missing.Count == 0 && len(a.answer.Undecided) > 0 {
		a.answer.Assessment.Missing = a.coverageRule().Sway(&a.query.selectorState.coverage, a.excused(), a.grid).Missing
	}
	return nil
}

// estimate has results weighed like those of a withheld group, if they may then page, and returns the others. A mean or a ratio
// over the hosts that are left would otherwise wait longer for one missing host than for many.
func (a *attempt) estimate(results promql.Vector) (others promql.Vector) {
	if len(results) == 0 {
		return nil
	}
	lacking, assessment := a.coverageRule().Judge(&a.query.selectorState.coverage, a.excused(), 1, a.grid, nil)
	if len(a.answer.Withheld) > 0 { // That one allows for holes too.
		assessment = a.answer.Assessment
	}
	if assessment.True != coverage.Estimated && assessment.Present == nil {
		return results
	}
	a.answer.Assessment = assessment
	index, entered := coverage.NewIndex(lacking), map[outcome]bool{}
	return slices.DeleteFunc(results, func(s promql.Sample) (withheld bool) {
		index.Covering(s.Metric, func(w coverage.Withheld) {
			if s.T < w.From || s.T > w.To {
				return
			}
			withheld, w.From, w.To = true, s.T, s.T
			if group := (outcome{s.T, labels.New(w.Pattern...).String()}); !entered[group] {
				a.answer.Withheld, entered[group] = append(a.answer.Withheld, w), true
			}
		})
		return withheld
	})
}

// changes returns the results that would begin an alert or fire it, and those for lack of which one would end.
func (a *attempt) changes(results promql.Vector) (raising, ending promql.Vector) {
	alerts, at := map[string]Alert{}, map[int64]promql.Vector{}
	for _, alert := range a.req.Alerts {
		alerts[string(alert.Series.Bytes(nil))] = alert
	}
	for _, s := range results {
		at[s.T] = append(at[s.T], s)
	}
	for i := range a.grid.Len() {
		step, there := a.grid.At(i), map[string]bool{}
		for _, s := range at[step] {
			key := outcomeOf(s).series
			if !alerts[key].Steady {
				raising, alerts[key] = append(raising, s), Alert{Series: s.Metric}
			}
			there[key] = true
		}
		for key, alert := range alerts {
			if !there[key] {
				ending, alerts[key] = append(ending, promql.Sample{Metric: alert.Series, T: step}), Alert{Series: alert.Series}
			}
		}
	}
	return raising, ending
}

// swayable keeps the changes that missing producers could account for. Those in a withheld group have been assessed already.
func (a *attempt) swayable(raising, ending promql.Vector) (_, _ promql.Vector) {
	withheld := coverage.NewIndex(a.answer.Withheld)
	isWithheld := func(s promql.Sample) bool { return within(hiddenSpans(nil, withheld, s.Metric), s.T) }
	mayEnd := map[string]bool{}
	for _, alert := range a.req.Alerts {
		if alert.RaisedPartial {
			mayEnd[string(alert.Series.Bytes(nil))] = true
		}
	}
	raising = slices.DeleteFunc(raising, isWithheld)
	ending = slices.DeleteFunc(ending, func(s promql.Sample) bool { return isWithheld(s) && !mayEnd[outcomeOf(s).series] })
	rule := a.coverageRule()
	if len(raising)+len(ending) == 0 || rule == nil {
		return nil, nil
	}
	sway := rule.Sway(&a.query.selectorState.coverage, a.excused(), a.grid)
	if !sway.Raises {
		raising = nil
	}
	if !sway.Ends {
		ending = nil
	}
	if len(raising)+len(ending) == 0 {
		return nil, nil
	}
	lacking := coverage.NewIndex(rule.Lacking(&a.query.selectorState.coverage, a.excused(), a.grid))
	isWhole := func(s promql.Sample) bool { return hiddenSpans(nil, lacking, s.Metric) == nil }
	return slices.DeleteFunc(raising, isWhole), slices.DeleteFunc(ending, isWhole)
}

// A filler says which samples are to be made up, of those that an expression reads.
type filler func(expr parser.Expr, reads batch.Span) *filling

// resultsIfWhole returns the results that there would be if the missing series had carried on, and whether those are
// all back and the results exact.
func (a *attempt) resultsIfWhole(ctx context.Context, fill filler, hurried bool) (_ promql.Vector, over bool, _ error) {
	expr, err := engine.Resolve(a.query.expr, a.req.Grid)
	if err != nil {
		return nil, false, err
	}
	from, to := engine.Span(expr, a.grid, a.req.Lookback)
	reads := batch.Span{From: from - 1, To: min(to, a.evidence.Watermark)}
	f := fill(expr, reads)
	if err := a.metered.Meter.Admit(ctx, f.cost()); err != nil {
		return nil, false, err
	}
	holding := a.holding(f)
	few := exact.WithClaim(ctx, a.claim(f.cost()/int64(max(1, len(holding)))))
	if err := f.read(few, a.rawAtCut(holding), a.cfg.ProducerLabel); err != nil {
		return nil, false, err
	}
	summarized, rough, err := promql.Vector(nil), false, errNoExchange
	if a.answer.Certificate.Source == certificate.Summary {
		summarized, rough, err = a.summarizeFilled(few, expr, f)
	}
	if (err != nil || rough) && !hurried {
		if whole, err := a.evaluateFilled(ctx, expr, reads, f); err == nil {
			return whole, !f.ongoing, nil
		}
	}
	return summarized, !f.ongoing && !rough, err
}

// holding returns the sources that have the producers of a filling.
func (a *attempt) holding(f *filling) sources {
	has := map[shard.Reader]bool{}
	for id := range f.producers {
		has[a.shards[batch.ShardOf(id, len(a.shards))]] = true
	}
	return slices.DeleteFunc(a.sources(f.reads), func(s source) bool { return !has[s.Reader] })
}

// evaluateFilled evaluates an expression on all the raw samples that it reads, and the made-up ones.
func (a *attempt) evaluateFilled(ctx context.Context, expr parser.Expr, reads batch.Span, f *filling) (promql.Vector, error) {
	sources := a.sources(reads)
	a.refine(sources, expr)
	if err := a.metered.Meter.Admit(ctx, sources.cost()); err != nil {
		return nil, err
	}
	ctx = exact.WithClaim(ctx, a.claim(sources.cost()/int64(max(1, len(sources)))))
	value, _, err := a.evaluateOn(ctx, expr, sources, f)
	return samplesOf(value), err
}
