package head

import (
	"math"
	"math/bits"

	"vouch/internal/storage/rawstore/bundle"
)

// Within minutes, many values do not change at all, and most counters change by a whole number that fits in a float32. So a scrape is
// kept as its differences from an earlier row of its bundle, the base:
//
//	the narrow slots | the wide slots | a float for each wide one | a float32 for each narrow one, to add to the base's
//
// Any other slot has the base's value.

const (
	differenceHeader = 2 // words
	// leastDifferences is the size of a row from which that header pays.
	leastDifferences = 16
)

// addDifferences reports whether the bundle's base will do for a row.
func (h *Head) addDifferences(c *contents, row *bundle.Row) bool {
	if len(row.Floats) < leastDifferences || row.Slots&^c.base.slots != 0 {
		return false
	}
	var (
		narrow, wide   bundle.Slots
		narrows, wides uint
		short          [bundle.Size]float32
		long           [bundle.Size]uint64
	)
	base := h.slabs.from(c.base.at)
	rest := row.Slots
	for _, f := range row.Floats {
		slot := rest & -rest
		rest &^= slot
		was := base[bits.OnesCount64(uint64(c.base.room&(slot-1)))]
		now := math.Float64bits(f)
		difference := float32(f - math.Float64frombits(was))
		// No branch chooses among the three kinds, since the processor would guess a third of them wrong.
		differs := isNonzero(now ^ was)
		isWide := differs & (isNonzero(now^math.Float64bits(widen(was, difference))) | isNaN(now))
		isNarrow := differs &^ isWide
		short[narrows%bundle.Size] = difference
		long[wides%bundle.Size] = now
		narrow |= slot & -bundle.Slots(isNarrow)
		wide |= slot & -bundle.Slots(isWide)
		narrows += uint(isNarrow)
		wides += uint(isWide)
	}
	pairs := int(narrows+1) / 2
	size := differenceHeader + int(wides) + pairs
	if size >= len(row.Floats) {
		return false
	}
	words := h.slabs.from(h.begin(c, run{t: row.T, slots: row.Slots, room: c.base.room, interval: ^int32(c.base.at)}, size).at)
	words[0] = uint64(narrow)
	words[1] = uint64(wide)
	words = words[differenceHeader+copy(words[differenceHeader:], long[:wides]):]
	for i := range pairs {
		words[i] = uint64(math.Float32bits(short[2*i])) | uint64(math.Float32bits(short[2*i+1]))<<32
	}
	return true
}

// isNonzero and isNaN return 1 or 0.
func isNonzero(word uint64) uint64 { return (word | -word) >> 63 }

func isNaN(float uint64) uint64 {
	const infinity, sign = 0x7ff << 52, 1 << 63
	return (infinity - float&^sign) >> 63
}

func widen(base uint64, difference float32) float64 {
	return math.Float64frombits(base) + float64(difference)
}

func (r *run) readDifferences(into *bundle.ReadBuffer, wanted bundle.Slots, all slabs) {
	words := all.from(r.at)
	base := all.from(uint32(^r.interval))
	narrow := bundle.Slots(words[0])
	wide := bundle.Slots(words[1])
	long := words[differenceHeader:]
	short := long[wide.Len():]
	for slot := range (wanted & r.slots).All() {
		if !into.Spans[slot].Has(r.t) {
			continue
		}
		var f float64
		switch {
		case wide.Has(slot):
			f = math.Float64frombits(long[wide.Rank(slot)])
		case narrow.Has(slot):
			n := uint(narrow.Rank(slot))
			f = widen(base[r.room.Rank(slot)], math.Float32frombits(uint32(short[n/2]>>(n%2*32))))
		default:
			f = math.Float64frombits(base[r.room.Rank(slot)])
		}
		into.Points[slot].AddFloat(r.t, f)
	}
}
