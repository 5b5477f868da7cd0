package query

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/batch"
	"vouch/internal/certificate"
	"vouch/internal/engine"
	"vouch/internal/partial"
	"vouch/internal/plan"
)

// errCheck means that the evidence now holds a reason not to use summaries.
var errCheck = errors.New("a check failed")

// fromSummaries answers, or returns the check that failed.
func (a *attempt) fromSummaries(ctx context.Context) (failure *certificate.Refusal, err error) {
	for _, a.way = range a.ways(make([]*way, 0, 4)) {
		if failure, err = a.try(ctx); failure == nil {
			break
		} else if failure.Reason == certificate.Accuracy {
			a.inaccurate = append(a.inaccurate, a.way)
		}
	}
	return failure, err
}

// try is fromSummaries in one way.
func (a *attempt) try(ctx context.Context) (failure *certificate.Refusal, err error) {
	m := a.memo()
	if m != nil {
		m.mu.Lock() // Before the cut is fixed, so that a memo's cuts only move forward.
		defer m.mu.Unlock()
	}
	for range attempts {
		a.answer.Warnings, a.answer.Infos, a.withheld = nil, nil, nil
		if err := a.look(ctx); err != nil {
			return nil, err
		}
		a.inspect(ctx)
		if _, failure = a.evidence.Verify(make([]certificate.Check, 0, 7)); failure == nil {
			if err := a.answerFrom(ctx, m); err != nil && err != errCheck {
				a.certify(certificate.Summary) // The cut lets a client see the same error again.
				return nil, err
			}
		}
		if failure = a.certify(certificate.Summary); failure == nil {
			return nil, nil
		} else if a.evidence.Blank {
			return nil, failure // The raw store lacks the same producers.
		} else if failure.Reason != certificate.Unavailable {
			break
		}
		time.Sleep(retryPause)
	}
	return failure, nil
}

func (a *attempt) answerFrom(ctx context.Context, m *memo) error {
	if a.grid.Len() == 0 {
		a.deliver(promql.Matrix{})
		return nil
	}
	if m != nil {
		return a.refresh(ctx, m)
	}
	r, err := a.evaluate(ctx, a.grid)
	if err == nil {
		a.annotate(r.notes)
		a.bound(r.bounds)
		a.finish(r.value)
	}
	return err
}

// inspect chooses a slice for each hole, and gathers the shards' evidence on it.
func (a *attempt) inspect(ctx context.Context) {
	e := &a.evidence
	if e.Unplannable = a.query.unplannable; !a.usualLookback() {
		e.Unplannable = errors.New("it sets its own lookback_delta")
	}
	if e.Unplannable != nil {
		return
	}
	// A cut fixes the watermark too, so that the same request gives the same answer from either source.
	if a.grid.Step == 0 && (a.req.Cut == "" || a.req.Source == certificate.Summary) {
		a.alignInstant()
	}
	if l := a.query.lists; l != nil {
		a.listsFallShort = a.unlisted(ctx)
		e.Unlisted = a.listsFallShort && l.all.has(a.way)
	}
	holes := a.way.Holes
	a.entries, e.Parts = make([]plan.Entry, len(holes)), make([]certificate.Part, len(holes))
	var notes []partial.Note
	for i, h := range holes {
		g, entries := h.Grid(a.grid), a.plan.Lookup(h.Part)
		e.Parts[i] = certificate.Part{Defined: a.plan.Defines(h.Part), Bound: len(entries) > 0}
		for _, entry := range entries {
			if step := entry.Def.Step; g.Start%step != 0 || g.Step%step != 0 {
				continue
			}
			p := certificate.Part{Defined: true, Bound: true, OnGrid: true, First: g.Start, Last: g.End, From: batch.Never, Stable: -batch.Never}
			for j, s := range a.shards {
				notes = s.Inspect(entry.ID, g, a.cut.positions[j], &p, notes)
			}
			if a.entries[i], e.Parts[i] = entry, p; !p.Dropped && p.From <= p.First {
				break
			}
		}
	}
	for _, n := range notes {
		if n == partial.Unusual {
			e.Inexact = "the engine has remarks on some producer's samples"
		} else {
			a.answer.Infos = append(a.answer.Infos, a.placed(string(n)))
		}
	}
}

// placed ends a note on a metric with the place where the query takes its rate, as the engine does.
func (a *attempt) placed(note string) string {
	parser.Inspect(a.query.expr, func(n parser.Node, _ []parser.Node) error {
		if c, ok := n.(*parser.Call); ok && (c.Func.Name == "rate" || c.Func.Name == "increase") {
			for _, matchers := range parser.ExtractSelectors(c) {
				if strings.HasSuffix(note, `"`+engine.MetricName(matchers)+`"`) {
					note += " (" + c.Args[0].PositionRange().StartPosInput(a.req.Expr, 0) + ")"
				}
			}
		}
		return nil
	})
	return note
}

// alignInstant holds the watermark back to the newest complete step, if the time asked for lies
// between that and the next. The answer then says that it is for that step.
func (a *attempt) alignInstant() {
	t, step := a.grid.End, int64(1)
	for _, h := range a.way.Holes {
		entries := a.plan.Lookup(h.Part)
		if h.Nested() || len(entries) == 0 {
			continue
		}
		on := max(0, slices.IndexFunc(entries, func(e plan.Entry) bool { return t%e.Def.Step == 0 }))
		step = step / gcd(step, entries[on].Def.Step) * entries[on].Def.Step
	}
	if newest := partial.Floor(a.evidence.Watermark, step); t > newest {
		a.setWatermark(newest)
	}
}

func (a *attempt) offGrid() bool {
	return slices.ContainsFunc(a.evidence.Parts, func(p certificate.Part) bool { return p.Bound && !p.OnGrid })
}

// evaluate fills the holes from the shards' summaries, and runs the rest of the query on them.
func (a *attempt) evaluate(ctx context.Context, g engine.Grid) (r result, err error) {
	split := a.way.Split
	// Take all the rows first. They do not change, so the work on them races no revision.
	gathered := make([]*rows, 0, len(split.Holes))
	for i, h := range split.Holes {
		if !h.Sibling {
			r := newRows(i, h.Grid(g))
			defer r.release()
			gathered = append(gathered, r)
		}
		a.gather(gathered[len(gathered)-1])
	}
	var sketch *filling
	in := engine.Input{Holes: make(map[string]promql.Matrix, len(split.Holes))}
	for _, rows := range gathered {
		f, err := a.fill(rows)
		if err != nil {
			return r, err
		}
		if in.Holes[f.name] = f.values; f.bounds != nil {
			sketch = &f
		}
	}
	if r.value, r.notes, err = engine.Eval(ctx, split.Expr, g, in); err != nil || sketch == nil {
		return r, err
	}
	// The planner allows a sketch only under operators that keep the order of values, so the ends
	// of its intervals give the ends of the answer's.
	r.bounds = sketch.bounds
	for _, end := range []promql.Matrix{sketch.lows, sketch.highs} {
		in.Holes[sketch.name] = end
		value, _, err := engine.Eval(ctx, split.Expr, g, in)
		if err != nil {
			return r, err
		}
		widen(r.bounds, g, engine.ToMatrix(r.value), engine.ToMatrix(value), split.Boolean)
	}
	return r, nil
}
