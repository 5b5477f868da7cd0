package summary

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"vouch/internal/wire/codec"
)

// The brief encoding is for one producer's states, which are small and many. It leaves out the kind and the
// length, which the reader must know, and puts first what similar states have in common:
//
//	0                     the full encoding, for every state that the others do not fit
//	floats<<2|briefFloat  a lone extreme or value, without its trailing zero bytes
//	floats<<2|briefPlus   a finite sum: the exponent of 256 above its first byte, then its magnitude
//	floats<<2|briefMinus  likewise, below zero
//
// Numbers begin with their most significant byte.
const (
	briefFull = iota
	briefFloat
	briefPlus
	briefMinus
	briefBits = 2
)

// AppendBrief appends the brief encoding of s to dst.
func (s *State) AppendBrief(dst []byte) []byte {
	switch plain := s.histograms == 0 && s.floats > 0; {
	case plain && s.kind == Sum && !s.sum.spill.hasSpecials():
		return s.appendBriefSum(dst)
	case plain && (s.kind == Min || s.kind == Max) && s.copies == 1:
		return s.appendBriefFloat(dst, math.Float64bits(s.Extreme()))
	case plain && s.kind == Value && s.floats == 1:
		return s.appendBriefFloat(dst, s.word)
	}
	return s.AppendTo(append(dst, briefFull))
}

func (s *State) appendBriefFloat(dst []byte, bits uint64) []byte {
	word := binary.BigEndian.AppendUint64(make([]byte, 0, 8), bits)
	return append(binary.AppendUvarint(dst, s.floats<<briefBits|briefFloat), bytes.TrimRight(word, "\x00")...)
}

func (s *State) appendBriefSum(dst []byte) []byte {
	var buf scratch
	n := s.sum.finite(&buf)
	form := uint64(briefPlus)
	if n.negative {
		form = briefMinus
	}
	dst = binary.AppendUvarint(dst, s.floats<<briefBits|form)
	from, to := n.byteRange()
	if to > from {
		dst = binary.AppendVarint(dst, int64(8*int(n.place)+to))
	}
	for i := to - 1; i >= from; i-- {
		dst = append(dst, byte(n.words[i/8]>>(i%8*8)))
	}
	return dst
}

// SetBrief makes s the state of a kind that has this brief encoding. After an error, s is fit only for Reset.
func (s *State) SetBrief(kind Kind, encoded []byte) error {
	s.Reset(kind)
	r := codec.NewDecoder(encoded)
	head := r.UpTo(maxCount<<briefBits | briefMinus)
	switch floats, form := head>>briefBits, head&(1<<briefBits-1); {
	case head == briefFull:
		return s.Merge(r.Rest())
	case floats > 0 && form == briefFloat && r.Len() <= 8 && (kind == Min || kind == Max || kind == Value):
		var word [8]byte
		copy(word[:], r.Rest())
		s.Add(math.Float64frombits(binary.BigEndian.Uint64(word[:])))
		s.floats = floats
	case r.Require(floats > 0 && form >= briefPlus && kind == Sum):
		s.floats = floats
		s.sum.readBrief(&r, form == briefMinus)
	}
	return r.Err()
}

func (t *total) readBrief(r *codec.Decoder, negative bool) {
	if r.Len() == 0 {
		return
	}
	if to := r.Varint64(); r.Require(to <= 8*maxPlace && to >= int64(8*minPlace+r.Len())) {
		magnitude := append(make([]byte, 0, 32), r.Rest()...)
		slices.Reverse(magnitude)
		t.addBytes(magnitude, int(to)-len(magnitude), negative)
	}
}
