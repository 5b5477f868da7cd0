package roster

import (
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

func putMetadata(e *encoding.Encbuf, m batch.Metadata) {
	for _, s := range []string{m.Metric, m.Type, m.Unit, m.Help} {
		e.PutUvarintStr(s)
	}
}

func readMetadata(d *codec.Decoder) batch.Metadata {
	return batch.Metadata{Metric: d.Text(), Type: d.Text(), Unit: d.Text(), Help: d.Text()}
}

func putSpans(e *encoding.Encbuf, spans []batch.Span) {
	e.PutUvarint(len(spans))
	for _, s := range spans {
		e.PutVarint64(s.From)
		e.PutVarint64(s.To)
	}
}

func readSpans(d *codec.Decoder) (spans []batch.Span) {
	for range d.Count() {
		spans = append(spans, batch.Span{From: d.Varint64(), To: d.Varint64()})
	}
	return spans
}
