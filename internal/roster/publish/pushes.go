package publish

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// Some samples are of no turn, and are decided one by one. Those of a sender that does not scrape are all published, since no other
// sender's stand for them, and two sources that write a series by turns are named as a conflict. A scraper's samples for a
// time that is nobody's, or that has been deleted, are published where there is room.

const (
	// upWait is how long after its time a pushed sample may wait for an up, which would make its sender a scraper.
	upWait = 10_000
	// longestTurn is the longest interval at which pushes into a scraped series are a second source of it.
	longestTurn = 5 * 60_000
)

// A push is such a sample, in its lane's hidden series.
type push struct {
	t, arrived int64
	column     int32
	lane       Lane
	ends       bool // it is no sample, but an ending without a stale marker
	hearsay    bool // that ending rests on another sender's marker
	fills      bool // it is published if there is room, whoever has its turn
}

func (s *Splice) push(p push) { s.pushes = append(s.pushes, p) }

// IsUrgent reports whether Settle has something to do, though no lane has been reviewed.
func (s *Splice) IsUrgent() bool { return s.due <= s.now() || s.changed || len(s.pushes) > 0 }

// offerPushed lets a sample go straight if it only carries on what its sender has published. Another sender may overrule bad news.
func (o *Offering) offerPushed(at int64, isBadNews bool) (straight bool) {
	isSentByOther := func(other Lane) bool {
		return other != o.lane && o.standingOf(other, o.column).Last != batch.Never
	}
	followsOwn := o.columns[o.column].tail == o.lane && at > o.newest(o.column)
	carriesOn := followsOwn && !isBadNews && o.targetOf(o.column) == nil
	if (carriesOn || !slices.ContainsFunc(o.source.Lanes(), isSentByOther)) && o.takes(at) {
		return true
	}
	o.push(push{t: at, arrived: o.now(), column: o.column, lane: o.lane})
	return false
}

func (s *Splice) settleDoubts() {
	all := claims{source: s.source}
	s.doubted = slices.DeleteFunc(s.doubted, func(e push) bool {
		if e.fills {
			return s.settleLeftOut(e)
		} else if !e.ends {
			return s.settleFall(e)
		}
		t := s.targetOf(e.column)
		m := t.term(t.placeOf(e.t))
		isTaken := m.lane != e.lane || (m.closed && e.t > m.last)
		return isTaken || s.settleDoubted(t, e, &all)
	})
}

// SettleEndings is the part of Settle that cannot be put off, since it concerns samples that no lane's seal stands for.
func (s *Splice) SettleEndings() {
	s.endings = slices.DeleteFunc(s.endings, func(e push) bool {
		t := s.targetOf(e.column)
		if t.contender(e.lane) == nil {
			s.push(e)
			return true
		}
		place := t.placeOf(e.t)
		m := t.term(place)
		_, waits := t.firstWaiting(e.lane, batch.Span{From: m.last, To: e.t})
		isInTerm := e.t <= m.last || !m.closed || place == len(t.terms)-1 // A closed tail is the next owner's turn.
		isOwn := m.lane == e.lane && isInTerm && !waits
		if e.hearsay && e.t > m.last && len(t.contenders) > 1 { // That sender may yet get the time, and then ends it.
			isOwn = t.term(place+1).lane == e.lane
			if isOwn {
				e.t = t.term(place + 1).first
			}
		}
		if isOwn && e.hearsay && s.hasSteppedOver(t, e) {
			return true
		} else if isOwn || (m.lane == nobody && e.t <= m.last) {
			s.push(e)
			return true
		}
		mayBeOwn := waits || e.t > t.lastTerm().last
		return !mayBeOwn || s.now() > e.arrived+apart
	})
	s.settlePushes()
}

// hasSteppedOver reports whether a lane has since sent its own scrapes on both sides of an ending that it took from a rival.
func (s *Splice) hasSteppedOver(t *target, e push) bool {
	step := widestGap(t.intervalOf(e.lane))
	if !s.goesBy(format.BacklogsBesideFailures) || s.standingOf(e.lane, e.column).Last <= e.t {
		return false
	}
	before, after := neighbours(s.Sent(e.lane, e.column, around(e.t, step)), e.t)
	return before.isValue() && after.T <= before.T+step
}

