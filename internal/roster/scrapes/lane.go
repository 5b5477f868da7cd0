package scrapes

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// A Column is a series' place among those of its producer.
type Column = int32

// A Source tells what the roster knows of a lane's series.
type Source interface {
	Columns() int
	Labels(Column) labels.Labels
	Label(c Column, name string) string // unlike Labels, it allocates nothing
	Life(Column) Life
	// MissedUntil returns the end of a hole in a series that a time lies in.
	MissedUntil(c Column, at int64) (until int64, missed bool)
	Member(Column) uint64 // see package member
	Team(Column) uint32   // see via.Team; 0 if it has none
}

// A Life is what the lane has had of one series.
type Life struct {
	First, Last int64 // the times of its oldest and newest samples. Last is batch.Never if it has none
	Interval    int64 // 0 if it is not known
	Heard       int64 // if its target dates it, the last turn for which it has surely come. Otherwise 0
	Marked      bool  // the newest is a stale marker
}

// An Outcome is what became of one scrape.
type Outcome = batch.ScrapeOutcome

// The outcomes.
const (
	OK        = batch.ScrapeOK
	Failed    = batch.ScrapeFailed
	Removed   = batch.ScrapeRemoved
	forgotten = Removed + 1 // there were too many to keep, so it proves nothing
)

// A target is one series of up.
type target struct {
	up      Column          // or elsewhere
	feed    uint64          // if it is elsewhere, its batch.Turn.Target. Otherwise see SetApart
	bound   bool            // only if it is elsewhere; see batch.Turn.Binds
	unsaved bool            // likewise; see batch.Turn.Unsaved
	stated  timeline[int32] // if it is unsaved, its counts
	turns   timeline[Outcome]
	origin  uint32 // see batch.Batch.Origin; that of its newest turn
	program uint16 // likewise
	givenUp int64  // when the roster stopped waiting for its next turn, or 0
}

// A Break is a time in which a series has no value.
type Break struct {
	Follows int64 // the series' sample before it, or batch.Never
	At      int64 // its stale marker, or the first scrape that lacked the series
	Next    int64 // the series' sample after it, or batch.Forever

	Proven    bool // the series has ended, whatever any up says
	Inherited bool // only another sender has had the series, or the proof. This one need not come to have it
	Released  bool // that one had removed the target while it was healthy
}

// isHearsay reports whether only another sender's scrape has ended the series.
func (b Break) isHearsay() bool { return b.Proven && b.Inherited }

// A pause is a Break and what has become known of it since.
type pause struct {
	Break
	until int64 // when the roster gave the series up, or batch.Forever
	gone  bool  // the scrape that ended its target's failure was whole
}

// A word is somebody's statement that the stale markers at a time are those of a failure.
type word struct{ at, until int64 }

// A Lane is what one sender has said of the scrapes of one producer. The zero value is ready.
type Lane struct {
	// Attested says that the sender tells of each failure, and sends a scrape's up before it seals that time.
	Attested bool

	targets []target // by up
	counts  []count  // by column
	pauses  pauseTable
	words   []word       // in order
	whole   []batch.Span // in order; see Whole
	sealed  int64
	newest  int64 // no pause begins later, and no target is removed. It outlasts those that are trimmed
	feeds   bool  // see HasSeriesElsewhere

	// The rest follows from the above.
	kept       int // pauses
	members    members
	named      map[Column][]Absence // as of the last Review
	changed    []Column             // since then
	allChanged bool
	overlong   bool // a timeline has too many runs; see Crowded
}

func (l *Lane) find(up Column) (int, bool) {
	return slices.BinarySearchFunc(l.targets, up, func(t target, up Column) int { return cmp.Compare(t.up, up) })
}

// Scraped takes a sample of up. It reports false if that only has its target go on as it was.
func (l *Lane) Scraped(up Column, at int64, outcome Outcome) (changes bool) {
	i, known := l.find(up)
	if !known {
		l.targets = slices.Insert(l.targets, i, target{up: up})
		l.members = members{}
	}
	return l.addTurn(&l.targets[i], at, outcome)
}

func (l *Lane) addTurn(t *target, at int64, outcome Outcome) (changes bool) {
	last := len(t.turns) - 1
	changes = last < 0 || at < t.turns[last].last || outcome != t.turns[last].value || t.givenUp != 0
	if outcome == Removed {
		l.newest = max(l.newest, at)
	}
	routine := t.isRoutine(at, outcome, l.newest)
	if at > t.turns.last() {
		t.givenUp = 0
	}
	had := len(t.turns)
	if t.turns.add(at, outcome) && !routine {
		l.allChanged = true
	}
	if n := len(t.turns); n > had && n%(2*exactRuns) == 0 {
		t.turns.loosen()
		l.allChanged = true
	}
	l.overlong = l.overlong || len(t.turns) > maxRuns+keptRuns
	return changes
}

