package batch

import (
	"encoding/binary"

	"vouch/internal/wire/codec"
)

// A ScrapeOutcome is what a sample of up says.
type ScrapeOutcome int32

// The outcomes.
const (
	ScrapeOK      ScrapeOutcome = iota
	ScrapeFailed                // it is 0
	ScrapeRemoved               // it is a stale marker
)

// A Turn is one scrape of a target, as a server tells it to another producer that has series of that target.
type Turn struct {
	Target  uint64 // a hash of its sender, producer and job
	At      int64
	Outcome ScrapeOutcome
	Binds   bool // every turn of the target can be had, so stale markers may wait for theirs
}

// AppendTurns appends the encoding of a list.
func AppendTurns(dst []byte, turns []Turn) []byte {
	dst = appendCount(dst, len(turns))
	var last int64
	for _, t := range turns {
		head := byte(t.Outcome) << 1
		if t.Binds {
			head |= 1
		}
		dst = binary.LittleEndian.AppendUint64(append(dst, head), t.Target)
		dst = binary.AppendVarint(dst, t.At-last)
		last = t.At
	}
	return dst
}

// ReadTurns reads what AppendTurns wrote.
func ReadTurns(r *codec.Decoder) (turns []Turn) {
	const leastBytes = 10
	var last int64
	for range r.CountOf(leastBytes) {
		head := r.UpTo(uint64(ScrapeRemoved)<<1 | 1)
		t := Turn{Target: r.Le64(), At: last + r.Varint64(), Outcome: ScrapeOutcome(head >> 1), Binds: head&1 != 0}
		turns = append(turns, t)
		last = t.At
	}
	return turns
}
