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
// The checksum covers all but the lengths.
const (
	recordHeader = 22
	hasHeaderBit = 1 << 31
	erasedBit    = 1 << 63 // The sequence is taken, but holds nothing.
	tombstoneBit = 1 << 62 // The record deletes an earlier one.
)

var errTorn = errors.New("a record is cut short")

// span is a run of consecutive sequences, all zero when empty.
type span struct{ first, last uint64 }

// checkBlocks verifies the blocks of a store, in order.
func checkBlocks(dir string) (held span, err error) {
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
		err = held.extend(block, keyedHash(fmt.Sprintf("%s-%d", filepath.Base(dir), n)))
		if err != nil && (!errors.Is(err, errTorn) || i < len(numbers)-1) {
			return span{}, fmt.Errorf("block %d, after sequence %d: %w", n, held.last, err)
		}
	}
	return held, nil
}

func (s *span) extend(block []byte, h hash.Hash) error {
	for len(block) > 0 {
		sequence, length, err := checkRecord(block, h)
		if err != nil {
			return err
		}
		block = block[length:]
		if sequence &^= erasedBit; sequence == 0 || sequence&tombstoneBit != 0 {
			continue
		}
		if s.last == 0 {
			s.first = sequence
		} else if sequence > s.last+1 {
			return fmt.Errorf("the next is %d", sequence)
		}
		s.last = sequence
	}
	return nil
}

// checkRecord verifies the record at the start of block.
func checkRecord(block []byte, h hash.Hash) (sequence uint64, length int, err error) {
	if len(block) < recordHeader {
		return 0, 0, errTorn
	}
	word := le.Uint32(block)
	length = int(word &^ hasHeaderBit)
	if length > len(block) || length == 0 && len(bytes.TrimLeft(block, "\x00")) == 0 {
		return 0, 0, errTorn
	}
	subjectEnd := recordHeader + int(le.Uint16(block[20:]))
	body, end := subjectEnd, length-checksumSize
	if word&hasHeaderBit != 0 {
		body += 4
	}
	if body > end || !bytes.Equal(checksum(h, block[4:20], block[recordHeader:subjectEnd], block[body:end]), block[end:length]) {
		return 0, 0, errors.New("a record fails its checksum")
	}
	return le.Uint64(block[4:]), length, nil
}
