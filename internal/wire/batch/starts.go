package batch

import (
	"encoding/binary"
	"slices"

	"vouch/internal/wire/codec"
)

// IsStart reports whether a place in the columns is among the Starts.
func (s *Samples) IsStart(place int) bool {
	_, found := slices.BinarySearch(s.Starts, uint32(place))
	return found
}

// AppendStarts appends those of the Starts that lie between two places, as they are once the first of those has been moved to another.
func (s *Samples) AppendStarts(dst []uint32, from, to, moved int) []uint32 {
	i, _ := slices.BinarySearch(s.Starts, uint32(from))
	for ; i < len(s.Starts) && int(s.Starts[i]) < to; i++ {
		dst = append(dst, uint32(int(s.Starts[i])-from+moved))
	}
	return dst
}

func (s *Samples) encodeStarts(dst []byte) []byte {
	dst = appendCount(dst, len(s.Starts))
	next := uint32(0)
	for _, place := range s.Starts {
		dst = binary.AppendUvarint(dst, uint64(place-next))
		next = place + 1
	}
	return dst
}

func (s *Samples) readStarts(r *codec.Decoder) {
	next := uint64(0)
	for range r.Count() {
		next += r.UpTo(uint64(len(s.Times))) + 1
		if !r.Require(next <= uint64(len(s.Times))) {
			return
		}
		s.Starts = append(s.Starts, uint32(next-1))
	}
}
