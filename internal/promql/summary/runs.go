package summary

import (
	"math"
	"math/bits"

	"github.com/prometheus/prometheus/promql"
)

// The samples of one series mostly come in runs that have the same sign and exponent. Those add up as integers.
const (
	shortestRun = 4
	longestRun  = 1 << 10 // so that its mantissas add up within a word
)

// AddPoints is Add for each of a series' samples, and several times as quick for sums and moments.
func (s *State) AddPoints(points []promql.FPoint) {
	keepsSums := s.kind == Sum || s.kind == Moments
	for len(points) > 0 {
		run := firstRun(points)
		points = points[len(run):]
		isFinite := math.Abs(run[0].F) <= math.MaxFloat64
		if keepsSums && isFinite && len(run) >= shortestRun {
			s.addRun(run)
			continue
		}
		for _, p := range run {
			s.Add(p.F)
		}
	}
}

func firstRun(points []promql.FPoint) []promql.FPoint {
	points = points[:min(len(points), longestRun)]
	signAndExponent := math.Float64bits(points[0].F) >> 52
	for i, p := range points {
		if math.Float64bits(p.F)>>52 != signAndExponent {
			return points[:i]
		}
	}
	return points
}

func (s *State) addRun(run []promql.FPoint) {
	first, exponent := split(run[0].F)
	toMantissa := first - math.Float64bits(run[0].F)
	var sum, squaresLow, squaresHigh, carry uint64
	for _, p := range run {
		mantissa := math.Float64bits(p.F) + toMantissa
		sum += mantissa
		high, low := bits.Mul64(mantissa, mantissa)
		squaresLow, carry = bits.Add64(squaresLow, low, 0)
		squaresHigh += high + carry
	}
	s.floats += uint64(len(run))
	s.sum.addScaled(sum, 0, exponent, math.Signbit(run[0].F))
	if s.kind == Moments {
		s.needExtras().squares.addScaled(squaresLow, squaresHigh, 2*exponent, false)
	}
}
