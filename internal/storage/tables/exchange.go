package tables

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/storage/tables/block"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// Extents go to other replicas and to disk in one form, with a checksum for each view's:
//
//	record   length, view, state, extents..., CRC-32C
//	extent   position, block
//
//	request  dialect, plan version, kind, then for each need: view, first step, last step, work
//	reply    dialect, records...
//	file     dialect, history of the log, records...

// format changes with the encoding, and with anything that would change a value in a summary.
const format = 1

// dialect is the same for two processes only if they compute the same bits, which a repair relies on.
var dialect = fmt.Sprint(format, " ", runtime.GOARCH, " ", engine.Version())

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDialect = errors.New("the summaries are from another version of Vouch, or another kind of processor")
	errDamaged = errors.New("the summaries are damaged")
)

// A tableState is what a record says beside its extents.
type tableState byte

const (
	kept    tableState = iota
	shed               // the writer has no time to keep it up to date
	refused            // the writer will not compute the steps that were asked for
)

// maxReply is about the most that one reply holds. The rest is asked for again.
const maxReply = 2 << 20

// Request asks another replica for whatever it has of the work.
func (w *Work) Request() []byte {
	e := encoding.Encbuf{B: make([]byte, 0, 64+32*len(w.needs))}
	e.PutUvarintStr(dialect)
	e.PutUvarint64(w.t.Version())
	e.PutByte(byte(w.kind))
	for _, n := range w.needs {
		e.PutBytes(n.table.view.ID[:])
		e.PutVarint64(n.grid.Start)
		e.PutVarint64(n.grid.End - n.grid.Start)
		e.PutVarint64(n.work())
	}
	return e.Get()
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// Reply appends the answer to a request, from what the tables have. It computes nothing, but a writer takes note of what is asked for.
func (t *Tables) Reply(dst, request []byte) ([]byte, error) {
	d := codec.NewDecoder(request)
	if d.Text() != dialect {
		return nil, errDialect
	}
	planVersion, kind := d.Uvarint64(), Kind(d.Byte())
	e := encoding.Encbuf{B: dst}
	e.PutUvarintStr(dialect)
	var joiner block.Joiner
	for d.Len() > 0 && e.Len() <= maxReply {
		var view plan.ID
		d.Fill(view[:])
		from, width, work := d.Varint64(), d.Varint64(), d.Varint64()
		if !d.Require(batch.Never < from && from < batch.Forever && 0 <= width && width < batch.Forever-from) {
			break
		}
		hasPlan := t.Version() >= planVersion
		if tb, _ := t.open(view, t.clock()); tb != nil {
			state, extents := t.answer(want{span{tb, from, from + width}, work}, kind)
			putRecord(&e, view, state, extents, &joiner)
		} else if hasPlan {
			putRecord(&e, view, refused, nil, &joiner)
		}
	}
	return e.Get(), d.Err()
}

func (t *Tables) answer(asked want, kind Kind) (tableState, []extent) {
	tb, clock := asked.table, t.clock()
	t.mu.RLock()
	extents := tb.extents
	unable := tb.restUntil > clock || t.cutOff(tb, tb.steps(asked.from, asked.to))
	state, filled := tableState(bit(tb.shed)), !tb.behind
	t.mu.RUnlock()
	// They go as of the newest position, since the other replica's change log may begin after the one that they have.
	s := validator{Tables: t, position: t.now.Load().position}
	sound, needs, err := s.sort(tb, extents, asked.from, asked.to, nil, nil)
	if err != nil {
		return refused, nil
	}
	extents = withStale(sound, needs)
	switch {
	case t.Copying():
	case unable || filled && t.unfed(tb):
		state = refused
	case kind == Wanted:
		tb.use(clock)
		t.addWant(asked)
	case kind == History && filled && stepsOf(extents) < tb.steps(asked.from, asked.to).Len():
		t.askFor(tb, tb.steps(asked.from, asked.to))
	}
	return state, extents
}

// unfed can differ between replicas, as each applies the retention in its own time.
func (t *Tables) unfed(tb *table) bool {
	feeders, _ := t.feedersOf(tb)
	return len(feeders) == 0
}

func stepsOf(extents []extent) (steps int) {
	for _, r := range extents {
		steps += r.Grid.Len()
	}
	return steps
}

func putRecord(e *encoding.Encbuf, view plan.ID, state tableState, extents []extent, joiner *block.Joiner) {
	start := e.Len()
	e.PutBE32(0)
	e.PutBytes(view[:])
	e.PutByte(byte(state))
	for _, r := range extents {
		if b, err := joiner.Join(r.Block); err == nil {
			e.PutUvarint64(r.position)
			e.PutUvarintBytes(b.Data)
		}
	}
	e.PutBE32(crc32.Checksum(e.B[start+4:], castagnoli))
	binary.BigEndian.PutUint32(e.B[start:], uint32(e.Len()-start-4))
}

// eachRecord visits the records up to the first that is damaged. The extents do not alias the input.
func eachRecord(records []byte, visit func(id plan.ID, state tableState, extents []extent)) error {
	for d := codec.NewDecoder(records); d.Len() > 0; {
		var length [4]byte
		d.Fill(length[:])
		record := d.Take(uint64(binary.BigEndian.Uint32(length[:])))
		end := len(record) - 4
		if end < 0 || crc32.Checksum(record[:end], castagnoli) != binary.BigEndian.Uint32(record[end:]) {
			return errDamaged
		}
		var id plan.ID
		var extents []extent
		r := codec.NewDecoder(record[:end])
		r.Fill(id[:])
		state := tableState(r.Byte())
		for r.Len() > 0 {
			position := r.Uvarint64()
			b, err := block.Parse(bytes.Clone(r.Bytes()))
			if err != nil {
				return errDamaged
			}
			extents = append(extents, extent{b, position})
		}
		visit(id, state, extents)
	}
	return nil
}

// Adopt takes the extents in a reply to the work's request, and leaves the work with what is still needed.
// The other replica may be ahead in the log, so it calls await, which may be nil, with a position that this one has yet to reach.
func (w *Work) Adopt(reply []byte, await func(position uint64)) error {
	d := codec.NewDecoder(reply)
	if d.Text() != dialect {
		return errDialect
	}
	w.answers = map[*table]tableState{}
	err := eachRecord(d.Rest(), func(view plan.ID, state tableState, extents []extent) {
		for _, r := range extents {
			if await != nil && r.position > w.t.now.Load().position {
				await(r.position)
			}
			if r.position > w.t.now.Load().position {
				await = nil // This replica is too far behind to wait again.
			}
		}
		w.t.mu.Lock()
		defer w.t.mu.Unlock()
		if tb := w.t.tables[view]; tb != nil {
			w.t.adopt(tb, state, extents)
			w.answers[tb] = state
			tb.missed = tb.missed && w.kind != History
		}
	})
	w.refresh()
	return errors.Join(err, d.Err())
}

// adopt stores the extents of positions that this replica has reached. The caller holds the lock.
func (t *Tables) adopt(tb *table, state tableState, extents []extent) {
	if t.Copying() && state != refused {
		t.schedule.shed += int(bit(state == shed)) - int(bit(tb.shed))
		tb.shed = state == shed
	}
	for _, r := range extents {
		if tb.onGrid(r.Grid) && r.position <= t.now.Load().position && improves(tb.extents, r) {
			t.store(tb, r)
			t.rounds.after = min(t.rounds.after, r.position)
			t.counts.copied.Add(uint64(r.Grid.Len()))
		}
	}
}

// LeaveToWriter follows Adopt of the writer's reply. It keeps only what the writer has refused, as it does a table
// that is over its budget. This replica then finds that out for itself.
func (w *Work) LeaveToWriter() {
	w.t.mu.Lock()
	defer w.t.mu.Unlock()
	w.needs = slices.DeleteFunc(w.needs, func(n need) bool {
		state, answered := w.answers[n.table]
		if state != refused && (answered || len(w.answers) == 0) { // What did not fit in the reply is asked for at once.
			n.table.askAfter = w.now.clock + askEvery
		}
		return state != refused
	})
}

// improves reports whether an extent has a step that is missing from others, or is older there.
func improves(extents []extent, r extent) bool {
	steps := 0
	for _, o := range overlapping(extents, r.Grid.Start, r.Grid.End) {
		if o.position >= r.position {
			steps += o.Within(r.Grid.Start, r.Grid.End).Grid.Len()
		}
	}
	return steps < r.Grid.Len()
}
