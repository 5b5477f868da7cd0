package batch

import (
	"encoding/binary"
	"math"

	"vouch/internal/wire/codec"
)

// A Prometheus ends each request wherever it is full, and a large target gains or loses a series at most scrapes. So many a list
// of series is new, and yet is nearly all stretches of lists that its shard has. It is then sent as those, without their labels.

// A Sublist is some series in a row.
type Sublist struct {
	// Digest is that of one of the producer's earlier lists. If it is zero, they are the next of the batch's own SeriesList.
	Digest      Digest
	From, Count uint32
}

// IsOwn reports whether the labels of its series come with the batch.
func (e Sublist) IsOwn() bool { return e.Digest == Digest{} }

// MaxSublists bounds those of a batch, and MaxSublisted their series. A few bytes could otherwise make a shard keep a huge list.
const MaxSublists, MaxSublisted = 256, 1 << 16

// sublistsMark takes the place of a block's inflated length. No block that is so short is compressed.
const sublistsMark = 1

// DigestOfSublists identifies the list that they make up.
func (s *Samples) DigestOfSublists() Digest {
	noSeriesList := []byte{0} // That of a series without labels.
	return SeriesList(append(s.appendSublists(noSeriesList), s.SeriesList...)).Digest()
}

func (s *Samples) appendSublists(dst []byte) []byte {
	dst = appendCount(dst, len(s.Sublists))
	for _, e := range s.Sublists {
		dst = append(dst, e.Digest[:]...)
		dst = binary.AppendUvarint(dst, uint64(e.From))
		dst = binary.AppendUvarint(dst, uint64(e.Count))
	}
	return dst
}

// appendNames appends all that says which the series are.
func (s *Samples) appendNames(dst []byte) []byte {
	if len(s.Sublists) > 0 {
		var room [128]byte
		dst = append(append(dst, s.Digest[:]...), sublistsMark)
		return appendBytes(dst, appendBlock(s.appendSublists(room[:0]), s.SeriesList))
	}
	digest := s.Digest
	if digest == (Digest{}) {
		digest = s.SeriesList.Digest()
	}
	return appendBlock(append(dst, digest[:]...), s.SeriesList)
}

// decodeNames also reports whether the digest is right.
func (s *Samples) decodeNames(r *codec.Decoder) bool {
	r.Fill(s.Digest[:])
	if r.Len() == 0 || r.Rest()[0] != sublistsMark {
		if list := SeriesList(readBlock(r)); len(list) > 0 {
			s.SeriesList = list
		}
		return s.SeriesList == nil || s.SeriesList.Digest() == s.Digest
	}
	r.Byte()
	inner := codec.NewDecoder(r.Bytes())
	for range inner.Positive(MaxSublists) {
		var e Sublist
		inner.Fill(e.Digest[:])
		e.From = uint32(inner.UpTo(math.MaxInt32))
		e.Count = uint32(inner.Positive(math.MaxInt32))
		s.Sublists = append(s.Sublists, e)
	}
	if list := SeriesList(readBlock(&inner)); len(list) > 0 {
		s.SeriesList = list
	}
	r.Require(inner.End() == nil)
	return s.Digest == Digest{} || s.Digest == s.DigestOfSublists()
}

// sublistsAddUp reports whether they stand for as many series as there are, if there are any.
func (s *Samples) sublistsAddUp() bool {
	series := 0
	for _, e := range s.Sublists {
		series += int(e.Count)
	}
	return series == 0 || series == len(s.Ends) && series <= MaxSublisted
}
