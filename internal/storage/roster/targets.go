package roster

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/wire/batch"
)

// maxCompared bounds the ups whose labels are compared with those of one series.
const maxCompared = 8

// A targetIndex finds what a producer's ups say about its other series, at a cost that does not grow with their number.
// It lasts for a part of one batch, or for one review.
//
// Time comes first: a marker is stamped like the up of its scrape, whatever honor_labels or relabeling have made
// of its labels. Labels tell apart targets that are scraped at one time, and say which up is still to come.
type targetIndex struct {
	*Producer
	noted *absence.Builder

	ups        absence.Set
	next       [2]int64             // just short of the first up that is still to come: of those pushed, and of those scraped
	began      map[int64]recoveries // by the time of their first scrape
	foreign    map[int64]*failure   // the same, of other producers' targets
	openSince  []int64              // in order
	beginnings []int64              // of all failures, in order, and then batch.Forever; nil until needed
	failuresOf map[int32][]failure  // by up, in order
	withLabel  map[jobLabel][]int32 // the ups; nil until needed
	namesOfUps map[int32]labels.Labels
	awayUps    map[int32][]awayTime // nil until needed
	unsure     map[int64]int64      // likewise; see unsureUntil
}

// recoveries are the first and the last end of some failures.
type recoveries struct{ first, last int64 }

type jobLabel struct{ job, name, value string }

// A scrapeOutcome is what is known of the scrape that left a stale marker.
type scrapeOutcome uint8

const (
	scrapeSucceeded scrapeOutcome = iota // or there was none, as its sender has no up
	scrapeAwaited                        // its up is still to come
	scrapeUnknown                        // its up is missing
	scrapeFailed
)

func (r *Roster) targetsOf(in *Intake) *targetIndex {
	if in.targets == nil {
		in.targets = r.indexTargets(in.Producer)
	}
	return in.targets
}

func (r *Roster) indexTargets(p *Producer) *targetIndex {
	t := &targetIndex{Producer: p, noted: &r.noted, next: [2]int64{batch.Forever, batch.Forever},
		began: map[int64]recoveries{}, foreign: map[int64]*failure{}, failuresOf: map[int32][]failure{}}
	for i := range p.series {
		if s := &p.series[i]; s.has(isUp) {
			t.ups.Add(int32(i))
			if s.goesOn() && s.gaps[0] != 0 {
				next := &t.next[bit(p.collectorOf(s) != nil)]
				*next = min(*next, s.beforeNextScrape())
			}
		}
	}
	var name labels.Labels
	up, known := int32(0), false
	for i, f := range p.failures {
		if f.up.IsEmpty() {
			t.foreign[f.from] = &p.failures[i]
			continue
		}
		if f.up != name {
			name = f.up
			up, known = p.Find(name)
		}
		if known && f.open() && p.series[up].status == ended { // Its target was removed, and left no marker.
			f.to = p.series[up].last + p.series[up].usual(0) + endAfter
		}
		if known {
			t.failuresOf[up] = append(t.failuresOf[up], f)
		}
		if f.open() {
			t.openSince = append(t.openSince, f.from)
		}
		others := cmp.Or(t.began[f.from], recoveries{f.to, f.to})
		t.began[f.from] = recoveries{min(others.first, f.to), max(others.last, f.to)}
	}
	slices.Sort(t.openSince)
	return t
}

// goesOn reports whether more is to come of an up.
func (s *series) goesOn() bool { return !s.has(stale) && s.status != ended && s.last != batch.Never }

// scrapes reports whether a series may come from the target of an up.
func scrapes(up, series labels.Labels) bool {
	same := up.Get(model.JobLabel) == series.Get(model.JobLabel)
	up.Range(func(l labels.Label) {
		same = same && (l.Name == model.MetricNameLabel || !series.Has(l.Name) || series.Get(l.Name) == l.Value)
	})
	return same
}

