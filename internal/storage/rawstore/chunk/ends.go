package chunk

import (
	"encoding/binary"
	"math/bits"
)

// ends gives single values of a column without unpacking it. A counter's rate needs two of a chunk's
// values, and the differences that lead to them can be added up several at a time.
type ends struct {
	data   []byte
	groups [maxSamples / groupSize]group
}

type group struct {
	before, least int64 // the value before the first difference
	at            int   // of its bits in data
	width, shift  uint8
}

// maxFolded is the widest of which a word holds two.
const maxFolded = maxPacked / 2

// open reports false unless the column is sound, never falls, and has no wide group.
func (e *ends) open(data []byte, count int) (ok bool) {
	v, at := varint(data, 0)
	least := int64(0)
	e.data = data
	e.groups[0] = group{before: v}
	for i, left := 0, count-1; left > 0; i, left = i+1, left-groupSize {
		if at >= len(data) {
			return false
		}
		flags := data[at]
		g := &e.groups[i]
		g.width = flags & widthMask
		g.shift = 0
		at++
		if flags&rebased != 0 {
			var more int64
			more, at = varint(data, at)
			least += more
		}
		if flags&shifted != 0 && at < len(data) {
			g.shift = data[at]
			at++
		}
		g.before = v
		g.least = least
		g.at = at
		at += (min(left, groupSize)*int(g.width) + 7) / 8
		if least < 0 || g.width > maxFolded || at > len(data) || at+8 > cap(data) {
			return false
		} else if left > groupSize {
			v = e.after(g, groupSize)
		}
	}
	return at <= len(data)
}

// varint returns the offset after it, which is beyond the data if it is malformed.
func varint(data []byte, at int) (v int64, next int) {
	if at < len(data) && data[at] < 0x80 {
		return int64(data[at]>>1) ^ -int64(data[at]&1), at + 1
	}
	v, n := binary.Varint(data[min(at, len(data)):])
	if n <= 0 {
		return 0, len(data) + 1
	}
	return v, at + n
}

func (e *ends) value(i int) int64 {
	if i == 0 {
		return e.groups[0].before
	}
	return e.after(&e.groups[uint(i-1)/groupSize], uint(i-1)%groupSize+1)
}

// after returns the value after so many of a group's differences.
func (e *ends) after(g *group, n uint) int64 {
	f := &folds[g.width]
	width := uint(g.width)
	packed := e.data[g.at:cap(e.data)]
	var sum uint64
	if width < 4 { // They fit in one word, and are added up one bit at a time.
		word := binary.LittleEndian.Uint64(packed) & (1<<(n*width&63) - 1)
		sum = uint64(bits.OnesCount64(word&f.mask) + bits.OnesCount64(word&(f.mask<<1)&^f.mask)<<1 + bits.OnesCount64(word&(f.mask<<2)&^(f.mask|f.mask<<1))<<2)
	} else {
		for at, end := uint(0), n*width; at < end; at += f.bits {
			word := binary.LittleEndian.Uint64(packed[at/8:]) >> (at % 8) & (1<<(min(f.bits, end-at)&63) - 1)
			sum += word&f.mask + word>>(width&63)&f.mask
		}
		sum = sum * f.ones >> ((f.bits - 2*width) & 63) & (1<<(2*width&63) - 1)
	}
	return g.before + g.least*int64(n) + int64(sum<<(g.shift&63))
}

// A fold adds each pair of neighbours in a word into a field of twice their width, which from a width
// of four has room for a whole group's sum. Multiplying by a one in each field adds all into the highest.
type fold struct {
	mask, ones uint64
	bits       uint // of a word that are used
}

var folds = func() (all [maxFolded + 1]fold) {
	for width := uint(1); width <= maxFolded; width++ {
		f := &all[width]
		for i := uint(0); width < 4 && i < groupSize; i++ {
			f.mask |= 1 << (i * width)
		}
		for ; width >= 4 && f.bits+2*width <= maxPacked; f.bits += 2 * width {
			f.mask |= (1<<width - 1) << f.bits
			f.ones |= 1 << f.bits
		}
	}
	return all
}()
