package segment

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/chunk"
)

// A Source has samples: it is a head or a segment.
type Source interface {
	Bundles() []bundle.ID
	Read(*bundle.ReadBuffer) error
}

// Write writes all the samples of some sources, oldest written first, as one segment. base is any
// time near theirs. It returns where the spare index ends.
func Write(out io.Writer, base int64, sources ...Source) (spare int64, _ error) {
	var ids []bundle.ID
	for _, s := range sources {
		ids = append(ids, s.Bundles()...)
	}
	slices.Sort(ids)
	w := &writer{out: out, trailer: trailer{Base: base}}
	for _, id := range slices.Compact(ids) {
		if err := w.gather(id, sources); err != nil {
			return 0, err
		}
		if err := w.writePart(); err != nil {
			return 0, err
		}
	}
	return w.writeIndex()
}

type writer struct {
	out     io.Writer
	size    int64
	parts   []part
	trailer trailer

	readBuffer     bundle.ReadBuffer
	encoder        chunk.Encoder
	data, synopses []byte
}

func (w *writer) gather(id bundle.ID, sources []Source) error {
	w.readBuffer.Start(id)
	for slot := range bundle.Size {
		w.readBuffer.Want(slot, bundle.Always)
	}
	for _, s := range sources {
		if err := s.Read(&w.readBuffer); err != nil {
			return err
		}
	}
	if len(w.readBuffer.LostSpans) > 0 {
		return ErrDamaged
	}
	w.readBuffer.Finish()
	return nil
}

func (w *writer) writePart() (err error) {
	p := part{ID: w.readBuffer.ID, Span: bundle.Never}
	for slot := range bundle.Size {
		if w.readBuffer.Points[slot].Len() > 0 {
			p.Slots |= 1 << slot
		}
	}
	if p.Slots == 0 {
		return nil
	}
	directory := p.Slots.Len() * entryBytes
	w.data = slices.Grow(w.data[:0], directory)[:directory]
	w.synopses = append(w.synopses[:0], make([]byte, crc32.Size)...)
	for slot := range p.Slots.All() {
		points := &w.readBuffer.Points[slot]
		start := len(w.data)
		if w.data, err = w.encoder.Append(w.data, w.trailer.Base, points); err != nil {
			return err
		}
		w.synopses = w.encoder.AppendSynopsis(w.synopses, w.trailer.Base, points)
		entry := w.data[p.Slots.Rank(slot)*entryBytes:]
		order.PutUint32(entry, uint32(len(w.data)))
		order.PutUint32(entry[4:], crc32.Checksum(w.data[start:], castagnoli))
		p.Span, w.trailer.Samples = p.Span.Union(points.Span()), w.trailer.Samples+int64(points.Len())
	}
	w.trailer.Heaviest = max(w.trailer.Heaviest, int64(w.readBuffer.Bytes()))
	order.PutUint32(w.synopses, crc32.Checksum(w.synopses[crc32.Size:], castagnoli))
	if len(w.synopses) == crc32.Size+p.Slots.Len() {
		w.synopses = w.synopses[:0]
	}
	p.Start = w.size + int64(len(w.synopses))
	w.size = p.Start + int64(len(w.data))
	p.End, p.DirectoryCRC = w.size, crc32.Checksum(w.data[:directory], castagnoli)
	w.parts = append(w.parts, p)
	if _, err = w.out.Write(w.synopses); err == nil {
		_, err = w.out.Write(w.data)
	}
	return err
}

func (w *writer) writeIndex() (spare int64, _ error) {
	w.trailer.Parts = int64(len(w.parts))
	index, _ := binary.Append(nil, order, w.parts) // Plain numbers cannot fail.
	index, _ = binary.Append(index, order, w.trailer)
	index = order.AppendUint32(index, crc32.Checksum(index, castagnoli))
	_, err := w.out.Write(append(index, index...))
	return w.size + int64(len(index)), err
}