// of returns a series' own ups: those that its labels agree with, or else the only one of its job. It is nil if labels do not tell.
func (t *targetIndex) of(i int32) (own []int32) {
	if len(t.ups) == 0 {
		return nil
	} else if t.withLabel == nil {
		t.withLabel, t.namesOfUps = map[jobLabel][]int32{}, map[int32]labels.Labels{}
		for up := range t.ups.All {
			l := t.name(up)
			job := l.Get(model.JobLabel)
			t.namesOfUps[up], t.withLabel[jobLabel{job: job}] = l, append(t.withLabel[jobLabel{job: job}], up)
			l.Range(func(l labels.Label) {
				key := jobLabel{job, l.Name, l.Value}
				t.withLabel[key] = append(t.withLabel[key], up)
			})
		}
	}
	l := t.name(i)
	job := l.Get(model.JobLabel)
	candidates := t.withLabel[jobLabel{job: job}]
	if len(candidates) <= 1 {
		return candidates
	}
	l.Range(func(l labels.Label) {
		if len(candidates) > maxCompared {
			if ups := t.withLabel[jobLabel{job, l.Name, l.Value}]; len(ups) > 0 && len(ups) < len(candidates) {
				candidates = ups
			}
		}
	})
	for n := 0; n < len(candidates) && len(candidates) <= maxCompared; n++ {
		if scrapes(t.namesOfUps[candidates[n]], l) {
			own = append(own, candidates[n])
		}
	}
	return own
}

// scrapeAt judges a stale marker of a series. If its scrape failed or may have, until is the time of the
// first after it that is known to have succeeded, or batch.Forever.
func (t *targetIndex) scrapeAt(i int32, at int64) (_ scrapeOutcome, until int64) {
	s := &t.series[i]
	if s.status == failing && t.began[at].first == batch.Forever { // This spares each review the labels of all that go on failing.
		return scrapeFailed, batch.Forever
	}
	own, c := t.of(i), t.collectorOf(s)
	anyOwn := func(such func(up *series) bool) bool {
		return slices.ContainsFunc(own, func(up int32) bool { return such(&t.series[up]) })
	}
	itsTurn := anyOwn(func(up *series) bool { return t.isFrom(up, s, at) })
	toCome := anyOwn(func(up *series) bool {
		return up.goesOn() && up.last < at && up.beforeNextScrape() <= at && up.replica == s.replica && (c != nil || t.collectorOf(up) == nil)
	})
	// The replicas of a pair scrape in turns, so a failure that this one has met begins for the other at its next scrape.
	by := at
	if s.replica != 0 && !itsTurn {
		interval := s.usual(firstInterval)
		by += interval + jitter(interval)
	}
	until = t.recoveryBy(own, at, by)
	if later := t.recoveryAtNewAddress(own, until); later > until && c == nil && t.holeEnd(own, at) < at { // A lost up is judged below.
		until = later
	}
	// Labels can point to the wrong target, so they outweigh a failure of that very time only if it was that target's turn too.
	switch ends, began := t.began[at]; {
	case began && !itsTurn:
		return scrapeFailed, max(until, ends.last)
	case until == batch.Forever && toCome && c == nil: // Its next may be 1 again.
		return scrapeAwaited, at
	case until > at:
		return scrapeFailed, until
	case itsTurn || t.foreign[at] == nil:
	case by > at && anyOwn(func(up *series) bool { return up.last > at }): // The other replica has reached the target since.
		return scrapeFailed, by
	default:
		return scrapeFailed, t.foreign[at].to
	}
	if c != nil && c.fails(at) {
		return scrapeFailed, batch.Forever
	} else if c != nil && s.status == failing && at == s.last {
		return scrapeFailed, max(c.sealed, at+1)
	} else if c != nil && c.sealed >= at { // A collector sends a scrape's up before it seals that time.
		return scrapeSucceeded, at
	}
	if toCome || !itsTurn && t.next[bit(c != nil)] <= at {
		return scrapeAwaited, at
	}
	if end := t.holeEnd(own, at); c == nil && end >= at {
		return scrapeUnknown, t.recovery(own, end+1) // If up is 0 after its hole, the failure may well have begun in there.
	} else if c == nil && own != nil && t.givenUp(own, at) {
		return scrapeUnknown, at
	} else if c == nil && own != nil && !anyOwn(func(up *series) bool { return up.first <= at }) {
		if first := t.series[own[0]].first; len(own) == 1 && first <= at+endAfter && t.recovery(own, first) > first { // Likewise if it begins as 0.
			return scrapeUnknown, t.recovery(own, first)
		}
		return scrapeUnknown, at
	}
	return scrapeSucceeded, at
}

