package publish

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A dated series without an up that tells turns has no owner. Nor need its senders read the same samples: they may federate
// different servers of a pair, or one server at different times. So the sender whose value was published last goes on, and
// another's value is published only in a step that has none.

// decideTurnless publishes such a value or passes it over, or returns when to look at it again.
func (r *pushReader) decideTurnless(p push, sample Sample, own Standing) (due int64) {
	interval := r.interval(own)
	if _, taken := sampleAt(r.published(around(p.t, 0)), p.t); taken || r.givesWay(p.lane, sample) || r.isRefilled(p.lane, sample) {
		return done
	}
	sent := valuesOf(r.sentBy(r.name(p.lane), around(p.t, longestTurn)))
	step := max(interval, shortestGapNear(sent, p.t))
	near := r.published(around(p.t, 2*step))
	before, after := neighbours(near, p.t)
	isOthers := func(s Sample) bool { // A sample that both have sent is one source's, as is the lane's next.
		_, isShared := sampleAt(sent, s.T)
		return s.isValue() && !isShared && r.isRivals(p.lane, s.T)
	}
	isUp, fails := roleOf(r.source.Metric(p.column)) == up, r.isDatedFailure(p.column, sample)
	findsUp := isUp && !fails
	sawDown := func(t int64) bool {
		return slices.ContainsFunc(within(sent, around(t, step)), func(s Sample) bool { return s.F == 0 })
	}
	supplies := func(s Sample, within int64) bool {
		isOverruled := findsUp && s.F == 0 && !sawDown(s.T)
		return isOthers(s) && !isOverruled && max(s.T-p.t, p.t-s.T) < within
	}
	// The two add up to more than a step, so that senders which are half a step apart do not both find room.
	if supplies(before, step*3/5) || supplies(after, step/2) {
		return done
	}
	othersDue := p.arrived + interval + TurnWait // The other's next may take its place.
	if fails {                                   // A target is down only if no sender finds it up.
		isUpWithin := func(reach int64) bool {
			return slices.ContainsFunc(r.published(around(p.t, reach)), func(s Sample) bool { return s.F != 0 && isOthers(s) })
		}
		if isUpWithin(step) {
			return done
		} else if othersDue > r.now() && isUpWithin(2*step+TurnWait) {
			return othersDue
		}
	}
	if meetsOther := isOthers(before) || isOthers(after); !meetsOther || isUp || r.fits(p.lane, sample, step) {
		r.put(p.lane, sample, min(after.T, p.t+2*step+1))
		return done
	}
	if othersDue > r.now() && after.T == batch.Forever {
		return othersDue
	}
	if after.T == batch.Forever || before.T < after.T-widestGap(step) {
		r.source.Name(p.column, batch.Span{From: p.t - 1, To: min(p.t+step, after.T-1)}, absence.Plain)
	}
	return done
}

// isBehindMarker reports whether another lane is a collector's that has such a series, and no sample of it after a stale marker.
func (r *pushReader) isBehindMarker(p push, other Lane, theirs Standing) bool {
	isTurnless := theirs.Dated && r.targetOf(p.column) == nil && r.goesBy(format.FederatedSeries)
	isOtherCollector := other != p.lane && r.source.Sender(other).Collects
	return isTurnless && isOtherCollector && theirs.Last <= p.t
}

// awaitsFederation returns until when a stale marker waits for such a collector's next scrape. That may end the series without a marker of its own.
func (r *pushReader) awaitsFederation(p push) (due int64) {
	for other, theirs := range r.standings {
		if theirs.isAwaited() && r.isBehindMarker(p, other, theirs) {
			return p.arrived + longestTurn
		}
	}
	return done
}

// failsAlike reports whether such a collector lacks the series as well, and the marker is the word of the host's own scraper. If the host
// is then removed, no further marker comes. A collector that only fails to federate may yet bring a sample from before its marker.
func (r *pushReader) failsAlike(p push, other Lane, theirs Standing) bool {
	if !theirs.Lacking || !r.isBehindMarker(p, other, theirs) {
		return false
	}
	up := r.source.Target(p.column)
	return !r.source.Sender(p.lane).Collects || (up != p.column && Spans(r.source.Failures(p.lane, up)).Has(p.t))
}

// endsWithMarker reports whether a lane has ended the series with a stale marker. It judges a dated one by its scrapes, and so its
// standing does not say.
func (r *pushReader) endsWithMarker(lane Lane, standing Standing) bool {
	hasEndedByNote := standing.Dated && !standing.goesOn() && r.goesBy(format.FederatedSeries)
	if standing.Marker || !hasEndedByNote {
		return standing.Marker
	}
	last, sent := sampleAt(r.sentBy(r.name(lane), around(standing.Last, 0)), standing.Last)
	return sent && last.IsMarker()
}

// isDatedFailure reports whether a sample of a dated series is an up of 0.
func (s *Splice) isDatedFailure(i int32, sample Sample) bool {
	return sample.F == 0 && sample.H == nil && s.goesBy(format.FederatedSeries) && roleOf(s.source.Metric(i)) == up
}

// shortestGapNear is that between the few samples around a time, or 0.
func shortestGapNear(samples []Sample, t int64) (gap int64) {
	place := slices.IndexFunc(samples, func(s Sample) bool { return s.T >= t })
	for n := max(place-1, 1); n <= place+1 && n < len(samples); n++ {
		gap = shorter(gap, samples[n].T-samples[n-1].T)
	}
	return gap
}
