package summary

import (
	"math"
	"math/bits"
)

// number is a sign and a magnitude, whose lowest word comes first and is at place.
// It is no larger than four words, so that the compiler keeps it in registers.
type number struct {
	negative bool
	place    int32
	words    []uint64
}

// numberOf converts words from two's complement, in place.
func numberOf(place int32, words []uint64) number {
	negative := len(words) > 0 && int64(words[len(words)-1]) < 0
	if negative {
		var borrow uint64
		for i, w := range words {
			words[i], borrow = bits.Sub64(0, w, borrow)
		}
	}
	return number{negative, place, words}.trimmed()
}

// trimmed drops the zero words at both ends. Zero has no words.
func (n number) trimmed() number {
	from := 0
	to := len(n.words)
	for to > 0 && n.words[to-1] == 0 {
		to--
	}
	for from < to && n.words[from] == 0 {
		from++
	}
	return number{n.negative, n.place + int32(from), n.words[from:to]}
}

// byteRange returns the bytes of a trimmed number that lie between its zero bytes.
func (n number) byteRange() (from, to int) {
	if len(n.words) == 0 {
		return 0, 0
	}
	return bits.TrailingZeros64(n.words[0]) / 8, 8*len(n.words) - bits.LeadingZeros64(n.words[len(n.words)-1])/8
}

// quotient divides a trimmed number and rounds to the nearest float, ties to even.
func (n number) quotient(divisor uint64) float64 {
	if len(n.words) == 0 {
		return 0
	}
	// Three words leave at least 64 bits after any division. Of the rest it
	// matters only whether it is zero, and the lowest word never is.
	last := len(n.words) - 1
	high := n.words[last]
	middle := uint64(0)
	low := uint64(0)
	if last >= 1 {
		middle = n.words[last-1]
	}
	if last >= 2 {
		low = n.words[last-2]
	}
	place := int(n.place) + last
	inexact := last >= 3
	if divisor != 1 {
		var rest uint64
		high, rest = bits.Div64(0, high, divisor)
		middle, rest = bits.Div64(rest, middle, divisor)
		low, rest = bits.Div64(rest, low, divisor)
		inexact = inexact || rest != 0
		if high == 0 {
			high = middle
			middle = low
			low = 0
			place--
		}
	}
	shift := uint(bits.LeadingZeros64(high))
	top := high<<shift | middle>>(64-shift)
	if inexact || middle<<shift|low != 0 {
		top |= 1 // Below every bit that is kept, so it only breaks ties.
	}
	f := round(top, 64*place+63-int(shift))
	if n.negative {
		return -f
	}
	return f
}

// round returns the float nearest to top, scaled so that its highest bit, which is set, weighs 2^exponent.
func round(top uint64, exponent int) float64 {
	const minNormal = -1022
	if exponent > 1023 {
		return math.Inf(1)
	}
	dropped := uint(64 - 53 + max(0, minNormal-exponent))
	if dropped > 64 {
		return 0
	}
	mantissa := top >> dropped
	rest := top << (64 - dropped)
	if rest|mantissa&1 > 1<<63 {
		mantissa++
	}
	// The mantissa's leading bit adds one to the exponent field, and so does a
	// carry out of the rounding, up to infinity.
	return math.Float64frombits(uint64(max(0, exponent-minNormal))<<52 + mantissa)
}

// wide is a two's complement number that grows to fit its terms. Its highest word only absorbs carries.
type wide struct {
	place int32
	words []uint64
}

func (w *wide) add(n number) { *w = w.plus(n) }

// plus returns w+n, in w's memory if it fits. Returning it lets that memory be on the stack.
func (w wide) plus(n number) wide {
	if len(n.words) == 0 {
		return w
	}
	var extension uint64
	if len(w.words) == 0 {
		w.place = n.place
	} else {
		extension = uint64(int64(w.words[len(w.words)-1]) >> 63)
	}
	if below := w.place - n.place; below > 0 {
		w.words = append(w.words, make([]uint64, below)...)
		copy(w.words[below:], w.words)
		clear(w.words[:below])
		w.place = n.place
	}
	for len(w.words) <= int(n.place-w.place)+len(n.words) {
		w.words = append(w.words, extension)
	}
	addWords(w.words[n.place-w.place:], n.words, n.negative)
	return w
}

// addWords adds or subtracts a magnitude that is shorter than sum.
func addWords(sum, term []uint64, subtract bool) {
	var flip uint64
	if subtract {
		flip = math.MaxUint64
	}
	carry := flip & 1
	for i := range sum {
		w := flip
		if i < len(term) {
			w ^= term[i]
		}
		sum[i], carry = bits.Add64(sum[i], w, carry)
	}
}
