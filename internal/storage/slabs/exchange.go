package slabs

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/plan"
	"vouch/internal/storage/slabs/block"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A replica asks another for what the stream has not brought:
//
//	request  dialect, plan version, kind, then for each need: view, first step, last step, work
//	reply    dialect, slab

// Dialect is the same in the processes that can use each other's summaries.
func Dialect() string { return dialect }

// maxReply is about the most that one reply holds. The rest is asked for again.
const maxReply = 2 << 20

// Request asks another replica for whatever it has of the work.
func (w *Work) Request() []byte {
	e := encoding.Encbuf{B: make([]byte, 0, 64+32*len(w.needs))}
	e.PutUvarintStr(dialect)
	e.PutUvarint64(w.s.Version())
	e.PutByte(byte(w.kind))
	for _, n := range w.needs {
		e.PutBytes(n.view.ID[:])
		e.PutVarint64(n.grid.Start)
		e.PutVarint64(n.grid.End - n.grid.Start)
		e.PutVarint64(n.work(w.s.Feeds))
	}
	return e.Get()
}

// Reply appends the answer to a request, from what this replica has. It computes nothing, but a writer takes note of what is asked for.
func (s *Summaries) Reply(dst, request []byte) ([]byte, error) {
	d := codec.NewDecoder(request)
	if d.Text() != dialect {
		return nil, ErrDialect
	}
	planVersion := d.Uvarint64()
	kind := Kind(d.Byte())
	// The steps go as of the newest position, since the other replica's change log may begin after the one that they have.
	x := s.validatorForMany(s.Now().Position)
	var w slabWriter
	var joiner block.Joiner
	w.begin(x.position, false)
	for d.Len() > 0 && len(w.data) <= maxReply {
		var id plan.ID
		d.Fill(id[:])
		from := d.Varint64()
		width := d.Varint64()
		work := d.Varint64()
		if !d.Require(batch.Never < from && from < batch.Forever && 0 <= width && width < batch.Forever-from) {
			break
		}
		hasPlan := s.Version() >= planVersion
		if v := s.open(id); v != nil {
			answer := x.answer(want{span{v, from, from + width}, work}, kind)
			w.addExtents(id, kept, x.sound, &joiner)
			w.add(entry{view: id, mark: answer})
		} else if hasPlan {
			w.add(entry{view: id, mark: refused})
		}
	}
	e := encoding.Encbuf{B: dst}
	e.PutUvarintStr(dialect)
	e.PutBytes(w.end())
	return e.Get(), d.Err()
}

// answer leaves in sound what this replica has of the steps that are asked for.
func (x *validator) answer(asked want, kind Kind) mark {
	s, v, clock := x.s, asked.view, x.s.Clock()
	g := v.steps(asked.from, asked.to)
	s.mu.RLock()
	x.take(v, asked.from, asked.to)
	unable := v.restUntil > clock || v.cutOff(g.Start, clock)
	answer := markOf(v)
	filled := !v.behind
	s.mu.RUnlock()
	x.sort(x.extents, asked.from, asked.to)
	switch {
	case x.err != nil:
		x.sound = nil
		return refused
	case s.Copying():
	case unable || filled && len(x.fedBy()) == 0: // That can differ between replicas, as each applies the retention in its own time.
		return refused
	case kind == Wanted:
		v.use(clock)
		s.addWant(asked)
	case kind == History && filled && slices.ContainsFunc(x.needs, need.missing):
		s.askFor(v, g)
	}
	return answer
}

// Adopt takes the reply to the work's request, and leaves the work with what is still needed.
// The other replica may be ahead in the log, so it calls await, which may be nil, with a position that this one has yet to reach.
func (w *Work) Adopt(reply []byte, await func(position uint64)) error {
	s, d := w.s, codec.NewDecoder(reply)
	if d.Text() != dialect {
		return ErrDialect
	}
	w.answers = map[plan.ID]mark{}
	err := eachSlab(d.Rest(), func(one slab) bool {
		if s.reach(one.position, await) {
			s.counts.copied.Add(uint64(s.editor.install(one)))
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		for answer := range one.all {
			w.answers[answer.view] = answer.mark
			if v := s.views.byID[answer.view]; v != nil && w.kind == History {
				v.missed = false
			}
		}
		return true
	})
	w.refresh()
	return errors.Join(err, d.Err())
}

// LeaveToWriter follows Adopt of the writer's reply. It keeps only what the writer has refused, as it does a view
// that is over its budget. This replica then finds that out for itself.
func (w *Work) LeaveToWriter() {
	w.s.mu.Lock()
	defer w.s.mu.Unlock()
	rest := askEvery * int64(max(1, len(w.needs)/1024)) // Asking is work too, and the stream brings most of it.
	w.needs = slices.DeleteFunc(w.needs, func(n need) bool {
		state, answered := w.answers[n.view.ID]
		if state != refused && (answered || len(w.answers) == 0) { // What did not fit in the reply is asked for at once.
			n.view.askAfter = w.now.Clock + rest
		}
		return state != refused
	})
}
