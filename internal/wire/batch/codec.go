package batch

import (
	"encoding/binary"
	"fmt"
	"math"

	"vouch/internal/wire/codec"

	"github.com/prometheus/prometheus/model/labels"
)

// MaxBytes bounds one encoded batch. A sender splits whatever comes out larger.
const MaxBytes = 4 << 20

// version leads every batch and every list of verdicts. Batches outlive the program
// that wrote them, in logs and spools, so any change of format needs a new one.
const version = 2

// firstVersion had no streams. It is still read, so that an upgraded collector can send its spool.
const firstVersion = 1

// replicaPush is the kind, on the wire, of a Push that has a Replica.
const replicaPush = Retire + 1

// AppendTo appends the batch's encoding to dst, with the series list's digest if Digest is zero:
//
//	version | producer | kind | replica, if the kind says so | epoch | seq | stream
//	digest | block(series list) | runs of times | numbers | histograms
//	block(metadata) | seal | lost | failing | plan | since | block(partials)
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
	dst = binary.AppendUvarint(dst, uint64(b.Stream))
	dst = b.Samples.appendTo(dst)
	dst = appendBlock(dst, encodeMetadata(b.Metadata))
	dst = appendCount(binary.AppendVarint(dst, b.Seal), len(b.Lost))
	for _, span := range b.Lost {
		dst = binary.AppendVarint(binary.AppendVarint(dst, span.From), span.To)
	}
	dst = appendCount(dst, len(b.Failing))
	for _, t := range b.Failing {
		dst = binary.AppendVarint(dst, t)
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
	r := codec.NewDecoder(src)
	h := readHeader(&r)
	b.Producer, b.Kind, b.HAReplica, b.Epoch, b.Seq = h.Producer, h.Kind, h.HAReplica, h.Epoch, r.Uvarint64()
	b.Stream, b.Failing = 0, b.Failing[:0]
	hasStreams := r.Err() == nil && src[0] != firstVersion
	if hasStreams {
		b.Stream = Stream(r.UpTo(math.MaxUint32))
	}
	b.Samples.decode(&r)
	b.Metadata = readMetadata(&r, b.Metadata[:0])
	b.Seal, b.Lost = r.Varint64(), b.Lost[:0]
	for range r.CountOf(2) {
		b.Lost = append(b.Lost, Span{From: r.Varint64(), To: r.Varint64()})
	}
	if hasStreams {
		for range r.Count() {
			b.Failing = append(b.Failing, r.Varint64())
		}
	}
	b.Plan, b.Since = r.Uvarint64(), r.Varint64()
	b.Partials = readPartials(&r, b.Partials[:0], room)
	if err := r.End(); err != nil {
		return fmt.Errorf("cannot decode batch: %w", err)
	}
	return nil
}

// ProducerOf reads just enough of an encoded batch to route it.
func ProducerOf(encoded []byte) (string, error) {
	r := codec.NewDecoder(encoded)
	readVersion(&r)
	producer := r.Text()
	if r.Err() != nil {
		return "", fmt.Errorf("cannot decode batch: %w", r.Err())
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
	r := codec.NewDecoder(encoded)
	h := readHeader(&r)
	return h, r.Err()
}

func readHeader(r *codec.Decoder) Header {
	readVersion(r)
	h := Header{Producer: r.Text(), Kind: Kind(r.Byte())}
	if h.Kind == replicaPush {
		h.Kind, h.HAReplica = Push, HAReplica(r.Uvarint64())
	}
	h.Epoch = r.Uvarint64()
	if h.Kind > Retire {
		r.Fail(fmt.Errorf("kind %d is unknown", h.Kind))
	}
	return h
}

func readVersion(r *codec.Decoder) {
	if v := r.Byte(); v != version && v != firstVersion {
		r.Fail(fmt.Errorf("it has format %d and this program reads %d; upgrade the older side", v, version))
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

func readMetadata(r *codec.Decoder, dst []Metadata) []Metadata {
	block := codec.NewDecoder(readBlock(r, nil))
	for block.Len() > 0 {
		dst = append(dst, Metadata{Metric: block.Text(), Type: block.Text(), Unit: block.Text(), Help: block.Text()})
	}
	if block.Err() != nil {
		r.Fail(block.Err())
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

func readPartials(r *codec.Decoder, dst []Partial, room *[]byte) []Partial {
	block := codec.NewDecoder(readBlock(r, room))
	var builder labels.ScratchBuilder
	for block.Len() > 0 {
		var p Partial
		block.Fill(p.View[:])
		p.Step = block.Varint64()
		for range block.Count() {
			p.Groups = append(p.Groups, readLabels(&block, &builder))
		}
		if rows := block.Bytes(); len(rows) > 0 {
			p.Rows = rows
		}
		dst = append(dst, p)
	}
	if block.Err() != nil {
		r.Fail(block.Err())
	}
	return dst
}
