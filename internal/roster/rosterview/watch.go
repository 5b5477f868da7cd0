package rosterview

import (
	"maps"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// What is here serves rules, which wait for each step and look back on it. Unless it is given a position,
// it reads the newest that is published. Any goroutine may call it.

// Await reports whether, at a position, the producers in the scope are complete up to t, as far as a request
// with this max_staleness waits for them.
func (r *View) Await(s *Scope, position uint64, t, staleness int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := Demand{Time: t, Staleness: staleness}
	members := s.membersAt(r, position)
	all, clock, err := members.sharedScope.read(r, position, d.maxDelay(), nil)
	if err != nil || min(clock, all.seal) < t {
		return false
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	return !slices.ContainsFunc(all.slow, func(place int32) bool { return r.published[members.producers()[place]].holdsUp(s, d) })
}

func (p *Row) holdsUp(s *Scope, d Demand) bool {
	if p.Waited && p.Seal < d.Time && !d.leaves(p.Delay, p.Seal) {
		return true
	}
	return p.LateDelay > 0 && p.lateSeal() < d.Time && !d.leaves(p.LateDelay, p.lateSeal()) &&
		slices.ContainsFunc(p.Catalog.absences, func(a *Absence) bool { return a.Cause == Delayed && s.touches(p.Catalog, a) })
}

// Series visits those in a scope that had not ended before a span, at the newest position. It reports whether it was never told to stop.
func (r *View) Series(s *Scope, span batch.Span, visit func(labels.Labels) (more bool)) (more bool) {
	everybody := func(*Catalog) bool { return true }
	return r.eachSeries(s, span, everybody, func(c *Catalog, series int) bool { return visit(c.names.At(series)) })
}

// eachSeries is Series for some of the producers.
func (r *View) eachSeries(s *Scope, span batch.Span, takes func(*Catalog) bool, visit func(c *Catalog, series int) (more bool)) (more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refresh(r)
	more = true
	for _, producer := range s.producers() {
		r.mu.RLock()
		c := r.published[producer].Catalog
		overlaps := r.published[producer].Through > span.From && r.published[producer].Earliest <= span.To
		r.mu.RUnlock()
		for i := 0; i < len(s.selectors) && more && overlaps && takes(c); i++ {
			s.selectors[i].each(c, nil, func(series int) bool {
				if e := c.entries[series]; e.active() || int64(e.ended)*1000 > span.From {
					more = visit(c, series)
				}
				return more
			})
		}
		if !more {
			break
		}
	}
	return more
}

// A Change is a producer entering a state, at a time of the log.
type Change struct {
	At    int64
	State State
}

// noteStateChanges keeps the cost of asking who was absent from growing with the roster. It comes before
// the update's items are shown.
func (r *View) noteStateChanges(b *Update) {
	if len(r.publications) == 1 && len(b.items) > 0 && r.prelude == nil {
		r.resumedAt = b.Position
	}
	if n := len(r.publications); n > 1 && r.publications[n-2].Clock/TidyEvery != b.Clock/TidyEvery {
		maps.DeleteFunc(r.unsteady, func(p *Trail, _ struct{}) bool {
			return r.prelude == nil && p.lastTransition <= r.oldest && r.published[p.Index].State != Absent && !r.published[p.Index].mayLackMember()
		})
	}
	for _, item := range b.items {
		p := item.Producer
		was := item.Progress
		if item.mayLackMember() {
			r.unsteady[p] = struct{}{}
		}
		if p.Index < len(r.published) {
			was = r.published[p.Index].Progress
			if was.State == item.State && was.Through != batch.Never {
				continue
			}
		}
		p.lastTransition = b.Position
		if was.State == Absent || item.State == Absent {
			r.unsteady[p] = struct{}{}
		}
	}
	if r.prelude != nil && b.Position == r.began {
		r.joinPrelude(b)
	} else if r.publications[0].Position > r.resumedAt {
		r.prelude = nil
	}
}

// Time returns the log's time at the newest published position.
func (r *View) Time() int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.publications) == 0 {
		return batch.Never
	}
	return r.publications[len(r.publications)-1].Clock
}

// Remembers returns the time from which on the roster knows everybody's state.
func (r *View) Remembers() int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.publications) == 0 {
		return batch.Never
	}
	return r.firstRemembered().Clock
}

// LacksItsPast reports whether the view began with producers that it knows no past of, and has expired nothing since.
func (r *View) LacksItsPast() bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.lacksItsPast()
}

func (r *View) lacksItsPast() bool {
	if r.prelude != nil && len(r.publications) > 0 {
		return r.prelude.partial && r.firstRemembered().Clock == r.prelude.publications[0].Clock
	}
	return r.resumedAt != 0 && len(r.publications) > 0 && r.publications[0].Position <= r.resumedAt
}

