package summary

import (
	"math"
	"math/big"
)

// Variance returns the correctly rounded population variance of the floats in a
// Moments. It is NaN if there are none, or if any is NaN or infinite. It is not
// ok only if s is of another kind, or holds moments that no floats could have.
func (s *State) Variance() (v float64, ok bool) {
	if s.kind != Moments {
		return math.NaN(), false
	}
	if s.floats == 0 || s.sum.spill.hasSpecials() {
		return math.NaN(), true
	}
	var bufs [2]scratch
	sum := s.sum.finite(&bufs[0])
	squares := s.extras.squares.finite(&bufs[1])

	// (n*Σx² - (Σx)²) / n². The cancellation does no harm, as nothing is rounded before it.
	place := min(sum.place, squares.place>>1)
	n := new(big.Int).SetUint64(s.floats)
	left := squares.inUnitsOf(2 * place)
	right := sum.inUnitsOf(place)
	left.Sub(left.Mul(left, n), right.Mul(right, right))
	if left.Sign() < 0 {
		return math.NaN(), false
	}
	numerator := new(big.Float).SetInt(left)
	numerator.SetMantExp(numerator, 128*int(place))
	return roundedQuotient(numerator, new(big.Float).SetInt(n.Mul(n, n))), true
}

// inUnitsOf returns n as a multiple of the word at place, which must not be above n's.
func (n number) inUnitsOf(place int32) *big.Int {
	z := new(big.Int)
	word := new(big.Int)
	for i := range n.words {
		z.Lsh(z, 64).Add(z, word.SetUint64(n.words[len(n.words)-1-i]))
	}
	if n.negative {
		z.Neg(z)
	}
	return z.Lsh(z, uint(64*(n.place-place)))
}

// roundedQuotient returns a/b for a >= 0 and b > 0, rounded once even if it is subnormal.
func roundedQuotient(a, b *big.Float) float64 {
	if a.Sign() == 0 {
		return 0
	}
	q := new(big.Float).SetPrec(64).SetMode(big.ToZero).Quo(a, b)
	inexact, exponent := q.Acc() != big.Exact, q.MantExp(nil)
	top, _ := q.SetMantExp(q, 64-exponent).Uint64()
	if inexact {
		top |= 1
	}
	return round(top, exponent-1)
}
