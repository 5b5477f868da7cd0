package head

import (
	"math"
	"math/bits"
	"slices"

	"vouch/internal/prefetch"
	"vouch/internal/storage/rawstore/bundle"
)

const (
	runBytes = 32
	// recentRuns bounds the search for a row. A bundle's first scrape in a head may take a run for each slot.
	recentRuns = bundle.Size + 2
	// longestColumn bounds what is wasted at the end of a slab.
	longestColumn = slabFloats / 16
)

// A run is some of a bundle's floats, side by side. A row has one scrape's, by slot. A column has one slot's history, at a steady interval.
//
// A scrape comes in pieces, each with a few scattered slots. So its first piece leaves room in the row for the slots
// that the scrape before had, and the other pieces fill that.
type run struct {
	t        int64
	slots    bundle.Slots // that have a float
	room     bundle.Slots // in a row, the slots that have a place. In a column, the number of floats
	at       uint32
	interval int32 // of a column. It is zero for a row and, for one of differences, the complement of its base's place
}

// lengthOfColumn counts the first samples that can be one.
func lengthOfColumn(samples []bundle.Sample) int {
	n := 1
	for ; n < min(len(samples), longestColumn); n++ {
		s := &samples[n]
		before := &samples[n-1]
		if s.Ref != before.Ref || s.H != nil || s.T <= before.T {
			break
		}
		if gap := uint64(s.T - before.T); gap > math.MaxInt32 || gap != uint64(samples[1].T-samples[0].T) {
			break
		}
	}
	return n
}

// slotsOfRow returns those of the first samples that can be in one.
func slotsOfRow(samples []bundle.Sample) (slots bundle.Slots) {
	first, _ := bundle.Of(samples[0].Ref)
	for i := range samples {
		s := &samples[i]
		id, slot := bundle.Of(s.Ref)
		if id != first || s.T != samples[0].T || s.H != nil || slots.Has(slot) {
			break
		}
		slots |= 1 << slot
	}
	return slots
}

func (c *contents) recent() []run { return c.runs[max(0, len(c.runs)-recentRuns):] }

// rowFor returns a row that has room for some slots at a time, or nil. It must follow all their other samples, which keep their order.
func (c *contents) rowFor(t int64, slots bundle.Slots) *run {
	recent := c.recent()
	for i := len(recent) - 1; i >= 0 && t <= c.newest && recent[i].slots&slots == 0; i-- {
		if r := &recent[i]; r.t == t && r.interval == 0 && slots&^r.room == 0 {
			return r
		}
	}
	return nil
}

// moveBack puts the last row, which is for some slots, before the later scrapes' rows that lack those. Their next
// samples can then take the places that were left for them.
func (c *contents) moveBack(slots bundle.Slots) *run {
	recent := c.recent()
	i := len(recent) - 1
	for ; i > 0 && recent[i-1].t > recent[i].t && recent[i-1].slots&slots == 0; i-- {
		recent[i-1], recent[i] = recent[i], recent[i-1]
	}
	return &recent[i]
}

// companions returns the slots that are scraped with some others, and have no place at a time yet. Their queues may be some scrapes
// behind or ahead, as in a backlog.
func (c *contents) companions(t int64, slots bundle.Slots) (all bundle.Slots) {
	last := t
	for _, r := range slices.Backward(c.recent()) {
		if r.slots&slots != 0 {
			last = r.t
			break
		}
	}
	interval := t - last
	isOnTurn := func(distance int64) bool {
		return distance != 0 && interval > 0 && distance%interval == 0 && max(distance, -distance)/interval <= openRuns
	}
	var placed bundle.Slots
	recent := c.recent()
	for i := len(recent) - 1; i >= 0; i-- {
		switch r := &recent[i]; {
		case r.interval > 0:
		case isOnTurn(t - r.t):
			all |= r.slots
		case r.t != t && r.t < last:
		case r.interval < 0:
			placed |= r.slots
		default:
			placed |= r.room
		}
		if all|placed|slots == c.slots {
			break
		}
	}
	return all &^ placed
}

// prefetch asks for what read will need. A bundle's rows lie a whole scrape of the shard apart.
func (r *run) prefetch(wanted bundle.Slots, all slabs) {
	floats := all.from(r.at)
	if r.interval > 0 {
		prefetch.Slice(floats[:r.room])
		return
	}
	if r.interval < 0 {
		prefetch.Slice(floats[:min(len(floats), differenceHeader+r.slots.Len()/2)]) // That is a guess at its size.
		floats = all.from(uint32(^r.interval))
	}
	own := uint64(wanted & r.slots)
	prefetch.Slice(floats[r.room.Rank(bits.TrailingZeros64(own)):r.room.Rank(bits.Len64(own))])
}

func (r *run) read(into *bundle.ReadBuffer, wanted bundle.Slots, all slabs) {
	if r.interval < 0 {
		r.readDifferences(into, wanted, all)
		return
	}
	floats := all.from(r.at)
	if r.interval == 0 {
		for slot := range (wanted & r.slots).All() {
			if into.Spans[slot].Has(r.t) {
				into.Points[slot].AddFloat(r.t, math.Float64frombits(floats[r.room.Rank(slot)]))
			}
		}
		return
	}
	slot := bits.TrailingZeros64(uint64(r.slots))
	for i, f := range floats[:r.room] {
		if t := r.t + int64(i)*int64(r.interval); into.Spans[slot].Has(t) {
			into.Points[slot].AddFloat(t, math.Float64frombits(f))
		}
	}
}

func (r *run) span() bundle.Span {
	return bundle.Span{First: r.t, Last: r.t + int64(max(r.interval, 0))*int64(r.room-1)}
}
