package summary

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"vouch/internal/wire/codec"
)

const hasHistograms = 0x80

var errMalformed = errors.New("cannot decode summary: it is malformed or cut short")

// AppendTo appends the encoding of s to dst. States with the same samples have the same encoding.
func (s *State) AppendTo(dst []byte) []byte {
	if s.histograms == 0 {
		dst = binary.AppendUvarint(append(dst, byte(s.kind)), s.floats)
	} else {
		dst = binary.AppendUvarint(append(dst, byte(s.kind)|hasHistograms), s.floats)
		dst = binary.AppendUvarint(dst, s.histograms)
	}
	if s.floats > 0 {
		dst = s.appendFloats(dst)
	}
	if s.histograms > 0 && s.keepsHistograms() {
		dst = s.extras.layouts.appendTo(dst)
	}
	return dst
}

func (s *State) appendFloats(dst []byte) []byte {
	switch s.kind {
	case Sum:
		return s.sum.appendTo(dst)
	case Min, Max:
		return binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, s.word), s.copies)
	case Value:
		return binary.LittleEndian.AppendUint64(dst, s.word)
	case Moments:
		return s.extras.squares.appendTo(s.sum.appendTo(dst))
	case Quantile:
		return appendBins(dst, s.extras.bins)
	case Ranks:
		return binary.AppendUvarint(appendBins(dst, s.extras.bins), s.word)
	case Distinct:
		return s.extras.appendDistinct(dst)
	default:
		return dst
	}
}

// decode fills an empty state. The caller must call returnExtras, even after an error.
func (s *State) decode(encoded []byte) error {
	if len(encoded) == 0 {
		return errMalformed
	}
	if kind := Kind(encoded[0] &^ hasHistograms); kind != s.kind {
		return fmt.Errorf("cannot decode summary: it is of kind %d, not %d", kind, s.kind)
	}
	r := codec.NewDecoder(encoded[1:])
	s.floats = r.UpTo(maxCount)
	if encoded[0]&hasHistograms != 0 {
		s.histograms = r.Positive(maxCount)
	}
	if s.floats > 0 {
		s.readFloats(&r)
	}
	if s.histograms > 0 && s.keepsHistograms() {
		s.extras = borrowExtras()
		s.extras.layouts.read(&r, s.histograms)
	}
	if r.Err() != nil || r.Len() > 0 {
		return errMalformed
	}
	return nil
}

func (s *State) readFloats(r *codec.Decoder) {
	switch s.kind {
	case Sum:
		s.sum.read(r, s.floats)
	case Min, Max:
		s.word, s.copies = r.Le64(), r.Positive(s.floats)
	case Value:
		s.word = r.Le64()
	case Moments:
		s.extras = borrowExtras()
		s.sum.read(r, s.floats)
		s.extras.squares.read(r, 0)
	case Quantile:
		s.extras = borrowExtras()
		s.extras.bins = readBins(s.extras.bins, r, maxBin, s.floats)
	case Ranks:
		s.extras = borrowExtras()
		s.extras.bins = readBins(s.extras.bins, r, math.MaxUint64, s.floats)
		s.word = r.UpTo(s.floats / thinness)
	case Distinct:
		s.extras = borrowExtras()
		s.extras.readDistinct(r, s.floats)
	}
}
