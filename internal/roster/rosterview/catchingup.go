package rosterview

import (
	"slices"
	"sort"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// When many absent producers send their backlogs at once, the summaries take those in together, now and then. Until they have, a query
// may go on counting the producers as missing from where they were at the position that the summaries have served. It then
// withholds what it would otherwise have to mend. That position is part of its cut, so the roster itself has no such state.
// See journal/decisions/summaries/catching-up.md.

// These are in milliseconds.
const (
	// LongestCatchUp is for how long after its backlog came a producer may be named.
	LongestCatchUp = 30_000
	// oldestServed leaves the rest of that for an answer to be on its way. servedGrain lets the queries of a moment share their lists.
	oldestServed, servedGrain = 26_000, 2000
)

// CatchingUp is the state that a certificate gives a producer which lacks nothing but its place in the summaries.
const CatchingUp = "catching_up"

// ManyReturning is how many producers are worth that. The backlogs of fewer are mended and repaired as they come.
func (r *View) ManyReturning() int {
	const least, share, most = 8, 32, 128
	r.mu.RLock()
	defer r.mu.RUnlock()
	return min(max(least, len(r.published)/share), most)
}

// A returnCount is the last one that ServedFor has made.
type returnCount struct {
	served, revision uint64
	many, short      int
}

// ServedFor returns the Served for the demands of a cut that is taken at a time, or 0 unless so many producers have returned since a position.
func (r *View) ServedFor(served uint64, taken int64, many int) uint64 {
	revision := r.LastRevision()
	if revision <= served {
		return 0
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	served = r.keptSince(served, (taken-oldestServed)/servedGrain*servedGrain+servedGrain)
	last := r.returnCount.Load()
	isSame := last != nil && last.served == served && last.many == many
	stillHolds := isSame && (last.short == 0 || len(r.revisionsAfter(last.revision)) < last.short)
	if !stillHolds {
		last = &returnCount{served, revision, many, r.shortOf(many, served, served)}
		r.returnCount.Store(last)
	}
	if last.short > 0 {
		return 0
	}
	return served
}

// IsDraining reports whether many producers that were absent at a position have sent late samples in the last so many
// milliseconds. It also returns the age of that position.
func (r *View) IsDraining(served uint64, lately int64) (draining bool, age int64) {
	many := r.ManyReturning()
	r.mu.RLock()
	defer r.mu.RUnlock()
	served = r.keptSince(served, batch.Never)
	clock := r.publications[len(r.publications)-1].Clock
	return r.shortOf(many, served, r.keptSince(served, clock-lately)) == 0, clock - r.clockAt(served)
}

// keptSince returns the first position that can be read, from one position and one time on, or else the newest. The caller holds the lock.
func (r *View) keptSince(position uint64, clock int64) uint64 {
	all := r.publications
	position = max(position, r.oldest)
	return all[sort.Search(len(all)-1, func(i int) bool { return all[i].Position >= position && all[i].Clock >= clock })].Position
}

// shortOf returns how many fewer than so many producers that were away at one position have a revision after another. It may
// return too few, but not 0. The caller holds the lock.
func (r *View) shortOf(many int, served, after uint64) int {
	if revisions := len(r.revisionsAfter(after)); revisions < many {
		return many - revisions
	}
	for i := 0; i < len(r.published) && many > 0; i++ {
		if p := &r.published[i]; p.revisedAt > after && p.wasAway(served) {
			many--
		}
	}
	return many
}

// wasAway mostly needs no look at the producer's history, which is long in a backlog.
func (p *Row) wasAway(position uint64) bool {
	if p.awayFrom <= position {
		return p.isAway() || p.backAt > position
	} else if p.backAt <= position {
		return false
	}
	then, known := p.at(position)
	return known && then.isAway()
}

// isAway reports whether a producer that has had samples is absent as a whole, and not only for want of a known interval.
func (g *Progress) isAway() bool {
	isOverdue := g.Through != batch.Never && !g.Untimed
	return g.State == Absent && !g.Waited && isOverdue
}

// hasGapUntil reports whether its series went on without some samples, up to a time or later.
func (a *Absentee) hasGapUntil(t int64) bool {
	return slices.ContainsFunc(a.Missing, func(m Missing) bool {
		isGap := m.Of != nil && m.Of.Cause == Gap
		return isGap && t <= m.Of.To && m.Of.To < absence.Unbounded
	})
}

// firstFilled returns the earliest time from which some series were overdue, and have since had their samples, or batch.Forever.
// A sender drains a backlog through several queues, and the producer's seal is that of the foremost.
func firstFilled(then []*Absence, now []Missing) int64 {
	first := batch.Forever
	for _, was := range then {
		remains := func(m Missing) bool {
			return m.Of != nil && (m.Of.From == was.From || m.Of.Cause != Overdue && m.Of.To > was.From)
		}
		if was.Cause == Overdue && was.Open() && !was.Untimed && was.From < first && !slices.ContainsFunc(now, remains) {
			first = was.From
		}
	}
	return first
}

// catchingUp returns a producer's absentee, which may be nil, as one that also lacks all that has come since it was away at a position.
// then is its progress there.
func (r *View) catchingUp(p *Row, served uint64, then, now *Progress, c *Catalog, a *Absentee) *Absentee {
	filled := firstFilled(p.absencesAt(served), p.orComplete(a, c, now).Missing)
	hasReturned := now.Waited || (now.isAway() && (now.Through > then.Through || filled < batch.Forever))
	switch {
	case !hasReturned:
		return a
	case now.Waited && now.Delay.Millis() > LeastDelay: // Whether it is slow depends on the requests so far, and a cut must not.
		return a
	case a != nil && a.hasGapUntil(r.clockAt(served)-c.times.Overdue.Milliseconds()): // It has come without a backlog.
		return a
	}
	named := p.orComplete(a, c, now)
	named.Missing = slices.Clone(named.Missing)
	from := min(c.silentFrom(then), filled)
	if now.Waited {
		named.catchingUp = !slices.ContainsFunc(named.Missing, Missing.absent)
		named.Missing = append(named.Missing, Missing{Span: batch.Span{From: from, To: batch.Forever}})
	}
	silence := &named.Missing[len(named.Missing)-1]
	silence.From = min(silence.From, from)
	// Each of its sender's queues has an absence, which changes with every piece. Every query's coverage would follow them all.
	whole := silence.Span
	named.Missing = slices.DeleteFunc(named.Missing, func(m Missing) bool {
		isPlain := m.Of != nil && m.Of.Open() && m.Of.Cause == Overdue && m.Of.Reason == absence.Plain
		return isPlain && whole.From <= named.wholeUpTo(m) && m.To <= whole.To
	})
	return named.shared()
}

// forServed returns a second shared scope of the same members, under the same lock, in which they catch up from a position.
// The served position moves every few seconds. Unless that would take it back, the scope then recounts only those whom that concerns.
func (c *sharedScope) forServed(served, position uint64, clock int64) *sharedScope {
	if old := c.catching; old == nil || (old.served != served && position < old.position) {
		c.catching = &sharedScope{producers: c.producers, served: served}
	} else if old.served != served {
		old.served, old.trailing = served, nil
	}
	c.caught = clock
	return c.catching
}