// isRoutine reports whether a turn only prolongs a run which has gone on for long enough since the newest pause to change no verdict.
func (t *target) isRoutine(at int64, outcome Outcome, newest int64) bool {
	last := t.turns.last()
	if last == batch.Never || at < last || t.givenUp != 0 {
		return false
	}
	earlier := t.turns.before(last)
	before, _ := t.turns.at(earlier)
	return earlier > newest && before == outcome && t.turns[len(t.turns)-1].value == outcome
}

// SetOrigin takes the origin and the program of an up's newest sample. If one has changed, its sender has a new
// address or version, and so have its silent targets.
func (l *Lane) SetOrigin(up Column, origin uint32, program uint16) {
	i, known := l.find(up)
	if !known || l.targets[i].origin == origin && l.targets[i].program == program {
		return
	}
	formerOrigin, formerProgram := l.targets[i].origin, l.targets[i].program
	l.targets[i].origin, l.targets[i].program = origin, program
	for n := 0; formerOrigin != 0 && n < min(len(l.targets), maxFamily); n++ {
		if t := &l.targets[n]; t.origin == formerOrigin && t.program == formerProgram {
			t.origin, t.program = origin, program
		}
	}
}

// HasBreaks reports whether it keeps any, of any series.
func (l *Lane) HasBreaks() bool { return l.kept > 0 }

// Origin has 0 for what is not known.
func (l *Lane) Origin(up Column) (origin uint32, program uint16) {
	if i, known := l.find(up); known {
		return l.targets[i].origin, l.targets[i].program
	}
	return 0, 0
}

// GiveUpTarget says that no more is expected of an up. Its next sample takes that back.
func (l *Lane) GiveUpTarget(up Column, at int64) {
	if i, known := l.find(up); known && l.targets[i].givenUp == 0 {
		l.targets[i].givenUp = max(at, l.targets[i].turns.last(), 1)
		l.allChanged = true
	}
}

// Overrule takes back the end that another sender has put to a series, if this one turns out to have a sample up to that time.
// Its own word on what came after is then on its way. It reports whether it has.
func (l *Lane) Overrule(c Column, at int64) bool {
	if p := l.open(c); p == nil || !p.isHearsay() || at <= p.Follows || at > p.At {
		return false
	}
	all := l.pauses.own(c)
	l.pauses.set(c, all[:len(all)-1])
	l.kept--
	l.changed = append(l.changed, c)
	return true
}

// Stop takes a stale marker, with as much as is known of the samples around it.
func (l *Lane) Stop(c Column, b Break) {
	l.Overrule(c, b.At)
	l.narrow(c, b.At)
	all := l.pauses.own(c)
	i, known := searchPauses(all, b.At)
	if !known {
		all = slices.Insert(all, i, pause{Break: b, until: batch.Forever})
		l.kept++
	}
	p := &all[i]
	p.Follows = max(p.Follows, b.Follows)
	p.Next = min(p.Next, b.Next)
	p.Proven = p.Proven || b.Proven
	if p.Inherited && !b.Inherited && p.until < b.At { // The series was given up on another's word, and this sender has had it since.
		p.until = batch.Forever
	}
	p.Inherited = p.Inherited && b.Inherited
	p.Released = b.Released
	if i > 0 {
		p.Follows = max(p.Follows, all[i-1].At)
	}
	if i+1 < len(all) {
		p.Next = min(p.Next, all[i+1].At)
	}
	l.pauses.set(c, all)
	l.newest = max(l.newest, b.At)
	l.changed = append(l.changed, c)
}

// Sample takes any value that may lie beside a break. One that follows its series' newest value need not be told.
func (l *Lane) Sample(c Column, at int64) {
	all := l.pauses.own(c)
	if i, known := searchPauses(all, at); known { // That break had no marker, and was none after all.
		all[i].Next = at
		l.changed = append(l.changed, c)
	} else if p := l.open(c); p != nil && p.isHearsay() && p.Follows < at && at < p.At { // Its next value will not be told.
		p.Next = p.At + at - p.Follows
		l.changed = append(l.changed, c)
	} else if len(all) > 0 {
		l.narrow(c, at)
	}
}

func searchPauses(all []pause, at int64) (int, bool) {
	return slices.BinarySearchFunc(all, at, func(p pause, t int64) int { return cmp.Compare(p.At, t) })
}

// BreakAfter returns a series' first break from a time on.
func (l *Lane) BreakAfter(c Column, at int64) (_ Break, found bool) {
	if i, _ := searchPauses(l.pauses.of(c), at); i < len(l.pauses.of(c)) {
		return l.pauses.of(c)[i].Break, true
	}
	return Break{}, false
}

