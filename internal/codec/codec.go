// Package codec adds to Prometheus's decoder the checks that untrusted lengths need.
package codec

import (
	"errors"

	"github.com/prometheus/prometheus/tsdb/encoding"
)

var errDamaged = errors.New("it is cut short or damaged")

// A Decoder gives only zeros after its first error, so that callers check once, with End.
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
