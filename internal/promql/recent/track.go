package recent

import (
	"slices"
	"unsafe"
)

// A track is a queue of a band's rows.
type track struct {
	queue   []byte
	written cursor // on the last row
	grain   int64  // if not 0, windows begin only at multiples of this, and only the first floats after each are queued
	paneEnd int64  // the first such multiple that is not before the last floats
}

// wants reports whether the floats of the next scrape are to be queued.
func (k *track) wants(t int64) bool { return t > k.paneEnd }

// appendRow appends those floats, which are of the scrape that a cursor is on.
func (c *band) appendRow(dst []byte, k *track, row *cursor, values []float64) []byte {
	if k.grain != 0 {
		k.paneEnd = row.t + (k.grain-row.t%k.grain)%k.grain
	}
	return k.written.appendFloats(dst, row, c.valuesOf(&k.written), values)
}

// enqueue adds the reader's rows to one of a band's tracks. If that is full, it drops what no later step will read.
func (r *Reader) enqueue(c *band, k *track) {
	if len(k.queue)+len(r.rows) <= cap(k.queue) {
		k.queue = append(k.queue, r.rows...)
		return
	}
	own := k.queue[:0]
	r.rows = slices.Insert(r.rows, 0, k.queue...)
	k.queue = r.rows
	kept := r.rows[c.release(k, r.store.step, &r.table):]
	spare := len(kept)/16 + 3*len(c.series)
	if cap(own) < len(kept)+spare/2 || cap(own) > len(kept)+4*spare+64 {
		own = slices.Grow([]byte(nil), len(kept)+spare)
	}
	k.queue = append(own, kept...)
}

// release moves the cursors of a track on to a step, and returns how many bytes they have all passed. Their places then count from there.
func (c *band) release(k *track, step int64, scratch *table) int32 {
	for i := range c.sliders {
		if s := &c.sliders[i]; k == &c.near || c.trackOfStart(s) == k {
			c.slide(s, step, scratch)
		}
	}
	cursors := c.cursorsOn(make([]*cursor, 0, 16), k)
	passed := int32(len(k.queue))
	for _, at := range cursors {
		passed = min(passed, at.next)
	}
	for _, at := range cursors {
		at.next -= passed
	}
	return passed
}

// cursorsOn appends those that read a track.
func (c *band) cursorsOn(dst []*cursor, k *track) []*cursor {
	for i := range c.sliders {
		s := &c.sliders[i]
		if s.hasStart() && c.trackOfStart(s) == k {
			dst = append(dst, &s.start)
		}
		if s.hasEnd() && k == &c.near {
			dst = append(dst, &s.end)
		}
	}
	return dst
}

func sizeOf[T any](s []T) int { return cap(s) * int(unsafe.Sizeof(*new(T))) }
