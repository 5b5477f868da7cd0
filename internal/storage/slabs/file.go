package slabs

import (
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/plan"
	"vouch/internal/storage/slabs/block"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A file grows by one save after another. Each says all that holds at its position, but has only the cells that are new since the last:
//
//	file  dialect, history of the log, saves...
//	save  slabs with these entries:
//	        saveBegun  the caller's horizon
//	        unchanged  two times, between which the view's steps are as in the save before
//	        kept       a block

// fileSlabBytes is about what one checksum covers, and so what one damaged byte costs of the save that it is in.
const fileSlabBytes = 256 << 10

var (
	everything = batch.Span{From: batch.Never, To: batch.Forever}
	nothing    = batch.Span{From: batch.Forever, To: batch.Never}
)

// Save begins a file, with all the steps that hold at the published position. They are of use to a replica that starts
// from a checkpoint at that position or before, in the same history of the log. Load returns what horizon says once the steps are chosen.
func (s *Summaries) Save(to io.Writer, history string, horizon func() int64) error {
	var header encoding.Encbuf
	header.PutUvarintStr(dialect)
	header.PutUvarintStr(history)
	if _, err := to.Write(header.Get()); err != nil {
		return err
	}
	return s.editor.takeSnapshot(true).write(to, horizon())
}

// SaveChanges is Save for the end of the file that was last written. After an error, only Save will do.
func (s *Summaries) SaveChanges(to io.Writer, horizon func() int64) error {
	return s.editor.takeSnapshot(false).write(to, horizon())
}

// A snapshot is the extents that hold at a position.
type snapshot struct {
	position uint64
	views    []viewSnapshot
}

type viewSnapshot struct {
	id        plan.ID
	unchanged []batch.Span
	unsaved   []extent
}

func (e *editor) takeSnapshot(whole bool) snapshot {
	s := e.s
	e.findFeeders(nil)
	e.Lock()
	defer e.Unlock()
	e.sweepLocked(s.Now().Position)
	s.mu.Lock()
	all := s.views.inOrder()
	s.mu.Unlock()
	taken := snapshot{position: s.checked.Load(), views: make([]viewSnapshot, 0, len(all))}
	for some := range slices.Chunk(all, slabViews) {
		s.mu.Lock()
		for _, v := range some {
			if whole {
				v.unsaved = everything
			}
			taken.views = append(taken.views, v.snapshot(taken.position))
			v.unsaved = nothing
		}
		s.mu.Unlock()
	}
	return taken
}

func (v *view) snapshot(checked uint64) viewSnapshot {
	taken := viewSnapshot{id: v.ID}
	keep := func(b block.Block) {
		switch n := len(taken.unchanged); {
		case b.Grid.Start > b.Grid.End:
		case n > 0 && taken.unchanged[n-1].To+v.step >= b.Grid.Start:
			taken.unchanged[n-1].To = b.Grid.End
		default:
			taken.unchanged = append(taken.unchanged, batch.Span{From: b.Grid.Start - 1, To: b.Grid.End})
		}
	}
	for i, r := range v.extents {
		if r.nearest(checked, checked) == checked {
			keep(r.Within(batch.Never, v.unsaved.From))
			keep(r.Within(v.unsaved.To+1, batch.Forever))
			taken.unsaved = appendWithin(taken.unsaved, v.extents[i:i+1], v.unsaved.From+1, v.unsaved.To)
		}
	}
	return taken
}

func (s snapshot) write(to io.Writer, horizon int64) error {
	var w slabWriter
	var joiner block.Joiner
	body := binary.AppendVarint(nil, horizon)
	w.begin(s.position, false)
	w.add(entry{mark: saveBegun, body: body})
	for _, v := range s.views {
		for _, span := range v.unchanged {
			body = binary.AppendVarint(binary.AppendVarint(body[:0], span.From), span.To)
			w.add(entry{v.id, unchanged, body})
		}
		w.addExtents(v.id, kept, v.unsaved, &joiner)
		if len(w.data) < fileSlabBytes {
			continue
		}
		if _, err := to.Write(w.end()); err != nil {
			return err
		}
		w.begin(s.position, false)
	}
	_, err := to.Write(w.end())
	return err
}

// addExtents joins the short ones that follow one another, since each block names its groups.
func (w *slabWriter) addExtents(id plan.ID, m mark, extents []extent, joiner *block.Joiner) {
	const short = 16
	for len(extents) > 0 {
		first, err := extents[0].load()
		if err != nil { // Whoever reads this finds those steps missing.
			extents = extents[1:]
			continue
		}
		blocks := append(make([]block.Block, 0, short), first)
		for _, r := range extents[1:] {
			follows := r.Grid.Start == blocks[len(blocks)-1].Grid.End+r.Grid.Step
			if !follows || r.shelved != nil || r.Grid.End >= blocks[0].Grid.Start+short*r.Grid.Step {
				break
			}
			blocks = append(blocks, r.Block)
		}
		if b, err := joiner.Join(blocks...); err == nil {
			w.add(entry{id, m, b.Data})
		}
		extents = extents[len(blocks):]
	}
}

// A loader reads a file's saves in turn.
type loader struct {
	before, last map[plan.ID][]extent
	horizon      int64
}

func (l *loader) read(from slab) bool {
	for one := range from.all {
		d := codec.NewDecoder(one.body)
		var found []extent
		switch one.mark {
		case saveBegun:
			l.horizon = d.Varint64()
			l.before = l.last
			l.last = make(map[plan.ID][]extent, len(l.before))
		case unchanged:
			found = appendWithin(nil, l.before[one.view], d.Varint64()+1, d.Varint64())
		case kept:
			if b, err := block.Parse(one.body); err == nil {
				found = []extent{{Block: b, inSlab: true}}
			}
		}
		extents := l.last[one.view]
		for _, r := range found {
			r.since = from.position
			extents = replace(extents, r)
		}
		if len(extents) > 0 {
			l.last[one.view] = extents
		}
	}
	return true
}

// Load takes what was saved, for the views that the first plan turns out to have. After an error it has
// taken what came before the damage, which is as good as ever.
func (s *Summaries) Load(saved []byte, history string) (horizon int64, _ error) {
	d := codec.NewDecoder(saved)
	if d.Text() != dialect {
		return 0, ErrDialect
	} else if d.Text() != history {
		return 0, errors.New("the summaries are from another history of the log")
	}
	l := loader{last: map[plan.ID][]extent{}}
	err := eachSlab(d.Rest(), l.read)
	s.editor.Lock()
	defer s.editor.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.views.plan != nil {
		return l.horizon, err
	}
	maps.Copy(s.views.loaded, l.before) // A crash may have cut the last save short.
	maps.Copy(s.views.loaded, l.last)
	for id, extents := range s.views.loaded {
		extents = slices.DeleteFunc(extents, func(r extent) bool { return r.since < s.checked.Load() })
		for i := range extents {
			extents[i].leaveSlab()
		}
		s.views.loaded[id] = extents
		s.counts.loaded.Add(uint64(stepsOf(extents)))
	}
	return l.horizon, err
}

// UnloadAfter drops what Load has found of later positions than one, from which on the log will be applied by other rules.
func (s *Summaries) UnloadAfter(position uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, extents := range s.views.loaded {
		s.views.loaded[id] = slices.DeleteFunc(extents, func(r extent) bool { return r.since > position })
	}
}
