package publish

import (
	"cmp"
	"slices"
	"sort"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// A term is a run of one lane's turns that are published. Its body is the time from its first to its last, and its tail lasts until the next term:
//
//	a   ●───●───●   ·   ·   ·   ·   ·
//	b     ○───○───○───●───●───●───●
//	    └ body ─┘ tail└──── body ─┘
//
// The owner's lane says what is missing in both, unless the tail is closed. A term of nobody is a time that has been settled; see pushes.go.
type term struct {
	lane        Lane
	first, last int64
	// until is how far the last scrape stands for the target, or batch.Forever if that is left to the owner's lane.
	// Unless the tail is closed, the rest of it is named. It is last itself if that turn has just filled named time; see isBehind.
	until int64
	// closed says that the tail lacks nothing. The next term follows within a step or, if there is none, the seal is held.
	closed bool
	// failed says that the first scrape has, or follows the markers of one that has, and unproven that no whole scrape has yet been held against the last owner's counters.
	failed, unproven bool
	// beside says that its turns are those of another lane's failed scrapes. Their ups were clean answers, so it has no reports.
	beside bool
}

func newTerm(lane Lane, first, last int64) term {
	return term{lane: lane, first: first, last: last, until: batch.Forever}
}

// These stand for the terms that a time has neither before it nor after it.
var (
	noneBefore = newTerm(nobody, batch.Never, batch.Never)
	noneAfter  = newTerm(nobody, batch.Forever, batch.Forever)
)

// isNamedAt reports whether the term itself has the whole target named at a time of its tail.
func (m term) isNamedAt(t int64) bool { return !m.closed && t > m.until }

// isBehind reports whether a term's last turn is of a backlog, so that no answer for the time after it has been clean.
func (m term) isBehind() bool { return !m.closed && m.until == m.last }

// reach makes a time a term's last turn.
func (m *term) reach(t int64, wasNamed bool) {
	m.last, m.until = t, batch.Forever
	if wasNamed {
		m.until, m.closed = t, false
	}
}

// A turn is the time of some samples that a contender has sent, and that are neither published nor passed over yet.
type turn struct {
	t        int64
	arrived  int64 // in the log's time
	lane     Lane
	failed   bool // it has an up of 0
	reported bool // it has any report
}

func compareTurns(a, b turn) int { return cmp.Or(cmp.Compare(a.t, b.t), cmp.Compare(a.lane, b.lane)) }

// await reports whether a turn is new.
func (t *target) await(w turn) bool {
	place, found := slices.BinarySearchFunc(t.waiting, w, compareTurns)
	if found {
		t.waiting[place].failed = t.waiting[place].failed || w.failed
		t.waiting[place].reported = t.waiting[place].reported || w.reported
	} else {
		t.waiting = slices.Insert(t.waiting, place, w)
	}
	return !found
}

// renew begins a turn's waits afresh, since its sender has only now brought a series that the target has had. No lane awaits
// such a one, so nothing else tells that more of the scrape is on its way.
func (t *target) renew(w turn) {
	if place, found := slices.BinarySearchFunc(t.waiting, w, compareTurns); found {
		t.waiting[place].arrived = w.arrived
	}
}

// firstReported is firstWaiting, without the times that may be those of dated samples.
func (s *Splice) firstReported(t *target, lane Lane, span batch.Span) (w turn, found bool) {
	for w, found = t.firstWaiting(lane, span); found && s.mayBeDated(t, w); w, found = t.firstWaiting(lane, span) {
		span.From = w.t
	}
	return w, found
}

func (s *Splice) mayBeDated(t *target, w turn) bool {
	c := t.contender(w.lane)
	if w.reported || !s.hasUp(c) {
		return false
	}
	return c.interval == 0 || c.isOffTurn(w.t)
}

// firstWaiting returns a lane's oldest turn in a span.
func (t *target) firstWaiting(lane Lane, span batch.Span) (_ turn, found bool) {
	from, _ := slices.BinarySearchFunc(t.waiting, turn{t: span.From + 1}, compareTurns)
	for _, w := range t.waiting[from:] {
		if w.t > span.To {
			break
		} else if w.lane == lane {
			return w, true
		}
	}
	return turn{}, false
}

// placeOf returns that of the term in whose body or tail a time is, or -1.
func (t *target) placeOf(at int64) int {
	if n := len(t.terms) - 1; n < 0 || t.terms[n].first <= at {
		return n
	}
	return sort.Search(len(t.terms), func(n int) bool { return t.terms[n].first > at }) - 1
}

// term takes any place.
func (t *target) term(place int) term {
	switch {
	case place < 0:
		return noneBefore
	case place >= len(t.terms):
		return noneAfter
	}
	return t.terms[place]
}

func (t *target) lastTerm() term { return t.term(len(t.terms) - 1) }

// spanOf returns a term's body and tail.
func (t *target) spanOf(place int) batch.Span {
	if place == len(t.terms)-1 {
		return batch.Span{From: t.term(place).first - 1, To: batch.Forever}
	}
	return batch.Span{From: t.term(place).first - 1, To: t.term(place+1).first - 1}
}

// isOnlyOf reports whether no other lane has a term.
func (t *target) isOnlyOf(lane Lane) bool {
	return !slices.ContainsFunc(t.terms, func(m term) bool { return m.lane != lane && m.lane != nobody })
}

// stretch gives a lane a time that no rival is near. Its lane alone says what is missing in between.
func (t *target) stretch(lane Lane, at int64) {
	place := t.placeOf(at)
	switch prev := t.term(place); {
	case at <= prev.last:
		return
	case prev.lane == lane:
		t.terms[place].last, t.terms[place].until, t.terms[place].closed = at, batch.Forever, false
	case t.term(place+1).lane == lane:
		t.terms[place+1].first = at
	default:
		t.terms = slices.Insert(t.terms, place+1, newTerm(lane, at, at))
	}
	t.solid = max(t.solid, at)
}

// link settles the tail of a term that another follows. A step of up to an interval and a half lacks nothing, as within one lane.
func (t *target) link(place int) {
	if place < 0 || place+1 >= len(t.terms) {
		return
	}
	prev, next := &t.terms[place], t.terms[place+1]
	interval := cmp.Or(t.intervalOf(prev.lane), guessedInterval)
	isStep := next.first-prev.last <= t.widestStep(prev.lane, next.lane)
	isAlike := prev.lane == next.lane && prev.beside == next.beside
	if isStep && isAlike && !next.failed {
		next.first, next.failed = prev.first, prev.failed
		t.terms = slices.Replace(t.terms, place, place+2, next)
		return
	}
	if isStep && t.intervalOf(prev.lane) == 0 { // Nobody knows yet how many turns lie between, and its lane may still bring those.
		prev.closed = false
		return
	}
	if prev.isBehind() { // A rival's backlog may have a turn in the second half of the interval.
		prev.until += leastGap(interval) - 1
	}
	prev.closed = isStep && !next.failed
	prev.until = min(prev.until, absence.ShortOf(prev.last, interval))
}

// widestStep is the longest time from one lane's last turn to another's first in which none is missing. The second lane's turn
// before it can have been just too near to be published.
func (t *target) widestStep(from, to Lane) int64 {
	interval := min(cmp.Or(t.intervalOf(from), guessedInterval), guessedInterval)
	if c := t.contender(from); c != nil {
		interval = cmp.Or(c.interval, interval)
	}
	longer := max(interval, min(t.intervalOf(to), guessedInterval))
	return interval/2 + widestGap(longer) - longer/2
}

// settle gives the time up to one to nobody.
func (t *target) settle(through int64) {
	place := t.placeOf(through)
	if place < 0 {
		return
	}
	settled := []term{newTerm(nobody, t.terms[0].first, through)}
	if rest := t.terms[place]; rest.last > through {
		rest.first = through + 1
		settled = append(settled, rest)
	}
	t.terms = slices.Replace(t.terms, 0, place+1, settled...)
}
