package column

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/promql"
)

// pageSpan is the time that a page covers, in milliseconds. Longer pages take more memory, and shorter ones more reads.
// See journal/columns-in-memory.md.
const pageSpan = 90_000

// A page has the floats of a band's columns, less stale markers, in some (start, start+pageSpan].
type page struct {
	*timetable
	values *values // nil while nobody reads them
	folds  *[]fold // by column, once they have been asked for
}

// A timetable has the times of a page's samples. Pages whose tables are equal share one, so it never changes once it is in a band.
type timetable struct {
	runs    []run
	offsets []int32 // from the page's start
}

// A run is neighbouring columns that have the same times. It lasts until the next run.
type run struct {
	column   int32
	from, to int32 // in offsets
}

// values has each column's packed, as the differences of their bits from the least:
//
//	least (8 bytes)   width in bits   zero bits left off at the right   differences...
type values struct {
	starts []uint32 // by column
	data   []byte   // with room for a word after the last
	used   int64    // the store's Through when they were last read
}

const (
	wordBytes   = 8
	headerBytes = wordBytes + 2
	// widestPacked is what one word holds at any bit of a byte.
	widestPacked = 56
)

// find returns a column's times, and the range of columns that share them.
func (t *timetable) find(column int32) (offsets []int32, lo, hi int32) {
	at, end := 0, len(t.runs)
	for end-at > 1 {
		if mid := (at + end) / 2; t.runs[mid].column <= column {
			at = mid
		} else {
			end = mid
		}
	}
	hi = math.MaxInt32
	if end < len(t.runs) {
		hi = t.runs[end].column
	}
	r := t.runs[at]
	return t.offsets[r.from:r.to], r.column, hi
}

func (t *timetable) equal(o *timetable) bool {
	return o != nil && slices.Equal(t.runs, o.runs) && slices.Equal(t.offsets, o.offsets)
}

// add takes the times of the next column.
func (t *timetable) add(column int32, start int64, points []promql.FPoint) {
	from := len(t.offsets)
	if n := len(t.runs); n > 0 {
		same := func(offset int32, p promql.FPoint) bool { return start+int64(offset) == p.T }
		if slices.EqualFunc(t.offsets[t.runs[n-1].from:], points, same) {
			return
		}
	}
	for _, p := range points {
		t.offsets = append(t.offsets, int32(p.T-start))
	}
	t.runs = append(t.runs, run{column, int32(from), int32(len(t.offsets))})
}

// set makes t a copy of another, or empty if that is nil.
func (t *timetable) set(o *timetable) {
	t.runs, t.offsets = t.runs[:0], t.offsets[:0]
	if o != nil {
		t.runs = append(t.runs, o.runs...)
		t.offsets = append(t.offsets, o.offsets...)
	}
}

// shared returns the first of some tables that equals t, or else a copy.
func (t *timetable) shared(with ...*timetable) *timetable {
	if i := slices.IndexFunc(with, t.equal); i >= 0 {
		return with[i]
	}
	own := new(timetable)
	own.set(t)
	return own
}

// add takes the values of the next column.
func (v *values) add(points []promql.FPoint) {
	v.starts = append(v.starts, uint32(len(v.data)))
	if len(points) == 0 {
		return
	}
	first := math.Float64bits(points[0].F)
	least, most, varying := first, first, uint64(0)
	for _, p := range points[1:] {
		word := math.Float64bits(p.F)
		least, most = min(least, word), max(most, word)
		varying |= word ^ first
	}
	shift := uint(bits.TrailingZeros64(varying)) % 64
	width := uint(bits.Len64((most - least) >> shift))
	if width > widestPacked {
		width = 64
	}
	at := len(v.data)
	data := slices.Grow(v.data, headerBytes+wordBytes*(len(points)+1))
	data = data[:cap(data)]
	binary.LittleEndian.PutUint64(data[at:], least)
	data[at+wordBytes], data[at+wordBytes+1] = byte(width), byte(shift)
	at += headerBytes
	var pending uint64
	var filled uint
	for _, p := range points {
		pending |= (math.Float64bits(p.F) - least) >> shift << filled
		binary.LittleEndian.PutUint64(data[at:], pending)
		filled += width
		at += int(filled / 8)
		pending >>= filled &^ 7
		filled %= 8
	}
	v.data = data[:at+int(filled+7)/8]
}

// set makes v a copy of others, or empty if those are nil.
func (v *values) set(o *values) {
	v.starts, v.data = v.starts[:0], v.data[:0]
	if o != nil {
		v.starts = append(v.starts, o.starts...)
		if cap(v.data) < len(o.data)+wordBytes {
			v.data = slices.Grow([]byte(nil), len(o.data)+wordBytes)
		}
		v.data = append(v.data, o.data...)
	}
}

// A packing says how the values of one column in one page are packed.
type packing struct {
	least, mask  uint64
	width, shift uint
}

// of returns the packing and the differences of a column that has values.
func (v *values) of(column int32) (packing, []byte) {
	data := v.data[v.starts[column]:cap(v.data)]
	shift, width := uint(data[wordBytes+1]), uint(data[wordBytes])
	return packing{binary.LittleEndian.Uint64(data), 1<<width - 1, width, shift}, data[headerBytes:]
}

func (p packing) unpack(data []byte, row int) float64 {
	bit := uint(row) * p.width
	difference := binary.LittleEndian.Uint64(data[bit/8:bit/8+wordBytes]) >> (bit % 8) & p.mask
	return math.Float64frombits(p.least + difference<<(p.shift%64))
}

func (v *values) at(column int32, row int) float64 {
	layout, data := v.of(column)
	return layout.unpack(data, row)
}

// appendRows appends a column's samples from a row on, given their times.
func (v *values) appendRows(dst []promql.FPoint, column int32, row int, start int64, offsets []int32) []promql.FPoint {
	if len(offsets) == 0 {
		return dst
	}
	dst = slices.Grow(dst, len(offsets))[:len(dst)+len(offsets)]
	points := dst[len(dst)-len(offsets):][:len(offsets)]
	layout, data := v.of(column)
	for i, offset := range offsets {
		points[i] = promql.FPoint{T: start + int64(offset), F: layout.unpack(data, row+i)}
	}
	return dst
}
