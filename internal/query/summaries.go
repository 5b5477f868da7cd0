package query

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/fill"
	"vouch/internal/query/forms"
	"vouch/internal/query/results"
	"vouch/internal/query/spread"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/refusal"
)

// fromSummaries answers, or returns the check that failed. Being too large for one query is such a failure, unless only summaries
// will do: raw samples take less where most groups are short-lived, and other servers do a part of their work.
func (a *attempt) fromSummaries(ctx context.Context) (failure *refusal.Error, err error) {
	held := a.metered.Meter.Held()
	failure, err = a.tryVariants(ctx)
	if !errors.Is(err, meter.ErrLimit) || a.req.Source == certificate.Summary {
		return failure, err
	}
	a.dropReply()
	for i := 0; a.scratch != nil && i < len(a.scratch.responses); i++ {
		a.scratch.responses[i].Reset()
	}
	a.metered.Meter.RefundTo(held)
	return refusal.New(refusal.Overloaded, "%v", err), nil
}

func (a *attempt) tryVariants(ctx context.Context) (failure *refusal.Error, err error) {
	if l := a.req.loaded; l != nil && errors.Is(l.err, meter.ErrLimit) {
		a.variant = l.held.variant
		return nil, l.err
	}
	if q := a.query; q.Split == nil && a.req.Source == certificate.Summary && slices.ContainsFunc(parser.ExtractSelectors(q.Expr), meter.MayBeSlow) {
		// Finding its producers could take the whole budget, and would not change the refusal.
		a.evidence = certificate.Evidence{Source: certificate.Summary, Unplannable: q.Unplannable}
		checks, failure := a.evidence.Verify(nil)
		a.answer.Certificate.Checks = checks[:1]
		return failure, nil
	}
	variants := a.query.ToTry(make([]*forms.Variant, 0, 4), a.plan, a.req.accepted())
	for i := 0; i < len(variants); i++ {
		a.variant = variants[i]
		if failure, err = a.try(ctx); failure == nil {
			break
		}
		a.dropReply()
		if failure.Reason == refusal.Accuracy {
			a.inaccurate = append(a.inaccurate, a.variant)
		}
		if i < len(variants)-1 {
			continue
		}
		if w := a.variantToHold(variants); w != nil {
			variants = append(variants, w)
		}
	}
	return failure, err
}

// try is fromSummaries in one variant.
func (a *attempt) try(ctx context.Context) (failure *refusal.Error, err error) {
	var m *resultsCache
	if a.variant != nil { // Before the cut is fixed, so that a results cache's cuts only move forward.
		m = a.resultsCache(a.variant)
		if a.isPanel(m) {
			a.takeChair(ctx, a.claimOf(m))
		}
		if l := a.loadToAwait(m); l != nil {
			return nil, l
		}
		if m, err = a.lock(ctx, m); err != nil {
			return nil, err
		}
	}
	a.held, a.locked = nil, m
	if l := a.req.loaded; l != nil && l.held.variant == a.variant {
		a.held = l.held
	}
	defer a.endTurn()
	entered := false
	if m != nil {
		defer func() {
			if value := recover(); value != nil { // It may have left the points half changed.
				err = spread.NewBug(value)
				a.empty(a.locked)
			}
			a.locked.unlock(entered && a.othersWouldFail(failure, err))
		}()
	}
	if l := a.loadToAwait(m); l != nil { // The viewer before it has started one.
		return nil, l
	}
	if err := a.enter(ctx, m); err != nil {
		return nil, err
	}
	entered = true
	defer a.pass.Leave()
	a.answer.Warnings = nil
	a.answer.Infos = nil
	a.withheld = nil
	if err := a.look(ctx, certificate.Summary); err != nil {
		return nil, err
	}
	if a.isTooEarly() {
		a.certify() // It says who is waited for.
		return nil, errTooEarly
	}
	if a.completeness.Unsummarized {
		m = nil // A producer that is not waited for can change these points, and that is no revision.
	}
	if err := a.inspect(ctx, m); err != nil {
		return nil, err
	}
	a.evidence.Delivery = certificate.Delivery{Pending: true, Requested: certificate.Run{First: a.req.Grid.Start, Last: a.req.Grid.End}, Every: a.req.Grid.Step, LeftOut: certificate.NoSteps}
	_, failure = a.evidence.Verify(make([]certificate.Check, 0, certificate.Checks))
	if failure == nil {
		if err := a.answerFrom(ctx, m); err != nil && err != fill.ErrCheck {
			a.certify() // The cut lets a client see the same error again.
			return nil, err
		}
		a.evidence.Delivery.Pending = false
	}
	failure = a.certify()
	if failure != nil && a.evidence.Blank {
		return nil, failure // The raw store lacks the same producers.
	} else if failure == nil && m != nil && a.held == nil {
		a.noteRecurrence(m)
	}
	return failure, nil
}

