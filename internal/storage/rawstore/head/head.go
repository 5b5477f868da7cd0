// Package head holds samples in memory until they are written to a segment. A float takes eight
// bytes, in slabs that the garbage collector need not look into.
package head

import (
	"maps"
	"slices"
	"sync"

	"vouch/internal/storage/rawstore/bundle"
)

const (
	slabFloats = 4096
	runBytes   = 24
)

// A run is floats that came one after another: a scrape's, in neighbouring slots at one time, or
// history's, in one slot at a steady interval.
type run struct {
	t        int64
	interval int32 // zero for a scrape
	slab     uint32
	at       uint16
	count    uint16
	slot     uint8
}

// extend takes one more float into the run, if it follows on.
func (r *run) extend(slot int, t int64) bool {
	gap := t - r.t
	switch {
	case r.interval == 0 && gap == 0 && slot == int(r.slot)+int(r.count):
	case slot != int(r.slot) || t <= r.t:
		return false
	case r.count == 1 && gap == int64(int32(gap)):
		r.interval = int32(gap)
	case gap != int64(r.interval)*int64(r.count):
		return false
	}
	r.count++
	return true
}

// contents are one bundle's samples. The slices are only appended to.
type contents struct {
	slots      bundle.Slots
	runs       []run
	histograms []bundle.Sample
}

// A Head is safe for concurrent use.
type Head struct {
	mu      sync.RWMutex // guards everything. What has been added never changes, and is read without it.
	bundles map[bundle.ID]*contents
	slabs   []*[slabFloats]float64
	floats  int
	bytes   int
	span    bundle.Span
}

// New returns an empty head.
func New() *Head { return &Head{bundles: map[bundle.ID]*contents{}, span: bundle.Never} }

// Add keeps samples, and owns their histograms. Readers see all of them or none.
func (h *Head) Add(samples []bundle.Sample) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var (
		current bundle.ID
		c       *contents
		open    *run // no reader has seen it yet
	)
	for _, s := range samples {
		id, slot := bundle.Of(s.Ref)
		if id != current {
			current, c, open = id, h.contentsOf(id), nil
		}
		c.slots |= 1 << slot
		h.span = h.span.Union(bundle.Span{First: s.T, Last: s.T})
		if s.H != nil {
			c.histograms, h.bytes = append(c.histograms, s), h.bytes+s.H.Size()
			continue
		}
		slab, at := h.floats/slabFloats, h.floats%slabFloats
		if at == 0 {
			h.slabs, open = append(h.slabs, new([slabFloats]float64)), nil
		}
		if open == nil || !open.extend(slot, s.T) {
			c.runs = append(c.runs, run{t: s.T, slab: uint32(slab), at: uint16(at), count: 1, slot: uint8(slot)})
			open, h.bytes = &c.runs[len(c.runs)-1], h.bytes+runBytes
		}
		h.slabs[slab][at], h.floats = s.F, h.floats+1
	}
}

func (h *Head) contentsOf(id bundle.ID) *contents {
	c := h.bundles[id]
	if c == nil {
		c = new(contents)
		h.bundles[id] = c
	}
	return c
}

// Bytes is about the memory that the samples take.
func (h *Head) Bytes() int {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.bytes + 8*h.floats
}

// Span bounds the samples' times.
func (h *Head) Span() bundle.Span {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.span
}

// Bundles lists those that have samples here.
func (h *Head) Bundles() []bundle.ID {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return slices.Collect(maps.Keys(h.bundles))
}

// Read adds the wanted samples to a read buffer. It never fails.
func (h *Head) Read(r *bundle.ReadBuffer) error {
	h.mu.RLock()
	var c contents
	if found := h.bundles[r.ID]; found != nil {
		c = *found
	}
	slabs, span := h.slabs, h.span
	h.mu.RUnlock()

	wanted := c.slots & r.During(span)
	if wanted == 0 {
		return nil
	}
	for _, run := range c.runs {
		run.read(r, wanted, slabs[run.slab][run.at:][:run.count])
	}
	for _, s := range c.histograms {
		if _, slot := bundle.Of(s.Ref); wanted.Has(slot) && r.Spans[slot].HasHistogram(s.T) {
			r.Points[slot].AddHistogram(s.T, s.H.Copy())
		}
	}
	return nil
}

func (r run) read(into *bundle.ReadBuffer, wanted bundle.Slots, floats []float64) {
	first := int(r.slot)
	if r.interval == 0 {
		for slot := range (wanted & ((1<<r.count - 1) << first)).All() {
			if into.Spans[slot].Has(r.t) {
				into.Points[slot].AddFloat(r.t, floats[slot-first])
			}
		}
	} else if wanted.Has(first) {
		for i, f := range floats {
			if t := r.t + int64(i)*int64(r.interval); into.Spans[first].Has(t) {
				into.Points[first].AddFloat(t, f)
			}
		}
	}
}
