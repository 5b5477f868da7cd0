// Package block is the format of summaries: one view's merged states, for a range of steps. The same
// bytes are kept in memory, sent to peers and saved to disk.
//
//	first step   step   steps   notes...   groups...   cells...
//
//	note    text, first step, last step
//	group   its labels, encoded; rows refer to it by its position in this list
//	cell    one step's length, then for each group that has a value: position, summary.State
//
// A block names its own groups, so groups are told apart by their labels alone, wherever they meet.
package block

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
	"vouch/internal/wire/codec"
)

// A Block never changes.
type Block struct {
	Grid engine.Grid // the steps that count, which are some or all of those in Data
	Data []byte

	steps int // in Data
}

// Within returns the block's steps from one time to another.
func (b Block) Within(from, to int64) Block {
	step := b.Grid.Step
	if from > b.Grid.Start {
		b.Grid.Start = cells.Floor(from-1, step) + step
	}
	if to < b.Grid.End {
		b.Grid.End = cells.Floor(to, step)
	}
	return b
}

// Clone returns the block in memory of its own.
func (b Block) Clone() Block {
	b.Data = slices.Clone(b.Data)
	return b
}

// Size is the share of the data that the block's steps take.
func (b Block) Size() int { return b.ShareOf(len(b.Data)) }

// ShareOf is Size for a block whose data are elsewhere, and have a length.
func (b Block) ShareOf(bytes int) int { return bytes * b.Grid.Len() / max(1, b.steps) }

// Annotations visits those that concern the steps from one time to another.
func (b Block) Annotations(from, to int64, visit func(cells.Note)) {
	r := open(b.Data)
	r.annos(max(from, b.Grid.Start), min(to, b.Grid.End), visit)
}

// Parse checks the header of bytes from elsewhere. The rest is checked as it is read.
func Parse(data []byte) (Block, error) {
	r := open(data)
	return Block{r.grid, data, r.grid.Len()}, r.Err()
}

// A reader's methods are called once each, in the order of the format.
type reader struct {
	codec.Decoder
	grid engine.Grid
}

func open(data []byte) reader {
	const far = 1 << 52
	r := reader{Decoder: codec.NewDecoder(data)}
	first, step, steps := r.Varint64(), int64(r.Positive(1<<40)), int64(r.Count())
	if r.Require(-far < first && first < far && steps > 0 && steps < far/step) {
		r.grid = engine.Grid{Start: first, End: first + (steps-1)*step, Step: step}
	}
	return r
}

func (r *reader) annos(from, to int64, visit func(cells.Note)) {
	for range r.Count() {
		if n := (cells.Note{Text: cells.Annotation(alias(r.Bytes())), From: r.Varint64(), To: r.Varint64()}); n.From <= to && n.To >= from {
			visit(cells.Note{Text: n.Text, From: max(n.From, from), To: min(n.To, to)})
		}
	}
}

func (r *reader) groups(visit func(key string)) {
	for range r.Count() {
		visit(alias(r.Bytes()))
	}
}

// cells visits those from one time to another.
func (r *reader) cells(from, to int64, visit func(t int64, rows []byte)) {
	for t := r.grid.Start; t <= min(to, r.grid.End) && r.Err() == nil; t += r.grid.Step {
		rows := r.Bytes()
		if t >= from {
			visit(t, rows)
		}
	}
}

