// Package chunk encodes the samples of one series. They are cut into chunks, which a reader can skip:
//
//	| kind | count | first time - previous chunk's last | last time - first | size | body |
//
// Most values are whole numbers or short decimals, at a steady interval. The body of floats is a
// column of times, left out if they are evenly spaced, and a column of the values' decimal digits,
// or of their bits if they have none. The body of histograms is Prometheus's own chunk.
//
// The chunks of a long series are in blocks, each inside an aggregate that a Cursor can take in their place.
package chunk

import (
	"encoding/binary"
	"errors"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/window"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/wire/codec"
)

// maxSamples bounds what a reader decodes in vain at each end of its span.
const maxSamples = 128

// A kind is a position in scales, or one of these, and perhaps the flag uneven.
const (
	floatBits          = byte(len(scales))
	histograms         = floatBits + 1
	aggregate          = histograms + 1
	histogramAggregate = aggregate + 1
	uneven             = 0x80
)

var errMalformed = errors.New("malformed chunk")

type header struct {
	kind  byte
	count int
	span  bundle.Span
}

func (h header) isAggregate() bool { return h.kind == aggregate || h.kind == histogramAggregate }

// An Encoder holds memory for reuse. The zero value is ready.
type Encoder struct {
	out, body []byte
	previous  int64
	column    [maxSamples]int64

	nested, description []byte
	collected           window.Series
	all                 window.Series // of histograms
	block, whole        totals
}

// Append appends the encoding of points that are in order. Decode needs the same base, and it
// saves space if that is near their times.
func (e *Encoder) Append(dst []byte, base int64, p *bundle.Points) ([]byte, error) {
	e.out = dst
	e.previous = base
	e.blocks(p.Floats)
	err := e.histogramBlocks(p.Histograms)
	return e.out, err
}

// AppendFloats is Append without aggregates, for samples that will only be decoded.
func (e *Encoder) AppendFloats(dst []byte, base int64, points []promql.FPoint) []byte {
	e.out = dst
	e.previous = base
	e.chunks(points)
	dst = e.out
	e.out = nil
	return dst
}

func (e *Encoder) emit(h header, body []byte) {
	e.out = binary.AppendVarint(append(e.out, h.kind, byte(h.count)), h.span.First-e.previous)
	e.out = binary.AppendVarint(e.out, h.span.Last-h.span.First)
	e.out = append(binary.AppendVarint(e.out, int64(len(body))), body...)
	e.previous = h.span.Last
}

// readHeader does without the decoder's own varints, which would be a fifth of the time of a long window.
func readHeader(r *codec.Decoder, base int64) (h header, body []byte) {
	data := r.Rest()
	first, at := varint(data, 2)
	length, at := varint(data, at)
	size, at := varint(data, at)
	if !r.Require(at <= len(data) && 0 < data[1] && data[1] <= maxSamples) {
		return h, nil
	}
	r.Take(uint64(at))
	return header{data[0], int(data[1]), bundle.Span{First: base + first, Last: base + first + length}}, take(r, uint64(size))
}

// Slack is the capacity beyond encoded data with which decoding is quickest.
const Slack = len(padded{})

// take is r.Take, but keeps the capacity, so that a word can be loaded at any byte.
func take(r *codec.Decoder, n uint64) []byte {
	rest := r.Rest()
	return rest[:len(r.Take(n))]
}

// A Decoder holds memory for reuse. The zero value is ready.
type Decoder struct {
	header                          // of the floats that were last loaded
	step          int64             // between their times, unless those are uneven
	rising        bool              // no integer is less than the one before
	times, values [maxSamples]int64 // as integers
	sparse        bool              // the values have been left packed, in ends
	ends          ends
	points        [maxSamples]promql.FPoint
	padded        padded
}

// Decode adds the samples within a span to p.
func (d *Decoder) Decode(p *bundle.Points, data []byte, base int64, within bundle.Span) error {
	return d.DecodeWhile(p, data, base, within, func() bool { return true })
}

// DecodeWhile is Decode, but asks after each chunk of histograms whether to go on.
func (d *Decoder) DecodeWhile(p *bundle.Points, data []byte, base int64, within bundle.Span, more func() bool) error {
	for r := codec.NewDecoder(data); r.Len() > 0; {
		h, body := readHeader(&r, base)
		ok := r.Err() == nil
		base = h.span.Last
		switch {
		case !ok || !h.span.Overlaps(within):
		case h.isAggregate():
			inner := codec.NewDecoder(body)
			inner.Bytes()
			r, base = codec.NewDecoder(data[len(data)-r.Len()-inner.Len():]), h.span.First
		case h.kind == histograms:
			if ok = decodeHistograms(p, body, within); ok && !more() {
				return nil
			}
		default:
			ok = d.floats(p, h, body, within)
		}
		if !ok {
			return errMalformed
		}
	}
	return nil
}