// othersWouldFail reports whether the viewers that wait for the attempt's lock would take long to fail as it has. Otherwise the
// next tries for them all. Without the results cache, each would load the whole graph.
func (a *attempt) othersWouldFail(failure *refusal.Error, err error) bool {
	if failure != nil { // The points of a sketch that is too coarse are in the cache all the same.
		return failure.Reason != refusal.Accuracy && slices.ContainsFunc(a.evidence.Parts, func(p certificate.Part) bool { return p.Read })
	}
	refused, _ := errors.AsType[*refusal.Error](err)
	hadNoTurn := refused != nil && refused.Reason == refusal.Overloaded && !refused.Final
	_, isLoading := errors.AsType[*load](err)
	mayGoBetter := hadNoTurn || isLoading || errors.Is(err, context.Canceled)
	return err != nil && !a.evidence.Blank && !mayGoBetter
}

func (a *attempt) answerFrom(ctx context.Context, m *resultsCache) error {
	if a.grid.Len() == 0 {
		results.NoteValued(&a.evidence.Delivery, a.grid, a.grid)
		a.deliver(promql.Matrix{})
		return nil
	}
	if err := a.judgeValues(ctx); err != nil {
		return err
	}
	if a.valued().Len() == 0 {
		results.NoteValued(&a.evidence.Delivery, a.grid, a.valued())
		a.finish(a.noValue())
		return nil
	} else if m != nil {
		return a.refresh(ctx, m)
	}
	exchanges, err := a.exchanges(ctx)
	if err != nil {
		return err
	}
	r, err := a.evaluate(ctx, false, exchanges)
	if err == nil {
		a.annotate(r.Annotations)
		a.evidence.Bound = results.Widest(r.Bounds, a.req.ErrorKind)
		results.NoteValued(&a.evidence.Delivery, a.grid, a.fresh)
		a.finish(r.Value)
	}
	return err
}

func (a *cutState) noValue() parser.Value {
	if a.grid.Step == 0 && a.query.Expr.Type() != parser.ValueTypeMatrix {
		return promql.Vector{}
	}
	return promql.Matrix{}
}

// evaluate fills the placeholders from the read responses, and runs the rest of the query on the fresh steps.
// It makes the exchanges, which are by the placeholders' names.
func (a *attempt) evaluate(ctx context.Context, forCache bool, exchanges map[string]fill.Exchange) (r results.Result, err error) {
	split := a.variant.Split
	g := a.fresh
	var sketch *fill.Value
	var histogramBytes int64
	in := make(map[string]promql.Matrix, len(split.Placeholders))
	for first, end := 0, 1; first < len(split.Placeholders); first, end = end, end+1 {
		for end < len(split.Placeholders) && split.Placeholders[end].Sibling {
			end++
		}
		job := fill.Job{Placeholder: split.Placeholders[first], Grid: a.scratch.requests[first].Grid, Responses: a.scratch.responses[first:end],
			Lists: a.query.Lists, Merger: &a.scratch.merger, Evidence: &a.evidence, Part: &a.evidence.Parts[first]}
		job.Exchange = exchanges[job.Placeholder.Name]
		f, err := job.Run(&a.metered)
		if err != nil {
			return r, err
		}
		in[f.Name] = f.Series
		histogramBytes += f.HistogramBytes
		a.evidence.Delivery.Unmerged += job.Placeholder.Grid(g).Len() - f.Steps
		if f.Bounds != nil {
			sketch = &f
		}
	}
	a.metered.Meter.Refund(histogramBytes) // The engine charges for them again.
	r.Value, r.Annotations, err = a.variant.Evaluate(ctx, g, in)
	if err == nil && forCache && len(r.Annotations) > 0 && len(r.Annotations) <= maxAnnotations {
		r.ByStep, err = results.AnnotationsByStep(g, r.Annotations, func(step engine.Grid) (annotations.Annotations, error) {
			_, own, err := engine.Eval(ctx, split.Expr, step, engine.Input{Placeholders: in})
			return own, err
		})
	}
	if err == nil {
		err = a.chargeReply(r.Value)
	}
	if err != nil || sketch == nil {
		return r, err
	}
	// The planner allows a sketch only under operators that keep the order of values, so the ends
	// of its intervals give the ends of the answer's.
	r.Bounds = sketch.Bounds
	for _, end := range []promql.Matrix{sketch.Lows, sketch.Highs} {
		in[sketch.Name] = end
		value, _, err := a.variant.Evaluate(ctx, g, in)
		if err != nil {
			return r, err
		}
		results.Widen(r.Bounds, g, engine.ToMatrix(r.Value), engine.ToMatrix(value), split.Boolean)
	}
	return r, nil
}
