package batch

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"vouch/internal/wire/codec"

	"github.com/prometheus/prometheus/model/histogram"
)

// AppendHistograms keeps every bit, and the hints. It writes each histogram that is not nil after its
// index in the column plus one, and ends with a zero.
func AppendHistograms(dst []byte, column []*histogram.FloatHistogram) []byte {
	for i, h := range column {
		if h == nil {
			continue
		}
		dst = append(appendCount(dst, i+1), byte(h.CounterResetHint))
		dst = binary.AppendVarint(dst, int64(h.Schema))
		for _, v := range [...]float64{h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum} {
			dst = appendNumber(dst, v, new(int64))
		}
		dst = appendNumbers(appendSpans(dst, h.PositiveSpans), h.PositiveBuckets)
		dst = appendNumbers(appendSpans(dst, h.NegativeSpans), h.NegativeBuckets)
		dst = appendNumbers(dst, h.CustomValues)
	}
	return append(dst, 0)
}

func readHistograms(r *codec.Decoder, samples int) (column []*histogram.FloatHistogram) {
	for i := r.Uvarint64(); i > 0; i = r.Uvarint64() {
		if i > uint64(samples) {
			r.Fail(errCorrupt)
			return nil
		}
		if column == nil {
			column = make([]*histogram.FloatHistogram, samples)
		}
		column[i-1] = &histogram.FloatHistogram{
			CounterResetHint: histogram.CounterResetHint(r.Byte()),
			Schema:           int32(r.Varint64()),
			ZeroThreshold:    readNumber(r, new(int64)),
			ZeroCount:        readNumber(r, new(int64)),
			Count:            readNumber(r, new(int64)),
			Sum:              readNumber(r, new(int64)),
			PositiveSpans:    readSpans(r),
			PositiveBuckets:  readNumbers(r),
			NegativeSpans:    readSpans(r),
			NegativeBuckets:  readNumbers(r),
			CustomValues:     readNumbers(r),
		}
	}
	return column
}

func appendSpans(dst []byte, spans []histogram.Span) []byte {
	dst = appendCount(dst, len(spans))
	for _, s := range spans {
		dst = binary.AppendUvarint(binary.AppendVarint(dst, int64(s.Offset)), uint64(s.Length))
	}
	return dst
}

func readSpans(r *codec.Decoder) (spans []histogram.Span) {
	for range r.CountOf(2) {
		spans = append(spans, histogram.Span{Offset: int32(r.Varint64()), Length: uint32(r.Uvarint64())})
	}
	return spans
}

func appendNumbers(dst []byte, values []float64) []byte {
	dst = appendCount(dst, len(values))
	var previous int64
	for _, v := range values {
		dst = appendNumber(dst, v, &previous)
	}
	return dst
}

func readNumbers(r *codec.Decoder) []float64 {
	n := r.Count()
	if n == 0 {
		return nil
	}
	values := make([]float64, n)
	var previous int64
	for i := range values {
		values[i] = readNumber(r, &previous)
	}
	return values
}

// Storable returns h, or fh if h is nil, as a histogram that a shard can save, or says what is
// wrong with it. It may modify and return fh.
func Storable(h *histogram.Histogram, fh *histogram.FloatHistogram) (*histogram.FloatHistogram, error) {
	if h != nil {
		fh = h.ToFloat(nil)
	}
	if histogram.IsExponentialSchemaReserved(fh.Schema) && fh.Schema > histogram.ExponentialSchemaMax {
		if err := fh.ReduceResolution(histogram.ExponentialSchemaMax); err != nil {
			return nil, err
		}
	} else if h != nil {
		return fh, cmp.Or(h.Validate(), CheckHistogram(fh)) // stricter: whole counts have to add up
	}
	return fh, CheckHistogram(fh)
}

// CheckHistogram says why a histogram cannot be saved, if it cannot. It is stricter than
// Prometheus, whose arithmetic never ends on a zero threshold that is not a number.
func CheckHistogram(h *histogram.FloatHistogram) error {
	if !(h.ZeroThreshold >= 0) {
		return fmt.Errorf("the histogram's zero threshold is %v, and must be zero or more", h.ZeroThreshold)
	}
	return h.Validate()
}

// DecodeHistograms reads the n histograms that AppendHistograms wrote, and does not validate them.
func DecodeHistograms(data []byte, n int) ([]*histogram.FloatHistogram, error) {
	r := codec.NewDecoder(data)
	all := readHistograms(&r, n)
	if len(all) != n || slices.Contains(all, nil) {
		r.Fail(errCorrupt)
	}
	return all, r.End()
}
