package summary

import (
	"encoding/binary"
	"math"
	"math/bits"

	"vouch/internal/wire/codec"
)

// Places count 64-bit words from the binary point: the word at place p weighs 2^(64p).
const (
	windowPlace = -2  // The window takes terms from 2^-128 to below 2^64.
	windowTerms = 3   // Its fourth word only absorbs carries, so it cannot overflow.
	minPlace    = -34 // Below the square of the least subnormal.
	maxPlace    = 33  // Above maxCount squares of the greatest float.
)

// total is an exact sum of floats: the window plus the spill, both in two's
// complement. Nearly all metrics fit the window, and then nothing is allocated.
type total struct {
	window [windowTerms + 1]uint64
	spill  *spill
}

// spill holds the terms that do not fit the window.
type spill struct {
	wide
	nans, posInfs, negInfs uint64
}

func (s *spill) hasSpecials() bool { return s != nil && s.nans|s.posInfs|s.negInfs != 0 }

func (t *total) needSpill() *spill {
	if t.spill == nil {
		t.spill = new(spill)
	}
	return t.spill
}

func (t *total) reset() {
	clear(t.window[:])
	if t.spill != nil {
		*t.spill = spill{wide: wide{words: t.spill.words[:0]}}
	}
}

// split returns |f| as mantissa * 2^exponent.
func split(f float64) (mantissa uint64, exponent int) {
	b := math.Float64bits(f)
	mantissa, biased := b&(1<<52-1), int(b>>52&0x7ff)
	if biased == 0 {
		return mantissa, -1074
	}
	return mantissa | 1<<52, biased - 1075
}

func (t *total) add(f float64) {
	mantissa, exponent := split(f)
	low := mantissa << (exponent & 63)
	high := mantissa >> (64 - exponent&63)
	i, negative := exponent>>6-windowPlace, math.Signbit(f)
	switch {
	case i == 0:
		t.addToWindow(low, high, 0, 0, negative)
	case i == 1:
		t.addToWindow(0, low, high, 0, negative)
	case i == 2 && high == 0:
		t.addToWindow(0, 0, low, 0, negative)
	case f == 0:
	case math.IsNaN(f):
		t.needSpill().nans++
	case math.IsInf(f, 1):
		t.needSpill().posInfs++
	case math.IsInf(f, -1):
		t.needSpill().negInfs++
	default:
		t.needSpill().add(number{negative, int32(exponent >> 6), []uint64{low, high}})
	}
}

// addSquare adds f*f without rounding. It skips NaN and infinities.
func (t *total) addSquare(f float64) {
	if f == 0 || math.IsNaN(f) || math.IsInf(f, 0) {
		return
	}
	mantissa, exponent := split(f)
	high, low := bits.Mul64(mantissa, mantissa)
	t.addScaled(low, high, 2*exponent, false)
}

// addScaled adds or subtracts two words times 2^exponent.
func (t *total) addScaled(low, high uint64, exponent int, negative bool) {
	if low|high == 0 {
		return
	}
	shift := exponent & 63
	words := []uint64{low << shift, high<<shift | low>>(64-shift), high >> (64 - shift)}
	n := number{negative, int32(exponent >> 6), words}.trimmed()
	if i := int(n.place - windowPlace); i >= 0 && i+len(n.words) <= windowTerms {
		addWords(t.window[i:], n.words, negative)
	} else {
		t.needSpill().add(n)
	}
}

// addToWindow adds or subtracts a term, with no branch on the sign to mispredict.
func (t *total) addToWindow(w0, w1, w2, w3 uint64, subtract bool) {
	var carry uint64
	if subtract {
		carry = 1
	}
	flip := -carry
	w0 = w0 ^ flip
	w1 = w1 ^ flip
	w2 = w2 ^ flip
	w3 = w3 ^ flip
	t.window[0], carry = bits.Add64(t.window[0], w0, carry)
	t.window[1], carry = bits.Add64(t.window[1], w1, carry)
	t.window[2], carry = bits.Add64(t.window[2], w2, carry)
	t.window[3], _ = bits.Add64(t.window[3], w3, carry)
}

// merge adds or subtracts another total.
func (t *total) merge(in *total, subtract bool) {
	t.addToWindow(in.window[0], in.window[1], in.window[2], in.window[3], subtract)
	if in.spill == nil || len(in.spill.words) == 0 && !in.spill.hasSpecials() {
		return
	}
	s := t.needSpill()
	sign := uint64(1)
	if subtract {
		sign = -sign
	}
	s.nans += sign * in.spill.nans
	s.posInfs += sign * in.spill.posInfs
	s.negInfs += sign * in.spill.negInfs

	var buf scratch
	n := numberOf(in.spill.place, append(buf[:0], in.spill.words...))
	n.negative = n.negative != subtract
	s.add(n)
}