// Presence visits each producer with its changes up to a position, in order, from the last one at or before since. With
// absentees, it may pass over those that have not been absent, and takes none for absent that may have been removed.
// overdue is that of the Rules. visit must
// not keep the changes, or call the roster.
func (r *View) Presence(position uint64, since, overdue int64, absentees bool, visit func(*Catalog, []Change)) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.publications) == 0 {
		return
	}
	first := r.rememberedBy(since, position)
	var changes []Change
	trace := func(p *Row) {
		then, known := p.at(position)
		if !known {
			return
		} else if c := p.catalogAt(position); c.isDivided() {
			for _, m := range c.divide().members {
				if m.names.Len() > 0 {
					visit(m, r.appendMemberChanges(changes[:0], m, &then, first.Clock, absentees))
				}
			}
			return
		} else if steady := p.Producer.lastTransition <= first.Position; then.State == Live && (c.leftOnlySharers(batch.Forever-1) || steady && c.leftOnlySharers(first.Clock)) {
			changes = r.appendMemberChanges(changes[:0], c, &then, first.Clock, absentees)
		} else if then.State != Absent && steady {
			changes = append(changes[:0], Change{first.Clock, then.State})
		} else {
			changes = r.appendChanges(changes[:0], p, then, first.Position, overdue, absentees)
			for i := 1; i < len(changes); i++ { // An absence that ended while it was excused lasts no time.
				changes[i].At = min(changes[i].At, changes[i-1].At)
			}
			slices.Reverse(changes)
		}
		if c := p.catalogAt(position); c.names.Len() > 0 {
			visit(c, changes)
		}
	}
	if absentees {
		for p := range r.unsteady {
			trace(&r.published[p.Index])
		}
		return
	}
	for i := range r.published {
		trace(&r.published[i])
	}
}

// appendChanges goes back from some progress to the one that held at a position.
func (r *View) appendChanges(changes []Change, p *Row, from Progress, position uint64, overdue int64, absentees bool) []Change {
	var first, last Progress // of the time in one state that is being traced back
	arrived, wasLive := min(p.Arrived, r.clockAt(from.Position)), false
	r.eachProgress(p, func(s Progress) bool {
		switch {
		case s.Position > from.Position:
			return true
		case last.Position == 0:
			last = s
		case s.Through == batch.Never, first.Position <= position && first.State != Absent:
			return false
		case s.State != first.State && first.Position <= position:
			wasLive = s.State == Live
			return false
		case s.State != first.State:
			changes = append(changes, r.changeTo(arrived, first, last, s.State == Live, overdue, absentees))
			last = s
		}
		first = s
		return true
	})
	return append(changes, r.changeTo(arrived, first, last, wasLive, overdue, absentees))
}

func (r *View) changeTo(arrived int64, first, last Progress, wasLive bool, overdue int64, absentees bool) Change {
	c := Change{r.clockAt(first.Position), first.State}
	switch {
	case c.State != Absent:
	case first.Position <= r.firstRemembered().Position: // It began before all that is kept.
		c.At = max(min(c.At, first.Through+overdue), arrived+overdue)
	case !wasLive: // A newcomer is absent until it has caught up, which is no news unless it falls silent.
		c.At = r.clockAt(last.Position) + overdue
	}
	// A whole depot is seldom removed, so the question who is up need not wait for stale markers.
	if c.State == Absent && (absentees || last.Excuse.Fresh) {
		c.At = max(c.At, last.Excuse.millis())
	}
	if c.State == Absent {
		c.At = CountsFrom(c.At, r.shownOutages, last.Excuse.Held)
	}
	return c
}

// clockAt returns the time of a position, or of the oldest that is kept.
func (r *View) clockAt(position uint64) int64 {
	all := r.publications
	if r.prelude != nil && position < r.resumedAt {
		all = r.prelude.publications
	}
	return all[sort.Search(len(all)-1, func(i int) bool { return all[i].Position >= position })].Clock
}

// Absences visits what producers lacked, at a position, of the time after since. visit must not call the roster.
func (r *View) Absences(position uint64, since int64, visit func(*Catalog, *Absence)) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for i := range r.published {
		p := &r.published[i]
		if p.transitionAt <= position && p.missingUntil <= since {
			continue
		} else if _, known := p.at(position); !known {
			continue
		}
		c := p.catalogAt(position)
		for _, a := range c.absences {
			if a.To > since {
				visit(c, a)
			}
		}
	}
}

// A Refusal is a sample that was not taken, at a time of the log.
type Refusal struct {
	At            int64
	Producer, Why string
}

// LastRefusal may be nil, and always is on a mirror. It is only for telling people, and so is in no checkpoint.
func (r *View) LastRefusal() *Refusal { return r.refusal.Load() }
