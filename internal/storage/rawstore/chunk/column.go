package chunk

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"vouch/internal/wire/codec"
)

// A column of integers is the first, and then the differences between neighbours, in groups. Each
// difference is its group's least plus a few bits, so a steady counter takes a byte for a group:
//
//	| width, flags | if rebased: least - the last group's | if shifted: zeros left out | bits |
const (
	groupSize = 16

	rebased   = 0x80
	shifted   = 0x40
	widthMask = 0x3f
	// maxPacked bits can be loaded at once from any bit of a byte. Wider groups take all 64.
	maxPacked = 56
)

// appendColumn overwrites values.
func appendColumn(dst []byte, values []int64) []byte {
	dst = binary.AppendVarint(dst, values[0])
	previous := values[0]
	base := int64(0)
	for rest := values[1:]; len(rest) > 0; {
		group := rest[:min(len(rest), groupSize)]
		least := int64(math.MaxInt64)
		for i, v := range group {
			group[i], previous = v-previous, v
			least = min(least, group[i])
		}
		dst = appendGroup(dst, group, least, base)
		rest = rest[len(group):]
		base = least
	}
	return dst
}

func appendGroup(dst []byte, group []int64, least, base int64) []byte {
	var used uint64
	for _, d := range group {
		used |= uint64(d - least)
	}
	shift := bits.TrailingZeros64(used) % 64
	width := bits.Len64(used >> shift)
	at := len(dst)
	dst = append(dst, byte(min(width, widthMask)))
	if least != base {
		dst[at] |= rebased
		dst = binary.AppendVarint(dst, least-base)
	}
	if shift > 0 {
		dst[at] |= shifted
		dst = append(dst, byte(shift))
	}
	if width > maxPacked {
		for _, d := range group {
			dst = binary.LittleEndian.AppendUint64(dst, uint64(d-least)>>shift)
		}
		return dst
	}
	if width == 0 {
		return dst
	}
	dst = slices.Grow(dst, len(padded{}))
	packed := (*padded)(dst[len(dst):cap(dst)])
	var word uint64
	var filled uint
	var whole uint8 // bytes
	for _, d := range group {
		word |= uint64(d-least) >> (shift & 63) << (filled & 7)
		binary.LittleEndian.PutUint64(packed[whole:], word)
		filled += uint(width)
		whole += uint8(filled / 8)
		word >>= filled & 56
		filled %= 8
	}
	return dst[:len(dst)+(len(group)*width+7)/8]
}

// column fills values, and reports whether no difference is negative.
func (d *Decoder) column(r *codec.Decoder, values []int64) (rising bool) {
	v, least, rising := r.Varint64(), int64(0), true
	values[0] = v
	for rest := values[1:]; len(rest) > 0; {
		group, flags, shift := rest[:min(len(rest), groupSize)], r.Byte(), byte(0)
		rest = rest[len(group):]
		if flags&rebased != 0 {
			least += r.Varint64()
			rising = rising && least >= 0
		}
		if flags&shifted != 0 {
			shift = r.Byte()
		}
		width := uint(flags & widthMask)
		if width > maxPacked {
			width = 64
		}
		packed := take(r, uint64(uint(len(group))*width+7)/8)
		if r.Err() != nil {
			return false
		} else if cap(packed) < len(padded{}) {
			packed = d.padded[:copy(d.padded[:], packed)]
		}
		bits := (*padded)(packed[:cap(packed)])
		if len(group) == groupSize && width <= maxPacked/4 && shift == 0 {
			v = unpackNarrow((*[groupSize]int64)(group), bits, v, least, width)
		} else {
			v = unpack(group, bits, v, least, width, shift)
		}
	}
	return rising
}

// padded is a group's bits and whatever follows them, so long that no load needs its bounds checked.
type padded [1<<8 + 8]byte

// unpack returns the last value. Inlined, its variables would not fit in registers.
//
//go:noinline
func unpack(group []int64, packed *padded, v, least int64, width uint, shift byte) int64 {
	mask := uint64(1)<<width - 1
	scale := uint64(1) << shift
	at := uint(0)
	for i := range group {
		start := int(uint8(at / 8))
		v += least + int64(binary.LittleEndian.Uint64(packed[start:start+8])>>(at%8)&mask*scale)
		group[i], at = v, at+width
	}
	return v
}

// unpackNarrow is unpack for the usual group, of which one load has four differences. It takes half the instructions.
//
//go:noinline
func unpackNarrow(group *[groupSize]int64, packed *padded, v, least int64, width uint) int64 {
	width &= 15
	mask := uint64(1)<<width - 1
	for i := uint(0); i <= groupSize-4; i += 4 {
		start := int(uint8(i * width / 8))
		word := binary.LittleEndian.Uint64(packed[start:start+8]) >> (i * width % 8)
		v += least + int64(word&mask)
		group[i] = v
		word >>= width
		v += least + int64(word&mask)
		group[i+1] = v
		word >>= width
		v += least + int64(word&mask)
		group[i+2] = v
		word >>= width
		v += least + int64(word&mask)
		group[i+3] = v
	}
	return v
}