// settleDoubted is for a series whose published value lingers in a term, while the owner lacks it or has yet to speak of it.
// It ends once no sender is left that may fill that time. It reports whether the doubt is over.
func (s *Splice) settleDoubted(t *target, e push, all *claims) (over bool) {
	owner, own := all.of(e.lane), s.standingOf(e.lane, e.column)
	expired := s.now() > e.arrived+apart
	switch lacks := owner.Lacks(e.column).Has(e.t); {
	case own.Marker && own.isAwaited(): // Its up has yet to say what it means.
		return expired
	case !lacks && owner.Lives(e.column).Has(e.t):
		return s.source.Stored(e.column).To >= e.t || expired
	case lacks && own.Last != batch.Never && !own.Marker: // It is named until it is back, or its lane gives it up.
		until := owner.Lacks(e.column).Within(batch.Span{From: e.t - 1, To: batch.Forever})[0].To
		if (own.Lacking && own.Last <= e.t) || until >= absence.Unbounded {
			return expired
		} else if e.t = until + 1; owner.Lives(e.column).Has(e.t) {
			return true
		}
	case !lacks && own.Marker && own.Last == e.t: // Its lane has found the marker to be no failure's.
	case s.columns[e.column].role == exposed && s.mayGoOn(t, e.lane, e.column, e.t): // It ends only by a scrape that has succeeded.
		view := all.viewOf(s, t, e.lane)
		if view.at(e.t) == removal {
			break
		}
		reached := view.reached.Within(batch.Span{From: e.t - 1, To: t.spanOf(t.placeOf(e.t)).To})
		if reached == nil || reached[0].From >= t.term(t.placeOf(e.t)).last {
			return expired
		} else if owner.Cover(e.column).Has(reached[0].From + 1) {
			return true
		}
		e.t = max(e.t, reached[0].From) // It is just before that scrape, whose late piece would otherwise have to delete it, and so end every cut.
	case lacks && s.goesBy(format.BacklogsBesideFailures) && s.wentOn(t, e, all): // A rival's backlog has the turn of this failure.
		if t.mayFill(e.lane, around(e.t, t.intervalOf(e.lane))) {
			return expired
		} else if until := owner.Lacks(e.column).Within(batch.Span{From: e.t - 1, To: batch.Forever})[0].To; until < absence.Unbounded && owner.Cover(e.column).Has(until+1) {
			return true
		}
	}
	s.push(e)
	return true
}

// mayGoOn reports whether a rival has not let go of a series by a turn. The owner's failure then puts no stale marker in the way of its backlog.
func (s *Splice) mayGoOn(t *target, owner Lane, i int32, at int64) bool {
	return slices.ContainsFunc(t.contenders, func(rival contender) bool {
		theirs := s.standingOf(rival.lane, i)
		mayHaveBegun := theirs.Last == batch.Never && s.goesBy(format.BacklogsBesideFailures) && s.hasTarget(&rival) // while that one was cut off
		isBehind := (theirs.goesOn() || mayHaveBegun) && rival.newest < at-rival.interval/2
		hasIt := (theirs.Open && !theirs.Marker) || isBehind
		isLiveRival := rival.lane != owner && !s.source.Sender(rival.lane).Imports
		return isLiveRival && hasIt && !s.hasPassed(t, rival, theirs, at)
	})
}

// hasPassed reports whether a rival can no longer bring a series' sample for a time. Each series comes in order.
func (s *Splice) hasPassed(t *target, rival contender, series Standing, at int64) bool {
	if _, waits := t.firstWaiting(rival.lane, around(at, rival.interval)); waits || !s.goesBy(format.MarkersKeepCleanAnswers) {
		return false
	}
	next := at + rival.interval
	beganLater := series.Last != batch.Never && series.First > next
	return beganLater || (rival.interval != 0 && series.Last > next)
}

