package summary

import (
	"encoding/binary"
	"math"

	"vouch/internal/wire/codec"

	"github.com/prometheus/prometheus/model/histogram"
)

// Every field of a histogram is a cell, so that one table merges and retracts them all.
const (
	countKey = 1 + iota
	sumKey
	zeroCountKey
	hintKey // Plus the counter reset hint. These cells only count.

	// A bucket's key is that of its side plus its index, which is an int32.
	negativeKey = 1<<32 + 1<<31
	positiveKey = 2<<32 + 1<<31
	maxFieldKey = positiveKey + math.MaxInt32
)

// layout is the exact sum of histograms whose buckets have the same bounds.
type layout struct {
	bounds []byte // The schema as one byte, then the zero threshold or the custom values.
	fields cells[total]
}

// samples returns the number of histograms in l.
func (l *layout) samples() uint64 { return l.fields[0].count }

func (l *layout) schema() int32 { return int32(int8(l.bounds[0])) }

// set fills an empty layout with one histogram.
func (l *layout) set(h *histogram.FloatHistogram) {
	bounds := h.CustomValues
	if !h.UsesCustomBuckets() {
		bounds = []float64{h.ZeroThreshold}
	}
	l.bounds = append(l.bounds, byte(h.Schema))
	for _, b := range bounds {
		l.bounds = binary.BigEndian.AppendUint64(l.bounds, math.Float64bits(b+0)) // -0 and 0 are one bound.
	}
	l.setField(countKey, h.Count)
	l.setField(sumKey, h.Sum)
	l.setField(zeroCountKey, h.ZeroCount)
	l.setField(hintKey+uint64(h.CounterResetHint), 0)
	l.setBuckets(negativeKey, h.NegativeSpans, h.NegativeBuckets)
	l.setBuckets(positiveKey, h.PositiveSpans, h.PositiveBuckets)
}

func (l *layout) setField(key uint64, f float64) {
	field := l.fields.at(key)
	field.count = 1
	field.sum.add(f)
}

func (l *layout) setBuckets(side int64, spans []histogram.Span, buckets []float64) {
	var index int32
	for _, span := range spans {
		index += span.Offset
		for range min(int(span.Length), len(buckets)) {
			l.setField(uint64(side+int64(index)), buckets[0])
			index++
			buckets = buckets[1:]
		}
	}
}

// histogram rounds each field once. It keeps empty buckets.
func (l *layout) histogram() *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{Schema: l.schema(), CounterResetHint: l.hints().combined()}
	for b := l.bounds[1:]; len(b) > 0; b = b[8:] {
		bound := math.Float64frombits(binary.BigEndian.Uint64(b))
		if h.UsesCustomBuckets() {
			h.CustomValues = append(h.CustomValues, bound)
		} else {
			h.ZeroThreshold = bound
		}
	}
	negative, _ := l.fields.search(0, negativeKey+math.MinInt32)
	positive, _ := l.fields.search(0, positiveKey+math.MinInt32)
	h.Count, h.Sum, h.ZeroCount = l.field(countKey), l.field(sumKey), l.field(zeroCountKey)
	h.NegativeSpans, h.NegativeBuckets = buckets(negativeKey, l.fields[negative:positive])
	h.PositiveSpans, h.PositiveBuckets = buckets(positiveKey, l.fields[positive:])
	return h
}

func (l *layout) field(key uint64) float64 {
	if i, found := l.fields.search(0, key); found {
		return l.fields[i].sum.quotient(1)
	}
	return 0
}

func buckets(side uint64, fields cells[total]) (spans []histogram.Span, counts []float64) {
	if len(fields) == 0 {
		return nil, nil
	}
	counts = make([]float64, len(fields))
	next := side
	for i := range fields {
		if i == 0 || fields[i].key != next {
			spans = append(spans, histogram.Span{Offset: int32(fields[i].key - next)})
		}
		spans[len(spans)-1].Length++
		counts[i], next = fields[i].sum.quotient(1), fields[i].key+1
	}
	return spans, counts
}

// hints is a set of counter reset hints, a bit for each.
type hints uint8

func (l *layout) hints() (set hints) {
	for hint := range histogram.GaugeType + 1 {
		if _, found := l.fields.search(0, hintKey+uint64(hint)); found {
			set |= 1 << hint
		}
	}
	return set
}

func (set hints) has(hint histogram.CounterResetHint) bool { return set&(1<<hint) != 0 }

// combined returns the hint that Prometheus gives to a sum.
func (set hints) combined() histogram.CounterResetHint {
	switch {
	case set.has(histogram.GaugeType):
		return histogram.GaugeType
	case set == 1<<histogram.CounterReset:
		return histogram.CounterReset
	case set == 1<<histogram.NotCounterReset:
		return histogram.NotCounterReset
	default:
		return histogram.UnknownCounterReset
	}
}

func (l *layout) appendTo(dst []byte) []byte {
	dst = append(binary.AppendUvarint(dst, uint64(len(l.bounds))), l.bounds...)
	dst = binary.AppendUvarint(dst, uint64(len(l.fields)))
	for i := range l.fields {
		dst = l.fields[i].sum.appendTo(l.fields.appendCell(dst, i))
	}
	return dst
}

// read fills an empty layout of at most limit histograms.
func (l *layout) read(r *codec.Decoder, limit uint64) {
	l.bounds = append(l.bounds, r.Take(r.Positive(uint64(r.Len())))...)
	for n := r.Positive(uint64(r.Len())); n > 0 && r.Err() == nil; n-- {
		field := l.fields.readCell(r, maxFieldKey, limit)
		field.sum.read(r, field.count)
		limit = l.samples()
	}
	r.Require(r.Err() == nil && l.valid())
}

// valid reports whether Prometheus's code can safely be given l's histogram.
func (l *layout) valid() bool {
	if l.fields[0].key != countKey || len(l.bounds)%8 != 1 {
		return false
	}
	if !histogram.IsCustomBucketsSchema(l.schema()) {
		return histogram.IsExponentialSchema(l.schema()) && len(l.bounds) == 1+8
	}
	first, _ := l.fields.search(0, negativeKey+math.MinInt32)
	return first == len(l.fields) ||
		l.fields[first].key >= positiveKey && l.fields[len(l.fields)-1].key <= positiveKey+uint64(len(l.bounds)/8)
}