// narrow tells the breaks on either side of a sample of it.
func (l *Lane) narrow(c Column, at int64) {
	all := l.pauses.own(c)
	i, known := searchPauses(all, at)
	if known {
		return
	}
	if i < len(all) && at > all[i].Follows {
		all[i].Follows = at
		l.changed = append(l.changed, c)
	}
	if i > 0 && at < all[i-1].Next {
		all[i-1].Next = at
		l.changed = append(l.changed, c)
	}
}

// open returns the break that a series is in, or nil.
func (l *Lane) open(c Column) *pause {
	if all := l.pauses.of(c); len(all) > 0 && all[len(all)-1].Next == batch.Forever {
		return &all[len(all)-1]
	}
	return nil
}

// ownOpen is open for a caller that changes it.
func (l *Lane) ownOpen(c Column) *pause {
	l.pauses.own(c)
	return l.open(c)
}

// Stopped returns the break that a series is in.
func (l *Lane) Stopped(c Column) (_ Break, found bool) {
	if p := l.open(c); p != nil {
		return p.Break, true
	}
	return Break{}, false
}

// Hearsay yields the series that only another sender's scrape has ended, each with the time of that.
func (l *Lane) Hearsay(yield func(Column, int64) bool) {
	for _, c := range l.pauses.columns() {
		if p := l.open(c); p != nil && p.isHearsay() && !yield(c, p.At) {
			return
		}
	}
}

// GiveUp ends a series that is in a break, without proof and for good, as retiring does. It stays named up to that time.
func (l *Lane) GiveUp(c Column, at int64) {
	if p := l.open(c); p != nil && at < p.until {
		l.ownOpen(c).until = at
		l.changed = append(l.changed, c)
	}
}

// Told takes a statement that the stale markers at a time are those of a failure, which lasts until another time
// or batch.Forever. That is how a lane hears of a target whose up is another producer's. The last statement holds.
func (l *Lane) Told(at, until int64) {
	i, known := l.findWord(at)
	if !known {
		l.words = slices.Insert(l.words, i, word{at: at})
	}
	if l.words[i].until != until {
		l.words[i].until = until
		l.allChanged = true
	}
}

// ToldOf returns the end of the failure that the lane has been told of for a time, or 0.
func (l *Lane) ToldOf(at int64) (until int64) {
	if i, known := l.findWord(at); known {
		return l.words[i].until
	}
	return 0
}

func (l *Lane) findWord(at int64) (int, bool) {
	return slices.BinarySearchFunc(l.words, at, func(w word, at int64) int { return cmp.Compare(w.at, at) })
}

// Sealed takes an attesting sender's promise that it has sent all that it will up to a time.
func (l *Lane) Sealed(at int64) {
	if at > l.sealed {
		l.allChanged = l.allChanged || l.sealed < l.newest
		l.sealed = at
	}
}

// NeedsReview reports whether a verdict may have changed.
func (l *Lane) NeedsReview() bool { return len(l.changed) > 0 || l.NeedsWholeReview() }

// NeedsWholeReview reports whether that may be so for series of which there has been no news.
func (l *Lane) NeedsWholeReview() bool { return l.allChanged && !l.pauses.isEmpty() }

// Review derives the verdicts that the facts since the last Review may have changed. It visits them in order, and
// reports whether Missing has changed.
func (l *Lane) Review(src Source, visit func(Column, Break, Verdict)) (changed bool) {
	columns := l.changed
	if l.allChanged {
		columns = append(columns, l.pauses.columns()...)
	}
	l.changed = nil
	l.allChanged = false
	if len(columns) == 0 {
		return false
	}
	slices.Sort(columns)
	j := l.Judge(src)
	for _, c := range slices.Compact(columns) {
		var named []Absence
		for _, p := range l.pauses.of(c) {
			v := j.verdict(c, p)
			if named == nil {
				named = slices.Clip(v.Missing) // Series that stop together share it.
			} else {
				named = append(named, v.Missing...)
			}
			visit(c, p.Break, v)
		}
		changed = l.name(c, named) || changed
	}
	return changed
}

func (l *Lane) name(c Column, named []Absence) (changed bool) {
	switch {
	case slices.Equal(named, l.named[c]):
		return false
	case len(named) == 0:
		delete(l.named, c)
	case l.named == nil:
		l.named = map[Column][]Absence{c: named}
	default:
		l.named[c] = named
	}
	return true
}

// Missing yields what each series lacks, in order, as of the last Review.
func (l *Lane) Missing(yield func(Column, Absence) bool) {
	if len(l.named) == 0 {
		return
	}
	for _, c := range slices.Sorted(maps.Keys(l.named)) {
		for _, a := range l.named[c] {
			if !yield(c, a) {
				return
			}
		}
	}
}

// MissingOf is Missing for one series. The list is shared.
func (l *Lane) MissingOf(c Column) []Absence { return l.named[c] }

// Names reports whether Missing has anything.
func (l *Lane) Names() bool { return len(l.named) > 0 }
