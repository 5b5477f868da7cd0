package roster

import (
	"slices"
	"sort"

	"vouch/internal/batch"
)

// What is here serves rules, which wait for each step and look back on it. It reads the newest
// published position, from any goroutine.

// Await returns the place in the scope of the first producer from a place on that is not complete
// up to t. A caller that passes it back in scans the scope once, however often it has to ask.
func (r *Roster) Await(s *Scope, t int64, from int) (place int, complete bool) {
	members := s.refresh(r)
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.moments) == 0 || r.moments[len(r.moments)-1].clock < t {
		return from, false
	}
	for ; from < len(members); from++ {
		if p := &r.published[members[from].producer]; p.State == Live && p.Seal < t {
			return from, false
		}
	}
	return from, true
}

// A Change is a producer entering a state, at a time of the log.
type Change struct {
	At    int64
	State State
}

// Presence visits each producer with its changes in order, from the last one at or before since.
// The roster knows CutLife of them. overdue is that of the Rules. visit must not keep the changes, or call the roster.
func (r *Roster) Presence(since, overdue int64, visit func(*Catalog, []Change)) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.moments) == 0 {
		return
	}
	first := r.moments[max(0, sort.Search(len(r.moments), func(i int) bool { return r.moments[i].clock > since })-1)]
	var changes []Change
	for i := range r.published {
		if p := &r.published[i]; len(p.catalog.names) > 0 {
			changes = r.appendChanges(changes[:0], p, first.position, overdue)
			slices.Reverse(changes)
			visit(p.catalog, changes)
		}
	}
}

// appendChanges goes back from the newest to the one that held at a position.
func (r *Roster) appendChanges(changes []Change, p *published, position uint64, overdue int64) []Change {
	first, last := p.Standing, p.Standing // of the spell in one state that is being traced back
	for _, s := range slices.Backward(p.producer.history) {
		if s.Through == batch.Never || first.position <= position && first.State != Absent {
			break
		}
		if s.State != first.State {
			changes = append(changes, r.changeTo(first, last, s.State == Live, overdue))
			if last = s; first.position <= position {
				return changes
			}
		}
		first = s
	}
	return append(changes, r.changeTo(first, last, false, overdue))
}

func (r *Roster) changeTo(first, last Standing, wasLive bool, overdue int64) Change {
	c := Change{r.clockAt(first.position), first.State}
	switch {
	case c.State != Absent:
	case first.position <= r.moments[0].position: // It began before all that is kept.
		c.At = min(c.At, first.Through+overdue)
	case !wasLive: // A newcomer is absent until it has caught up, which is no news unless it falls silent.
		c.At = r.clockAt(last.position) + overdue
	}
	return c
}

// clockAt returns the time of a position, or of the oldest that is kept.
func (r *Roster) clockAt(position uint64) int64 {
	return r.moments[sort.Search(len(r.moments)-1, func(i int) bool { return r.moments[i].position >= position })].clock
}
