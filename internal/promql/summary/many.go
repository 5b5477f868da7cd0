package summary

import (
	"math"

	"github.com/prometheus/prometheus/model/value"
)

// AddEach adds each value to the state in the same place. The states are of one kind. A stale marker stands for no value.
func AddEach(states []State, values []float64) {
	states = states[:len(values)]
	for i, f := range values {
		s := &states[i]
		switch {
		case value.IsStaleNaN(f):
		case s.kind == Sum:
			s.floats++
			s.sum.add(f)
		default:
			s.Add(f)
		}
	}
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
