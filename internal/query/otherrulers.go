package query

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/wire/promjson"
	"vouch/internal/wire/refusal"
)

// A withheld result is looked for so far back, at such steps.
const lastKnownWithin, lastKnownStep = 15 * 60_000, 15_000

// ForAnotherRuler is KeepingStarts for a ruler outside Vouch, which would resolve the alert of a result that is left out.
// It is refused if a result that was there is now withheld. That holds up its other results too, so no other withheld group is a reason.
func ForAnotherRuler(ctx context.Context, e *Engine, req Request) (*Answer, error) {
	if req.Grid.Step != 0 {
		return KeepingStarts(ctx, e, req)
	}
	encode := req.Encode
	req.Encode = nil
	answer, err := KeepingStarts(ctx, e, req)
	if err != nil {
		return answer, err
	}
	if _, isVector := answer.Value.(promql.Vector); isVector && len(answer.Withheld) > 0 {
		at := answer.Withheld[0].To
		req.Grid = engine.Grid{Start: at - lastKnownWithin, End: at, Step: lastKnownStep}
		req.Cut, req.Quiet = answer.Certificate.Cut, true
		past, err := e.Query(ctx, req)
		if err != nil && past.Certificate.Refused != refusal.Incomplete {
			return past, err
		}
		if series, found := withheldSince(past, req.Grid); found {
			answer.Value, answer.Certificate.Source, answer.Certificate.Refused = nil, "", refusal.Incomplete
			return answer, refusal.New(refusal.Incomplete, "the result %s is withheld, so its alert would resolve; load the rule into Vouch, or add the comment `# min_coverage=0`", series)
		}
	}
	if encode != nil {
		answer.Data = promjson.AppendData(encode, answer.Value)
	}
	return answer, nil
}

// withheldSince finds a series that is withheld at every step after its last sample, of which there are some.
func withheldSince(past *Answer, g engine.Grid) (_ labels.Labels, found bool) {
	withheld := coverage.NewIndex(past.Withheld)
	all, _ := past.Value.(promql.Matrix)
	for _, series := range all {
		var last int64
		if n := len(series.Floats); n > 0 {
			last = series.Floats[n-1].T
		}
		if n := len(series.Histograms); n > 0 {
			last = max(last, series.Histograms[n-1].T)
		}
		hidden := map[int64]bool{}
		withheld.Covering(series.Metric, func(w coverage.Withheld) {
			for t := max(w.From, last+g.Step); t <= w.To; t += g.Step {
				hidden[t] = true
			}
		})
		if len(hidden) > 0 && int64(len(hidden)) == (g.End-last)/g.Step {
			return series.Metric, true
		}
	}
	return labels.EmptyLabels(), false
}
