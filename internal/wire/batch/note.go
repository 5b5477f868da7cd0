package batch

import (
	"encoding/binary"
	"math"

	"vouch/internal/wire/codec"
)

// A Note is what a collector knows of a series at one scrape, and its samples do not show. Where
// there is none, the shard infers what it can, as it does for pushes.
type Note struct {
	T        int64  // the time of the scrape
	Series   uint32 // its place in the series list. It need have no sample in the batch
	Interval uint32 // of its target's scrapes
	// Lag is, for Stamped, how far before a scrape its new samples may be dated. At a series' first sample in a slice of an import,
	// it is how far back that import has sent the one before, or 0.
	Lag uint32
	// Before is 0 unless a reload has just moved the target's turn. It is then the longer interval by which the wait for this scrape was no gap.
	Before uint32
	Kind   NoteKind
}

// A NoteKind says what a scrape had for a series.
type NoteKind uint8

const (
	// Scraped gives the interval of a series that has a sample at T. It comes when the samples would mislead:
	// with the first, and with one that does not follow the last by that interval.
	// In an import it holds from that sample to the next, and for those after it in the batch until another note.
	// The sample that follows a stale marker has one too, even if that sample is in a later batch.
	Scraped NoteKind = iota
	// Removed says that a series' stale marker at T is for a target that this collector no longer has. Another may.
	Removed
	// Stamped says that a scrape had a series with the target's own timestamp, which may be the same as before.
	// Such a series gets no stale markers, so it has a note at every scrape: this one, or one of the next two.
	Stamped
	// Failed says that the scrape failed, or that the series' sample was of no use.
	Failed
	// Gone says that a scrape succeeded without the series, or that its target has been removed.
	Gone
	// Left is Removed, or Gone for a stamped series, from a collector that is signing off. That cannot wait for another to show
	// by a newer sample that it has the target.
	Left

	// The rest are a server's, on an import, for what moved days have of a series. See format.ImportedHistory.

	// Shown says that they have the scrapes from T through Interval after it.
	Shown
	// Unordered says that the value at T, which stands for Interval, would fake a reset beside theirs.
	Unordered
	// CutShort says that a stale marker of theirs hides the value at T for some of its Interval.
	CutShort
)

// IsOfBucket reports whether it is one of the last three.
func (k NoteKind) IsOfBucket() bool { return k >= Shown }

// NoteBytes is what a note counts for against MaxBytes. That is more than its encoding takes, and so bounds what decoding allocates.
const NoteBytes = 32

// hasBefore is a bit of a note's kind, as it is encoded.
const hasBefore = 0x80

// appendNotes gives each note's series as its difference from the one before, and the rest only where that differs.
func appendNotes(dst []byte, notes []Note) []byte {
	var (
		block    []byte
		previous Note
	)
	for _, n := range notes {
		step := zigzag(int64(n.Series)-int64(previous.Series)) << 1
		previous.Series = n.Series
		if n == previous {
			block = binary.AppendUvarint(block, step)
			continue
		}
		block = binary.AppendVarint(binary.AppendUvarint(block, step|1), n.T-previous.T)
		block = append(binary.AppendUvarint(binary.AppendUvarint(block, uint64(n.Interval)), uint64(n.Lag)), byte(n.Kind))
		if n.Before != 0 {
			block[len(block)-1] |= hasBefore
			block = binary.AppendUvarint(block, uint64(n.Before))
		}
		previous = n
	}
	return appendBlock(dst, block)
}

// readNotes is for a list of so many series.
func readNotes(r *codec.Decoder, series int) (notes []Note) {
	var n Note
	block := codec.NewDecoder(readBlock(r))
	for block.Len() > 0 {
		step := block.Uvarint64()
		place := int64(n.Series) + unzigzag(step>>1)
		if step&1 != 0 {
			n = Note{T: n.T + block.Varint64(), Interval: uint32(block.UpTo(math.MaxUint32)), Lag: uint32(block.UpTo(math.MaxUint32)), Kind: NoteKind(block.Byte())}
			if n.Kind&hasBefore != 0 {
				n.Kind, n.Before = n.Kind&^hasBefore, uint32(block.UpTo(math.MaxUint32))
			}
		}
		if !r.Require(block.Err() == nil && 0 <= place && place < int64(series) && n.Kind <= CutShort && len(notes) < MaxBytes/NoteBytes) {
			return nil
		}
		n.Series = uint32(place)
		notes = append(notes, n)
	}
	return notes
}
