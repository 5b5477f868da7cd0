// Package recorder evaluates the steps of recording rules that no client has asked for: to have them ready, and to pin them.
//
// A query of a recorded name is expanded by the query engine itself, with package recording. This package only asks the engine
// for one rule's steps, and takes from the [query.Snapshot] what an archive must keep of them.
package recorder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/query"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/query/spread"
	"vouch/internal/ruler/whatif"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

// stepsOf returns a request for the steps of one rule, as a client with some options reads them.
func stepsOf(r *rulebook.Rule, g engine.Grid, options query.Options, take func(context.Context, query.Snapshot) error) query.Request {
	req := query.Request{Expr: r.Expr, Grid: g, Options: options, Quiet: true, Rule: r, Take: take}
	req.Source = certificate.Auto
	return req
}

// Advance evaluates a rule's newest complete step, so that no client has to, and returns that. It fails if the rule does.
func Advance(ctx context.Context, e *query.Engine, r *rulebook.Rule, options query.Options) (step int64, _ error) {
	_, err := e.Query(ctx, stepsOf(r, engine.Grid{Start: e.Now(), End: e.Now()}, options, func(_ context.Context, s query.Snapshot) error {
		step = partial.Floor(min(s.Grid().End, r.Recorded(s.Cut().Taken, s.Watermark())), r.Interval)
		view, _ := s.View()
		return view.Failure()
	}))
	return step, err
}

// Record evaluates some steps of a rule for pinning, whether or not they are pinned already. Their usual min_coverage is that of the options.
func Record(ctx context.Context, e *whatif.Engine, r *rulebook.Rule, g engine.Grid, source certificate.Source, options query.Options) (*pinned.Contents, error) {
	c := &pinned.Contents{Least: options.MinCoverage}
	req := stepsOf(r, g, options, func(ctx context.Context, s query.Snapshot) error { return record(ctx, s, r, c) })
	req.Pins, req.Source = true, source
	answer, err := e.Queries().Query(ctx, req)
	switch {
	case err != nil:
		return nil, err
	case answer.BeyondRetention:
		return nil, errors.New("the retention has overtaken the steps")
	case answer.Certificate.Watermark < certificate.Seconds(g.End):
		return nil, fmt.Errorf("the step at %s is not complete yet", time.UnixMilli(g.End).UTC().Format(time.RFC3339))
	}
	c.Required = answer.Certificate.Producers.Required
	if r.ReadsItself() && len(c.Absent) > 0 {
		err = recordReadings(ctx, e, c, req)
	}
	return c, err
}

// recordReadings notes the steps of a cycle in each reading that differs from the saved samples.
func recordReadings(ctx context.Context, e *whatif.Engine, c *pinned.Contents, req query.Request) error {
	c.Readings = map[reading.Kind]promql.Matrix{}
	for _, kind := range []reading.Kind{reading.Saved, reading.Gone, reading.CarriedOn} {
		req.Assumption = e.Assume(reading.Reading{Kind: kind}, nil)
		req.Take = func(ctx context.Context, s query.Snapshot) error {
			series, err := steps(ctx, s)
			for _, at := range pinned.Differences(c.Series, series) {
				c.Readings[kind], c.ReadingsDiffer = series, max(c.ReadingsDiffer, at.Step)
			}
			return err
		}
		if _, err := e.Queries().Query(ctx, req); err != nil {
			return err
		}
	}
	return nil
}

// steps returns the values of those that a request for one rule has in its view.
func steps(ctx context.Context, s query.Snapshot) (promql.Matrix, error) {
	view, _ := s.View()
	value, _, err := view.Evaluate(ctx, s.Query().Expr, s.Grid(), engine.Input{Raw: spread.Union{}, MaxSamples: query.MaxExactSamples})
	if err != nil {
		return nil, err
	}
	return engine.ToMatrix(value), nil
}

// sentSamples returns all that the steps of a rule which pins what was sent may see, stale markers too.
func sentSamples(ctx context.Context, s query.Snapshot, r *rulebook.Rule) (all promql.Matrix, _ error) {
	back, ahead, _ := r.Raw()
	from, to := s.Grid().Start-back+1, s.Grid().End+ahead-1
	querier, err := s.RawIn(batch.Span{From: from - 1, To: to}).Querier(from, to)
	if err != nil {
		return nil, err
	}
	defer querier.Close()
	set := querier.Select(s.Claim(ctx, 0), true, &storage.SelectHints{Start: from, End: to}, parser.ExtractSelectors(r.Query.Expr)[0]...)
	for set.Next() {
		it := set.At().Iterator(nil)
		one := promql.Matrix{engine.AppendSamples(promql.Series{Metric: set.At().Labels()}, it)}
		one = pinned.Choose(one, func(at pinned.Place) bool { return from <= at.Step && at.Step <= to })
		if err := cmp.Or(it.Err(), ctx.Err(), meter.Charge(ctx, meter.Cost{Bytes: engine.Size(one)})); err != nil {
			return nil, err
		}
		all = append(all, one...)
	}
	return all, set.Err()
}

// record notes the values of the steps, what would be withheld, and who is absent at which.
func record(ctx context.Context, s query.Snapshot, r *rulebook.Rule, c *pinned.Contents) (err error) {
	if r.Sent {
		c.Sent, err = sentSamples(ctx, s, r)
	} else {
		c.Series, err = steps(ctx, s)
	}
	if err != nil {
		return err
	}
	strict, err := s.ViewThrough(ctx, recording.Lens{MinCoverage: 1})
	if err != nil {
		return err
	}
	view, evidence := s.View()
	withheld := func(v *recording.View, least float64) []coverage.Withheld {
		return slices.Concat(s.WithheldOf(v, least), view.Lacking(), view.Unknown())
	}
	c.Usual, c.Strict = withheld(view, c.Least), withheld(strict, 1)
	for _, n := range evidence.Notes {
		if n.Kind == tile.Absent {
			c.Absent = append(c.Absent, pinned.Absence{Absent: n.Absent, From: n.From, To: n.To})
		}
	}
	// An absence bears on the steps whose windows overlap it. The last step's say how far those reach.
	last := s.Grid().End
	window := s.Windows(engine.Grid{Start: last, End: last})
	c.Back = last - window.From
	c.Ahead = window.To - last
	for p := range s.Completeness().Absent {
		entry := query.EntryOf(p)
		if entry.State == "absent" || entry.State == "down" {
			entry.State = "gap" // Those samples will never come now, and later ones may.
		}
		for _, m := range p.Missing {
			span := query.LackOf(m)
			if from := max(span.From, 0) - c.Ahead + 1; from <= last {
				c.Absent = append(c.Absent, pinned.Absence{Absent: entry, From: from, To: min(span.To, window.To) + c.Back - 1})
			}
		}
	}
	return s.Err()
}