// wentOn reports whether a rival has had a series at the time of an ending, whatever has become of it since.
func (s *Splice) wentOn(t *target, e push, all *claims) bool {
	return slices.ContainsFunc(t.contenders, func(rival contender) bool {
		return rival.lane != e.lane && !s.source.Sender(rival.lane).Imports && all.of(rival.lane).Cover(e.column).Has(e.t)
	})
}

// mayFill reports whether any rival of a lane has a turn in a span that is not decided yet.
func (t *target) mayFill(owner Lane, span batch.Span) bool {
	return slices.ContainsFunc(t.contenders, func(rival contender) bool {
		_, waits := t.firstWaiting(rival.lane, span)
		return waits && rival.lane != owner
	})
}

func (s *Splice) doubtEnding(lane Lane, i int32, t int64) {
	s.doubted = append(s.doubted, push{t: t, arrived: s.now(), column: i, lane: lane, ends: true})
	s.changed = true
}

func (s *Splice) settlePushes() {
	all := s.pushes
	s.pushes = nil
	slices.SortStableFunc(all, func(a, b push) int { return cmp.Or(cmp.Compare(a.column, b.column), cmp.Compare(a.t, b.t)) })
	all = s.settleHistory(all)
	var points []Point
	r := pushReader{claims: claims{source: s.source}}
	for n, p := range all {
		if n == 0 || p.column != all[n-1].column {
			r.reader = reader{Splice: s, column: p.column, ahead: readAhead}
		}
		if due := r.decide(p); due > s.now() {
			s.push(p)
			s.due = min(s.due, due)
		}
		for k := 0; (n+1 == len(all) || all[n+1].column != p.column) && k < len(r.added); k++ {
			points = append(points, Point{p.column, r.added[k]})
		}
	}
	isInTurns := func(p Point) bool { return s.targetOf(p.Column) != nil && (p.IsMarker() || s.isVacated(p.Column, p.T)) }
	if points != nil {
		s.source.Publish(points)
		s.changed = s.changed || slices.ContainsFunc(points, isInTurns) // The audit must see it.
	}
}

// A pushReader decides the pushes of one series.
type pushReader struct {
	reader
	claims  claims
	leaders map[*target]map[string]turn // see resumed.go
}

func (r *pushReader) decide(p push) (due int64) {
	if p.ends {
		return r.decideEnding(p)
	}
	sample, sent := sampleAt(r.read(r.name(p.lane), around(p.t, 0)), p.t)
	own := r.standingOf(p.lane, p.column)
	scraped := r.scrapes(p.lane) && (!own.Stray || r.isOfFirstScrape(p))
	awaitsRejoin := r.byMetric && r.goesBy(format.WholeResumedScrapes)
	if isOfTurn := scraped && !own.Dated && sent; isOfTurn && awaitsRejoin && sample.isValue() { // Its metric alone cannot tell who has its turn; see Rejoin.
		return batch.Forever
	}
	if t := r.targetOf(p.column); t != nil && sample.isValue() && r.resumesBeside(t, p.lane, p.t, r.columns[p.column].tail) {
		p.fills = true
	}
	if mayBeOfTurn := scraped && !own.Dated && !p.fills; mayBeOfTurn && sent {
		t, c := r.enter(p.lane, p.column)
		if m := t.term(t.placeOf(p.t)); !r.isVacated(p.column, p.t) && (m.lane != nobody || p.t > m.last) { // Its sender has since turned out to scrape.
			r.hear(c, p.column, p.t, sample.IsMarker())
			t.await(turn{t: p.t, arrived: p.arrived, lane: p.lane})
			return done
		}
	}
	switch {
	case !sent: // It has been deleted.
	case sample.IsMarker() && !own.Stray:
		if due := r.awaitsFederation(p); due > r.now() {
			return due
		}
		r.decideMarker(p, sample, p.lane)
	case scraped && own.Dated && r.targetOf(p.column) != nil:
		r.decideDated(p, sample)
	case scraped && own.Dated && r.goesBy(format.FederatedSeries):
		return r.decideTurnless(p, sample, own)
	case scraped && (r.givesWay(p.lane, sample) || r.isRefilled(p.lane, sample)):
	case scraped && r.isCompletedByRival(p, sample):
	case scraped:
		r.decideScraped(p, sample, own)
	default:
		return r.decidePushed(p, sample, own)
	}
	return done
}

