package summary

import (
	"encoding/binary"
	"math"
	"math/bits"

	"vouch/internal/wire/codec"
)

const (
	// BinError is the relative error of a bin's estimate.
	BinError = 0.00542

	binsPerOctave = 64
	minOctave     = -1074
	maxOctave     = 1023

	// A bin's key is in PromQL's sorting order. Its distance from the zero of
	// its sign grows with the magnitude, and is greatest for infinity.
	infDistance = (maxOctave-minOctave+1)*binsPerOctave + 1
	nanBin      = 1
	negZeroBin  = nanBin + 1 + infDistance
	posZeroBin  = negZeroBin + 1
	maxBin      = posZeroBin + infDistance

	// Slots are narrower than any bin, so that at most one edge falls in each.
	slotBits = 7
)

// edges[i] is 2^(i/64). It is built from square roots and products, which give
// the same bits on every CPU; math.Exp2 and math.Log do not.
var edges = func() (edges [binsPerOctave + 1]float64) {
	edges[0], edges[binsPerOctave] = 1, 2
	for i := binsPerOctave / 2; i > 0; i /= 2 {
		edges[i] = math.Sqrt(edges[2*i])
	}
	for i := 1; i < binsPerOctave; i++ {
		edges[i] = edges[i&-i] * edges[i&(i-1)]
	}
	return edges
}()

// slots gives the bin in which each equal part of [1, 2) starts.
var slots = func() (slots [1 << slotBits]uint8) {
	for i := range slots {
		for edges[slots[i]+1] <= 1+float64(i)/float64(len(slots)) {
			slots[i]++
		}
	}
	return slots
}()

func binOf(f float64) uint64 {
	var distance uint64
	switch {
	case math.IsNaN(f):
		return nanBin
	case math.IsInf(f, 0):
		distance = infDistance
	case f != 0:
		mantissa, exponent := split(f)
		length := bits.Len64(mantissa)
		fraction := mantissa << (53 - length) & (1<<52 - 1)
		bin := int(slots[fraction>>(52-slotBits)])
		if math.Float64frombits(1023<<52|fraction) >= edges[bin+1] {
			bin++
		}
		distance = uint64(1 + (exponent+length-1-minOctave)*binsPerOctave + bin)
	}
	if math.Signbit(f) {
		return negZeroBin - distance
	}
	return posZeroBin + distance
}

// binValues returns the estimate for a float in a bin, and the bin's bounds.
func binValues(key uint64) (v, lo, hi float64) {
	switch {
	case key == nanBin:
		return math.NaN(), math.NaN(), math.NaN()
	case key <= negZeroBin:
		v, lo, hi = binValues(posZeroBin + negZeroBin - key)
		return -v, -hi, -lo
	case key == posZeroBin:
		return 0, 0, 0
	case key == maxBin:
		return math.Inf(1), math.Inf(1), math.Inf(1)
	}
	i := int(key - posZeroBin - 1)
	octave := i/binsPerOctave + minOctave
	lo, hi = edges[i%binsPerOctave], edges[i%binsPerOctave+1]
	v = 2 * lo * hi / (lo + hi) // The harmonic mean has the same relative error at both edges.
	return math.Ldexp(v, octave), math.Ldexp(lo, octave), min(math.Ldexp(hi, octave), math.MaxFloat64)
}

// Quantile estimates PromQL's quantile of the floats in a Quantile or Ranks. The true
// answer is in [lo, hi]; if it is known exactly, all three are equal or NaN.
// A Quantile's estimate is within BinError unless it lies between floats of opposite signs
// or is subnormal, so callers should take the error from the interval.
func (s *State) Quantile(q float64) (v, lo, hi float64) {
	switch {
	case s.kind != Quantile && s.kind != Ranks || s.floats == 0 || math.IsNaN(q):
		return binValues(nanBin)
	case q < 0:
		return math.Inf(-1), math.Inf(-1), math.Inf(-1)
	case q > 1:
		return binValues(maxBin)
	}
	position := float64(q * float64(s.floats-1)) // The conversion forbids fusing with the subtraction below.
	below := math.Floor(position)
	weight := position - below
	v, lo, hi = s.valueAt(uint64(below))
	if weight == 0 {
		return v, lo, hi
	}
	// Rounding is monotonic, so the same formula on the edges bounds the answer.
	between := func(a, b float64) float64 { return float64(a*(1-weight)) + float64(b*weight) }
	v2, lo2, hi2 := s.valueAt(uint64(below) + 1)
	return between(v, v2), between(lo, lo2), between(hi, hi2)
}

// valueAt estimates and bounds the float at an index in sorted order.
func (s *State) valueAt(index uint64) (v, lo, hi float64) {
	key, _, _ := s.binAt(index)
	if s.kind == Quantile {
		return binValues(key)
	}
	below, _, _ := s.binAt(index - min(index, s.word))
	above, _, _ := s.binAt(min(index+s.word, s.floats-1))
	return keyValue(key), keyValue(below), keyValue(above)
}

// binAt returns the bin of the float at an index, and the indexes of the bin's first and last.
func (s *State) binAt(index uint64) (key, first, last uint64) {
	bins := s.extras.bins
	for index >= first+bins[0].count {
		first += bins[0].count
		bins = bins[1:]
	}
	return bins[0].key, first, first + bins[0].count - 1
}

func appendBins(dst []byte, bins cells[struct{}]) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(bins)))
	for i := range bins {
		dst = bins.appendCell(dst, i)
	}
	return dst
}

// readBins reads bins whose counts must add up to floats.
func readBins(bins cells[struct{}], r *codec.Decoder, maxKey, floats uint64) cells[struct{}] {
	for n := r.Positive(uint64(r.Len())); n > 0 && r.Err() == nil; n-- {
		floats -= bins.readCell(r, maxKey, floats).count
	}
	r.Require(floats == 0)
	return bins
}
