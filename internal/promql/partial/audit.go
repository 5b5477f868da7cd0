package partial

import (
	"bytes"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/summary"
)

// rounding is how far a collector on another kind of processor may be off, relative to a value.
const rounding = 1e-9

// Confirms reports whether what a producer's samples have given is what its collector has claimed for the same view and steps.
func Confirms(own, claimed *cells.Patch) bool {
	kind := own.View.Def.Merge.Kind
	var empty summary.State
	empty.Reset(kind)
	cell := func(p *cells.Patch, group, step int) *summary.State {
		if rows := p.Rows(); group < len(rows) && rows[group] != nil {
			return &rows[group][step]
		}
		return &empty
	}
	for _, p := range []*cells.Patch{own, claimed} {
		for group, states := range p.Rows() {
			for step := range states {
				if !agree(kind, cell(own, group, step), cell(claimed, group, step)) {
					return false
				}
			}
		}
	}
	return true
}

func agree(kind summary.Kind, a, b *summary.State) bool {
	if bytes.Equal(a.AppendTo(nil), b.AppendTo(nil)) {
		return true
	}
	if a.Count() != b.Count() || a.Floats() != b.Floats() {
		return false
	}
	return slices.EqualFunc(readings(kind, a), readings(kind, b), func(x, y float64) bool {
		bothNaN := math.IsNaN(x) && math.IsNaN(y)
		return x == y || bothNaN || math.Abs(x-y) <= rounding*min(math.Abs(x), math.Abs(y), math.MaxFloat64)
	})
}

// readings returns the numbers that a query can read from a state.
func readings(kind summary.Kind, s *summary.State) (all []float64) {
	switch kind {
	case summary.Sum:
		h, _ := s.HistogramSum()
		return appendHistogram([]float64{s.Sum()}, h)
	case summary.Moments:
		variance, _ := s.Variance()
		return []float64{s.Sum(), variance}
	case summary.Min, summary.Max:
		return []float64{s.Extreme()}
	case summary.Value:
		v, h := s.Value()
		return appendHistogram([]float64{v}, h)
	case summary.Quantile, summary.Ranks:
		ranks := min(s.Floats(), 256)
		for i := range ranks {
			v, _, _ := s.Quantile(float64(i) / float64(max(ranks-1, 1)))
			all = append(all, v)
		}
	case summary.Distinct: // Hashes are not rounded.
		for _, b := range s.AppendTo(nil) {
			all = append(all, float64(b))
		}
	}
	return all
}

// appendHistogram leaves out what depends on how a histogram was stored: its reset hint and its empty buckets.
func appendHistogram(all []float64, h *histogram.FloatHistogram) []float64 {
	if h == nil {
		return all
	}
	all = append(all, h.Count, h.Sum)
	for it := h.AllBucketIterator(); it.Next(); {
		if b := it.At(); b.Count != 0 {
			all = append(all, b.Lower, b.Upper, b.Count)
		}
	}
	return all
}
