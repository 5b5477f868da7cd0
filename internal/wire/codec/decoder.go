package codec

import (
	"encoding/binary"
	"errors"
)

var errDamaged = errors.New("it is cut short or damaged")

// A Decoder consumes encoded fields. After its first error it is empty and gives only zeros, so
// that callers check once, with End.
type Decoder struct {
	// Keeping an offset, and not the rest of the slice, spares hot loops the collector's write barrier.
	data []byte
	next int
	err  error
}

// NewDecoder reads b, which its results may alias.
func NewDecoder(b []byte) Decoder { return Decoder{data: b} }

// Len is the number of bytes left.
func (d *Decoder) Len() int { return len(d.data) - d.next }

// Rest returns the bytes that are left, without consuming them.
func (d *Decoder) Rest() []byte { return d.data[d.next:] }

// Err returns the first error.
func (d *Decoder) Err() error { return d.err }

// Fail ends the decoding with err, unless it has already failed.
func (d *Decoder) Fail(err error) {
	if d.err == nil {
		d.err = err
	}
	d.next = len(d.data)
}

// Require fails the decoder unless ok, and reports whether all is well so far.
func (d *Decoder) Require(ok bool) bool {
	if !ok {
		d.Fail(errDamaged)
	}
	return d.err == nil
}

// End returns the first error, or one for bytes that nothing has read.
func (d *Decoder) End() error {
	d.Require(d.Len() == 0)
	return d.err
}

// Byte reads one byte.
func (d *Decoder) Byte() byte {
	if d.next >= len(d.data) {
		d.Fail(errDamaged)
		return 0
	}
	d.next++
	return d.data[d.next-1]
}

// Uvarint64 reads an unsigned varint.
func (d *Decoder) Uvarint64() uint64 {
	if d.next < len(d.data) && d.data[d.next] < 0x80 { // Most are small.
		d.next++
		return uint64(d.data[d.next-1])
	}
	return d.UpTo(^uint64(0))
}

// Uvarint is Uvarint64 for a number that was an int.
func (d *Decoder) Uvarint() int { return int(d.Uvarint64()) }

// Uvarint32 is Uvarint64 for a number that had 32 bits.
func (d *Decoder) Uvarint32() uint32 { return uint32(d.Uvarint64()) }

// Varint64 reads a signed varint.
func (d *Decoder) Varint64() int64 {
	v := d.Uvarint64()
	return int64(v>>1) ^ -int64(v&1)
}

// UpTo reads an unsigned varint that must not exceed limit.
func (d *Decoder) UpTo(limit uint64) uint64 {
	v, n := binary.Uvarint(d.data[d.next:])
	if n <= 0 || v > limit {
		d.Fail(errDamaged)
		return 0
	}
	d.next += n
	return v
}

// Positive reads an unsigned varint from 1 to limit.
func (d *Decoder) Positive(limit uint64) uint64 {
	v := d.UpTo(limit)
	d.Require(v > 0)
	return v
}

// Count reads the length of a list whose elements take a byte or more each.
func (d *Decoder) Count() int { return d.CountOf(1) }

// CountOf reads the length of a list whose elements take at least size bytes each. That keeps a
// forged length from allocating more than the input justifies.
func (d *Decoder) CountOf(size int) int {
	if n := d.Uvarint64(); n == 0 || d.Require(n <= uint64(d.Len()/size)) {
		return int(n)
	}
	return 0
}

// Take returns the next n bytes without copying them, or nil if there are fewer.
func (d *Decoder) Take(n uint64) []byte {
	if n > uint64(d.Len()) {
		d.Fail(errDamaged)
		return nil
	}
	d.next += int(n)
	return d.data[d.next-int(n) : d.next : d.next]
}

// Fill copies the next bytes into dst.
func (d *Decoder) Fill(dst []byte) { copy(dst, d.Take(uint64(len(dst)))) }

// Bytes reads a length and that many bytes.
func (d *Decoder) Bytes() []byte { return d.Take(d.Uvarint64()) }

// Text is Bytes for a string.
func (d *Decoder) Text() string { return string(d.Bytes()) }

// Be64 reads eight bytes, the most significant first.
func (d *Decoder) Be64() uint64 {
	if b := d.Take(8); b != nil {
		return binary.BigEndian.Uint64(b)
	}
	return 0
}

// Le64 reads eight bytes, the least significant first.
func (d *Decoder) Le64() uint64 {
	if b := d.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}