// decideEnding publishes a stale marker that no sender has sent. At the time of a scrape that would be in the way of a late piece.
// So it goes just before if that time is named, and otherwise waits for such a piece.
func (r *pushReader) decideEnding(p push) (due int64) {
	t, at := r.targetOf(p.column), r.markerTime(p.column, p.lane, p.t, &r.claims)
	c, from := t.contender(p.lane), r.source.Sender(p.lane)
	if isOfScrape := c != nil && (at == c.phase || at < c.phase && len(r.Sent(p.lane, c.witness, around(at, 0))) > 0); isOfScrape && !from.Collects {
		if m := t.term(t.placeOf(at)); m.closed && at > m.last && m != t.lastTerm() { // A rival's scrape has since taken that one's place.
			return done
		}
		before := t.term(t.placeOf(at - 1))
		followsHole := before.isNamedAt(at-1) || r.hasUp(c) && Spans(r.source.Failures(p.lane, c.witness)).Has(at-1)
		if followsHole && r.isFreeAt(p.column, at-1) {
			at--
		} else if due := at + r.witnessOf(c).Delay + TurnWait; due > r.now() {
			return due
		}
	}
	r.decideMarker(p, markerAt(at), nobody)
	return done
}

// interval is the lane's, or else the shortest that any has shown, or else a guess.
func (r *pushReader) interval(own Standing) (shortest int64) {
	for _, standing := range r.standings {
		shortest = shorter(shortest, standing.Interval)
	}
	return cmp.Or(own.Interval, shortest, r.targetOf(r.column).intervalOf(nobody), guessedInterval)
}

// decideMarker ends a series for the lane that has the turn, or once no lane has it any longer.
func (r *pushReader) decideMarker(p push, marker Sample, author Lane) {
	t := r.targetOf(p.column)
	hasTurn := t != nil && t.term(t.placeOf(p.t)).lane == p.lane
	if hasTurn && r.isVouchedByRival(p) {
		return
	}
	for other, standing := range r.standings {
		isOverruled := hasTurn && t.contender(other) != nil
		hasNoSay := isOverruled || r.failsAlike(p, other, standing)
		if other == p.lane || standing.Stray || hasNoSay {
			continue
		} else if standing.Last > marker.T && !r.Contends(other, p.column) && r.endsWithMarker(other, standing) { // That one's marker has waited for this lane.
			marker, author = markerAt(standing.Last), nobody
		} else if r.claims.of(other).Lives(p.column).Has(p.t) && (standing.goesOn() || standing.Last > p.t) {
			return
		}
	}
	near := r.published(around(marker.T, apart))
	before, after := neighbours(near, marker.T)
	hasOlderValue := before.T == batch.Never && r.source.Stored(p.column).From < marker.T
	if _, taken := sampleAt(near, marker.T); !taken && (before.isValue() || hasOlderValue) {
		r.put(author, marker, min(after.T, marker.T+apart+1))
	}
}

// decideScraped publishes a scraper's value if there is room for it.
func (r *pushReader) decideScraped(p push, sample Sample, own Standing) {
	interval := r.interval(own)
	near := r.published(around(p.t, 2*interval))
	_, taken := sampleAt(near, p.t)
	if taken || (!own.Dated && !r.hasRoom(p.lane, p.t, shorter(interval, r.interval(Standing{})))) {
		return
	} else if !own.Dated && r.isBesideResumed(p, near, interval) {
		return
	} else if !own.Dated && r.isLateForSettled(p) && r.keepsOutOfSettled(p, near, interval) {
		return
	}
	_, after := neighbours(near, p.t)
	if own.Dated || (r.fits(p.lane, sample, interval) && !r.isOfOtherView(p, interval) && !r.wouldLinger(p, after, interval)) {
		r.put(p.lane, sample, min(after.T, p.t+2*interval+1))
		r.noteLeader(p)
	} else {
		r.source.Name(p.column, batch.Span{From: p.t - 1, To: p.t + interval}, absence.Plain)
	}
}

