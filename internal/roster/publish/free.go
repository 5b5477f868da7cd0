package publish

import (
	"cmp"
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A time is free if no ledger has it. Only there is anything published that a sender alone would not have had published.

// isFree is the one place that keeps clean answers as they were: it reports whether a turn may be published.
func (r *round) isFree(o opening, c turn, short shortfall) bool {
	isOwn := func(i int32) bool { return r.Splice.columns[i].role == exposed }
	hasBeenShown := func(i int32) bool { return isOwn(i) && r.source.Stored(i).From < r.source.Stored(i).To }
	switch {
	case short >= failure, !slices.ContainsFunc(r.target.columns, isOwn): // It has only reports, as a Pushgateway's target always does.
		return r.changesNoAnswer(o, c, up, o.next.first)
	case o.prev.lane != nobody || o.cut:
		if !slices.ContainsFunc(r.target.columns, hasBeenShown) { // Nobody could name series that nobody had sent.
			return true
		}
	}
	return r.changesNoAnswer(o, c, exposed, o.next.first)
}

// changesNoAnswer reports whether all the steps are free for which a turn would stand, unless the next sample comes sooner.
// An import may change an answer. So may a sender that begins a target which nobody has, as it would if it were alone.
func (r *round) changesNoAnswer(o opening, c turn, kind role, next int64) bool {
	until := min(absence.ShortOf(c.t, r.paceOf(o.prev.lane, c.lane)), next-1)
	if r.firstCleanFor(o, c, kind) > until || r.source.Sender(c.lane).Imports {
		return true
	}
	isVacant := o.prev.lane != nobody && o.next == noneAfter && r.viewOf(o.prev.lane).at(c.t) == removal
	return isVacant && (r.viewOf(c.lane).at(o.prev.last) == removal || r.bringsResultBack(c))
}

// bringsResultBack reports whether a turn is a rule's first result since its lane has had none. Each sender ends an alert at a time of its own.
func (r *round) bringsResultBack(c turn) bool {
	return r.goesBy(format.EitherBringsResultsBack) && r.isOfRules(r.target) && r.viewOf(c.lane).at(c.t-1) == removal
}

// firstCleanFor returns the first time from a turn's on at which that could change a clean answer, or batch.Forever.
func (r *round) firstCleanFor(o opening, c turn, kind role) int64 {
	first := batch.Forever
	if o.prev.lane != nobody || o.cut {
		first = r.ledgerOf(kind).firstClean(c.t)
	}
	for _, twin := range r.twinsFor(o, c) {
		for place := max(twin.placeOf(c.t), 0); place < len(twin.terms); place++ {
			for _, had := range r.claims.viewOf(r.Splice, twin, twin.terms[place].lane).present.Within(twin.spanOf(place)) {
				if clean := twin.ledgerOf(kind).firstClean(max(c.t, had.From+1)); clean <= had.To {
					first = min(first, clean)
				}
			}
		}
	}
	return first
}

// twinsFor returns the older targets of the same job and member that a backlog's lane scrapes too. They may be the same under other labels.
func (r *round) twinsFor(o opening, c turn) (twins []*target) {
	for _, older := range r.byKey[r.key][:slices.Index(r.byKey[r.key], r.target)] {
		if older.contender(c.lane) != nil && (o.prev.lane == nobody || o.next != noneAfter) {
			twins = append(twins, older)
		}
	}
	return twins
}

// undecided returns the times of the waiting turns that may yet fill a hole. Those stay named, whatever their arrival has made the lanes say.
func (t *target) undecided() (times Spans) {
	for _, w := range t.waiting {
		if t.isInHole(w) {
			stands := w.t + cmp.Or(t.intervalOf(w.lane), guessedInterval)
			times = times.With(batch.Span{From: w.t - 1, To: min(stands, t.ownLedger.firstClean(w.t)-1, t.seal)})
		}
	}
	return times
}

func (t *target) isInHole(w turn) bool {
	return w.t <= t.seal && t.ownLedger.named.Has(w.t) && !t.ownLedger.clean.Has(w.t)
}

// answered is how far answers have reached.
func (r *round) answered() int64 { return min(r.sealed, r.now()) }

// isFreeAt reports whether no answer about a series has been clean for a time.
func (s *Splice) isFreeAt(i int32, at int64) bool {
	return !s.targetOf(i).ledgerOf(s.columns[i].role).clean.Has(at)
}

// comesTooLate reports whether an owner's stale marker is for a time that has been clean, and within half an interval of its last value.
// A Prometheus may write such ones after a reload, and then go on. While a rival has the series, they end it only after the answers.
func (s *Splice) comesTooLate(lane Lane, i int32, at int64) bool {
	t := s.targetOf(i)
	goesOn := func(rival contender) bool { return rival.lane != lane && s.standingOf(rival.lane, i).isAwaited() }
	isOfScrapes := !s.columns[i].dated && !s.source.Sender(lane).Imports && s.goesBy(format.MarkersKeepCleanAnswers)
	if !isOfScrapes || s.isFreeAt(i, at) || !slices.ContainsFunc(t.contenders, goesOn) {
		return false
	}
	return len(valuesOf(s.Sent(lane, i, batch.Span{From: at - leastGap(t.intervalOf(lane)), To: at}))) > 0
}

// endBeforeClean follows a value that has filled a hole. It would linger into the next clean answers, and those have lacked its series.
func (c *copier) endBeforeClean(last int64) {
	lookback := engine.Lookback.Milliseconds()
	clean := c.round.firstCleanFor(opening{prev: c.prev, next: c.next, cut: c.cut}, turn{t: last, lane: c.lane}, c.columns[c.column].role)
	if clean == last || clean > last+lookback || c.source.Sender(c.lane).Imports {
		return
	}
	published := c.source.Read(c.column, "", batch.Span{From: clean - lookback, To: clean})
	before, _ := neighbours(published, clean+1)
	wasEndedByGuess := before.IsMarker() && c.publisher(before.T) == ""
	isOwnersThen := c.round.term(c.round.placeOf(clean)).lane == c.lane
	if wasEndedByGuess && isOwnersThen && c.round.claims.of(c.lane).Lives(c.column).Has(clean) { // A marker would hide the pieces that are still to come.
		return
	} else if before.T >= last || before.isValue() {
		return
	}
	if isOfScrape := clean == c.next.first && clean-1 > last; isOfScrape && c.goesBy(format.SeamsOfShortLives) { // A late piece of that would have to delete the marker, and so end every cut.
		clean--
	}
	c.put(nobody, markerAt(clean), clean+1)
}

// markerTime returns the time at which to publish a made-up stale marker. A value cannot replace one without ending every cut.
// So the marker goes just before a time at which a rival's value may yet come, and that millisecond is named.
func (s *Splice) markerTime(i int32, lane Lane, at int64, all *claims) int64 {
	t := s.targetOf(i)
	if t == nil || !s.isFreeAt(i, at-1) {
		return at
	}
	isInStep := func(rival contender) bool { // Replicas evaluate a rule in the same millisecond.
		hasEndedIt := len(t.ups) == 0 && s.goesBy(format.ResultsOfRules) && !s.standingOf(rival.lane, i).goesOn()
		mayCome := rival.lane != lane && !s.source.Sender(rival.lane).Imports && !hasEndedIt
		return mayCome && rival.newest < at && rival.turnAfter(at-1) == at
	}
	if slices.ContainsFunc(t.contenders, isInStep) && !all.viewOf(s, t, lane).shown.Has(at) {
		s.source.Name(i, batch.Span{From: at - 2, To: at - 1}, absence.Plain) // The seal may well stop there.
		return at - 1
	}
	return at
}
