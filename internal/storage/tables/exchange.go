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
//	record   length, view, shed, extents..., CRC-32C
//	extent   position, block
//
//	request  dialect, plan version, purpose, then for each need: view, first step, last step
//	reply    dialect, a bit for each producer whose partials were enough, newest position, busy, records...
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

// maxReply is about the most that one reply holds. The rest is asked for again.
const maxReply = 2 << 20

// Request asks another replica for whatever it has of the work.
func (w *Work) Request() []byte {
	e := encoding.Encbuf{B: make([]byte, 0, 64+32*len(w.needs))}
	e.PutUvarintStr(dialect)
	e.PutUvarint64(w.t.Version())
	e.PutByte(byte(w.purpose))
	for _, n := range w.needs {
		e.PutBytes(n.table.view.ID[:])
		e.PutVarint64(n.grid.Start)
		e.PutVarint64(n.grid.End - n.grid.Start)
	}
	return e.Get()
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

type wanted struct {
	table    *table
	from, to int64
}

// Reply appends the answer to a request, from what the tables have, and computes nothing. While steps that were
// asked for are on their way, it calls wait, which may be nil, until that reports false.
func (t *Tables) Reply(dst, request []byte, wait func() bool) ([]byte, error) {
	d := codec.NewDecoder(request)
	if d.Text() != dialect {
		return nil, errDialect
	}
	planVersion, why := d.Uvarint64(), purpose(d.Byte())
	all := t.parseWanted(&d, why != forHistory)
	for wait != nil && t.awaits(all, why) && wait() {
	}
	e := encoding.Encbuf{B: dst}
	e.PutUvarintStr(dialect)
	producers, _, _ := t.roster.since(-1)
	helped := make([]byte, (len(producers)+7)/8)
	for i, p := range producers {
		helped[i/8] |= bit(p != nil && p.helped.Load()) << (i % 8)
	}
	e.PutUvarintBytes(helped)
	header := e.Len() // Its rest is known only at the end.
	e.PutBytes(make([]byte, 9))
	var joiner block.Joiner
	var newest uint64
	busy := t.Version() < planVersion
	for _, w := range all {
		t.mu.RLock()
		extents, shed := overlapping(w.table.extents, w.from, w.to), w.table.shed
		busy = busy || w.table.behind || e.Len() > maxReply
		t.mu.RUnlock()
		if e.Len() <= maxReply && (len(extents) > 0 || shed) {
			newest = max(newest, putRecord(&e, w, shed, extents, &joiner))
		}
	}
	binary.BigEndian.PutUint64(e.B[header:], newest)
	e.B[header+8] = bit(busy)
	return e.Get(), d.End()
}

func (t *Tables) parseWanted(d *codec.Decoder, inUse bool) (all []wanted) {
	all = make([]wanted, 0, d.Len()/len(plan.ID{}))
	t.mu.RLock()
	defer t.mu.RUnlock()
	for d.Len() > 0 {
		var id plan.ID
		d.Fill(id[:])
		from, width := d.Varint64(), d.Varint64()
		if tb := t.tables[id]; d.Require(batch.Never < from && from < batch.Forever && 0 <= width && width < batch.Forever-from) && tb != nil {
			all = append(all, wanted{tb, from, from + width})
			if inUse {
				tb.use(t.clock())
			}
		}
	}
	return all
}

// awaits reports whether any of the steps is one that this replica is about to compute.
func (t *Tables) awaits(all []wanted, why purpose) bool {
	if why != forNewSteps {
		return why == forRead && slices.ContainsFunc(all, func(w wanted) bool { return w.table.supplying.Load() })
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	clock := t.clock()
	return !t.copying.Load() && slices.ContainsFunc(all, func(w wanted) bool {
		return !w.table.closed && w.table.eager(clock) && len(overlapping(w.table.extents, w.to, w.to)) == 0
	})
}

// putRecord writes the extents' steps that are wanted, and returns their newest position.
func putRecord(e *encoding.Encbuf, w wanted, shed bool, extents []extent, joiner *block.Joiner) (newest uint64) {
	start := e.Len()
	e.PutBE32(0)
	e.PutBytes(w.table.view.ID[:])
	e.PutByte(bit(shed))
	for _, r := range extents {
		r.Block = r.Within(w.from, w.to)
		if r.Grid.Start > r.Grid.End {
			continue
		}
		if b, err := joiner.Join(r.Block); err == nil {
			e.PutUvarint64(r.position)
			e.PutUvarintBytes(b.Data)
			newest = max(newest, r.position)
		}
	}
	e.PutBE32(crc32.Checksum(e.B[start+4:], castagnoli))
	binary.BigEndian.PutUint32(e.B[start:], uint32(e.Len()-start-4))
	return newest
}

// eachRecord visits the records up to the first that is damaged. The extents do not alias the input.
func eachRecord(records []byte, visit func(id plan.ID, shed bool, extents []extent)) error {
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
		shed := r.Byte() == 1
		for r.Len() > 0 {
			position := r.Uvarint64()
			b, err := block.Parse(bytes.Clone(r.Bytes()))
			if err != nil {
				return errDamaged
			}
			extents = append(extents, extent{b, position})
		}
		visit(id, shed, extents)
	}
	return nil
}

// Adopt takes the extents in a reply to the work's request, and leaves the work with what is still needed.
// The other replica may be ahead in the log, so it first calls await, which may be nil, with their newest position.
func (w *Work) Adopt(reply []byte, await func(position uint64)) error {
	d := codec.NewDecoder(reply)
	if d.Text() != dialect {
		return errDialect
	}
	helped, newest, busy := d.Bytes(), d.Be64(), d.Byte() == 1
	producers, _, _ := w.t.roster.since(-1)
	for i, p := range producers[:min(len(producers), 8*len(helped))] {
		if p != nil && w.purpose == forNewSteps {
			p.helped.Store(helped[i/8]>>(i%8)&1 == 1)
		}
	}
	if await != nil {
		await(newest)
	}
	t := w.t
	w.now, w.peerBusy = t.now.Load(), busy || newest > t.now.Load().position
	err := eachRecord(d.Rest(), func(id plan.ID, shed bool, extents []extent) {
		t.mu.Lock()
		defer t.mu.Unlock()
		tb := t.tables[id]
		if tb == nil {
			return
		}
		tb.shed = tb.shed || shed && t.copying.Load()
		for _, r := range extents {
			if tb.onGrid(r.Grid) && r.position <= w.now.position && improves(tb.extents, r) {
				t.store(tb, r)
				t.counts.copied.Add(uint64(r.Grid.Len()))
			}
		}
	})
	w.refresh(w.validate())
	return errors.Join(err, d.Err())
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
