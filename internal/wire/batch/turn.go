package batch

import (
	"encoding/binary"
	"math"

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
	Unsaved bool // it is a gateway's word of an up of the batch's own producer, which the pusher's team may not write
	// Counts says that such a turn has no outcome, and only states how many Samples its scrape had.
	Counts  bool
	Samples int32

	// A turn may stand for earlier ones too. So many lie evenly between the one at Since and this, and all have its outcome.
	Between int32
	Since   int64
}

// The first byte of a turn's encoding has these, and the outcome.
const turnBinds, turnHasOthers, turnUnsaved, turnCounts, turnOutcome = 1, 8, 16, 32, 6

// AppendTurns appends the encoding of a list.
func AppendTurns(dst []byte, turns []Turn) []byte {
	dst = appendCount(dst, len(turns))
	var last int64
	for _, t := range turns {
		head := byte(t.Outcome)<<1 | flagIf(t.Counts, turnCounts)
		if t.Binds {
			head |= turnBinds
		}
		if t.Unsaved {
			head |= turnUnsaved
		}
		if t.Between > 0 {
			head |= turnHasOthers
		}
		dst = binary.LittleEndian.AppendUint64(append(dst, head), t.Target)
		dst = binary.AppendVarint(dst, t.At-last)
		if t.Between > 0 {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(t.Between)), uint64(t.At-t.Since))
		}
		if t.Counts {
			dst = binary.AppendUvarint(dst, uint64(t.Samples))
		}
		last = t.At
	}
	return dst
}

// ReadTurns reads what AppendTurns wrote.
func ReadTurns(r *codec.Decoder) (turns []Turn) {
	const leastBytes = 10
	var last int64
	for range r.CountOf(leastBytes) {
		head := r.UpTo(turnCounts | turnUnsaved | turnHasOthers | turnOutcome | turnBinds)
		t := Turn{Target: r.Le64(), At: last + r.Varint64(), Outcome: ScrapeOutcome(head & turnOutcome >> 1), Binds: head&turnBinds != 0}
		t.Unsaved = head&turnUnsaved != 0
		r.Require(t.Outcome <= ScrapeRemoved)
		if head&turnHasOthers != 0 {
			t.Between = int32(r.UpTo(math.MaxInt32))
			t.Since = t.At - int64(r.UpTo(math.MaxInt64))
		}
		if t.Counts = head&turnCounts != 0; t.Counts {
			t.Samples = int32(r.UpTo(math.MaxInt32))
		}
		turns = append(turns, t)
		last = t.At
	}
	return turns
}
