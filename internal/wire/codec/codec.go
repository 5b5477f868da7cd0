// Package codec reads bytes whose lengths cannot be trusted.
package codec

import (
	"errors"
	"io"

	"github.com/prometheus/prometheus/tsdb/encoding"
)

var errDamaged = errors.New("it is cut short or damaged")

// A Decoder is Prometheus's, with checks on lengths. It gives only zeros after its first error, so that
// callers check once, with End.
type Decoder struct{ encoding.Decbuf }

// NewDecoder reads b, which its results may alias.
func NewDecoder(b []byte) Decoder { return Decoder{encoding.Decbuf{B: b}} }

// Require fails the decoder unless ok, and reports whether all is well so far.
func (d *Decoder) Require(ok bool) bool {
	if !ok {
		d.E = errDamaged
	}
	return d.E == nil
}

// End returns the first error, or one for bytes that nothing has read.
func (d *Decoder) End() error {
	d.Require(d.Len() == 0)
	return d.E
}

// Count reads the length of a list whose elements take a byte or more each.
func (d *Decoder) Count() int {
	if n := d.Uvarint64(); d.Require(n <= uint64(d.Len())) {
		return int(n)
	}
	return 0
}

// Bytes reads what PutUvarintBytes wrote.
func (d *Decoder) Bytes() []byte {
	n := d.Count()
	b := d.B[:n:n]
	d.B = d.B[n:]
	return b
}

// Text reads what PutUvarintStr wrote.
func (d *Decoder) Text() string { return string(d.Bytes()) }

// ReadAll is io.ReadAll for a body that declares its size, or else -1. Up to trusted bytes, it takes
// the memory at once; for a larger body, only as that arrives.
func ReadAll(r io.Reader, size, trusted int64) ([]byte, error) {
	if size < 0 || size > trusted {
		return io.ReadAll(r)
	}
	body := make([]byte, size)
	_, err := io.ReadFull(r, body)
	return body, err
}
