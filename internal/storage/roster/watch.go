package roster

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
func (r *Roster) Await(s *Scope, position uint64, t, staleness int64) bool {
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

func (p *published) holdsUp(s *Scope, d Demand) bool {
	if p.waited && p.Seal < d.Time && !d.leaves(p.delay, p.Seal) {
		return true
	}
	return p.lateDelay > 0 && p.lateSeal() < d.Time && !d.leaves(p.lateDelay, p.lateSeal()) &&
		slices.ContainsFunc(p.catalog.absences, func(a *Absence) bool { return a.Cause == Delayed && s.touches(p.catalog, a) })
}

// Series visits those in a scope that had not ended before a span, at the newest position. It reports whether it was never told to stop.
func (r *Roster) Series(s *Scope, span batch.Span, visit func(labels.Labels) (more bool)) (more bool) {
	everybody := func(*Catalog) bool { return true }
	return r.eachSeries(s, span, everybody, func(c *Catalog, series int) bool { return visit(c.names.At(series)) })
}

// eachSeries is Series for some of the producers.
func (r *Roster) eachSeries(s *Scope, span batch.Span, takes func(*Catalog) bool, visit func(c *Catalog, series int) (more bool)) (more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refresh(r)
	more = true
	for _, producer := range s.producers() {
		r.mu.RLock()
		c, overlaps := r.published[producer].catalog, r.published[producer].Through > span.From && r.published[producer].earliest <= span.To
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
func (r *Roster) noteStateChanges(b *update) {
	if n := len(r.publications); n > 1 && r.publications[n-2].clock/tidyEvery != b.clock/tidyEvery {
		maps.DeleteFunc(r.unsteady, func(p *Producer, _ struct{}) bool {
			return p.lastTransition <= r.oldest && r.published[p.Index].State != Absent && !r.published[p.Index].mayLackMember()
		})
	}
	for _, item := range b.items {
		p, was := item.producer, item.Progress
		if item.mayLackMember() {
			r.unsteady[p] = struct{}{}
		}
		if p.Index < len(r.published) {
			if was = r.published[p.Index].Progress; was.State == item.State && was.Through != batch.Never {
				continue
			}
		}
		p.lastTransition = b.position
		if was.State == Absent || item.State == Absent {
			r.unsteady[p] = struct{}{}
		}
	}
}

// Time returns the log's time at the newest published position.
func (r *Roster) Time() int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.publications) == 0 {
		return batch.Never
	}
	return r.publications[len(r.publications)-1].clock
}

// Remembers returns the time from which on the roster knows everybody's state.
func (r *Roster) Remembers() int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.publications) == 0 {
		return batch.Never
	}
	return r.publications[0].clock
}

// Presence visits each producer with its changes up to a position, in order, from the last one at or before since. With
// absentees, it may pass over those that have not been absent, and takes none for absent that may have been removed.
// overdue is that of the Rules. visit must
// not keep the changes, or call the roster.
func (r *Roster) Presence(position uint64, since, overdue int64, absentees bool, visit func(*Catalog, []Change)) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.publications) == 0 {
		return
	}
	first := r.publications[max(0, sort.Search(len(r.publications), func(i int) bool { return r.publications[i].clock > since || r.publications[i].position > position })-1)]
	var changes []Change
	trace := func(p *published) {
		then, known := p.at(position)
		if !known {
			return
		} else if c := p.catalogAt(position); c.isDivided() {
			for _, m := range c.divide().members {
				if m.names.Len() > 0 {
					visit(m, r.appendMemberChanges(changes[:0], m, &then, first.clock, absentees))
				}
			}
			return
		} else if then.State != Absent && p.producer.lastTransition <= first.position {
			changes = append(changes[:0], Change{first.clock, then.State})
		} else {
			changes = r.appendChanges(changes[:0], p, then, first.position, overdue, absentees)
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
func (r *Roster) appendChanges(changes []Change, p *published, from Progress, position uint64, overdue int64, absentees bool) []Change {
	first, last := from, from // of the time in one state that is being traced back
	arrived := min(p.arrived, r.clockAt(from.position))
	for s := range p.earlier {
		if s.position >= from.position {
			continue
		} else if s.Through == batch.Never || first.position <= position && first.State != Absent {
			break
		}
		if s.State != first.State {
			changes = append(changes, r.changeTo(arrived, first, last, s.State == Live, overdue, absentees))
			last = s
			if first.position <= position {
				return changes
			}
		}
		first = s
	}
	return append(changes, r.changeTo(arrived, first, last, false, overdue, absentees))
}

func (r *Roster) changeTo(arrived int64, first, last Progress, wasLive bool, overdue int64, absentees bool) Change {
	c := Change{r.clockAt(first.position), first.State}
	switch {
	case c.State != Absent:
	case first.position <= r.publications[0].position: // It began before all that is kept.
		c.At = max(min(c.At, first.Through+overdue), arrived+overdue)
	case !wasLive: // A newcomer is absent until it has caught up, which is no news unless it falls silent.
		c.At = r.clockAt(last.position) + overdue
	}
	// A whole depot is seldom removed, so the question who is up need not wait for stale markers.
	if c.State == Absent && (absentees || last.excuse.fresh) {
		c.At = max(c.At, last.excuse.millis())
	}
	if c.State == Absent {
		c.At = r.clearOfOutages(c.At)
	}
	return c
}

// clockAt returns the time of a position, or of the oldest that is kept.
func (r *Roster) clockAt(position uint64) int64 {
	return r.publications[sort.Search(len(r.publications)-1, func(i int) bool { return r.publications[i].position >= position })].clock
}

// Absences visits what producers lacked, at a position, of the time after since. visit must not call the roster.
func (r *Roster) Absences(position uint64, since int64, visit func(*Catalog, *Absence)) {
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
func (r *Roster) LastRefusal() *Refusal { return r.refusal.Load() }
