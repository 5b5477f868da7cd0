package natsdisk

import (
	"bytes"
	"errors"
	"fmt"
	"hash"
	"os"
	"path/filepath"
	"slices"
)

// A block is a run of records, in little-endian:
//
//	length (4), sequence (8), time (8), subject length (2), subject,
//	header length (4, if the length's top bit is set), header and data, checksum (8)
//
// The checksum covers all but the lengths. So we also check that the header ends
// where it says, and that the subject, of which our stores have one, keeps its length.
const (
	recordHeader = 22
	hasHeaderBit = 1 << 31
	erasedBit    = 1 << 63 // The sequence is taken, but holds nothing.
	tombstoneBit = 1 << 62 // The record deletes an earlier one.
)

// sectorSize divides every place at which a kill, a power loss or a full disk can stop a write.
const sectorSize = 512

var (
	errTorn = errors.New("a record is cut short")
	errGap  = errors.New("records are missing")
)

// span is a run of consecutive sequences, all zero when empty.
type span struct {
	first, last   uint64
	hasSubject    bool
	subjectLength int
	cut           bool // The last record is incomplete, and not in the way that a crash leaves it.
}

// checkBlocks verifies the blocks of a store, in order, and shows the body of each record to visit, if that is
// not nil. With an error about a record, it returns the span that precedes it.
func checkBlocks(dir string, visit func([]byte)) (held span, err error) {
	names, err := list(filepath.Join(dir, "msgs"))
	if err != nil {
		return span{}, err
	}
	var numbers []int
	for _, name := range names {
		var n int
		if _, err := fmt.Sscanf(name, "%d.blk\n", &n); err == nil {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	for i, n := range numbers {
		block, err := os.ReadFile(filepath.Join(dir, "msgs", fmt.Sprintf("%d.blk", n)))
		if err != nil {
			return span{}, err
		}
		err = held.extend(block, keyedHash(fmt.Sprintf("%s-%d", filepath.Base(dir), n)), visit)
		if err != nil && (!errors.Is(err, errTorn) || i < len(numbers)-1) {
			return held, fmt.Errorf("block %d, after sequence %d: %w", n, held.last, err)
		}
		held.cut = err != nil && len(block)%sectorSize != 0
	}
	return held, nil
}

func (s *span) extend(block []byte, h hash.Hash, visit func([]byte)) error {
	for len(block) > 0 {
		r, err := checkRecord(block, h)
		if err != nil {
			return err
		}
		block = block[r.length:]
		sequence := r.sequence &^ erasedBit
		if sequence == 0 || sequence&tombstoneBit != 0 {
			continue
		}
		if s.last == 0 {
			s.first = sequence
		} else if sequence > s.last+1 {
			return fmt.Errorf("%w: the next is %d", errGap, sequence)
		}
		s.last = sequence
		if r.sequence&erasedBit != 0 {
			continue // It has no subject.
		}
		if s.hasSubject && r.subjectLength != s.subjectLength {
			return errors.New("a record has another subject")
		}
		s.hasSubject, s.subjectLength = true, r.subjectLength
		if visit != nil {
			visit(r.body)
		}
	}
	return nil
}

type record struct {
	sequence              uint64
	length, subjectLength int
	body                  []byte
}

// checkRecord verifies the record at the start of block.
func checkRecord(block []byte, h hash.Hash) (record, error) {
	if len(block) < recordHeader {
		return record{}, errTorn
	}
	word := le.Uint32(block)
	r := record{sequence: le.Uint64(block[4:]), length: int(word &^ hasHeaderBit), subjectLength: int(le.Uint16(block[20:]))}
	if r.length > len(block) || r.length == 0 && len(bytes.TrimLeft(block, "\x00")) == 0 {
		return record{}, errTorn
	}
	subjectEnd := recordHeader + r.subjectLength
	body, end := subjectEnd, r.length-checksumSize
	if word&hasHeaderBit != 0 {
		body += 4
	}
	if body > end || !bytes.Equal(checksum(h, block[4:20], block[recordHeader:subjectEnd], block[body:end]), block[end:r.length]) {
		return record{}, errors.New("a record fails its checksum")
	}
	if body > subjectEnd && int(le.Uint32(block[subjectEnd:])) != HeaderLength(block[body:end]) {
		return record{}, errors.New("a record's header has the wrong length")
	}
	r.body = block[body:end]
	return r, nil
}

// HeaderLength finds the end of a message's header from its text. The length
// that NATS stores is under no checksum, and a wrong one shifts the data.
func HeaderLength(message []byte) int {
	const end = "\r\n\r\n"
	return bytes.Index(message, []byte(end)) + len(end)
}
