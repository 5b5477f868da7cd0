package batch

import (
	"encoding/binary"
	"fmt"
	"math"

	"vouch/internal/wire/codec"
	"vouch/internal/wire/format"
)

// MaxBytes bounds one encoded batch. A sender splits whatever comes out larger.
const MaxBytes = 4 << 20

// maxSenderBytes bounds Batch.Sender. A longer one is left out.
const maxSenderBytes = 256

// version leads every batch. Batches outlive the program that wrote them, in logs and spools, so
// any change of format needs a new one.
const version = 7

// The bits of a batch's flags.
const (
	importedFlag = 1 << iota
	confinedFlag
	partialFlag // in a Sequenced batch it stands for Running, and earlier releases pass over it
	sourceFlag  // it has an origin, a machine or turns
	senderFlag
	intervalFlag
	importFlag // it describes its import
	oversizedFlag
)

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

// AppendTo appends the batch's encoding to dst, with the series list's digest if Digest is zero:
//
//	version | producer | kind | flags | replica | epoch | seq | stream
//	digest | any sublists, and block(series list) | runs of times | numbers | histograms
//	block(metadata) | seal | lost | failing | plan | since
//	held | nonce | block(notes)
//	starts | team, if it is oversized or has metadata; both from version 7 on
//	origin, with the program from version 7 on | machine | turns, if a flag says so
//	sender | interval, each likewise
//	import's beginning | whether that is a cut, likewise
//	for each step with partials: step | block(view list) | its digest | rows
//	block(exemplars), if there are any
//
// Integers are varints, and strings and lists follow their length. Blocks are compressed.
func (b *Batch) AppendTo(dst []byte) []byte {
	flags := flagIf(b.Imported, importedFlag) | flagIf(b.Confined, confinedFlag) | flagIf(b.Partial || b.Running, partialFlag)
	flags |= flagIf(b.Origin != 0 || b.Program != 0 || b.Machine != 0 || len(b.Turns) > 0, sourceFlag)
	flags |= flagIf(b.Sender != "" && len(b.Sender) <= maxSenderBytes, senderFlag) | flagIf(b.Interval != 0, intervalFlag)
	flags |= flagIf(b.Oversized, oversizedFlag)
	flags |= flagIf(b.Import.From != 0, importFlag)
	dst = appendBytes(append(dst, b.version()), b.Producer)
	dst = binary.AppendUvarint(append(dst, byte(b.Kind), flags), uint64(b.HAReplica))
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
	dst = binary.AppendUvarint(binary.AppendVarint(dst, b.Held), b.Nonce)
	dst = appendNotes(dst, b.Samples.Notes)
	if b.version() > sixthVersion {
		dst = b.Samples.encodeStarts(dst)
		if b.statesTeam() {
			dst = appendBytes(dst, b.Team)
		}
	}
	if flags&sourceFlag != 0 {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, PackOrigin(b.Origin, b.Program)), uint64(b.Machine))
		dst = AppendTurns(dst, b.Turns)
	}
	if flags&senderFlag != 0 {
		dst = appendBytes(dst, b.Sender)
	}
	if b.Interval != 0 {
		dst = binary.AppendUvarint(dst, uint64(b.Interval))
	}
	if flags&importFlag != 0 {
		dst = append(binary.AppendVarint(dst, b.Import.From), flagIf(b.Import.Cut, 1))
	}
	dst = appendPartials(dst, b.Partials)
	if len(b.Exemplars) > 0 {
		dst = AppendExemplars(dst, b.Exemplars)
	}
	return dst
}

