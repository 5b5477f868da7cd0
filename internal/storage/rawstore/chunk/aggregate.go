package chunk

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/summary"
	"vouch/internal/promql/window"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/wire/codec"
)

// blockSamples are the most that one aggregate stands for among a series' chunks. An edge of a window
// costs decoding half of them, and an aggregate takes the room of 20 to 100 samples.
const blockSamples = 8 * maxSamples

// The body of an aggregate is a description of some samples, after its length, and then their chunks:
//
//	| count | resets | changes | kind of values | first | last - first | first - min | max - last | sums |
//
// The sums are left out of a series with less than a block, as it is soon merged with others.

// A totals is all that a description has.
type totals struct {
	window.Aggregate
	sums summary.State
}

var everything = []window.Pane{{First: math.MinInt64 + 1, Last: math.MaxInt64}}

// describe returns nothing if a stale marker is at either end, where the header gives the ends' times.
func (e *Encoder) describe(dst []byte, points []promql.FPoint, t *totals, sums bool) []byte {
	if t.Count == 0 || t.First.T != points[0].T || t.Last.T != points[len(points)-1].T {
		return dst
	}
	dst = appendCounts(dst, &t.Aggregate)
	var v [4]int64
	dst = append(dst, toIntegers(v[:], []promql.FPoint{t.First, t.Last, {F: t.Min}, {F: t.Max}}))
	for _, n := range []int64{v[0], v[1] - v[0], v[0] - v[2], v[3] - v[1]} {
		dst = binary.AppendVarint(dst, n)
	}
	if sums {
		dst = t.sums.AppendTo(dst)
	}
	return dst
}

// add makes the totals cover what a series has collected.
func (t *totals) add(s *window.Series) {
	if len(s.Aggregates) == 0 {
		return
	} else if t.Count == 0 {
		t.Aggregate = s.Aggregates[0]
	} else {
		t.Append(&s.Aggregates[0])
	}
	if len(s.Sums) > 0 {
		t.sums.Include(s.Total())
	}
}

func (t *totals) reset() {
	t.Aggregate = window.Aggregate{}
	t.sums.Reset(summary.Moments)
}

// blocks emits floats, and leaves their totals in e.whole unless they fit in one chunk.
func (e *Encoder) blocks(points []promql.FPoint) {
	e.whole.reset()
	needs := window.Steps | window.Extremes
	long := len(points) > blockSamples
	if long {
		needs |= window.Sum | window.Squares
	}
	for block := range slices.Chunk(points, blockSamples) {
		var description []byte
		if len(points) > maxSamples {
			e.collected.Start(needs, everything)
			e.collected.AddPoints(block)
			e.whole.add(&e.collected)
		}
		if long && len(block) > maxSamples {
			e.block.reset()
			e.block.add(&e.collected)
			description = e.describe(e.description[:0], block, &e.block, true)
			e.description = description
		}
		if len(description) == 0 {
			e.chunks(block)
			continue
		}
		_ = e.nest(header{aggregate, 1, spanOf(block)}, description, func() error { e.chunks(block); return nil })
	}
}

// nest emits an aggregate, with the chunks that a function emits inside it.
func (e *Encoder) nest(h header, description []byte, chunks func() error) error {
	out := e.out
	previous := e.previous
	e.out = appendField(e.nested[:0], description)
	e.previous = h.span.First
	err := chunks()
	e.nested = e.out
	e.out = out
	e.previous = previous
	e.emit(h, e.nested)
	return err
}

func (e *Encoder) chunks(points []promql.FPoint) {
	for points := range slices.Chunk(points, maxSamples) {
		e.floats(points)
	}
}

func spanOf(points []promql.FPoint) bundle.Span {
	return bundle.Span{First: points[0].T, Last: points[len(points)-1].T}
}

func appendField(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

// AppendSynopsis appends, after its length, an aggregate without chunks for all that Append was last given.
// It is empty where it would save nothing.
func (e *Encoder) AppendSynopsis(dst []byte, base int64, p *bundle.Points) []byte {
	var h header
	e.description = e.description[:0]
	if len(p.Floats) > maxSamples && len(p.Histograms) == 0 {
		h, e.description = header{aggregate, 1, p.Span()}, e.describe(e.description, p.Floats, &e.whole, len(p.Floats) > blockSamples)
	} else if len(p.Histograms) > maxSamples && len(p.Floats) == 0 {
		h, e.description = header{histogramAggregate, 1, p.Span()}, describeHistograms(e.description, p.Histograms, &e.all)
	}
	if len(e.description) == 0 {
		return appendField(dst, nil)
	}
	e.out = e.body[:0]
	e.previous = base
	_ = e.nest(h, e.description, func() error { e.betweenResets(p.Floats); return nil })
	e.body = e.out
	return appendField(dst, e.out)
}

// betweenResets emits an aggregate for each stretch in which a counter rises, if they are few. So a reset
// in the middle of a long window does not make rate read the samples.
func (e *Encoder) betweenResets(points []promql.FPoint) {
	const most = 4
	if e.whole.Resets == 0 || e.whole.Resets > most || int(e.whole.Count) != len(points) || len(points) == 0 {
		return
	}
	e.collected.Start(window.Rising|window.Steps|window.Extremes, everything)
	e.collected.AddPoints(points)
	var description, body [96]byte
	for _, a := range e.collected.Aggregates {
		stretch := points[:a.Count]
		points, e.block.Aggregate = points[a.Count:], a
		e.emit(header{aggregate, 1, spanOf(stretch)}, appendField(body[:0], e.describe(description[:0], stretch, &e.block, false)))
	}
}

// addDescribed gives a series an aggregate, and reports whether that has what it needs.
func addDescribed(into *window.Series, span bundle.Span, description []byte) (added bool, _ error) {
	r := codec.NewDecoder(description)
	a := readCounts(&r)
	kind := r.Byte()
	first := r.Varint64()
	last := first + r.Varint64()
	least, greatest := first-r.Varint64(), last+r.Varint64()
	if r.Err() != nil || kind > floatBits {
		return false, errMalformed
	} else if !enough(into.Needs, &a, &r) {
		return false, nil
	}
	a.First, a.Last = promql.FPoint{T: span.First, F: toFloat(first, kind)}, promql.FPoint{T: span.Last, F: toFloat(last, kind)}
	a.Min, a.Max = toFloat(least, kind), toFloat(greatest, kind)
	into.Add(&a)
	if into.Needs&window.Sum != 0 {
		return true, into.Total().MergeMoments(r.Rest())
	}
	return true, nil
}

func appendCounts(dst []byte, a *window.Aggregate) []byte {
	for _, n := range []int32{a.Count, a.Resets, a.Changes} {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

func readCounts(r *codec.Decoder) window.Aggregate {
	return window.Aggregate{Count: int32(r.Uvarint32()), Resets: int32(r.Uvarint32()), Changes: int32(r.Uvarint32())}
}

// enough reports whether a description, which has been read up to its sums, meets some needs.
func enough(needs window.Needs, a *window.Aggregate, sums *codec.Decoder) bool {
	risesIfNeeded := needs&window.Rising == 0 || a.Resets == 0
	hasNeededSums := needs&window.Sum == 0 || sums.Len() > 0
	return sums.Err() == nil && needs&window.Markers == 0 && risesIfNeeded && hasNeededSums
}

func toFloat(v int64, kind byte) float64 {
	switch kind {
	case 0:
		return float64(v)
	case floatBits:
		return math.Float64frombits(uint64(v))
	}
	return float64(v) / scales[kind]
}
