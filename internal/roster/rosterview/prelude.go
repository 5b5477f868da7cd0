package rosterview

import (
	"maps"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A Prelude says who was present before a view's first position. A view that begins with a checkpoint or a snapshot
// gets it from the view that wrote that, so that all servers say the same of the last CutLife.
type Prelude struct {
	publications []Publication         // the first that is remembered, the last, and those that stays mention
	stays        map[string][]Progress // newest first, both ends of each time in one state. Most producers have none
	partial      bool                  // its writer lacked its own past
}

// Prelude is nil before the first publication. Any goroutine may call it.
func (r *View) Prelude() *Prelude {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.nextPrelude()
}

func (r *View) nextPrelude() *Prelude {
	if len(r.publications) == 0 {
		return nil
	}
	first := r.firstRemembered()
	next := &Prelude{publications: []Publication{first}, stays: map[string][]Progress{}, partial: r.lacksItsPast()}
	positions := []uint64{r.publications[len(r.publications)-1].Position}
	for i := range r.published {
		p := &r.published[i]
		if p.State != Absent && p.Producer.lastTransition <= first.Position {
			continue
		}
		next.stays[p.Producer.ID] = r.staysOf(p, first.Position)
		for _, s := range next.stays[p.Producer.ID] {
			positions = append(positions, s.Position)
		}
	}
	slices.Sort(positions)
	for _, position := range slices.Compact(positions) {
		if position > first.Position {
			next.publications = append(next.publications, Publication{Position: position, Clock: r.clockAt(position)})
		}
	}
	return next
}

// staysOf goes back to the state that a producer was in at a position.
func (r *View) staysOf(p *Row, position uint64) (ends []Progress) {
	r.eachProgress(p, func(s Progress) bool {
		n := len(ends)
		if n > 0 && s.Through == batch.Never {
			return false
		} else if n > 1 && ends[n-2].State == s.State && ends[n-1].State == s.State {
			ends = ends[:n-1]
		}
		ends = append(ends, s)
		return s.Position > position
	})
	return ends
}

// eachProgress goes back from a producer's newest, and on into the prelude, which has only what presence needs.
func (r *View) eachProgress(p *Row, visit func(Progress) (more bool)) {
	oldest := p.Progress
	for s := range p.earlier {
		if !visit(oldest) {
			return
		}
		oldest = s
	}
	if r.prelude == nil || oldest.Position != r.resumedAt {
		visit(oldest)
		return
	}
	before := r.prelude.stays[p.Producer.ID]
	if before == nil {
		before = []Progress{{Position: r.prelude.publications[0].Position, State: steadyState(oldest.State)}}
	}
	repeats := oldest.State == before[0].State && oldest.Through == before[0].Through && oldest.Excuse == before[0].Excuse
	for more := repeats || visit(oldest); more && len(before) > 0; before = before[1:] {
		more = visit(before[0])
	}
}

// steadyState is that of a producer throughout a prelude that has no stays of it, given its state just afterwards.
func steadyState(after State) State {
	if after == Absent {
		return Live
	}
	return after
}

// SetPrelude comes before the first publication. The prelude may be nil.
func (r *View) SetPrelude(p *Prelude) { r.prelude = p }

// joinPrelude follows noteStateChanges for the first update, in which every producer looks new.
func (r *View) joinPrelude(b *Update) {
	if last := r.prelude.publications[len(r.prelude.publications)-1]; last.Position > b.Position || last.Clock > b.Clock { // It is another log's.
		r.prelude = nil
		return
	}
	r.resumedAt = b.Position
	for _, item := range b.items {
		stays := r.prelude.stays[item.Producer.ID]
		if stays == nil && item.State != Absent {
			item.Producer.lastTransition = 0
		} else if slices.ContainsFunc(stays, func(s Progress) bool { return s.State == Absent }) {
			r.unsteady[item.Producer] = struct{}{}
		}
	}
}

// firstRemembered has the time from which on everybody's state is known, and a position that has the states of that time.
func (r *View) firstRemembered() Publication {
	if r.prelude == nil {
		return r.publications[0]
	}
	from := min(r.publications[0].Clock, keptFrom(r.publications[len(r.publications)-1].Clock))
	first := lastBy(r.prelude.publications, from, r.resumedAt)
	first.Clock = max(first.Clock, from)
	return first
}

// rememberedBy returns the last publication up to both a time and a position, or else the first that is remembered.
func (r *View) rememberedBy(clock int64, position uint64) Publication {
	if r.prelude == nil || r.publications[0].Clock <= clock {
		return lastBy(r.publications, clock, position)
	}
	clock = max(clock, r.firstRemembered().Clock)
	return Publication{Position: lastBy(r.prelude.publications, clock, position).Position, Clock: clock}
}

func lastBy(all []Publication, clock int64, position uint64) Publication {
	return all[max(0, sort.Search(len(all), func(i int) bool { return all[i].Clock > clock || all[i].Position > position })-1)]
}

// AppendTo takes a nil prelude too.
func (p *Prelude) AppendTo(dst []byte) []byte {
	if p == nil {
		return append(dst, 0)
	}
	e := encoding.Encbuf{B: dst}
	e.PutUvarint(len(p.publications))
	for _, at := range p.publications {
		e.PutUvarint64(at.Position)
		e.PutVarint64(at.Clock)
	}
	e.PutByte(bit(p.partial))
	e.PutUvarint(len(p.stays))
	for _, id := range slices.Sorted(maps.Keys(p.stays)) {
		e.PutUvarintStr(id)
		e.PutUvarint(len(p.stays[id]))
		for _, s := range p.stays[id] {
			e.PutUvarint64(s.Position)
			e.PutVarint64(s.Through)
			e.PutUvarint(int(s.State))
			putExcuse(&e, s.Excuse)
		}
	}
	return e.Get()
}

// ReadPrelude reads what AppendTo wrote.
func ReadPrelude(d *codec.Decoder) *Prelude {
	p := &Prelude{stays: map[string][]Progress{}}
	for range d.Count() {
		p.publications = append(p.publications, Publication{Position: d.Uvarint64(), Clock: d.Varint64()})
	}
	if p.publications == nil {
		return nil
	}
	p.partial = d.Byte() != 0
	for range d.Count() {
		id := d.Text()
		for range d.Count() {
			s := Progress{Position: d.Uvarint64(), Through: d.Varint64(), State: State(d.UpTo(uint64(Retired))), Excuse: readExcuse(d)}
			p.stays[id] = append(p.stays[id], s)
		}
	}
	return p
}