// mayHaveFailed reports whether a marker's scrape has failed, or its up began only later, as 0.
func (t *targetIndex) mayHaveFailed(i int32, at int64) bool {
	outcome, until := t.scrapeAt(i, at)
	return outcome == scrapeFailed || outcome == scrapeUnknown && until > at && t.holeEnd(t.of(i), at) < at
}

// allSucceeded reports whether no marker of a series in a span, whatever its time, can be that of a failure.
func (t *targetIndex) allSucceeded(i int32, span batch.Span) bool {
	own := t.of(i)
	if own == nil && t.next[0] <= span.To || t.givenUp(own, span.To) || t.droppedFailures.From < span.To && t.droppedFailures.To > span.From {
		return false
	} else if slices.ContainsFunc(own, func(up int32) bool { return t.series[up].goesOn() && t.series[up].last <= span.To }) {
		return false
	}
	if t.beginnings == nil {
		t.beginnings = slices.AppendSeq(slices.Collect(maps.Keys(t.began)), maps.Keys(t.foreign))
		t.beginnings = append(t.beginnings, batch.Forever)
		slices.Sort(t.beginnings)
	}
	if n, _ := slices.BinarySearch(t.beginnings, span.From); t.beginnings[n] <= span.To {
		return false
	}
	return !t.lacks(own, span)
}

// lacks reports whether one of some ups, or any if they are nil, has a hole in a span.
func (t *targetIndex) lacks(ups []int32, span batch.Span) bool {
	hole := func(a *Absence) bool { return a.Cause != Failing && a.Overlaps(span) && t.isOf(a, ups) }
	return slices.ContainsFunc(t.absences, hole) || slices.ContainsFunc(*t.noted, hole)
}

// isOf reports whether an absence is of one of some ups, or of any if they are nil.
func (t *targetIndex) isOf(a *Absence, ups []int32) bool {
	return slices.ContainsFunc(ups, a.Series.Has) || ups == nil && a.Series.Meets(t.ups)
}

// isApart reports whether a series follows one replica of a pair, and its up may follow the other.
func (t *targetIndex) isApart(i int32) bool {
	s := &t.series[i]
	if s.replica == 0 || s.has(isUp) || len(t.ups) == 0 {
		return false
	}
	return !slices.ContainsFunc(t.of(i), func(up int32) bool { return t.series[up].replica == s.replica })
}

// beforeNextScrape returns a time just before an up's next sample.
func (s *series) beforeNextScrape() int64 {
	return shortOf(s.last-s.lateness(s.interval()), s.interval())
}

// isFrom reports whether a series' marker at a time may be from one of an up's own scrapes. Of a pair, that
// takes the same replica, and only since the last handover is it known which that was.
func (p *Producer) isFrom(up, s *series, at int64) bool {
	return up.turnAt(at) && up.replica == s.replica && (s.replica == 0 || at > p.handover)
}

// turnAt reports whether a time is that of one of an up's scrapes, past or to come.
func (s *series) turnAt(at int64) bool {
	interval, apart := s.interval(), max(at-s.last, s.last-at)
	return apart == 0 || interval != 0 && (apart+interval/100)%interval <= interval/50
}

