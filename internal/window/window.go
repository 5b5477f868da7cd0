// Package window holds the newest float samples of one series in a form that is quick to read
// whole. Every step reads each series' last minutes again, and the TSDB's chunks, built for size
// on disk, take ten times as long to give them up.
//
// Most values are whole numbers or short decimals, at a steady interval. A sample is then one
// varint, the difference of its digits from the previous sample's:
//
//	| difference<<2 | raw<<1 | retimed | if retimed: the new interval | if raw: the value, 8 bytes |
package window

import (
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/promql"
)

const (
	retimed = 1
	raw     = 2
	// maxDigits keeps digits exact as a float, and their differences within a varint.
	maxDigits = 1 << 53
)

var scales = [...]float64{1, 10, 100, 1000, 1e4, 1e6}

// A Window is all the samples of a series after a time.
type Window struct {
	data       []byte
	head, tail cursor // before the first sample, and at the last
	after      int64
	start      int32 // of the first sample in data
	scale      uint8
}

type cursor struct{ t, interval, digits int64 }

// New returns a window of points, which must be in order, and be all that the series has after a time.
func New(points []promql.FPoint, after int64) *Window {
	w := &Window{after: after, head: cursor{t: after}, tail: cursor{t: after}, data: make([]byte, 0, 2*len(points)+32)}
	best := 0
	for i, scale := range scales {
		fit := 0
		for _, p := range points[max(0, len(points)-8):] {
			if _, ok := digitsOf(p.F, scale); ok {
				fit++
			}
		}
		if fit > best {
			best, w.scale = fit, uint8(i)
		}
	}
	for _, p := range points {
		w.Append(p.T, p.F)
	}
	return w
}

func digitsOf(v, scale float64) (int64, bool) {
	scaled := math.Round(v * scale)
	if !(math.Abs(scaled) < maxDigits) {
		return 0, false
	}
	digits := int64(scaled)
	return digits, math.Float64bits(float64(digits)/scale) == math.Float64bits(v)
}

// After is the time after which the window has every sample.
func (w *Window) After() int64 { return w.after }

// Append adds a sample. It reports false, and the window is of no further use, if that is not the newest.
func (w *Window) Append(t int64, v float64) bool {
	if t <= w.tail.t {
		return false
	}
	if t <= w.after {
		return true
	}
	w.makeRoom()
	word := uint64(raw)
	if digits, ok := digitsOf(v, scales[w.scale]); ok {
		d := digits - w.tail.digits
		word, w.tail.digits = uint64(d<<1^d>>63)<<2, digits
	}
	if interval := t - w.tail.t; interval != w.tail.interval {
		w.tail.interval = interval
		w.data = binary.AppendUvarint(binary.AppendUvarint(w.data, word|retimed), uint64(interval))
	} else {
		w.data = binary.AppendUvarint(w.data, word)
	}
	if w.tail.t = t; word&raw != 0 {
		w.data = binary.LittleEndian.AppendUint64(w.data, math.Float64bits(v))
	}
	return true
}

// makeRoom slides the samples back before it grows, and grows little: a window's size is steady.
func (w *Window) makeRoom() {
	const longest = 2 * binary.MaxVarintLen64
	if cap(w.data)-len(w.data) >= longest {
		return
	}
	kept := w.data[w.start:]
	if need := len(kept) + len(kept)/32 + longest; need > cap(w.data) {
		w.data = append([]byte(nil), make([]byte, need+len(kept)/32)...) // This learns the allocator's size.
	}
	w.data, w.start = append(w.data[:0], kept...), 0
}

// next decodes the sample at data[i], and returns where the following one starts.
func (c *cursor) next(data []byte, i int, scale float64) (float64, int) {
	word, n := binary.Uvarint(data[i:])
	if i += n; word&retimed != 0 {
		interval, n := binary.Uvarint(data[i:])
		c.interval, i = int64(interval), i+n
	}
	if c.t += c.interval; word&raw != 0 {
		return math.Float64frombits(binary.LittleEndian.Uint64(data[i:])), i + 8
	}
	c.digits += int64(word>>3) ^ -int64(word>>2&1)
	return float64(c.digits) / scale, i
}

// Trim drops the samples up to and including a time.
func (w *Window) Trim(through int64) {
	for c := w.head; int(w.start) < len(w.data); {
		_, i := c.next(w.data, int(w.start), 1)
		if c.t > through {
			break
		}
		w.head, w.start = c, int32(i)
	}
	w.after = max(w.after, through)
}

// AppendTo appends all the samples to dst.
func (w *Window) AppendTo(dst []promql.FPoint) []promql.FPoint {
	data, c, scale := w.data, w.head, scales[w.scale]
	t, digits := c.t, c.digits // In registers, for the usual sample of one or two bytes.
	for i := int(w.start); i < len(data); {
		word, size := uint64(data[i]), 1
		if i+1 < len(data) {
			more := word >> 7
			word, size = word&0x7f|uint64(data[i+1])<<7&-more, 1+int(more)
		}
		var v float64
		if word&(1<<14|raw|retimed) == 0 {
			t, digits, i = t+c.interval, digits+(int64(word>>3)^-int64(word>>2&1)), i+size
			v = float64(digits) / scale
		} else {
			c.t, c.digits = t, digits
			v, i = c.next(data, i, scale)
			t, digits = c.t, c.digits
		}
		dst = append(dst, promql.FPoint{T: t, F: v})
	}
	return dst
}