// wouldLinger reports whether nothing would follow a value in a rival's term, since that one has ended the series, and its marker is deleted.
func (r *pushReader) wouldLinger(p push, after Sample, interval int64) bool {
	t := r.targetOf(p.column)
	if t == nil || after.T != batch.Forever {
		return false
	}
	m := t.term(t.placeOf(p.t))
	return m.lane != nobody && m.lane != p.lane && p.t < m.last && !r.claims.of(m.lane).Lives(p.column).Has(p.t+2*interval)
}

// isOfOtherView reports whether a rival has had a value's target around its time, but not its series. It may have that under other labels.
func (r *pushReader) isOfOtherView(p push, interval int64) bool {
	t := r.targetOf(p.column)
	return t != nil && slices.ContainsFunc(t.contenders, func(rival contender) bool {
		claim := r.claims.of(rival.lane)
		has := func(i int32) bool { return claim.Cover(i).Has(p.t) && claim.Cover(i).Has(p.t+interval) }
		reach := interval
		if t.term(t.placeOf(p.t)).lane == rival.lane {
			reach = 0
		}
		lacksOnlyIt := rival.lane != p.lane && claim.Lives(p.column).Within(around(p.t, reach)) == nil && slices.ContainsFunc(t.ups, has)
		return lacksOnlyIt && !r.hasFailedNear(rival.lane, p, interval)
	})
}

// decidePushed publishes a value of a sender that does not scrape.
func (r *pushReader) decidePushed(p push, sample Sample, own Standing) (due int64) {
	interval := r.interval(own)
	near := r.published(around(p.t, 2*interval))
	if there, taken := sampleAt(near, p.t); taken && !(there.IsMarker() && r.publisher(p.t) == "") {
		if !own.Stray {
			r.nameSameTime(p, there.SameValue(sample), min(interval, r.interval(Standing{})))
		}
		return done
	}
	if (own.Stray && r.repeatsScrape(p, near)) || r.givesWay(p.lane, sample) {
		return done
	}
	// It is acknowledged, so it may wait only while it keeps answers from covering its time.
	mayBeScraped := sample.isValue() && r.meetsScraper()
	if due := min(p.arrived, p.t) + upWait; due > r.now() && mayBeScraped && r.awaitsUp(p, sample, own, interval) {
		return due
	}
	_, after := neighbours(near, p.t)
	r.put(p.lane, sample, min(after.T, p.t+2*interval+1))
	if !own.Stray {
		r.nameConflict(p, own, interval)
	}
	return done
}

// awaitsUp reports whether a value that is pushed into a scraped series may be of its sender's first scrapes, or would fake a reset.
func (r *pushReader) awaitsUp(p push, sample Sample, own Standing, interval int64) bool {
	if own.Stray && own.First <= p.t && p.t < own.First+upWait {
		return true
	}
	return KindOf(r.source, p.column, sample) != model.MetricTypeGauge && !r.fits(p.lane, sample, interval)
}

// isOfFirstScrape reports whether a sample has the time of its lane's first up, or has closely followed one that has.
// Then it is no stray, though it may have come before that.
func (r *pushReader) isOfFirstScrape(p push) bool {
	up := r.standingOf(p.lane, r.source.Target(p.column))
	closelyFollows := up.First == r.standingOf(p.lane, p.column).First && p.t < up.First+upWait
	return !up.Stray && (up.First == p.t || closelyFollows)
}

// repeatsScrape reports whether a stray has the time of an up of its sender, and another scraper has published that turn.
func (r *pushReader) repeatsScrape(p push, near []Sample) bool {
	up := r.source.Target(p.column)
	if r.source.Metric(up) != "up" {
		return false
	}
	for other, theirs := range r.standings {
		isTheirs := func(s Sample) bool { return s.isValue() && r.publisher(s.T) == r.name(other) }
		if other != p.lane && r.source.Sender(other).Scrapes && slices.ContainsFunc(within(near, around(p.t, theirs.Interval/2)), isTheirs) {
			return len(r.Sent(p.lane, up, around(p.t, 0))) > 0
		}
	}
	return false
}

func (r *pushReader) meetsScraper() bool { return r.targetOf(r.column) != nil }
