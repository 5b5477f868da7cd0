package summary

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
)

// Kind says what a State keeps of its samples. The values are part of the encoding.
type Kind uint8

const (
	Sum      Kind = iota // The exact sum of floats and of histograms, for sum and avg.
	Count                // Only the number of samples.
	Min                  // The least float.
	Max                  // The greatest float.
	Value                // The sample of an unaggregated series. A Count above 1 marks a duplicate.
	Moments              // The exact sums of floats and of their squares, for stddev and stdvar.
	Quantile             // Counts of floats in bins of base 2^(1/64).
	Ranks                // Counts of the floats themselves, until Thin bounds their ranks instead.
	Distinct             // The items that AddItem is given, and a HyperLogLog once they are many.
)

// State accumulates samples. The zero value is an empty Sum. A State may be
// moved but not copied. Its reading methods may be called concurrently.
type State struct {
	kind       Kind
	floats     uint64
	histograms uint64
	sum        total   // Sum and Moments.
	word       uint64  // Min and Max: the extreme's rank. Value: the wrapping sum of the floats' bits. Ranks: the slack.
	copies     uint64  // Min and Max: how many floats equal the extreme.
	extras     *extras // Nil until needed.
}

// extras holds what most states do without, to keep them small.
type extras struct {
	squares   total
	bins      cells[struct{}]
	layouts   layouts
	registers []uint8
}

func (b *extras) reset() {
	b.squares.reset()
	b.bins = b.bins[:0]
	b.layouts = b.layouts[:0]
	b.registers = b.registers[:0]
}

func (s *State) needExtras() *extras {
	if s.extras == nil {
		s.extras = new(extras)
	}
	return s.extras
}

// Reset empties s and gives it a kind. It keeps the memory.
func (s *State) Reset(kind Kind) {
	s.kind = kind
	s.floats = 0
	s.histograms = 0
	s.word = 0
	s.copies = 0
	s.sum.reset()
	if s.extras != nil {
		s.extras.reset()
	}
}

// Add adds a float sample to any kind but Distinct.
func (s *State) Add(f float64) {
	s.floats++
	switch s.kind {
	case Sum:
		s.sum.add(f)
	case Min, Max:
		s.mergeExtreme(rank(s.kind, f), 1)
	case Value:
		s.word += math.Float64bits(f)
	case Moments:
		s.sum.add(f)
		s.needExtras().squares.addSquare(f)
	case Quantile:
		s.needExtras().bins.at(binOf(f)).count++
	case Ranks:
		s.needExtras().bins.at(valueKey(f)).count++
	}
}

// AddHistogram adds a histogram sample, which it neither keeps nor modifies.
// Kinds other than Sum and Value only count it.
func (s *State) AddHistogram(h *histogram.FloatHistogram) {
	s.histograms++
	if !s.keepsHistograms() {
		return
	}
	in := borrowExtras()
	in.layouts.next().set(h)
	s.needExtras().layouts.merge(in.layouts)
	extrasPool.Put(in)
}

func (s *State) keepsHistograms() bool { return s.kind == Sum || s.kind == Value }

// Empty reports whether no sample is left in s.
func (s *State) Empty() bool { return s.Count() == 0 }

// Count returns the number of samples, histograms included.
func (s *State) Count() uint64 { return s.floats + s.histograms }

// Floats returns the number of float samples.
func (s *State) Floats() uint64 { return s.floats }

// Sum returns the correctly rounded sum of the floats in a Sum or Moments.
// A zero sum is +0, as in Prometheus, even if every term is -0.
func (s *State) Sum() float64 { return s.sum.quotient(1) }

// Avg returns the correctly rounded mean of the floats in a Sum or Moments,
// even if their sum overflows. It is NaN if there are none.
func (s *State) Avg() float64 {
	if s.floats == 0 {
		return math.NaN()
	}
	return s.sum.quotient(s.floats)
}

// SumOver returns the sum of the floats divided by n, which is not 0, and rounded once.
func (s *State) SumOver(n uint64) float64 { return s.sum.quotient(n) }

// Value returns the sample in a Value, or NaN and nil unless there is exactly one.
func (s *State) Value() (float64, *histogram.FloatHistogram) {
	switch {
	case s.kind != Value || s.Count() != 1:
		return math.NaN(), nil
	case s.floats == 1:
		return math.Float64frombits(s.word), nil
	default:
		return 0, s.extras.layouts[0].histogram()
	}
}
