package rosterview

import "slices"

// Every piece of a backlog is a transition, and a new Absentee has to be taken out of and put into the coverage of each panel that
// its producer feeds. But one that is catching up lacks the same until the next round, whatever it sends. So it keeps its address.

// A returnee is what the last reader with a Served has made of a producer.
type returnee struct {
	served, progress uint64 // the second is the position of the update that it is for
	absentee         *Absentee
	then             *Progress // at served, which is far back in a backlog's history
}

// asServed is catchingUp, worked out once for all scopes. The caller holds the lock.
func (r *View) asServed(p *Row, served uint64, now *Progress, c *Catalog, a *Absentee) *Absentee {
	if !p.wasAway(served) {
		return a
	}
	last := p.Producer.returnee.Load()
	if last == nil || last.served != served {
		then, _ := p.at(served)
		last = &returnee{served: served, then: &then}
	} else if last.progress == now.Position {
		return last.absentee
	}
	named := r.catchingUp(p, served, last.then, now, c, a)
	hasReturned := named != a && named != nil
	if hasReturned && !named.partial && !c.isDivided() { // Otherwise coverage goes by its catalog's absences too.
		named = r.steadied(named, served, last.then)
		if last.absentee != nil && named.countsLike(last.absentee) {
			named = last.absentee
		}
	}
	p.Producer.returnee.Store(&returnee{served, now.Position, named, last.then})
	return named
}

// steadied takes from an absentee that lacks all its series what moves with each piece. [Completeness.Absentee] puts that back.
func (r *View) steadied(a *Absentee, served uint64, then *Progress) *Absentee {
	steady := *a
	steady.Catalog, steady.isSteady = a.Base(), true
	if a.State == Live {
		return &steady
	}
	// Whoever is not yet down by its samples at the served position is not by its later ones, at any step that a cut can have.
	gone := then.Through + a.times.Down.Milliseconds()
	if len(a.Missing) != 1 || a.Missing[0].To != a.Gone || gone <= r.clockAt(served)+2*LongestCatchUp {
		return a
	}
	steady.Through, steady.Delay, steady.Gone = then.Through, then.longestDelay(), gone
	steady.Missing = []Missing{{Span: a.Missing[0].Span}}
	steady.Missing[0].To = gone
	return steady.shared()
}

// countsLike reports whether two absentees of one producer are the same to coverage.
func (a *Absentee) countsLike(b *Absentee) bool {
	return a.isSteady && a.standing() == b.standing() && slices.Equal(a.Missing, b.Missing)
}

// A standing is what coverage goes by, beside what is missing.
type standing struct {
	catalog                                *Catalog
	state                                  State
	waited, repaired, catchingUp, isSteady bool
	through, delay, gone                   int64
}

func (a *Absentee) standing() standing {
	s := standing{catalog: a.Catalog, state: a.State, waited: a.waited, repaired: a.repaired, catchingUp: a.catchingUp, isSteady: a.isSteady}
	if a.State != Live {
		s.through, s.delay, s.gone = a.Through, a.Delay, a.Gone
	}
	return s
}