// Decode replaces b with the batch in src. It reuses b's slices, and the series list and the
// partials may alias src; strings, labels and histograms are the caller's to keep. The columns are sure
// to agree with each other, but not with the series list, and histograms are not validated.
func (b *Batch) Decode(src []byte) error {
	r := codec.NewDecoder(src)
	h := readHeaderOf(&r, b.Producer)
	b.Producer, b.Kind, b.HAReplica, b.Epoch, b.Seq = h.Producer, h.Kind, h.HAReplica, h.Epoch, r.Uvarint64()
	b.Imported = h.Imported
	b.Stream = 0
	b.Failing = b.Failing[:0]
	b.Exemplars = b.Exemplars[:0]
	b.Confined = h.flags&confinedFlag != 0
	b.Partial = h.flags&partialFlag != 0 && h.Kind != Sequenced
	b.Running = h.flags&partialFlag != 0 && h.Kind == Sequenced
	b.Oversized = h.flags&oversizedFlag != 0
	if h.version <= fifthVersion {
		b.moveOldFlags()
	}
	hasStreams := h.version != firstVersion
	if hasStreams {
		b.Stream = Stream(r.UpTo(math.MaxUint32))
	}
	b.Samples.decode(&r)
	b.Metadata = readMetadata(&r, b.Metadata[:0])
	b.Seal = r.Varint64()
	b.Lost = b.Lost[:0]
	for range r.CountOf(2) {
		b.Lost = append(b.Lost, Span{From: r.Varint64(), To: r.Varint64()})
	}
	if hasStreams {
		for range r.Count() {
			b.Failing = append(b.Failing, r.Varint64())
		}
	}
	b.Plan, b.Since = r.Uvarint64(), r.Varint64()
	b.Held, b.Nonce = 0, 0
	if h.version > thirdVersion {
		b.Held, b.Nonce = r.Varint64(), r.Uvarint64()
		b.Samples.Notes = readNotes(&r, len(b.Samples.Ends))
	}
	b.Samples.Starts = nil
	b.Team = ""
	if b.MarksStarts = h.version > sixthVersion; b.MarksStarts {
		b.Samples.readStarts(&r)
		if b.statesTeam() {
			b.Team = r.Text()
		}
	}
	b.Origin, b.Program = 0, 0
	b.Machine = 0
	b.Turns = nil
	if h.flags&sourceFlag != 0 {
		b.Origin, b.Program = ReadOrigin(&r)
		r.Require(b.Program == 0 || h.version > sixthVersion)
		b.Machine = Machine(r.Uvarint64())
		b.Turns = ReadTurns(&r)
	}
	var sender []byte
	if h.flags&senderFlag != 0 {
		sender = r.Take(r.Positive(maxSenderBytes))
	}
	if string(sender) != b.Sender { // Batches mostly follow one of the same sender, and then this allocates nothing.
		b.Sender = string(sender)
	}
	b.Interval = 0
	if h.flags&intervalFlag != 0 {
		b.Interval = uint32(r.Positive(math.MaxUint32))
	}
	b.Import = Import{}
	if h.flags&importFlag != 0 {
		b.Import = Import{From: r.Varint64(), Cut: r.Byte() != 0}
	}
	if h.version <= secondVersion {
		b.Partials, _, _ = b.Partials[:0], r.Uvarint64(), r.Bytes()
	} else {
		b.Partials = readPartials(&r, b.Partials[:0])
		if r.Len() > 0 {
			b.Exemplars = ReadExemplars(&r, b.Exemplars)
		}
	}
	if err := r.End(); err != nil {
		return fmt.Errorf("cannot decode batch: %w", err)
	}
	return nil
}

// PackOrigin returns the one number as which an origin and a program are encoded.
func PackOrigin(origin uint32, program uint16) uint64 { return uint64(program)<<32 | uint64(origin) }

// ReadOrigin reads that number.
func ReadOrigin(r *codec.Decoder) (origin uint32, program uint16) {
	packed := r.Uvarint64()
	r.Require(packed>>48 == 0)
	return uint32(packed), uint16(packed >> 32)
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
	Imported  bool
	Epoch     uint64

	version, flags byte
	afterFlags     int // how many of the batch's bytes follow the flags
	rest           int // and the header
}

