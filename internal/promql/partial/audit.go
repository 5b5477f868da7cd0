package partial

import (
	"bytes"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"vouch/internal/promql/summary"
)

// rounding is how far a collector on another kind of processor may be off, relative to a value.
const rounding = 1e-9

// StepStates is a Sink for one step, by group.
type StepStates struct {
	Kind   summary.Kind
	groups map[string][]summary.State
}

// States implements Sink.
func (s *StepStates) States(key string, _ int64) []summary.State {
	if s.groups == nil {
		s.groups = map[string][]summary.State{}
	}
	if s.groups[key] == nil {
		s.groups[key] = make([]summary.State, 1)
		s.groups[key][0].Reset(s.Kind)
	}
	return s.groups[key]
}

// Confirms reports whether a result of one step is what a collector has claimed for that step.
func (r *Result) Confirms(claimed *StepStates, step int64) bool {
	own := StepStates{Kind: claimed.Kind}
	r.AddTo(&own, step)
	for key := range claimed.groups {
		own.States(key, step)
	}
	for key, states := range own.groups {
		if !agree(claimed.Kind, &states[0], &claimed.States(key, step)[0]) {
			return false
		}
	}
	return r.Err == nil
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
