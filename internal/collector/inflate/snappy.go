package inflate

import (
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/s2"
)

// ErrTooLarge means that a body would inflate to more than the limit.
var ErrTooLarge = errors.New("it inflates to too many bytes")

// stride is the length of snappy's longest copy, and of its longest literal with a header of one byte.
const stride = 64

// Snappy returns the content of a block of snappy, in the memory of room if that is large enough.
func Snappy(room, block []byte, limit int) ([]byte, error) {
	size, err := s2.DecodedLen(block)
	if err != nil {
		return room[:0], err
	}
	if size > limit {
		return room[:0], ErrTooLarge
	}
	if len(block) > size/2 { // It is mostly long literals, and not worth the memory for a copy.
		return s2.Decode(room[:cap(room)], block)
	}
	_, headerBytes := binary.Uvarint(block)
	elements := block[headerBytes:]
	needed := size + stride + len(elements) + stride
	if cap(room) < needed {
		room = make([]byte, needed)
	}
	room = room[:needed]
	copy(room[size+stride:], elements)
	if !expand(room, size) {
		return s2.Decode(room, block)
	}
	return room[:size], nil
}

// An element is what the first byte of a literal or a copy says.
type element struct {
	offsetMask uint16 // for the two bytes that follow
	offsetHigh uint16
	length     uint8 // of what it stands for
	size       uint8 // of the element itself
	nearest    uint8 // the least offset at which one stride is right for it
	literal    int8  // all ones, or zero
}

// The kinds of element, in the two lowest bits.
const (
	literalKind = iota
	nearCopyKind
	copyKind
	farCopyKind
	kindMask = 3
)

var elementOf = func() (table [256]element) {
	for tag := range table {
		length := uint8(tag>>2 + 1)
		switch kind := tag & kindMask; {
		case kind == literalKind && length <= longestShortLiteral:
			table[tag] = element{length: length, size: 1 + length, literal: -1}
		case kind == nearCopyKind:
			length = uint8(tag>>2&7 + 4)
			table[tag] = element{length: length, size: 2, nearest: length, offsetMask: 0xff, offsetHigh: uint16(tag >> 5 << 8)}
		case kind == copyKind:
			table[tag] = element{length: length, size: 3, nearest: length, offsetMask: 0xffff}
		default:
			table[tag] = element{length: length, size: 5, nearest: 1} // Its offset reads as zero, so it is never taken for a usual one.
		}
	}
	return table
}()

// longestShortLiteral has its length in its first byte. The four codes after that say that one to four more bytes have it.
const longestShortLiteral = 60

// expand fills the start of a buffer from the elements at its end, and reports whether they were all known and right.
// With both in one buffer, a literal is a copy too, and choosing between them takes no branch:
//
//	size bytes of content | stride spare bytes | elements | stride spare bytes
func expand(buffer []byte, size int) bool {
	read := size + stride
	end := len(buffer) - stride
	written := 0
	for {
		read, written = expandUsual(buffer, read, written, size)
		if read >= end || written >= size {
			return read == end && written == size
		}
		used, length := expandOther(buffer[:size], written, buffer[read:end])
		if used == 0 {
			return false
		}
		read += used
		written += length
	}
}

// expandUsual stops before an element that one stride cannot copy, or after one that reaches either end.
func expandUsual(buffer []byte, read, written, size int) (int, int) {
	for end := len(buffer) - stride; read < end && written < size; {
		head := binary.LittleEndian.Uint32(buffer[read : read+4 : read+4])
		e := &elementOf[byte(head)]
		offset := int(uint16(head>>8)&e.offsetMask | e.offsetHigh)
		if offset < int(e.nearest) || offset > written {
			break
		}
		start := written - offset + (read+1-written)&int(e.literal)
		moved := [stride]byte(buffer[start : start+stride : start+stride]) // In one statement it would be a call.
		*(*[stride]byte)(buffer[written : written+stride : written+stride]) = moved
		read += int(e.size)
		written += int(e.length)
	}
	return read, written
}

// expandOther takes a long literal, or a copy that is from far back or repeats its own output. It uses no bytes of one that is wrong.
func expandOther(content []byte, written int, elements []byte) (used, length int) {
	var head [5]byte
	copy(head[:], elements)
	following := uint64(binary.LittleEndian.Uint32(head[1:]))
	if head[0]&kindMask == literalKind {
		lengthBytes := int(head[0]>>2) + 1 - longestShortLiteral
		long := following&(1<<(8*lengthBytes)-1) + 1
		rest := elements[min(1+lengthBytes, len(elements)):]
		if long > uint64(min(len(rest), len(content)-written)) {
			return 0, 0
		}
		length = copy(content[written:], rest[:long])
		return 1 + lengthBytes + length, length
	}
	e := elementOf[head[0]]
	offset := uint64(uint16(following)&e.offsetMask | e.offsetHigh)
	if head[0]&kindMask == farCopyKind {
		offset = following
	}
	length = int(e.length)
	if offset == 0 || offset > uint64(written) || length > len(content)-written {
		return 0, 0
	}
	for start, end := written-int(offset), written+length; written < end; {
		written += copy(content[written:end], content[start:written])
	}
	return int(e.size), length
}
