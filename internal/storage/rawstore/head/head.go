// Package head holds samples in memory until they are written to a segment. A float takes at most eight
// bytes, in slabs that the garbage collector need not look into.
package head

import (
	"maps"
	"math"
	"slices"
	"sync"

	"vouch/internal/prefetch"
	"vouch/internal/storage/rawstore/bundle"
)

const slabFloats = 4096

// contents are one bundle's samples. Histograms are only appended, but a row may gain slots, or move.
type contents struct {
	runs       []run
	newest     int64 // of their floats
	slots      bundle.Slots
	base       run // the last large row; see difference.go
	histograms []bundle.Sample
}

// A Head is safe for concurrent use.
type Head struct {
	mu      sync.RWMutex // guards everything. A float that has been added never changes, and is read without it.
	bundles map[bundle.ID]*contents
	slabs   slabs
	floats  int
	bytes   int
	span    bundle.Span

	shortcuts bundle.Shortcuts[contents] // for Add
	ordered   [bundle.Size]float64       // for addAsRow
}

// slabs are slices, since testing a pointer to an array for nil would load the start of a slab, which is seldom in the cache.
type slabs [][]uint64

// from returns the bits of the floats from a place to the end of its slab.
func (s slabs) from(at uint32) []uint64 { return s[at/slabFloats][at%slabFloats:] }

// New returns an empty head.
func New() *Head { return &Head{bundles: map[bundle.ID]*contents{}, span: bundle.Never} }

// Add keeps rows and then samples, and owns their histograms. Readers see all of them or none.
func (h *Head) Add(samples []bundle.Sample, rows ...bundle.Row) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for some := range slices.Chunk(rows, rowsAtOnce) {
		h.addRows(some)
	}
	var current bundle.ID
	var c *contents
	for len(samples) > 0 {
		first := &samples[0]
		id, slot := bundle.Of(first.Ref)
		if id != current {
			current = id
			c = h.contentsOf(id)
		}
		c.slots |= 1 << slot
		n := 1
		if first.H != nil {
			c.histograms = append(c.histograms, *first)
			h.bytes += first.H.Size()
		} else if n = lengthOfColumn(samples); n > 1 {
			h.addColumn(c, samples[:n])
		} else {
			n = h.addAsRow(c, samples)
		}
		h.span = h.span.Union(bundle.Span{First: first.T, Last: samples[n-1].T})
		samples = samples[n:]
	}
}

func (h *Head) addColumn(c *contents, samples []bundle.Sample) {
	_, slot := bundle.Of(samples[0].Ref)
	column := run{t: samples[0].T, interval: int32(samples[1].T - samples[0].T), slots: 1 << slot, room: bundle.Slots(len(samples))}
	floats := h.slabs.from(h.begin(c, column, len(samples)).at)
	for i := range samples {
		floats[i] = math.Float64bits(samples[i].F)
	}
	c.newest = max(c.newest, samples[len(samples)-1].T)
}

// rowsAtOnce are looked up one load deep at a time, so that their cache misses overlap.
const rowsAtOnce = 32

// openRuns is about how many scrapes a sender's queues are apart in a backlog.
const openRuns = 8

// prefetchRoom asks for the places that an earlier piece has left for a row.
func (h *Head) prefetchRoom(c *contents, row *bundle.Row) {
	if into := c.rowFor(row.T, row.Slots); into != nil {
		floats := h.slabs.from(into.at)
		for slot := range row.Slots.All() {
			prefetch.Of(&floats[into.room.Rank(slot)])
		}
	}
}

