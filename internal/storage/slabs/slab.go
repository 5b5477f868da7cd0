package slabs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/wire/codec"
)

// Cells have one form in memory, between replicas and on disk:
//
//	slab   length, position, whether it is a new step, entries..., CRC-32C
//	entry  view, mark, body

// format changes with the encoding, and with anything that would change a value in a summary.
const format = 3

// dialect is the same for two processes only if they compute the same bits, which a repair relies on.
var dialect = fmt.Sprint(format, " ", runtime.GOARCH, " ", engine.Version())

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// ErrDialect is to be expected after an upgrade.
	ErrDialect = errors.New("the summaries are from another version of Vouch, or another kind of processor")
	errDamaged = errors.New("the summaries are damaged")
)

// A mark says what an entry is.
type mark byte

const (
	// The body of these three is a block, or empty.
	kept      mark = iota
	shed           // the writer has no time to keep the view up to date
	tooCostly      // nor will it fill its history

	refused   // the writer will not compute the steps that were asked for
	served    // a round has ended at the slab's position
	saveBegun // see file.go, like the next
	unchanged
)

func markOf(v *view) mark {
	switch {
	case v.goesWithoutHistory():
		return tooCostly
	case v.shed:
		return shed
	}
	return kept
}

// A slab has entries for many views, as of one position.
type slab struct {
	position uint64
	// newStep means that all its blocks will soon be joined with others, so that they can stay where they are until then.
	newStep bool
	entries []byte
}

type entry struct {
	view plan.ID
	mark mark
	body []byte
}

// all yields the entries, which alias the slab.
func (s slab) all(yield func(entry) bool) {
	for d := codec.NewDecoder(s.entries); d.Len() > 0; {
		var e entry
		d.Fill(e.view[:])
		e.mark = mark(d.Byte())
		e.body = d.Bytes()
		if d.Err() != nil || !yield(e) {
			return
		}
	}
}

// eachSlab visits them up to the first that is damaged, or until visit returns false.
func eachSlab(data []byte, visit func(slab) bool) error {
	for d := codec.NewDecoder(data); d.Len() > 0; {
		var length [4]byte
		d.Fill(length[:])
		whole := d.Take(uint64(binary.BigEndian.Uint32(length[:])))
		end := len(whole) - crc32.Size
		if end < 0 || crc32.Checksum(whole[:end], castagnoli) != binary.BigEndian.Uint32(whole[end:]) {
			return errDamaged
		}
		header := codec.NewDecoder(whole[:end])
		s := slab{position: header.Uvarint64(), newStep: header.Byte() != 0, entries: header.Rest()}
		if header.Err() != nil {
			return errDamaged
		}
		if !visit(s) {
			break
		}
	}
	return nil
}

// A slabWriter makes one slab after another, in the same memory.
type slabWriter struct {
	data    []byte
	entries int
}

func (w *slabWriter) begin(position uint64, newStep bool) {
	w.data = binary.BigEndian.AppendUint32(w.data[:0], 0)
	w.data = binary.AppendUvarint(w.data, position)
	w.data = append(w.data, 0)
	if newStep {
		w.data[len(w.data)-1] = 1
	}
	w.entries = 0
}

func (w *slabWriter) add(e entry) {
	w.data = append(append(w.data, e.view[:]...), byte(e.mark))
	w.data = append(binary.AppendUvarint(w.data, uint64(len(e.body))), e.body...)
	w.entries++
}

// end returns the slab, which lasts until the next is begun.
func (w *slabWriter) end() []byte {
	const lengthBytes = 4
	w.data = binary.BigEndian.AppendUint32(w.data, crc32.Checksum(w.data[lengthBytes:], castagnoli))
	binary.BigEndian.PutUint32(w.data, uint32(len(w.data)-lengthBytes))
	return w.data
}