// contains reports whether t has all the NaNs and infinities of in.
func (t *total) contains(in *total) bool {
	s := t.spill
	i := in.spill
	return !i.hasSpecials() || s != nil && s.nans >= i.nans && s.posInfs >= i.posInfs && s.negInfs >= i.negInfs
}

// scratch is stack memory for a number. Longer numbers go to the heap.
type scratch [8]uint64

// finite returns the sum of the finite terms.
func (t *total) finite(buf *scratch) number {
	*(*[len(t.window)]uint64)(buf[:]) = t.window
	if t.spill == nil || len(t.spill.words) == 0 {
		return numberOf(windowPlace, buf[:len(t.window)])
	}
	window := t.window
	sum := wide{t.spill.place, append(buf[:0], t.spill.words...)}
	sum = sum.plus(numberOf(windowPlace, window[:]))
	return numberOf(sum.place, sum.words)
}

// quotient returns t/divisor, rounded once.
func (t *total) quotient(divisor uint64) float64 {
	if s := t.spill; s.hasSpecials() {
		switch {
		case s.nans > 0 || s.posInfs > 0 && s.negInfs > 0:
			return math.NaN()
		case s.posInfs > 0:
			return math.Inf(1)
		default:
			return math.Inf(-1)
		}
	}
	var buf scratch
	return t.finite(&buf).quotient(divisor)
}

// The low bits of an encoded total's header.
const (
	flagSpecials = 1 << iota
	flagNegative
	flagBits = iota
)

func (t *total) appendTo(dst []byte) []byte {
	var buf scratch
	n := t.finite(&buf)
	from, to := n.byteRange()
	header := uint64(to-from) << flagBits
	if n.negative {
		header |= flagNegative
	}
	if t.spill.hasSpecials() {
		header |= flagSpecials
	}
	dst = binary.AppendUvarint(dst, header)
	if to > from {
		dst = binary.AppendVarint(dst, int64(8*int(n.place)+from))
		var space [8 * len(buf)]byte
		magnitude := space[:0]
		for _, w := range n.words {
			magnitude = binary.LittleEndian.AppendUint64(magnitude, w)
		}
		dst = append(dst, magnitude[from:to]...)
	}
	if s := t.spill; s.hasSpecials() {
		dst = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, s.nans), s.posInfs), s.negInfs)
	}
	return dst
}

// read fills an empty total, of which at most terms may be NaN or infinite.
func (t *total) read(r *codec.Decoder, terms uint64) {
	header := r.UpTo(math.MaxUint16)
	if size := header >> flagBits; size > 0 {
		zigzag := int(r.UpTo(math.MaxUint16))
		from := zigzag>>1 ^ -(zigzag & 1)
		r.Require(from >= 8*minPlace && from+int(size) <= 8*maxPlace)
		t.addBytes(r.Take(size), from, header&flagNegative != 0)
	}
	if header&flagSpecials != 0 {
		s := t.needSpill()
		s.nans = r.UpTo(terms)
		s.posInfs = r.UpTo(terms - s.nans)
		s.negInfs = r.UpTo(terms - s.nans - s.posInfs)
	}
}

// addBytes adds or subtracts a little-endian magnitude times 256^exponent.
func (t *total) addBytes(magnitude []byte, exponent int, negative bool) {
	const windowBytes = 8 * windowTerms
	if offset := exponent - 8*windowPlace; offset >= 0 && offset+len(magnitude) <= windowBytes {
		var b [windowBytes]byte
		copy(b[offset:], magnitude)
		t.addToWindow(binary.LittleEndian.Uint64(b[:]), binary.LittleEndian.Uint64(b[8:]), binary.LittleEndian.Uint64(b[16:]), 0, negative)
		return
	}
	var buf scratch
	words := buf[:0]
	word := uint64(0)
	shift := exponent & 7 * 8
	for _, b := range magnitude {
		word |= uint64(b) << (shift & 63)
		shift += 8
		if shift == 64 {
			words = append(words, word)
			word = 0
			shift = 0
		}
	}
	if word != 0 {
		words = append(words, word)
	}
	t.needSpill().add(number{negative, int32(exponent >> 3), words})
}
