package publish

import (
	"cmp"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// Senders that do not scrape are nobody's rivals. If two write one series, all is published, and the time is named as a conflict.

// nameSameTime follows a value whose time another sender's has taken.
func (r *pushReader) nameSameTime(p push, isSameValue bool, interval int64) {
	until := p.t + widestGap(interval)
	if r.isOfTwoResources(p) { // If their next times differ, it takes a further turn to see them alternate.
		until += interval
	} else if isSameValue {
		return
	}
	r.source.Name(p.column, batch.Span{From: p.t - 1, To: until}, absence.Conflict)
}

// isOfTwoResources reports whether an OTLP point's time has another resource's. Then they are two things, even if their values are equal.
// A target_info only describes a resource, and those of two may well be the same.
func (r *pushReader) isOfTwoResources(p push) bool {
	if !r.source.Sender(p.lane).Exports || r.source.Metric(p.column) == batch.InfoName {
		return false
	}
	for other := range r.standings {
		if from := r.source.Sender(other); other != p.lane && from.Exports && from.Name == r.publisher(p.t) {
			return true
		}
	}
	return false
}

// nameConflict follows a value that is published. It names the time in which its sender and another have written the series
// by turns. Their values are of different things, so that neither a rate nor a sum over them means anything.
func (r *pushReader) nameConflict(p push, own Standing, interval int64) {
	for other, theirs := range r.standings {
		if other == p.lane || theirs.Stray {
			continue
		}
		// A few samples that are pushed into a scraped series are no conflict, unless more are to be expected.
		least := 2
		longer := max(interval, cmp.Or(theirs.Interval, guessedInterval))
		if r.meetsScraper() {
			if !own.Open || !theirs.Open || longer > longestTurn {
				continue
			}
			least = 3
			if own.AwaitsUp { // The scraper may have published that very scrape.
				least = 1
			}
		}
		behind := min(max(p.t-theirs.Last, 0), theirs.Delay+longer) // The other's samples for that time are on their way, and name nothing when they come.
		if changes := r.changesOfHands(p, other, 2*longer+behind); len(changes) >= least {
			r.source.Name(p.column, batch.Span{From: changes[0] - 1, To: changes[len(changes)-1] + widestGap(longer) + behind}, absence.Conflict)
		}
	}
}

// changesOfHands returns the times, within reach of a value, at which its series passes between its lane and another.
func (r *pushReader) changesOfHands(p push, other Lane, reach int64) (times []int64) {
	owners := r.Owners(p.column)
	previous := ""
	for _, s := range valuesOf(r.published(around(p.t, reach))) {
		sender := owners.At(s.T)
		if sender != r.name(p.lane) && sender != r.name(other) {
			continue
		}
		if previous != "" && sender != previous {
			times = append(times, s.T)
		}
		previous = sender
	}
	return times
}

// NameDoubles is for a lane whose first up has just shown that it scrapes. Its values until then were published as those of a pusher.
// Each that stands beside another scraper's value of the same scrape is a conflict.
func (s *Splice) NameDoubles(lane Lane) {
	name := s.name(lane)
	for i := range int32(len(s.columns)) {
		own := s.standingOf(lane, i)
		r := reader{Splice: s, column: i}
		for other, theirs := range r.standings {
			from := s.source.Sender(other)
			if own.Last == batch.Never || other == lane || !from.Scrapes {
				continue
			}
			interval := cmp.Or(theirs.Interval, guessedInterval)
			published := valuesOf(r.published(batch.Span{From: own.First - interval, To: own.Last + interval}))
			for n := 1; n < len(published); n++ {
				before, t := published[n-1].T, published[n].T
				mayGoOn := from.Live || !from.Collects // A collector that is silent has stopped.
				isOwed := theirs.Open && !theirs.Marker && mayGoOn
				followsTheirs := t < before+interval && r.publisher(t) == name && r.publisher(before) == from.Name
				if followsTheirs && (theirs.Last > t || isOwed) {
					s.source.Name(i, batch.Span{From: t - 1, To: t}, absence.Conflict)
				}
			}
		}
	}
}
