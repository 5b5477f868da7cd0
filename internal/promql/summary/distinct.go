package summary

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"vouch/internal/wire/codec"
)

const (
	// DistinctError bounds the relative error of an estimate by Distinct, but for a chance of
	// DistinctRisk. It is 4.8 standard errors of 1.04/sqrt(registerCount).
	DistinctError = 0.00975
	DistinctRisk  = 2e-6

	registerBits  = 18
	registerCount = 1 << registerBits
	levelBits     = 5
	maxLevel      = 1<<levelBits - 1

	// Up to this many items are kept as they are, so small counts are exact and can be retracted.
	maxItems = 4096
)

// AddItem adds to a Distinct a sample that stands for the item with this hash.
func (s *State) AddItem(hash uint64) {
	s.floats++
	b := s.needExtras()
	b.bins.at(max(hash, 1)).count++
	b.foldItems()
}

// foldItems turns the items into a HyperLogLog once they are too many. Whether they are depends
// only on the set, and a register only on the largest level, so the order of merges cannot show.
func (b *extras) foldItems() {
	if len(b.registers) == 0 && len(b.bins) <= maxItems {
		return
	}
	b.needRegisters()
	for _, item := range b.bins {
		register := &b.registers[item.key>>(64-registerBits)]
		*register = max(*register, uint8(min(bits.LeadingZeros64(item.key<<registerBits)+1, maxLevel)))
	}
	b.bins = b.bins[:0]
}

func (b *extras) needRegisters() {
	if len(b.registers) == 0 {
		b.registers = slices.Grow(b.registers, registerCount)[:registerCount]
		clear(b.registers)
	}
}

// mergeRegisters follows the merge of in's items.
func (b *extras) mergeRegisters(in *extras) {
	if len(in.registers) > 0 {
		b.needRegisters()
		for i, level := range in.registers {
			b.registers[i] = max(b.registers[i], level)
		}
	}
	b.foldItems()
}

// Estimated reports whether a Distinct has too many items to count them exactly.
func (s *State) Estimated() bool { return s.extras != nil && len(s.extras.registers) > 0 }

// Distinct counts the different items in a Distinct. If lo and hi differ, the count is an
// estimate, and the truth is between them but for a chance of DistinctRisk.
func (s *State) Distinct() (v, lo, hi float64) {
	if s.kind != Distinct || s.floats == 0 {
		return 0, 0, 0
	}
	if !s.Estimated() {
		v = float64(len(s.extras.bins))
		return v, v, v
	}
	// Ertl's estimator (arXiv 1702.01284) needs no table of biases, and no logarithm, whose last
	// bit differs between CPUs. The conversions forbid fused operations, for the same reason.
	var counts [maxLevel + 1]int
	for _, level := range s.extras.registers {
		counts[level]++
	}
	var sum float64
	for level := maxLevel; level > 0; level-- {
		sum = float64((sum + float64(counts[level])) / 2)
	}
	empty := float64(counts[0]) / registerCount
	sigma := empty
	for weight := 1.0; empty > 0; weight *= 2 {
		empty = float64(empty * empty)
		sigma += float64(empty * weight)
	}
	v = math.Round(registerCount * registerCount / (2 * math.Ln2) / (sum + float64(registerCount*sigma)))
	return v, v / (1 + DistinctError), v / (1 - DistinctError)
}

func (b *extras) appendDistinct(dst []byte) []byte {
	dst = appendBins(dst, b.bins)
	if len(b.bins) > 0 {
		return dst
	}
	next := 0
	for i, level := range b.registers {
		if level > 0 {
			dst = binary.AppendUvarint(dst, uint64(i-next)<<levelBits|uint64(level))
			next = i + 1
		}
	}
	return append(dst, 0)
}

func (b *extras) readDistinct(r *codec.Decoder, floats uint64) {
	if r.Len() == 0 || r.Rest()[0] != 0 {
		b.bins = readBins(b.bins, r, math.MaxUint64, floats)
		r.Require(len(b.bins) <= maxItems)
		return
	}
	// So many items fill at least this many registers, so a few bytes cannot claim them all.
	const fewest = maxItems / 2
	r.Require(uint64(r.Len()) > fewest)
	if r.Err() != nil {
		return
	}
	r.Byte()
	b.needRegisters()
	filled := 0
	for next := uint64(0); ; filled++ {
		word := r.UpTo(registerCount << levelBits)
		next += word >> levelBits
		if word&maxLevel == 0 || next >= registerCount {
			r.Require(word == 0 && filled >= fewest)
			return
		}
		b.registers[next] = uint8(word & maxLevel)
		next++
	}
}
