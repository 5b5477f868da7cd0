package query

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/query/coverage"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/query/spread"
	"vouch/internal/roster/rosterview"
)

// stepsOf returns a request for the steps of one rule, as a client with some options reads them.
func stepsOf(r *rulebook.Rule, g engine.Grid, options Options, take func(context.Context, *attempt) error) Request {
	req := Request{Expr: r.Expr, Grid: g, Options: options, Quiet: true, rule: r, takeView: take}
	req.Source = certificate.Auto
	return req
}

// Advance evaluates a rule's newest complete step, so that no client has to, and returns that. It fails if the rule does.
func (e *Engine) Advance(ctx context.Context, r *rulebook.Rule, options Options) (step int64, _ error) {
	_, err := e.answer(ctx, stepsOf(r, engine.Grid{Start: e.Now(), End: e.Now()}, options, func(_ context.Context, a *attempt) error {
		step = partial.Floor(min(a.grid.End, r.Recorded(a.cut.Taken, a.evidence.Watermark)), r.Interval)
		return a.view.Failure()
	}))
	return step, err
}

// Record evaluates some steps of a rule for pinning, whether or not they are pinned already. Their usual min_coverage is that of the options.
func (e *Engine) Record(ctx context.Context, r *rulebook.Rule, g engine.Grid, options Options) (*pinned.Contents, error) {
	c := &pinned.Contents{Least: options.MinCoverage}
	req := stepsOf(r, g, options, func(ctx context.Context, a *attempt) error { return a.record(ctx, c) })
	req.pins = true
	answer, err := e.Query(ctx, req)
	switch {
	case err != nil:
		return nil, err
	case answer.BeyondRetention:
		return nil, errors.New("the retention has overtaken the steps")
	case answer.Certificate.Watermark < certificate.Seconds(g.End):
		return nil, fmt.Errorf("the step at %s is not complete yet", timeText(g.End))
	}
	c.Required = answer.Certificate.Producers.Required
	return c, nil
}

// record notes the values of the steps, what would be withheld, and who is absent at which.
func (a *attempt) record(ctx context.Context, c *pinned.Contents) error {
	value, _, err := a.view.Evaluate(ctx, a.query.Expr, a.grid, engine.Input{Raw: spread.Union{}, MaxSamples: maxExactSamples})
	if err != nil {
		return err
	}
	strict, err := a.openView(ctx, a.query.Expr, recording.Lens{MinCoverage: 1})
	if err != nil {
		return err
	}
	withheld := func(v *recording.View, least float64) []coverage.Withheld {
		short, _ := a.withheldOf(v, least)
		return slices.Concat(short, a.view.Lacking(), a.view.Unknown())
	}
	c.Series, c.Usual, c.Strict = engine.ToMatrix(value), withheld(a.view, c.Least), withheld(strict, 1)
	for _, n := range a.viewed.Notes {
		if n.Kind == tile.Absent {
			c.Absent = append(c.Absent, pinned.Absence{Absent: n.Absent, From: n.From, To: n.To})
		}
	}
	// An absence bears on the steps whose windows overlap it. The last step's say how far those reach.
	last := a.grid.End
	window, _ := a.windows(a.coverageRule(), engine.Grid{Start: last, End: last})
	c.Back = last - window.From
	c.Ahead = window.To - last
	for p := range a.completeness.Absent {
		entry := entryOf(p)
		if entry.State == "absent" || entry.State == "down" {
			entry.State = "gap" // Those samples will never come now, and later ones may.
		}
		for _, m := range p.Missing {
			span := lackOf(m)
			if from := max(span.From, 0) - c.Ahead + 1; from <= last {
				c.Absent = append(c.Absent, pinned.Absence{Absent: entry, From: from, To: min(span.To, window.To) + c.Back - 1})
			}
		}
	}
	return a.expired(a.completeness.Err)
}

func entryOf(p rosterview.Absentee) certificate.Absent {
	state, only := p.Describe()
	return certificate.Absent{ID: p.ID, Through: certificate.Seconds(max(p.Through, 0)), State: state, Labels: only, Member: p.Member, Advice: p.Advice()}
}
