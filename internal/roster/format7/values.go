package format7

import (
	"cmp"
	"slices"

	"vouch/internal/wire/batch"
)

// slowerLeader is by how much a leader's usual delay may exceed another lane's before that one takes over.
const slowerLeader = 15_000

// decideScraped publishes a scraper's value if its scrape is not published, its leader has had its chance,
// the metric's series stay one sender's view, and no reset is faked.
func (r *round) decideScraped(q queued, sample Sample) (due int64) {
	if r.isCounted(q) {
		return r.decideDated(q, sample)
	}
	interval := r.sharedInterval(q)
	// Whether it is the scrape of a published sample may show only with its lane's next.
	unsure := r.isNearRival(q) && !isSure(interval, r.source.Standing(q.lane, q.column).Interval)
	if due := q.arrived + cmp.Or(2*interval, longestFirstGap); unsure && !r.isOwnerGone(q.column) && r.mayWait(q, due) {
		return due
	}
	raised, sure := r.raisedInterval(q, interval)
	if due := q.arrived + raised + turnWait; raised != 0 && !sure && r.mayWait(q, due) {
		return due
	} else if sure {
		interval = raised
	}
	interval = cmp.Or(interval, guessedInterval)
	reach := around(q.t, 2*interval)
	published := r.publishedBeside(q, reach)
	if r.isSupplied(q, published, interval) {
		r.nameHoles(q, interval, wasSupplied)
		return decided
	}
	if due := r.leaderDue(q.wait, q.column, interval); r.mayWait(q, due) {
		return due
	}
	before, after := neighbours(published, q.t)
	if lacks, due := r.lacksView(q, interval); lacks && r.mayWait(q, due) {
		return due
	} else if lacks {
		// A lane's first value of a series is let pass until its next, since one of a healthy pair is always the first to see a change.
		respelled := r.isRespelled(q, around(q.t, interval/2))
		if _, continued := r.previousValue(q, interval); continued && !respelled || r.isShown(q.column, q.t) {
			r.nameHoles(q, interval, wasWithheld)
		} else if open, was := r.open[q.column]; was && respelled && q.t > open.From {
			delete(r.open, q.column)
			r.decideOn(q, LeaveOpen, open)
			r.decideOn(q, Withhold, open)
		}
		if !before.IsMarker() && r.isShown(q.column, q.t) {
			r.queueRivalsTurn(q, interval)
		}
		return decided
	}
	if !r.fits(q, sample, interval) {
		r.nameHoles(q, interval, wasWithheld)
		return decided
	}
	r.publish(q, sample, min(after.T, reach.To+1))
	r.closeHoles(q, before, after, interval)
	r.nameHoles(q, interval, wasPublished)
	r.nameConflict(q, interval)
	r.nameSplit(q, published, interval)
	if !isValue(before) || r.publisher(q.column, before.T) != r.name(q.lane) {
		r.sweep(q.lane, q.t)
	}
	if after.T-q.t > widestGap(interval) {
		r.queueEndings(q.column, q.t)
		r.queueRivalsTurn(q, interval)
	}
	return decided
}

// isNearRival reports whether a value's series is published, and a rival has had it lately.
func (r *round) isNearRival(q queued) bool {
	c := &r.columns[q.column]
	isNear := func(t track) bool { return r.areRivals(q.lane, t.lane) && t.last > q.t-apart }
	return c.last != batch.Never && slices.ContainsFunc(c.tracks, isNear)
}

func (s *Splice) isOwnerGone(i int32) bool {
	owner := s.columns[i].owner
	return owner != nobody && s.source.Sender(owner).Gone
}

// sharedInterval is the shortest of a lane's and those of its rivals that have the series at about its time. So the
// quickest lane ends up leading, and no other finds room between its samples. It is 0 if none is known.
func (r *round) sharedInterval(q queued) int64 {
	interval := r.intervalAt(q.lane, q.column, q.t)
	for _, other := range r.columns[q.column].tracks {
		if !r.areRivals(q.lane, other.lane) || other.first > q.t+apart || other.last < q.t-apart {
			continue
		}
		if rivals := r.intervalAt(other.lane, q.column, q.t); interval == 0 || other.last > q.t-2*max(interval, rivals) {
			interval = shorter(interval, rivals)
		}
	}
	return r.orPresumed(interval, q.column)
}

