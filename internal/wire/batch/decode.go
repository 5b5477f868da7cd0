package batch

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"vouch/internal/wire/codec"
)

func (s *Samples) decode(r *codec.Decoder) {
	s.Reset()
	if !s.decodeNames(r) {
		r.Fail(errors.New("its digest is not that of its series list"))
	}
	s.decodeTimes(r)
	r.Require(s.sublistsAddUp())
	s.decodeNumbers(r)
	s.Histograms = readHistograms(r, len(s.Times))
}

func (s *Samples) decodeTimes(r *codec.Decoder) {
	var previous int64
	for run := r.Count(); run > 0; run = r.Count() {
		n := r.Count()
		first := len(s.Times)
		// Every sample has a byte or more still to come, and empty series are never in a run.
		if first+run*n > r.Len() || n == 0 && run > 1 {
			r.Fail(errCorrupt)
			return
		}
		times := extend(&s.Times, run*n)
		ends := extend(&s.Ends, run)
		for i := range n {
			previous += r.Varint64()
			for j := i; j < len(times); j += n {
				times[j] = previous
			}
		}
		for i := range ends {
			first += n
			ends[i] = uint32(first)
		}
	}
}

// extend lengthens a list, and returns the new part.
func extend[T any](list *[]T, n int) []T {
	had := len(*list)
	if had+n > cap(*list) {
		*list = slices.Grow(*list, n)
	}
	*list = (*list)[:had+n]
	return (*list)[had:]
}

func (s *Samples) decodeNumbers(r *codec.Decoder) {
	floats := extend(&s.Floats, len(s.Times))
	data := r.Rest()
	next := 0
	for _, end := range s.Ends {
		var digits int64
		for ; next < int(end); next++ {
			u, size := shortUvarint(data)
			if places := u & 7; size > 0 && places != verbatim {
				floats[next] = nextDecimal(u, &digits)
				data = data[size:]
				continue
			}
			r.Take(uint64(r.Len() - len(data)))
			floats[next] = readNumber(r, &digits)
			data = r.Rest()
		}
	}
	r.Take(uint64(r.Len() - len(data)))
}

// shortUvarint reads a varint without a branch on its length, which no processor can guess. The size is 0 if it takes
// more than eight bytes, or there are fewer.
func shortUvarint(data []byte) (_ uint64, size int) {
	if len(data) < 8 {
		return 0, 0
	}
	word := binary.LittleEndian.Uint64(data)
	ends := ^word & 0x8080808080808080
	word &= ends ^ (ends - 1)
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0xfffffff | word>>32<<28, (bits.TrailingZeros64(ends)&63 + 1) / 8
}

// Peek returns the producer and the digest of an encoded batch, and allocates nothing. They are only a hint, and may be empty.
func Peek(encoded []byte) (producer []byte, digest Digest) {
	r := codec.NewDecoder(encoded)
	if r.Byte() != version {
		return nil, digest
	}
	producer = r.Bytes()
	r.Take(2)     // the kind and the flags
	for range 4 { // the replica, the epoch, the sequence number and the stream
		r.Uvarint64()
	}
	r.Fill(digest[:])
	return producer, digest
}
