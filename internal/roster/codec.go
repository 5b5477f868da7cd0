package roster

import (
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/batch"
)

// decoder adds to Prometheus's the checks that untrusted lengths need.
type decoder struct{ encoding.Decbuf }

// count reads the length of a list whose elements take a byte or more each.
func (d *decoder) count() int {
	n := d.Uvarint64()
	if n > uint64(d.Len()) {
		d.E = errDamaged
		return 0
	}
	return int(n)
}

func (d *decoder) bytes() []byte {
	n := d.count()
	b := d.B[:n]
	d.B = d.B[n:]
	return b
}

func (d *decoder) text() string { return string(d.bytes()) }

func putMetadata(e *encoding.Encbuf, m batch.Metadata) {
	for _, s := range []string{m.Metric, m.Type, m.Unit, m.Help} {
		e.PutUvarintStr(s)
	}
}

func (d *decoder) metadata() batch.Metadata {
	return batch.Metadata{Metric: d.text(), Type: d.text(), Unit: d.text(), Help: d.text()}
}

func putSpans(e *encoding.Encbuf, spans []batch.Span) {
	e.PutUvarint(len(spans))
	for _, s := range spans {
		e.PutVarint64(s.From)
		e.PutVarint64(s.To)
	}
}

func (d *decoder) spans() (spans []batch.Span) {
	for range d.count() {
		spans = append(spans, batch.Span{From: d.Varint64(), To: d.Varint64()})
	}
	return spans
}
