package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/query/spread"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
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
	if r.ReadsItself() && len(c.Absent) > 0 {
		err = e.recordReadings(ctx, c, req)
	}
	return c, err
}

// recordReadings notes the steps of a cycle in each reading that differs from the saved samples.
func (e *Engine) recordReadings(ctx context.Context, c *pinned.Contents, req Request) error {
	c.Readings = map[reading.Kind]promql.Matrix{}
	for _, kind := range []reading.Kind{reading.Saved, reading.Gone, reading.CarriedOn} {
		req.Reading = reading.Reading{Kind: kind}
		req.takeView = func(ctx context.Context, a *attempt) error {
			series, err := a.steps(ctx)
			for _, at := range pinned.Differences(c.Series, series) {
				c.Readings[kind], c.ReadingsDiffer = series, max(c.ReadingsDiffer, at.Step)
			}
			return err
		}
		if _, err := e.answer(ctx, req); err != nil {
			return err
		}
	}
	return nil
}

// steps returns the values of those that a request for one rule has in its view.
func (a *attempt) steps(ctx context.Context) (promql.Matrix, error) {
	value, _, err := a.view.Evaluate(ctx, a.query.Expr, a.grid, engine.Input{Raw: spread.Union{}, MaxSamples: maxExactSamples})
	if err != nil {
		return nil, err
	}
	return engine.ToMatrix(value), nil
}

// sentSamples returns all that the steps of a rule which pins what was sent may see, stale markers too.
func (a *attempt) sentSamples(ctx context.Context) (all promql.Matrix, _ error) {
	r := a.req.rule
	back, ahead, _ := r.Raw()
	from, to := a.grid.Start-back+1, a.grid.End+ahead-1
	a.onlyTiles = false
	querier, err := a.rawAtCut(a.sources(batch.Span{From: from - 1, To: to})).Querier(from, to)
	if err != nil {
		return nil, err
	}
	defer querier.Close()
	set := querier.Select(exact.WithClaim(ctx, a.claim(0)), true, &storage.SelectHints{Start: from, End: to}, parser.ExtractSelectors(r.Query.Expr)[0]...)
	for set.Next() {
		it := set.At().Iterator(nil)
		one := promql.Matrix{engine.AppendSamples(promql.Series{Metric: set.At().Labels()}, it)}
		one = pinned.Choose(one, func(at pinned.Place) bool { return from <= at.Step && at.Step <= to })
		if err := cmp.Or(it.Err(), a.charge(meter.Cost{Bytes: engine.Size(one)})); err != nil {
			return nil, err
		}
		all = append(all, one...)
	}
	return all, set.Err()
}

// record notes the values of the steps, what would be withheld, and who is absent at which.
func (a *attempt) record(ctx context.Context, c *pinned.Contents) (err error) {
	if a.req.rule.Sent {
		c.Sent, err = a.sentSamples(ctx)
	} else {
		c.Series, err = a.steps(ctx)
	}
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
	c.Usual, c.Strict = withheld(a.view, c.Least), withheld(strict, 1)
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