// raisedInterval returns the gap before a value if it is long, and each rival has had one like it. Then the interval has been raised for
// all, and no scrape is missing. Each lane by itself would take longer to believe that. Otherwise it returns 0. Unless it is sure, the next samples will tell.
func (r *round) raisedInterval(q queued, interval int64) (_ int64, sure bool) {
	slowing := func(t track) bool { return r.source.Standing(t.lane, q.column).Slowing }
	if interval == 0 || !r.isNearRival(q) || !slices.ContainsFunc(r.columns[q.column].tracks, slowing) {
		return 0, false
	}
	own := gapsAround(r.sent(q.lane, q.column, around(q.t, apart)), q.t)
	alike := func(gap int64) bool { return max(gap-own[1], own[1]-gap) <= own[1]/20 }
	if own[1] < interval*5/4 {
		return 0, false
	}
	confirmed := alike(own[0]) || alike(own[2])
	for _, other := range r.columns[q.column].tracks {
		if !r.areRivals(q.lane, other.lane) || other.last < q.t-2*own[1] {
			continue
		}
		rivals := gapsAround(r.sent(other.lane, q.column, around(q.t, apart)), q.t)
		if !alike(rivals[1]) && !alike(rivals[2]) {
			return 0, false
		}
		confirmed = confirmed || alike(rivals[1]) && (alike(rivals[0]) || alike(rivals[2]))
	}
	mayBeLoss := (own[1]+interval/10)%interval <= interval/5 // All may have lost the same scrapes.
	if mayBeLoss && !confirmed && own[2] != 0 {
		return 0, false
	}
	return own[1], confirmed || !mayBeLoss
}

// gapsAround returns the last two gaps up to a time, and the next. Each is 0 if it is not known.
func gapsAround(samples []Sample, t int64) (gaps [3]int64) {
	samples = valuesOf(samples)
	next, _ := placeOf(samples, t+1)
	for n := range gaps {
		if end := next - 2 + n; 1 <= end && end < len(samples) {
			gaps[n] = samples[end].T - samples[end-1].T
		}
	}
	return gaps
}

// isSupplied reports whether a rival has published a value's scrape, or its time is taken.
func (r *round) isSupplied(q queued, published []Sample, interval int64) bool {
	if _, taken := sampleAt(published, q.t); taken {
		return true
	}
	rivals := func(s Sample) bool {
		if !isValue(s) || !r.isRivals(q.lane, q.column, s.T) {
			return false
		}
		// If the lane has that very time too, it is another scrape, as when a Prometheus both pushes and is imported.
		_, other := sampleAt(r.stored(q.column, r.name(q.lane), around(s.T, 1)), s.T)
		return !other
	}
	before, after := neighbours(valuesOf(published), q.t)
	noRoom := isValue(before) && after.T < before.T+interval*3/2
	tooLate := after.T < q.t+leastGapBefore(interval) || !isValue(before) && after.T < q.t+leastGap(interval)
	tooEarly := q.t < before.T+leastGap(interval)
	return (noRoom || tooEarly) && rivals(before) || (noRoom || tooLate) && rivals(after)
}

// leaderDue is until when the leader of a column's group may yet supply a waiting value's scrape.
func (s *Splice) leaderDue(w wait, i int32, interval int64) int64 {
	c := &s.columns[i]
	leader := s.leaderOver(c.group, w.lane)
	if leader == nil || s.source.Sender(leader.lane).Gone {
		return decided
	}
	standing := s.source.Standing(leader.lane, i)
	ownDelay := max(0, w.arrived-w.t)
	switch {
	case standing.Count.counted() && c.owner == w.lane:
		return decided
	case standing.Count.counted():
		return standing.countedDue(w.t)
	case standing.Last > w.t-leastGap(interval): // It has spoken for that scrape.
		return decided
	case interval == 0:
		return w.arrived + turnWait
	case standing.Open && !standing.Marker:
		due := turnFor(w.t, standing.Last, interval) + min(standing.Delay, ownDelay+slowerLeader) + turnWait
		return max(due, s.lateDue(w, i, leader.lane))
	case leader.last > w.t-2*interval: // The series may be new, and in its next scrape or another piece of its last.
		return max(w.t, turnFor(w.t, min(leader.last, w.t), interval)) + min(ownDelay, slowerLeader) + turnWait
	}
	return decided
}