// alias makes a string without copying, as a block's bytes never change.
func alias(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// eachRow gives visit each state of a cell, with what groups has for its group.
func eachRow(rows []byte, groups []int32, visit func(group int32, state []byte) error) error {
	d := codec.NewDecoder(rows)
	for d.Len() > 0 {
		if group, state := d.Uvarint64(), d.Bytes(); !d.Require(group < uint64(len(groups))) {
			break
		} else if err := visit(groups[group], state); err != nil {
			return err
		}
	}
	return d.Err()
}

// A writer encodes a block, cell by cell. It lists only the groups that get a row.
type writer struct {
	cells, cell, state []byte
	data               []byte
	positions          []int32 // by the caller's number for a group: its position in the block, plus one
	used               []int32
}

func (w *writer) row(group int32, state []byte) {
	for int(group) >= len(w.positions) {
		w.positions = append(w.positions, 0)
	}
	if w.positions[group] == 0 {
		w.used = append(w.used, group)
		w.positions[group] = int32(len(w.used))
	}
	w.cell = appendField(binary.AppendUvarint(w.cell, uint64(w.positions[group]-1)), state)
}

func (w *writer) stateRow(group int32, s *summary.State) {
	if !s.Empty() {
		w.state = s.AppendTo(w.state[:0])
		w.row(group, w.state)
	}
}

func (w *writer) endCell() { w.cells, w.cell = appendField(w.cells, w.cell), w.cell[:0] }

// finish returns the block, and leaves the writer ready for another.
func (w *writer) finish(g engine.Grid, notes []cells.Note, keys []string) Block {
	return w.lend(g, notes, keys).Clone()
}

// lend is finish in memory that the next block takes.
func (w *writer) lend(g engine.Grid, notes []cells.Note, keys []string) Block {
	w.data = append(w.appendHead(w.data[:0], g, notes, keys), w.cells...)
	w.cells = w.cells[:0]
	return Block{g, w.data, g.Len()}
}

// appendHead appends all that comes before the cells, once those have been written.
func (w *writer) appendHead(data []byte, g engine.Grid, notes []cells.Note, keys []string) []byte {
	data = binary.AppendVarint(data, g.Start)
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(g.Step)), uint64(g.Len()))
	data = binary.AppendUvarint(data, uint64(len(notes)))
	for _, n := range notes {
		data = binary.AppendVarint(binary.AppendVarint(appendField(data, n.Text), n.From), n.To)
	}
	data = binary.AppendUvarint(data, uint64(len(w.used)))
	for _, group := range w.used {
		data = appendField(data, keys[group])
	}
	w.cell, w.positions, w.used = w.cell[:0], w.positions[:0], w.used[:0]
	return data
}

func appendField[T ~string | ~[]byte](dst []byte, field T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

// A dictionary numbers groups by their keys.
type dictionary struct {
	keys  []string
	index map[string]int32 // only once there are many
	last  int32
}

func (d *dictionary) reset() {
	clear(d.keys)
	if len(d.keys) < cap(d.keys)/8 { // Clearing a map costs its largest size ever.
		d.index = nil
	}
	clear(d.index)
	d.keys = d.keys[:0]
}

func (d *dictionary) number(key string) int32 {
	const few = 12
	if d.last++; int(d.last) >= len(d.keys) {
		d.last = 0
	}
	if int(d.last) < len(d.keys) && d.keys[d.last] == key { // Groups mostly come in the same order each time.
		return d.last
	}
	if len(d.index) == 0 && len(d.keys) > few {
		if d.index == nil {
			d.index = make(map[string]int32, 4*few)
		}
		for i, k := range d.keys {
			d.index[k] = int32(i)
		}
	}
	var known bool
	if len(d.index) > 0 {
		d.last, known = d.index[key]
	} else {
		d.last = int32(slices.Index(d.keys, key))
		known = d.last >= 0
	}
	if !known {
		d.last, d.keys = int32(len(d.keys)), append(d.keys, key)
		if len(d.index) > 0 {
			d.index[key] = d.last
		}
	}
	return d.last
}

// A Joiner makes one block of several. The zero value is ready, and keeps its memory.
type Joiner struct {
	writer
	dictionary
	groups []int32
}

// Join takes blocks of which each begins at the step after the one before. A single block that has
// no steps to spare is returned as it is.
func (j *Joiner) Join(blocks ...Block) (Block, error) {
	if len(blocks) == 1 && open(blocks[0].Data).grid == blocks[0].Grid {
		return blocks[0], nil
	}
	defer j.reset()
	var annos []cells.Note
	var err error
	g := blocks[0].Grid
	for _, b := range blocks {
		r := open(b.Data)
		g.End, j.groups = b.Grid.End, j.groups[:0]
		r.annos(b.Grid.Start, b.Grid.End, func(n cells.Note) { annos = cells.AddNote(annos, n) })
		r.groups(func(key string) { j.groups = append(j.groups, j.number(key)) })
		r.cells(b.Grid.Start, b.Grid.End, func(_ int64, rows []byte) {
			r.Require(eachRow(rows, j.groups, func(group int32, state []byte) error { j.row(group, state); return nil }) == nil)
			j.endCell()
		})
		if r.Err() != nil {
			err = r.Err()
		}
	}
	return j.finish(g, annos, j.keys), err
}