func (h *Head) addRows(rows []bundle.Row) {
	var all [rowsAtOnce]*contents
	for i := range rows {
		h.shortcuts.Prefetch(rows[i].ID, false)
	}
	for i := range rows {
		all[i] = h.contentsOf(rows[i].ID)
		prefetch.Of(all[i])
	}
	for i, c := range all[:len(rows)] {
		if len(rows[i].Floats) < leastDifferences {
			prefetch.Slice(c.runs[max(0, len(c.runs)-openRuns):])
			continue
		}
		prefetch.Tail(c.runs, 1)
		if c.base.room != 0 {
			prefetch.Slice(h.slabs.from(c.base.at)[:c.base.room.Len()])
		}
	}
	for i, c := range all[:len(rows)] {
		h.prefetchRoom(c, &rows[i])
	}
	for i := range rows {
		h.addRow(all[i], &rows[i])
		h.span = h.span.Union(bundle.Span{First: rows[i].T, Last: rows[i].T})
	}
}

// addAsRow takes as many of the first samples as can share a row, and counts them.
func (h *Head) addAsRow(c *contents, samples []bundle.Sample) int {
	row := bundle.Row{Slots: slotsOfRow(samples), T: samples[0].T}
	row.Floats = h.ordered[:row.Slots.Len()]
	for i := range row.Floats {
		_, slot := bundle.Of(samples[i].Ref)
		row.Floats[row.Slots.Rank(slot)] = samples[i].F
	}
	h.addRow(c, &row)
	return len(row.Floats)
}

func (h *Head) addRow(c *contents, row *bundle.Row) {
	into := c.rowFor(row.T, row.Slots)
	c.slots |= row.Slots
	c.newest = max(c.newest, row.T)
	if into == nil && h.addDifferences(c, row) {
		return
	}
	if into == nil {
		room := row.Slots | c.companions(row.T, row.Slots)
		h.begin(c, run{t: row.T, room: room}, room.Len())
		into = c.moveBack(row.Slots)
	}
	floats := h.slabs.from(into.at)
	rest := row.Floats
	for slot := range row.Slots.All() {
		floats[into.room.Rank(slot)] = math.Float64bits(rest[0])
		rest = rest[1:]
	}
	into.slots |= row.Slots
	if len(row.Floats) >= leastDifferences {
		c.base = *into
	}
}

// begin adds a run, with room for so many floats in one slab.
func (h *Head) begin(c *contents, r run, floats int) *run {
	if h.floats+floats > len(h.slabs)*slabFloats {
		h.floats = len(h.slabs) * slabFloats
		h.slabs = append(h.slabs, make([]uint64, slabFloats))
	}
	r.at = uint32(h.floats)
	h.floats += floats
	h.bytes += runBytes
	c.runs = append(c.runs, r)
	return &c.runs[len(c.runs)-1]
}

func (h *Head) contentsOf(id bundle.ID) *contents {
	c := h.shortcuts.Find(id, h.bundles)
	if c == nil {
		c = &contents{newest: bundle.Never.Last}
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
	var c contents
	runs := make([]run, 0, 80)
	span := bundle.Never
	for slot := range r.Wanted.All() {
		span = span.Union(r.Spans[slot])
	}
	h.mu.RLock()
	if found := h.bundles[r.ID]; found != nil {
		c = *found
	}
	wanted := c.slots & r.During(h.span)
	slabs := h.slabs
	for _, run := range c.runs {
		if run.slots&wanted != 0 && span.Overlaps(run.span()) {
			runs = append(runs, run)
		}
	}
	h.mu.RUnlock()

	for i := range runs {
		runs[i].prefetch(wanted, slabs)
	}
	for i := range runs {
		runs[i].read(r, wanted, slabs)
	}
	const checkEvery = 64
	for _, s := range c.histograms {
		_, slot := bundle.Of(s.Ref)
		if !(wanted & r.Wanted).Has(slot) || !r.Spans[slot].HasHistogram(s.T) {
			continue
		}
		r.Points[slot].AddHistogram(s.T, s.H.Copy())
		if len(r.Points[slot].Histograms)%checkEvery == 0 {
			if _, err := r.StillWants(slot); err != nil {
				return err
			}
		}
	}
	return nil
}