// lacksView reports whether a rival has published, for the same scrape, a series of the metric that a lane does not have.
// Then the two differ in their labels or their targets, and showing both would be neither's answer. The series may come by due.
func (r *round) lacksView(q queued, interval int64) (lacks bool, due int64) {
	scrape := around(q.t, interval/2)
	if r.rivalTurns(r.group, q.lane).To <= scrape.From {
		return false, decided
	}
	common := r.isCommon(q, scrape.From)
	question, usual := r.viewQuestionOf(q, scrape, common)
	if usual && r.agreed[question] {
		return false, decided
	}
	defer func() { r.noteAgreed(question, usual && !lacks) }()
	for i := range r.competing(q, q.lane) {
		if common && r.carriesOn(q.lane, i, q.t) && r.coexist(q.column, i) { // A quick way to the usual case, which reads no samples.
			continue
		}
		t, found := r.rivalsValue(q.lane, i, scrape)
		succeeds := t < q.t && r.isOwnerGone(i) // Publishing this value ends the series that its lane lacks.
		if i == q.column || !found || succeeds {
			continue
		}
		rivals := r.rivalsState(q, t)
		switch state, due := r.stateAt(q.lane, i, q.t); {
		case state == has, rivals == has: // One of them has both series.
		case state.holds() && rivals.holds() && r.coexist(q.column, i): // Each has yet to send a piece of the scrape.
		case state == none && q.arrived < q.t+holdingDelay:
			return true, q.arrived + turnWait
		default:
			return true, due
		}
	}
	return false, decided
}

// isCommon reports whether all rivals that publish have had a value's series since a time, and still do.
func (r *round) isCommon(q queued, since int64) bool {
	lacks := func(w writer) bool {
		return w.last > since && r.areRivals(q.lane, w.lane) && !r.carriesOn(w.lane, q.column, since)
	}
	return !slices.ContainsFunc(r.group.writers, lacks)
}

// coexist reports whether no lane has begun one of two series only after its last of the other, as at a change of labels.
func (r *round) coexist(i, j int32) bool {
	return !slices.ContainsFunc(r.columns[i].tracks, func(one track) bool {
		other := r.columns[j].track(one.lane)
		return other != nil && (one.first > other.last || other.first > one.last)
	})
}

// carriesOn reports whether a lane began a series by a time, and has not ended it.
func (r *round) carriesOn(lane Lane, i int32, since int64) bool {
	own := r.columns[i].track(lane)
	standing := r.source.Standing(lane, i)
	return own != nil && own.first <= since && own.closed < own.first && standing.Open && !standing.Marker
}

// rivalsState is the least state of a value's series at a time, among the rivals that have published until then.
func (r *round) rivalsState(q queued, t int64) state {
	least := has
	for _, w := range r.group.writers {
		if w.last >= t && r.areRivals(q.lane, w.lane) {
			rivals, _ := r.stateAt(w.lane, q.column, t)
			least = min(least, rivals)
		}
	}
	return least
}

// rivalsValue returns the time of the first value that a lane's rivals have published of a column in a span.
func (r *round) rivalsValue(lane Lane, i int32, span batch.Span) (t int64, found bool) {
	if r.columns[i].last <= span.From {
		return 0, false
	}
	for _, s := range r.published(i, span) {
		if isValue(s) && r.isRivals(lane, i, s.T) {
			return s.T, true
		}
	}
	return 0, false
}

// isShown reports whether a column's last published sample before t is a value.
func (r *round) isShown(i int32, t int64) bool {
	if c := &r.columns[i]; c.last < t {
		return c.last != batch.Never && !c.ended
	}
	last, _ := neighbours(r.published(i, around(t, apart)), t)
	return isValue(last)
}
