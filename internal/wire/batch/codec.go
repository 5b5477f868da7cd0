package batch

import (
	"encoding/binary"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
)

// MaxBytes bounds one encoded batch. A sender splits whatever comes out larger.
const MaxBytes = 4 << 20

// version leads every batch and every list of verdicts. Batches outlive the program
// that wrote them, in logs and spools, so any change of format needs a new one.
const version = 1

// replicaPush is the kind, on the wire, of a Push that has a Replica.
const replicaPush = Retire + 1

// AppendTo appends the batch's encoding to dst, with the series list's digest if Digest is zero:
//
//	version | producer | kind | replica, if the kind says so | epoch | seq
//	digest | block(series list) | runs of times | numbers | histograms
//	block(metadata) | seal | lost | plan | since | block(partials)
//
// Integers are varints, and strings and lists follow their length. Blocks are compressed.
func (b *Batch) AppendTo(dst []byte) []byte {
	dst = appendBytes(append(dst, version), b.Producer)
	if b.HAReplica == 0 {
		dst = append(dst, byte(b.Kind))
	} else {
		dst = binary.AppendUvarint(append(dst, byte(replicaPush)), uint64(b.HAReplica))
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, b.Epoch), b.Seq)
	dst = b.Samples.appendTo(dst)
	dst = appendBlock(dst, encodeMetadata(b.Metadata))
	dst = appendCount(binary.AppendVarint(dst, b.Seal), len(b.Lost))
	for _, span := range b.Lost {
		dst = binary.AppendVarint(binary.AppendVarint(dst, span.From), span.To)
	}
	dst = binary.AppendVarint(binary.AppendUvarint(dst, b.Plan), b.Since)
	return appendBlock(dst, encodePartials(b.Partials))
}

// Decode replaces b with the batch in src. It reuses b's views, and Layout and the partials'
// Rows may alias src; strings, labels and histograms are the caller's to keep. The columns are sure
// to agree with each other, but not with the series list, and histograms are not validated.
func (b *Batch) Decode(src []byte) error { return b.DecodeIn(nil, src) }

// DecodeIn is Decode with room, which may be nil, for the partials' Rows. They last until it is used again.
func (b *Batch) DecodeIn(room *[]byte, src []byte) error {
	r := reader{rest: src}
	h := r.header()
	b.Producer, b.Kind, b.HAReplica, b.Epoch, b.Seq = h.Producer, h.Kind, h.HAReplica, h.Epoch, r.uvarint()
	b.Samples.decode(&r)
	b.Metadata = r.metadata(b.Metadata[:0])
	b.Seal, b.Lost = r.varint(), b.Lost[:0]
	for range r.count(2) {
		b.Lost = append(b.Lost, Span{From: r.varint(), To: r.varint()})
	}
	b.Plan, b.Since = r.uvarint(), r.varint()
	b.Partials = r.partials(b.Partials[:0], room)
	if err := r.end(); err != nil {
		return fmt.Errorf("cannot decode batch: %w", err)
	}
	return nil
}

// ProducerOf reads just enough of an encoded batch to route it.
func ProducerOf(encoded []byte) (string, error) {
	r := reader{rest: encoded}
	r.version()
	producer := r.string()
	if r.err != nil {
		return "", fmt.Errorf("cannot decode batch: %w", r.err)
	}
	return producer, nil
}

// A Header is the start of a batch: enough to tell who may send it.
type Header struct {
	Producer  string
	Kind      Kind
	HAReplica HAReplica
	Epoch     uint64
}

// HeaderOf reads an encoded batch's header. It succeeds for any batch that Decode takes.
func HeaderOf(encoded []byte) (Header, error) {
	r := reader{rest: encoded}
	h := r.header()
	return h, r.err
}

func (r *reader) header() Header {
	r.version()
	h := Header{Producer: r.string(), Kind: Kind(r.byte())}
	if h.Kind == replicaPush {
		h.Kind, h.HAReplica = Push, HAReplica(r.uvarint())
	}
	h.Epoch = r.uvarint()
	if h.Kind > Retire {
		r.fail(fmt.Errorf("kind %d is unknown", h.Kind))
	}
	return h
}

func (r *reader) version() {
	if v := r.byte(); v != version {
		r.fail(fmt.Errorf("it has format %d and this program reads %d; upgrade the older side", v, version))
	}
}

func encodeMetadata(list []Metadata) (dst []byte) {
	for _, m := range list {
		for _, s := range [...]string{m.Metric, m.Type, m.Unit, m.Help} {
			dst = appendBytes(dst, s)
		}
	}
	return dst
}

func (r *reader) metadata(dst []Metadata) []Metadata {
	block := reader{rest: r.block(nil)}
	for len(block.rest) > 0 {
		dst = append(dst, Metadata{Metric: block.string(), Type: block.string(), Unit: block.string(), Help: block.string()})
	}
	if block.err != nil {
		r.fail(block.err)
	}
	return dst
}

func encodePartials(list []Partial) (dst []byte) {
	for _, p := range list {
		dst = binary.AppendVarint(append(dst, p.View[:]...), p.Step)
		dst = appendCount(dst, len(p.Groups))
		for _, group := range p.Groups {
			dst = SeriesList(dst).Append(group)
		}
		dst = appendBytes(dst, p.Rows)
	}
	return dst
}

func (r *reader) partials(dst []Partial, room *[]byte) []Partial {
	block := reader{rest: r.block(room)}
	var builder labels.ScratchBuilder
	for len(block.rest) > 0 {
		var p Partial
		block.fill(p.View[:])
		p.Step = block.varint()
		for range block.count(1) {
			p.Groups = append(p.Groups, block.labels(&builder))
		}
		if rows := block.bytes(); len(rows) > 0 {
			p.Rows = rows
		}
		dst = append(dst, p)
	}
	if block.err != nil {
		r.fail(block.err)
	}
	return dst
}
