package format7

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/wire/batch"
)

// upWait is how long after its time a pushed sample may wait for an up, which would make its sender a scraper.
const upWait = 10_000

// longestTurn is the longest interval at which pushes into a scraped series are a second source of it.
const longestTurn = 5 * 60_000

// decidePushed publishes a value of a sender that does not scrape. No other sender's value stands for it.
func (r *round) decidePushed(q queued, sample Sample) (due int64) {
	interval := cmp.Or(r.intervalAt(q.lane, q.column, q.t), r.interval())
	reach := around(q.t, 2*interval)
	published := r.published(q.column, reach)
	stray := r.source.Standing(q.lane, q.column).Stray
	if there, taken := sampleAt(published, q.t); taken {
		if (!there.SameValue(sample) || r.isOfTwoResources(q)) && !stray {
			r.decideOn(q, Conflict, batch.Span{From: q.t - 1, To: q.t + widestGap(min(interval, r.interval()))})
		}
		return decided
	}
	if stray && r.repeatsScrape(q, published) {
		return decided
	}
	// It is acknowledged, so it may wait only while it keeps answers from covering its time.
	if due := min(q.arrived, q.t) + upWait; q.holds && r.meetsScraper(q.column) && r.mayWait(q, due) && r.awaitsUp(q, sample, interval) {
		return due
	}
	before, after := neighbours(published, q.t)
	r.publish(q, sample, min(after.T, reach.To+1))
	if q.marker {
		return decided
	}
	r.closeHoles(q, before, after, interval)
	if !stray {
		r.nameConflict(q, interval)
	}
	r.queueEndings(q.column, q.t)
	return decided
}

// awaitsUp reports whether a value that is pushed into a scraped series may be of its sender's first scrapes, or would fake a reset.
func (r *round) awaitsUp(q queued, sample Sample, interval int64) bool {
	if own := r.source.Standing(q.lane, q.column); own.Stray && own.First <= q.t && q.t < own.First+upWait {
		return true
	}
	return KindOf(r.source, q.column, sample) != model.MetricTypeGauge && !r.fits(q, sample, interval)
}

// isOfFirstScrape reports whether a sample has the time of its lane's first up, or has closely followed one that has.
// Then it is no stray, though it may have come before that.
func (r *round) isOfFirstScrape(q queued) bool {
	up := r.source.Standing(q.lane, r.targetOf(q.column))
	return !up.Stray && (up.First == q.t || up.First == r.source.Standing(q.lane, q.column).First && q.t < up.First+upWait)
}

// repeatsScrape reports whether a stray has the time of an up of its sender, and another scraper has published that turn.
func (r *round) repeatsScrape(q queued, published []Sample) bool {
	supplies := func(other track) bool {
		turn := within(published, around(q.t, r.source.Standing(other.lane, q.column).Interval/2))
		isTheirs := func(s Sample) bool { return isValue(s) && r.publisher(q.column, s.T) == r.name(other.lane) }
		return other.lane != q.lane && r.source.Sender(other.lane).Scrapes && slices.ContainsFunc(turn, isTheirs)
	}
	up := r.targetOf(q.column)
	if r.source.Metric(up) != "up" || !slices.ContainsFunc(r.columns[q.column].tracks, supplies) {
		return false
	}
	_, scraped := sampleAt(r.sent(q.lane, up, around(q.t, 1)), q.t)
	return scraped
}

// isOfTwoResources reports whether an OTLP point's time has another resource's. Then they are two things, even if their values are equal.
// A target_info only describes a resource, and those of two may well be the same.
func (r *round) isOfTwoResources(q queued) bool {
	publisher := r.publisher(q.column, q.t)
	isOther := func(t track) bool {
		return t.lane != q.lane && r.name(t.lane) == publisher && r.source.Sender(t.lane).Exports
	}
	return r.source.Sender(q.lane).Exports && r.source.Metric(q.column) != batch.InfoName && slices.ContainsFunc(r.columns[q.column].tracks, isOther)
}

func (r *round) meetsScraper(i int32) bool {
	for _, t := range r.columns[i].tracks {
		if r.source.Sender(t.lane).Scrapes {
			return true
		}
	}
	return false
}

// nameConflict follows a value that is published. It names the time in which its sender and one that is no rival have written the series
// by turns. Their values are of different things, so that neither a rate nor a sum over them means anything.
func (r *round) nameConflict(q queued, interval int64) {
	for _, other := range r.columns[q.column].tracks {
		if other.lane == q.lane || r.areRivals(q.lane, other.lane) || r.source.Standing(other.lane, q.column).Stray {
			continue
		}
		// A few samples that are pushed into a scraped series are no conflict, unless more are to be expected.
		own := r.source.Standing(q.lane, q.column)
		others := r.source.Standing(other.lane, q.column)
		least := 2
		longer := max(interval, cmp.Or(others.Interval, guessedInterval))
		if r.meetsScraper(q.column) {
			if !own.Open || !others.Open || longer > longestTurn {
				continue
			}
			least = 3
			if own.AwaitsUp { // The scraper may have published that very scrape.
				least = 1
			}
		}
		if changes := r.changesOfHands(q, other.lane, 2*longer); len(changes) >= least {
			r.decideOn(q, Conflict, batch.Span{From: changes[0] - 1, To: changes[len(changes)-1] + widestGap(longer)})
		}
	}
}

// changesOfHands returns the times, within reach of a value, at which its series passes between its lane and another.
func (r *round) changesOfHands(q queued, other Lane, reach int64) (times []int64) {
	owners := r.Owners(q.column)
	previous := ""
	for _, s := range valuesOf(r.published(q.column, around(q.t, reach))) {
		sender := owners.At(s.T)
		if sender != r.name(q.lane) && sender != r.name(other) {
			continue
		}
		if previous != "" && sender != previous {
			times = append(times, s.T)
		}
		previous = sender
	}
	return times
}

// Doubles is for a lane whose first up has just shown that it scrapes. Its values until then were published as those of a pusher.
// It returns a Conflict for each that stands beside another scraper's value of the same scrape.
func (s *Splice) Doubles(lane Lane) (out []Decision) {
	name := s.source.Sender(lane).Name
	for i, own := range s.standings(lane) {
		for _, other := range s.columns[i].tracks {
			theirs := s.source.Standing(other.lane, i)
			if other.lane == lane || !s.source.Sender(other.lane).Scrapes {
				continue
			}
			interval := cmp.Or(theirs.Interval, guessedInterval)
			published := valuesOf(s.source.Read(i, "", batch.Span{From: own.First - interval, To: own.Last + interval}))
			owners := s.Owners(i)
			for n := 1; n < len(published); n++ {
				before, t := published[n-1].T, published[n].T
				goesOn := theirs.Last > t || theirs.Open && !theirs.Marker && !s.source.Sender(other.lane).Gone
				if goesOn && t < before+interval && owners.At(t) == name && owners.At(before) == s.source.Sender(other.lane).Name {
					out = append(out, Decision{Action: Conflict, Column: i, Lane: lane, Span: batch.Span{From: t - 1, To: t}})
				}
			}
		}
	}
	return out
}