// givenUp reports whether one of some ups stopped before a time without a marker, and has ended. Its queue may yet come unstuck.
func (t *targetIndex) givenUp(ups []int32, at int64) bool {
	return slices.ContainsFunc(ups, func(i int32) bool {
		up := &t.series[i]
		return up.status == ended && !up.has(stale) && up.last < at && t.collectorOf(up) == nil
	})
}

// recovery returns the end of the failure that some ups are in at a time, or else that time. For no ups, it
// is the end of any failure that begins then.
func (t *targetIndex) recovery(ups []int32, at int64) int64 {
	if ends, ok := t.began[at]; ok && ups == nil {
		return ends.last
	} else if ups == nil && t.foreign[at] != nil { // One that seemed to last through a hole may have begun again; see noteFailures.
		ups = slices.Collect(maps.Keys(t.failuresOf))
	}
	return t.recoveryBy(ups, at, at)
}

// recoveryBy also takes a failure of the ups that has begun by a later time.
func (t *targetIndex) recoveryBy(ups []int32, at, by int64) int64 {
	until := at
	for _, up := range ups {
		all := t.failuresOf[up]
		if n := sort.Search(len(all), func(n int) bool { return all[n].from > by }); n > 0 {
			until = max(until, all[n-1].to)
		}
	}
	return until
}

// recoveryAtNewAddress takes the time of a marker, or of the end of its failure. If the next that some ups show of their
// target is a failure out of turn, it returns the end of that, since no scrape has shown the series to be gone.
func (t *targetIndex) recoveryAtNewAddress(ups []int32, until int64) int64 {
	for _, up := range ups {
		all := t.failuresOf[up]
		n := sort.Search(len(all), func(n int) bool { return all[n].from > until })
		for ; n < len(all) && all[n].follows.at != 0 && all[n].follows.unscrapedFrom() <= until; n++ {
			until = max(until, all[n].to)
		}
	}
	return until
}

// holeEnd returns up to when some ups, or any if they are nil, are missing from a time on. It is batch.Never if they are not.
func (t *targetIndex) holeEnd(ups []int32, at int64) int64 {
	end := batch.Never
	if d := t.droppedFailures; d.From < at && at <= d.To {
		end = d.To
	}
	for _, all := range [...][]*Absence{t.absences, *t.noted} {
		for _, a := range all {
			if a.Cause != Failing && a.From < at && at <= a.To && a.To > end && t.isOf(a, ups) {
				end = a.To
			}
		}
	}
	return end
}

// unsureUntil is for the end of a failure. That of one with late zeros is only the time after the last of them,
// and its up may be missing from there on. It returns up to when, or less than that end if it is not.
func (t *targetIndex) unsureUntil(end int64) int64 {
	if t.unsure == nil {
		t.unsure = map[int64]int64{}
		for up, failures := range t.failuresOf {
			for _, f := range failures {
				t.unsure[f.to] = max(t.unsure[f.to], t.holeEnd([]int32{up}, f.to))
			}
		}
	}
	return t.unsure[end]
}

// stillFails reports whether the target of a series that has stopped without a marker is failing. A scraper gives
// none to a series that has the target's own timestamps, nor to one that it has never seen since it started.
func (t *targetIndex) stillFails(i int32) bool {
	s := &t.series[i]
	if len(t.openSince) == 0 || s.has(isUp) {
		return false
	}
	if own := t.of(i); own != nil {
		return t.recovery(own, batch.Forever-1) == batch.Forever
	}
	n, _ := slices.BinarySearch(t.openSince, s.last+1)
	// A collector that has come back without its folder no longer knows the series, however long it was away.
	return n < len(t.openSince) && (t.collectorOf(s) != nil || t.openSince[n] <= s.last+2*s.usual(firstInterval)+t.times.Overdue.Milliseconds())
}

// targets lists the first few ups that have not ended.
func (p *Producer) targets() []int32 {
	ups := []int32{}
	for i := range p.series {
		if s := &p.series[i]; s.has(isUp) && !s.has(stale) && s.status != ended && len(ups) < maxFailures {
			ups = append(ups, int32(i))
		}
	}
	return ups
}
