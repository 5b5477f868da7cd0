package summary

import (
	"math"
	"math/bits"

	"github.com/prometheus/prometheus/model/value"
)

// AddEach adds each value to the state in the same place. The states are of one kind. A stale marker stands for no value.
func AddEach(states []State, values []float64) {
	for i := 0; i < len(values); i++ {
		if i += AddPlain(states[i:], values[i:]); i < len(values) {
			states[i].Add(values[i])
		}
	}
}

// AddPlain is AddEach up to the first value that may take memory beside its state. It counts those before that.
func AddPlain(states []State, values []float64) int {
	states = states[:len(values)]
	for i := 0; i < len(values); i++ {
		if states[i].kind == Sum {
			if i += addUsual(states[i:], values[i:]); i == len(values) {
				break
			}
		}
		switch s, f := &states[i], values[i]; {
		case value.IsStaleNaN(f):
		case s.kind >= Moments || s.kind == Sum && !fitsWindow(f):
			return i
		default:
			s.Add(f)
		}
	}
	return len(values)
}

// addUsual adds values to sums for as long as they are 0, or from 2^-12 to below 2^52, and counts them. Those touch two words of
// a window. The loop has no call, and so keeps everything in registers.
//
//go:noinline
func addUsual(states []State, values []float64) int {
	const leastBiased = 1075 - 64
	states = states[:len(values)]
	for i, f := range values {
		b, s := math.Float64bits(f), &states[i]
		shift := b>>52 - leastBiased // A sign makes it large.
		if shift < 64 {
			mantissa := b&(1<<52-1) | 1<<52
			w, carry := &s.sum.window, uint64(0)
			w[1], carry = bits.Add64(w[1], mantissa<<(shift&63), 0)
			w[2], carry = bits.Add64(w[2], mantissa>>1>>(^shift&63), carry)
			w[3], _ = bits.Add64(w[3], 0, carry)
		} else if b == value.StaleNaN {
			continue
		} else if b != 0 {
			return i
		}
		s.floats++
	}
	return len(values)
}

// fitsWindow reports whether a float is sure to need no spill.
func fitsWindow(f float64) bool {
	_, exponent := split(f)
	return f == 0 || 64*windowPlace <= exponent && exponent < 0
}

// A Total is an exact sum of floats, in half the memory of a State. The zero value is 0. It may be moved but not copied.
type Total struct{ sum total }

// Add adds a term.
func (t *Total) Add(f float64) { t.sum.add(f) }

// Remove takes out a term that was added.
func (t *Total) Remove(f float64) {
	switch {
	case math.IsNaN(f):
		t.sum.spill.nans--
	case math.IsInf(f, 1):
		t.sum.spill.posInfs--
	case math.IsInf(f, -1):
		t.sum.spill.negInfs--
	default:
		t.sum.add(-f)
	}
}

// Over returns the sum divided by n, which is not 0, and rounded once.
func (t *Total) Over(n uint64) float64 { return t.sum.quotient(n) }

// AddSum adds n floats, whose exact sum is that of two others, to a Sum or a Count.
func (s *State) AddSum(n uint64, high, low float64) {
	s.floats += n
	s.sum.add(high)
	s.sum.add(low)
}
