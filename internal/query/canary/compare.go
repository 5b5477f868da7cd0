package canary

import (
	"context"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/verify"
	"vouch/internal/sched/exact"
	"vouch/internal/wire/promjson"
)

// windowSteps of a range are checked. They cost little more than one, whose series must be found all the same.
const windowSteps = 8

func (s sample) verify(ctx context.Context, e *query.Engine) (*verify.Verification, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	summary, err := decode(s.data)
	if err != nil {
		return nil, err
	}
	req := s.request
	if g, ok := s.window(); ok {
		req.Grid = g
		keep(summary, g)
	}
	req.Source = certificate.Exact
	req.Cut = s.certificate.Cut
	req.Class = exact.Spare
	req.Quiet = true
	req.EverySample = true
	return verify.Answer(req.Expr, s.certificate, summary, func(expr string) (model.Matrix, error) {
		req.Expr = expr
		a, err := e.Query(ctx, req)
		if err != nil {
			return nil, err
		}
		return decode(promjson.AppendData(nil, a.Value))
	})
}

// window picks the steps to check: as often as not the newest, which people look at. It reports
// false for a query that has to be checked whole.
func (s sample) window() (_ engine.Grid, ok bool) {
	g := s.request.Grid
	g.End = min(g.End, int64(math.Round(s.certificate.Watermark*1000)))
	if expr, err := engine.Parse(s.request.Expr); err != nil || g.Step == 0 || g.Len() <= windowSteps || engine.DependsOnGrid(expr) {
		return g, false
	}
	first := g.Len() - windowSteps
	if rand.IntN(2) == 0 {
		first = rand.IntN(first)
	}
	return engine.Grid{Start: g.At(first), End: g.At(first + windowSteps - 1), Step: g.Step}, true
}

func keep(m model.Matrix, g engine.Grid) {
	outside := func(t model.Time) bool { return int64(t) < g.Start || int64(t) > g.End }
	for _, s := range m {
		s.Values = slices.DeleteFunc(s.Values, func(p model.SamplePair) bool { return outside(p.Timestamp) })
		s.Histograms = slices.DeleteFunc(s.Histograms, func(p model.SampleHistogramPair) bool { return outside(p.Timestamp) })
	}
}

func decode(data []byte) (model.Matrix, error) {
	var r promjson.Result
	err := json.Unmarshal(data, &r)
	return r.Series, err
}
