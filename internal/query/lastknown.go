package query

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/wire/promjson"
	"vouch/internal/wire/refusal"
)

// A withheld result is looked for so far back, at such steps.
const lastKnownWithin, lastKnownStep = 15 * 60_000, 15_000

// KeepingLastKnown is KeepingStarts for a ruler outside Vouch, which would resolve the alert of a result that is left out.
// A refusal would keep its other results from paging. So one that is withheld has its last value from before that, with that value's time.
func KeepingLastKnown(ctx context.Context, e *Engine, req Request) (*Answer, error) {
	if req.Grid.Step != 0 {
		return KeepingStarts(ctx, e, req)
	}
	encode := req.Encode
	req.Encode = nil
	answer, err := KeepingStarts(ctx, e, req)
	if err != nil {
		return answer, err
	}
	if shown, isVector := answer.Value.(promql.Vector); isVector && len(answer.Withheld) > 0 {
		at := answer.Withheld[0].To
		req.Grid = engine.Grid{Start: at - lastKnownWithin, End: at, Step: lastKnownStep}
		req.Cut, req.Quiet = answer.Certificate.Cut, true
		past, err := e.Query(ctx, req)
		if err != nil && past.Certificate.Refused != refusal.Incomplete {
			return past, err
		}
		if known := lastKnown(past, req.Grid); len(known) > 0 {
			answer.Value = slices.Concat(shown, known)
			answer.Warnings = append(answer.Warnings, fmt.Sprintf("Vouch: withheld results that have an earlier value and time, so that no alert resolves: %d.", len(known)))
		}
	}
	if encode != nil {
		answer.Data = promjson.AppendData(encode, answer.Value)
	}
	return answer, nil
}

// lastKnown returns the last sample of each series that is withheld at every step after it, of which there are some.
func lastKnown(past *Answer, g engine.Grid) (known promql.Vector) {
	withheld := coverage.NewIndex(past.Withheld)
	all, _ := past.Value.(promql.Matrix)
	for _, series := range all {
		last := promql.Sample{Metric: series.Metric}
		if n := len(series.Floats); n > 0 {
			last.T, last.F = series.Floats[n-1].T, series.Floats[n-1].F
		}
		if n := len(series.Histograms); n > 0 && series.Histograms[n-1].T > last.T {
			last.T, last.H = series.Histograms[n-1].T, series.Histograms[n-1].H
		}
		hidden := map[int64]bool{}
		withheld.Covering(series.Metric, func(w coverage.Withheld) {
			for t := max(w.From, last.T+g.Step); t <= w.To; t += g.Step {
				hidden[t] = true
			}
		})
		if len(hidden) > 0 && int64(len(hidden)) == (g.End-last.T)/g.Step {
			known = append(known, last)
		}
	}
	return known
}
