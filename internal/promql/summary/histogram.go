package summary

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"vouch/internal/wire/codec"

	"github.com/prometheus/prometheus/model/histogram"
)

// HistogramSum returns the sum of the histograms in a Sum, or nil if there are
// none. The caller owns it. Each field is rounded once.
//
// It returns nil and false if Prometheus would drop the sum or annotate it: for
// floats among the histograms, custom buckets among others, or counter reset
// hints that contradict each other. It does the same if Prometheus's answer may
// depend on the order of the series. The caller must then ask the engine.
func (s *State) HistogramSum() (h *histogram.FloatHistogram, plain bool) {
	if s.histograms == 0 {
		return nil, true
	}
	if s.floats > 0 || !s.keepsHistograms() {
		return nil, false
	}
	var seen hints
	terms := make([]*histogram.FloatHistogram, len(s.extras.layouts))
	for i := range terms {
		seen |= s.extras.layouts[i].hints()
		terms[i] = s.extras.layouts[i].histogram()
	}
	if seen.has(histogram.CounterReset) && seen.has(histogram.NotCounterReset) || len(terms) > 1 && !addUpInAnyOrder(terms) {
		return nil, false
	}
	if len(terms) > 1 {
		terms[0] = s.extras.layouts.coarsened(terms).histogram()
	}
	return terms[0].Compact(0), true
}

// coarsened adds the layouts up exactly, in the coarsest schema and with the widest zero bucket of their
// histograms. Those must add up in any order, so that no other bucket falls into the zero bucket.
func (ls layouts) coarsened(terms []*histogram.FloatHistogram) *layout {
	schema := histogram.ExponentialSchemaMax
	threshold := 0.0
	for _, h := range terms {
		schema = min(schema, h.Schema)
		threshold = max(threshold, h.ZeroThreshold)
	}
	sum := &layout{bounds: binary.BigEndian.AppendUint64([]byte{byte(schema)}, math.Float64bits(threshold))}
	for _, l := range ls {
		for i := range l.fields {
			key := int64(l.fields[i].key)
			if key >= negativeKey+math.MinInt32 {
				side := key>>32<<32 + 1<<31
				key = side + (key-side-1)>>(l.schema()-schema) + 1
			}
			field := sum.fields.at(uint64(key))
			field.count += l.fields[i].count
			field.sum.merge(&l.fields[i].sum, false)
		}
	}
	return sum
}

// HistogramAvg is like HistogramSum. It also gives up on a sum that is infinite, since the mean may not be.
func (s *State) HistogramAvg() (h *histogram.FloatHistogram, plain bool) {
	h, plain = s.HistogramSum()
	if h == nil {
		return nil, plain
	}
	for _, fields := range [][]float64{{h.Count, h.Sum, h.ZeroCount}, h.PositiveBuckets, h.NegativeBuckets} {
		if slices.ContainsFunc(fields, func(v float64) bool { return math.IsInf(v, 0) }) {
			return nil, false
		}
	}
	return h.Div(float64(s.Count())), true
}

// addUpInAnyOrder reports whether histograms of different layouts have one sum.
// They may not if a wider zero bucket cuts into another's buckets: how far it then
// grows depends on which schemas Prometheus has met by that time.
func addUpInAnyOrder(terms []*histogram.FloatHistogram) bool {
	coarsest := histogram.ExponentialSchemaMax
	widest := 0.0
	for _, h := range terms {
		if !rescalable(h) {
			return false
		}
		coarsest = min(coarsest, h.Schema)
		widest = max(widest, h.ZeroThreshold)
	}
	if !slices.ContainsFunc(terms, func(h *histogram.FloatHistogram) bool { return h.ZeroThreshold != widest }) {
		return true
	}
	return !slices.ContainsFunc(terms, func(h *histogram.FloatHistogram) bool {
		h, err := h.CopyToSchema(coarsest)
		if err != nil {
			return true
		}
		positive := h.PositiveBucketIterator()
		negative := h.NegativeBucketIterator()
		return positive.Next() && positive.At().Lower < widest || negative.Next() && negative.At().Upper > -widest
	})
}

// rescalable reports whether h can be added to a histogram of another layout.
// Prometheus's Add never returns if a zero threshold is NaN.
func rescalable(h *histogram.FloatHistogram) bool {
	return histogram.IsExponentialSchema(h.Schema) && h.ZeroThreshold >= 0 &&
		withinFloats(h.NegativeSpans, h.Schema) && withinFloats(h.PositiveSpans, h.Schema)
}

// withinFloats reports whether buckets stay near the range of floats, where their bounds are ordered.
func withinFloats(spans []histogram.Span, schema int32) bool {
	limit := int64(-minOctave) << (schema - histogram.ExponentialSchemaMin) >> -histogram.ExponentialSchemaMin
	var index int64
	for _, span := range spans {
		first := index + int64(span.Offset)
		index = first + int64(span.Length)
		if first < -limit || index > limit {
			return false
		}
	}
	return true
}

// layouts is a sum of histograms, in order of their bounds. Layouts stay apart
// until the sum is read, since a change of schema could not be retracted.
type layouts []layout

func (ls layouts) search(bounds []byte) (i int, found bool) {
	return slices.BinarySearchFunc(ls, bounds, func(l layout, b []byte) int { return bytes.Compare(l.bounds, b) })
}

// next appends an empty layout, in the memory of an earlier one if there was any.
func (ls *layouts) next() *layout {
	*ls = slices.Grow(*ls, 1)[:len(*ls)+1]
	l := &(*ls)[len(*ls)-1]
	l.bounds = l.bounds[:0]
	l.fields = l.fields[:0]
	return l
}

func (ls *layouts) merge(in layouts) {
	sorted := len(*ls)
	for _, term := range in {
		i, found := (*ls)[:sorted].search(term.bounds)
		if !found {
			i = len(*ls)
			l := ls.next()
			l.bounds = append(l.bounds, term.bounds...)
		}
		(*ls)[i].fields.merge(term.fields, func(sum, term *total) { sum.merge(term, false) })
	}
	if len(*ls) > sorted {
		slices.SortFunc(*ls, func(a, b layout) int { return bytes.Compare(a.bounds, b.bounds) })
	}
}

func (ls layouts) contains(in layouts) bool {
	for _, term := range in {
		if i, found := ls.search(term.bounds); !found || !ls[i].fields.contains(term.fields) {
			return false
		}
	}
	return true
}

func (ls *layouts) retract(in layouts) {
	for _, term := range in {
		i, _ := ls.search(term.bounds)
		l := &(*ls)[i]
		if l.samples() == term.samples() {
			l.fields = l.fields[:0]
		} else {
			l.fields.retract(term.fields, func(sum, term *total) { sum.merge(term, true) })
		}
	}
	*ls = slices.DeleteFunc(*ls, func(l layout) bool { return len(l.fields) == 0 })
}

func (ls layouts) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(ls)))
	for i := range ls {
		dst = ls[i].appendTo(dst)
	}
	return dst
}

// read fills an empty list with layouts that must hold the given number of histograms.
func (ls *layouts) read(r *codec.Decoder, histograms uint64) {
	var previous []byte
	for range r.Positive(uint64(r.Len())) {
		l := ls.next()
		l.read(r, histograms)
		r.Require(bytes.Compare(previous, l.bounds) < 0)
		if r.Err() != nil {
			return
		}
		previous, histograms = l.bounds, histograms-l.samples()
	}
	r.Require(histograms == 0)
}
