// Package check is the oracle. It sees only a world and the record of its answers, and imports nothing of Vouch's.
//
// An answer that names a producer is never wrong, so most checks are of clean answers. The others
// keep a system from passing by naming everybody.
package check

import (
	"fmt"
	"slices"

	"vouch/tools/worlds/world"
)

// A Kind is one way to fail. Its first letter is L for a loss, W for a wrong answer, C for needless caution and R for needless work.
type Kind string

// The kinds.
const (
	Crashed      Kind = "W crashed"              // the system panicked
	Refused      Kind = "L refused"              // a request was not acknowledged
	NotKept      Kind = "L not-kept"             // a sender's lane is not exactly what it had acknowledged
	Hidden       Kind = "L hidden"               // a plain selector lacks a sample of the only sender
	Unfilled     Kind = "L unfilled"             // a hole stays named, though a sender's whole scrape fits it
	Absent       Kind = "W absent"               // a clean answer lacks a series that a sender has, and that the turn's sender has not ended
	Changed      Kind = "W changed"              // a clean answer has other values in the end
	Mixed        Kind = "W mixed"                // a scrape, or a clean answer, is no one sender's
	Surplus      Kind = "W surplus"              // a clean answer has more than any one sender's own Prometheus
	Outdated     Kind = "W outdated"             // a clean answer has a value that should have been followed by another
	Invented     Kind = "W invented"             // an answer has a sample that nobody had sent
	Twice        Kind = "W twice"                // a turn is there from two senders
	Miscounted   Kind = "W miscounted"           // a clean window has more or fewer samples than scrapes were due
	FalseReset   Kind = "W false-reset"          // a counter falls more often than it did
	CutChanged   Kind = "W cut-changed"          // a cut does not repeat its answer
	Unsummarized Kind = "W summary-differs"      // summaries and raw samples disagree at one cut
	OrderMatters Kind = "W order-matters"        // the history depends on delays, repeats or restarts
	Held         Kind = "W held"                 // the watermark stays behind for longer than any sender's interval and delay explain
	NamedWhole   Kind = "C named-though-whole"   // one sender had every scrape, and none disagrees
	NamedCovered Kind = "C named-though-covered" // one sender had every scrape for two intervals before and after, and none disagrees
	SlowTakeover Kind = "C slow-takeover"        // a whole scrape waits too long for another sender's
	NamedGone    Kind = "C named-though-gone"    // every sender has said that it removed the target
	Revised      Kind = "R revised"              // a failover between punctual senders added a sample below a clean watermark
)

// A Failure is the first of its kind in a world.
type Failure struct {
	Kind   Kind
	Detail string
}

type oracle struct {
	world.World
	*world.Record
	turns             [][]world.Turn                    // of each sender
	stored            []map[world.Series][]world.Sample // in each sender's own storage
	heard             []map[world.Sample]int            // when each sender's samples arrived
	whole             []scrape
	alone             func(sender int) *world.Record
	shortest, longest int // intervals
	failures          []Failure
}

// Judge holds a record to its world. If that has several senders, it may ask for the record of the same world with only one of them heard.
func Judge(w world.World, r *world.Record, alone func(sender int) *world.Record) []Failure {
	if r.Crash != "" {
		return []Failure{{Crashed, r.Crash}}
	}
	o := &oracle{World: w, Record: r, alone: alone}
	o.shortest, o.longest = w.Intervals()
	for sender := range w.Senders {
		stored := map[world.Series][]world.Sample{}
		for _, m := range w.Stored(sender) {
			stored[m.Series] = append(stored[m.Series], m.Sample)
		}
		o.turns = append(o.turns, w.Turns(sender))
		o.stored = append(o.stored, stored)
		o.heard = append(o.heard, map[world.Sample]int{})
	}
	o.deliveries()
	o.watermarkMoves()
	if o.indistinct() {
		o.cleanFalls()
		return o.failures
	}
	o.whole = o.wholeScrapes()
	o.caution()
	o.lanes()
	o.published()
	o.neighbours()
	o.reads()
	if len(w.Senders) > 1 {
		o.cleanAnswersStay()
	}
	if w.Dated == 1 {
		o.datedAnswers()
		return o.failures
	}
	for _, a := range slices.Concat(r.History, r.Live) {
		o.answer(a)
	}
	o.windows()
	if len(w.Senders) > 1 {
		o.eachScrapeIsOneSenders()
		o.backlogsFill()
		o.takeoversAreQuick()
	}
	return o.failures
}

func (o *oracle) fail(kind Kind, format string, args ...any) {
	if !slices.ContainsFunc(o.failures, func(f Failure) bool { return f.Kind == kind }) {
		o.failures = append(o.failures, Failure{kind, fmt.Sprintf(format, args...)})
	}
}

func (o *oracle) deliveries() {
	for _, d := range o.Deliveries {
		if d.Refusal != "" {
			o.fail(Refused, "at %d, %s: %s", d.Now, world.Name(d.Sender), d.Refusal)
		}
		for _, s := range d.Samples {
			if !o.knows(d.Sender, s, d.Now) {
				o.heard[d.Sender][s] = d.Now
			}
		}
	}
}

// saved reports whether the cluster should have a sender's sample by now.
func (o *oracle) saved(sender int, s world.Sample, now int) bool {
	return o.knows(sender, s, now) && !(o.isDeleted(s.Series, s.T, now) && o.heard[sender][s] <= o.Delete)
}

// isDeleted reports whether a deletion has by now covered a time of a series.
func (o *oracle) isDeleted(series world.Series, t, now int) bool {
	return o.Delete != 0 && o.Delete <= now && series.Exposed() && t <= min(o.UpTo, o.Delete)
}

// knows is also true of a sample that has been deleted.
func (o *oracle) knows(sender int, s world.Sample, now int) bool {
	at, ok := o.heard[sender][s]
	undone := o.Backup < at && at < o.Restore && o.Restore <= now
	return ok && at <= now && !undone
}

// everyAct reports whether all of a sender's turns are among some acts.
func (o *oracle) everyAct(sender int, among ...world.Act) bool {
	return !slices.ContainsFunc(o.turns[sender], func(t world.Turn) bool { return !slices.Contains(among, t.Act) })
}

func (o *oracle) everySender(is func(sender int) bool) bool {
	return !o.someSender(func(sender int) bool { return !is(sender) })
}

func (o *oracle) someSender(is func(sender int) bool) bool {
	for sender := range o.Senders {
		if is(sender) {
			return true
		}
	}
	return false
}
