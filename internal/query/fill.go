package query

import (
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/batch"
	"vouch/internal/engine"
	"vouch/internal/partial"
	"vouch/internal/plan"
	"vouch/internal/summary"
)

// A result is the value of a query on some steps.
type result struct {
	value  parser.Value
	notes  annotations.Annotations
	bounds []float64 // the relative error at each step, if a sketch went into it
}

// rows holds one slice's cells from every shard.
type rows struct {
	grid   engine.Grid
	cells  []partial.Rows // by shard, then step
	intact bool           // they are as they were at the cut
	merger partial.Merger
}

var rowsPool = sync.Pool{New: func() any { return new(rows) }}

func (r *rows) release() {
	clear(r.cells)
	rowsPool.Put(r)
}

func (a *attempt) gather(hole int, g engine.Grid) *rows {
	r, n := rowsPool.Get().(*rows), g.Len()
	r.grid, r.intact, r.cells = g, true, slices.Grow(r.cells[:0], n*len(a.shards))[:n*len(a.shards)]
	for i, s := range a.shards {
		r.intact = r.intact && (n == 0 || s.Rows(a.entries[hole].ID, g, a.cut.positions[i], r.cells[i*n:(i+1)*n]))
	}
	return r
}

// A filling is the value of a hole.
type filling struct {
	name        string
	values      promql.Matrix
	lows, highs promql.Matrix // of a quantile
}

// fill merges the shards' rows, step by step.
func (a *attempt) fill(hole int, r *rows) (filling, error) {
	h, part := a.query.split.Holes[hole], &a.evidence.Parts[hole]
	f := filling{name: h.Name}
	if !r.intact {
		part.Stable = batch.Never
		return f, errCheck
	}
	m, n := &r.merger, r.grid.Len()
	m.Reset(h.Part.Merge.Kind)
	for step := range n {
		m.Clear()
		for i := step; i < len(r.cells); i += n {
			if m.Add(r.cells[i]) != nil {
				part.Failed = true
				return f, errCheck
			}
		}
		for i := range m.Len() {
			group, state := m.At(i)
			if i == len(f.values) {
				l, ok := a.groupLabels(hole, group)
				part.Unnamed = part.Unnamed || !ok
				f.addSeries(h, l, n-step)
			}
			if part.Unnamed = part.Unnamed || h.Op == 0 && state.Count() > 1; part.Unnamed {
				return f, errCheck
			}
			if !state.Empty() && !f.addPoint(h, i, r.grid.At(step), state) {
				a.evidence.Inexact = "a group has samples that the engine treats specially, such as histograms among floats"
				return f, errCheck
			}
		}
	}
	for _, m := range []promql.Matrix{f.values, f.lows, f.highs} { // Ties must fall alike on every server.
		slices.SortFunc(m, func(x, y promql.Series) int { return labels.Compare(x.Metric, y.Metric) })
	}
	return f, nil
}

func (a *attempt) groupLabels(hole int, group uint64) (l labels.Labels, ok bool) {
	for _, s := range a.shards {
		if l, ok = s.GroupLabels(a.entries[hole].ID, group); ok {
			break
		}
	}
	return l, ok
}

func (f *filling) addSeries(h *plan.Hole, l labels.Labels, steps int) {
	f.values = append(f.values, promql.Series{Metric: l, Floats: make([]promql.FPoint, 0, min(steps, 256))})
	if h.Op == parser.QUANTILE {
		f.lows, f.highs = append(f.lows, promql.Series{Metric: l}), append(f.highs, promql.Series{Metric: l})
	}
}

// addPoint finishes a group's aggregation. It reports false where the engine would warn, or
// would give a result that depends on the order of series.
func (f *filling) addPoint(h *plan.Hole, series int, t int64, s *summary.State) bool {
	var v float64
	var hist *histogram.FloatHistogram
	ok := s.Floats() == s.Count()
	switch {
	case h.Op == 0:
		v, hist = s.Value()
		ok = true
	case h.Op == parser.COUNT || h.Op == parser.GROUP:
		v, ok = partial.Finish(h.Op, s), true
	case !ok && (h.Op == parser.SUM || h.Op == parser.AVG):
		hist, ok = finishHistogram(h, s)
	case !ok:
	case h.Op == parser.STDVAR || h.Op == parser.STDDEV:
		if v, ok = s.Variance(); h.Op == parser.STDDEV {
			v = math.Sqrt(v)
		}
	case h.Op == parser.QUANTILE:
		var lo, hi float64
		v, lo, hi = s.Quantile(h.Rank)
		f.lows[series].Floats = append(f.lows[series].Floats, promql.FPoint{T: t, F: lo})
		f.highs[series].Floats = append(f.highs[series].Floats, promql.FPoint{T: t, F: hi})
	default:
		v = partial.Finish(h.Op, s)
	}
	if out := &f.values[series]; hist != nil {
		out.Histograms = append(out.Histograms, promql.HPoint{T: t, H: hist})
	} else {
		out.Floats = append(out.Floats, promql.FPoint{T: t, F: v})
	}
	return ok
}

func finishHistogram(h *plan.Hole, s *summary.State) (_ *histogram.FloatHistogram, ok bool) {
	sum, ok := s.HistogramSum()
	if !ok || h.StatsOnly && s.Count() > 1 {
		return nil, false
	}
	if h.Op == parser.SUM {
		return sum, true
	}
	// The engine's mean stays finite where the sum does not.
	fields := slices.Concat([]float64{sum.Count, sum.Sum, sum.ZeroCount}, sum.PositiveBuckets, sum.NegativeBuckets)
	return sum.Div(float64(s.Count())), !slices.ContainsFunc(fields, func(v float64) bool { return math.IsInf(v, 0) })
}

// widen raises each step's bound to cover the chance that the truth is other rather than answer.
// A point that only one of them has fell on both sides of a threshold, and has no bound.
func widen(bounds []float64, g engine.Grid, answer, other promql.Matrix) {
	type key struct {
		series uint64
		t      int64
	}
	step := func(t int64) *float64 { return &bounds[(t-g.Start)/max(g.Step, 1)] }
	left := map[key]float64{}
	for _, s := range answer {
		hash := s.Metric.Hash()
		for _, p := range s.Floats {
			left[key{hash, p.T}] = p.F
		}
	}
	for _, s := range other {
		hash := s.Metric.Hash()
		for _, p := range s.Floats {
			v, ok := left[key{hash, p.T}]
			if delete(left, key{hash, p.T}); ok {
				*step(p.T) = max(*step(p.T), relativeError(v, p.F))
			} else {
				*step(p.T) = math.Inf(1)
			}
		}
	}
	for k := range left {
		*step(k.t) = math.Inf(1)
	}
}

// relativeError bounds |v-x|/|x| for every x between v and end.
func relativeError(v, end float64) float64 {
	const rounding = 1 + 1e-9
	if v == end || math.IsNaN(v) && math.IsNaN(end) {
		return 0
	}
	if ratio := v / end; ratio > 0 && !math.IsInf(end, 0) {
		return math.Abs(ratio-1)*rounding + 0x1p-52
	}
	return math.Inf(1)
}