// MayBeOld is that of the batch.
func (h Header) MayBeOld() bool { return h.Imported || h.Kind == Resend }

// HeaderOf reads an encoded batch's header. It succeeds for any batch that Decode takes.
func HeaderOf(encoded []byte) (Header, error) {
	r := codec.NewDecoder(encoded)
	h := readHeader(&r)
	return h, r.Err()
}

// Confine makes an encoded batch one that is Confined, in place.
func Confine(encoded []byte) {
	r := codec.NewDecoder(encoded)
	h := readHeader(&r)
	switch {
	case r.Err() != nil:
	case h.version > fifthVersion:
		encoded[len(encoded)-h.afterFlags-1] |= confinedFlag
	case h.Kind == Push && h.Epoch == 0:
		encoded[len(encoded)-r.Len()-1] = 1 // The header ends with the epoch; see moveOldFlags.
	}
}

func readHeader(r *codec.Decoder) Header { return readHeaderOf(r, "") }

// readHeaderOf allocates nothing if the producer is the likely one.
func readHeaderOf(r *codec.Decoder, likely string) Header {
	h := Header{version: readVersion(r), Producer: likely}
	if producer := r.Bytes(); string(producer) != likely {
		h.Producer = string(producer)
	}
	h.Kind = Kind(r.Byte())
	if h.version > fifthVersion {
		h.flags = r.Byte()
		h.afterFlags = r.Len()
		h.Imported = h.flags&importedFlag != 0
		h.HAReplica = HAReplica(r.UpTo(math.MaxUint32))
		r.Require(h.Kind == Push || !h.Imported)
		r.Require(h.HAReplica == 0 || (h.Kind == Push && !h.Imported))
	} else {
		h.readOldKind(r)
	}
	h.Epoch = r.Uvarint64()
	if h.Kind > Retire {
		r.Fail(fmt.Errorf("kind %d is unknown", h.Kind))
	}
	h.rest = r.Len()
	return h
}

func readVersion(r *codec.Decoder) byte {
	v := r.Byte()
	if v > version {
		r.Fail(fmt.Errorf("it has version %d and this program reads %d; %w", v, version, format.ErrNewer))
	} else {
		r.Require(v >= firstVersion)
	}
	return v
}

func (b *Batch) statesTeam() bool { return b.Oversized || len(b.Metadata) > 0 }

func encodeMetadata(list []Metadata) (dst []byte) {
	for _, m := range list {
		for _, s := range [...]string{m.Metric, m.Type, m.Unit, m.Help} {
			dst = appendBytes(dst, s)
		}
	}
	return dst
}

func readMetadata(r *codec.Decoder, dst []Metadata) []Metadata {
	block := codec.NewDecoder(readBlock(r))
	for block.Len() > 0 && len(dst) < maxListed {
		dst = append(dst, Metadata{Metric: block.Text(), Type: block.Text(), Unit: block.Text(), Help: block.Text()})
	}
	if block.Err() != nil {
		r.Fail(block.Err())
	}
	return dst
}

func appendPartials(dst []byte, list []Partials) []byte {
	dst = appendCount(dst, len(list))
	for _, p := range list {
		dst = appendBlock(binary.AppendVarint(dst, p.Step), p.ViewList)
		dst = appendBytes(binary.LittleEndian.AppendUint64(dst, p.Digest), p.Rows)
	}
	return dst
}

func readPartials(r *codec.Decoder, dst []Partials) []Partials {
	const leastBytes = 12
	inflated := 0
	for range r.CountOf(leastBytes) {
		p := Partials{Step: r.Varint64(), ViewList: readBlock(r), Digest: r.Le64(), Rows: r.Bytes()}
		inflated += len(p.ViewList)
		if !r.Require(inflated <= maxInflated) {
			break
		}
		dst = append(dst, p)
	}
	return dst
}
