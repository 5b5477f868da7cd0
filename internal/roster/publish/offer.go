package publish

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A sample in the body of its lane's term goes straight into the published series. Any other is hidden, and its turn waits.
// So the usual scrape, which comes whole from the owner, costs one decision: Grant extends the term before the samples are offered.

// A grant is what one batch has of one target.
type grant struct {
	*target
	span            batch.Span // of its samples that are beyond the owner's last turn
	series          int
	marks           bool // it has a stale marker
	succeeds, fails bool // it has an up of 1, or one of 0 or a marker
}

// Grant comes before a batch's samples are offered, none of which may be too old or too far ahead. columns are negative for new series.
func (s *Splice) Grant(lane Lane, columns []int32, samples *batch.Samples) {
	if !s.scrapers.has(lane) {
		return
	}
	imports := s.source.Sender(lane).Imports
	grants := make([]grant, 0, 4)
	var g *grant
	for place, i := range columns {
		t := s.targetOf(i)
		if t == nil {
			continue
		} else if g == nil || g.target != t {
			n := slices.IndexFunc(grants, func(g grant) bool { return g.target == t })
			if n < 0 {
				n, grants = len(grants), append(grants, grant{target: t, span: batch.Span{From: batch.Forever, To: batch.Never}})
			}
			g = &grants[n]
		}
		from, to := samples.Bounds(place)
		g.series++
		if s.columns[i].dated && len(t.ups) > 0 && !imports {
			continue
		}
		for n := from; n < to; n++ {
			g.span = batch.Span{From: min(g.span.From, samples.Times[n]-1), To: max(g.span.To, samples.Times[n])}
			marker := math.Float64bits(samples.Floats[n]) == value.StaleNaN
			g.marks = g.marks || marker
			if s.columns[i].role == up {
				g.fails = g.fails || marker || samples.Floats[n] == 0
				g.succeeds = !g.fails
			}
		}
	}
	for _, g := range grants {
		if c := g.contender(lane); c != nil && imports {
			s.grantHistory(g, lane)
		} else if c != nil && g.lastTerm().lane == lane && g.span.To > g.lastTerm().last {
			s.grantScrapes(g, c, columns, samples)
		}
	}
}

// grantHistory gives an import the time that is far from any other sender's, so that history is stored once.
func (s *Splice) grantHistory(g grant, lane Lane) {
	near := batch.Span{From: g.span.From - apart, To: g.span.To + apart}
	isRivals := func(m term) bool { return m.lane != lane && m.last > near.From && m.first <= near.To }
	isAwaited := len(g.waiting) > 0 && g.waiting[0].t <= near.To
	if g.span.From >= g.span.To || isAwaited || slices.ContainsFunc(g.terms, isRivals) {
		return
	}
	g.stretch(lane, g.span.From+1)
	g.stretch(lane, g.span.To)
	s.changed = true
}

// grantScrapes extends the owner's term if a batch has its next scrapes, and no rival's can be better.
func (s *Splice) grantScrapes(g grant, owner *contender, columns []int32, samples *batch.Samples) {
	last := &g.terms[len(g.terms)-1]
	_, waits := g.firstWaiting(owner.lane, batch.Span{From: last.last, To: batch.Forever})
	mayHaveFailed := g.fails || (g.marks && !g.succeeds)
	rivalMayDoBetter := mayHaveFailed && (g.tolerated == 0 || g.marks)
	rivalMayDoBetter = rivalMayDoBetter || s.restsOnFailure(g.target, owner, g.span.To)
	isUnsettled := last.unproven || last.beside || owner.interval == 0
	if waits || isUnsettled || rivalMayDoBetter {
		return
	}
	isOneScrape := g.span.To == g.span.From+1
	var sent absence.Set
	if !isOneScrape || g.series < len(g.columns) {
		for place, i := range columns {
			if s.targetOf(i) != g.target {
				continue
			}
			sent.Add(i)
			if from, to := samples.Bounds(place); !isOneScrape && !s.keepsUp(owner, i, samples.Times[from:to], g.span.To) {
				return
			}
		}
	}
	lacked := 0
	for n := 0; sent != nil && n < len(g.columns); n++ {
		switch i := g.columns[n]; {
		case sent.Has(i):
		case !s.keepsUp(owner, i, nil, g.span.To), s.isOwed(owner, i, last.last, g.span.To):
			return
		case s.standingOf(owner.lane, i).Lacking || s.isLeftOut(g.target, owner, i):
			lacked++
		}
	}
	followsHole := isOneScrape && g.span.To-last.last > widestGap(owner.interval)
	if lacked > g.tolerated || followsHole {
		return
	}
	s.changed = s.changed || g.muted || last.isNamedAt(batch.Forever-1)
	if g.solid >= last.last {
		g.solid = g.span.From
	}
	last.reach(g.span.To, last.isNamedAt(g.span.To))
	if lacked > 0 || g.fails {
		g.solid = last.last
	}
}

// keepsUp reports whether some further samples leave a series with none that is due by a time, and with no gap.
func (s *Splice) keepsUp(owner *contender, i int32, times []int64, through int64) bool {
	standing := s.standingOf(owner.lane, i)
	staysNamed := standing.Lacking && times == nil
	if s.isOutOfTurn(owner, standing) || !standing.goesOn() || staysNamed {
		return true
	}
	if wasHeldUp := standing.Gaps[0] > standing.Interval; wasHeldUp && times == nil && !s.source.Sender(owner.lane).Collects { // Its next may be early.
		return s.source.Complete(owner.lane, i) >= through
	}
	last, interval := standing.Last, max(standing.Interval, owner.interval)
	for _, t := range times {
		if t-last > widestGap(interval) {
			return false
		}
		last = max(last, t)
	}
	return absence.ShortOf(last, interval) >= through
}

// isOwed reports whether a series was in a contender's last turn, and has yet to come for the next, which is so early that its lane does not miss it.
func (s *Splice) isOwed(c *contender, i int32, last, next int64) bool {
	own := s.standingOf(c.lane, i)
	if isEarly := last < next && next <= absence.ShortOf(last, c.interval); !isEarly || own.Last != last || !s.goesBy(format.EarlyTurnsAreWhole) {
		return false
	}
	isInScrapes := s.hasUp(c) && !s.isOutOfTurn(c, own) && !s.source.Sender(c.lane).Collects
	return isInScrapes && own.isAwaited() && !own.Marker
}

// isOutOfTurn reports whether a series has no part in a contender's turns: its target dates it, or it usually comes long after the rest.
func (s *Splice) isOutOfTurn(c *contender, standing Standing) bool {
	if standing.Dated && s.hasUp(c) {
		return true
	}
	return standing.Delayed && !s.witnessOf(c).Delayed
}

// An Offering takes the samples of one batch that their lane has not sent before.
type Offering struct {
	*Splice
	lane   Lane
	sender Sender

	column    int32 // of the last sample, with
	standing  Standing
	owners    *Owners // nil until they are needed
	unstored  int64   // the newest of its samples that have gone straight
	carriesOn *target // see OfferSteady
	straight  bool    // likewise
	appends   bool    // likewise: the caller can only add after a series' newest sample
}

// Offering comes before the lane's Standing shows any of the batch.
func (s *Splice) Offering(lane Lane) Offering {
	s.scrapes(lane)
	return Offering{Splice: s, lane: lane, sender: s.source.Sender(lane), column: -1}
}

// Offer takes a sample. Those of one series come in order. If it reports true, the caller adds the sample to the published
// series, and otherwise to its sender's hidden one.
func (o *Offering) Offer(i int32, sample Sample) (straight bool) {
	straight = o.offer(i, sample)
	if !straight && o.sender.Imports && o.fillsIn(o.lane) {
		o.Fill(i, sample.T)
	}
	return straight
}

func (o *Offering) offer(i int32, sample Sample) (straight bool) {
	if i != o.column {
		if o.columns[i].dated {
			o.undate(o.lane, i)
		}
		o.column, o.standing, o.owners, o.unstored = i, o.standingOf(o.lane, i), nil, batch.Never
	}
	at, marker := sample.T, sample.IsMarker()
	if o.meetsPushes(i, at) {
		return false
	}
	isPushed := !o.scrapers.has(o.lane) || o.standing.Stray
	if isPushed || (o.standing.Dated && o.hasNoTurns(i)) {
		return o.offerPushed(at, marker || (!isPushed && o.isDatedFailure(i, sample)))
	}
	t, c := o.enter(o.lane, i)
	o.learnDating(c, at)
	dated := o.standing.Dated
	if dated && !marker {
		return o.offerDated(t, at)
	} else if !dated {
		o.hear(c, i, at, marker)
	}
	isAlone := o.isUncontested(t, marker)
	if o.sender.Imports {
		isAlone = len(t.contenders) == 1 && !o.isStranger(t)
	}
	if isAlone && !dated {
		o.changed = o.changed || t.term(t.placeOf(at)).isNamedAt(at)
		t.stretch(o.lane, at)
	}
	m := t.term(t.placeOf(at))
	isOwn := m.lane == o.lane && (at <= m.last || dated)
	isContestedMarker := marker && (len(t.contenders) > 1 || o.sender.Claimed)
	isOvertaken := isContestedMarker && isOwn && o.comesTooLate(o.lane, i, at)
	mayBeFailure := isContestedMarker && (at <= t.solid || dated)                                                               // See copier.mayGoOn.
	mayLinger := t.term(t.placeOf(max(at, m.first))+1).first-at <= engine.Lookback.Milliseconds() && at > o.source.Stored(i).To // See copier.handOver.
	mayGoStraight := !mayBeFailure && !mayLinger && !isOvertaken
	switch {
	case isOwn && m.beside && o.columns[i].role != exposed:
	case !marker && o.resumesBeside(t, o.lane, at, o.columns[i].tail):
		o.push(push{t: at, arrived: o.now(), column: i, lane: o.lane})
	case isOwn && mayGoStraight && o.takesInTurn(at):
		return true
	case m.lane == nobody && at <= m.last, m.lane != o.lane && o.isVacated(i, at):
		o.push(push{t: at, arrived: o.now(), column: i, lane: o.lane})
	default:
		role := o.columns[i].role
		w := turn{t: at, arrived: o.now(), lane: o.lane, failed: role == up && sample.H == nil && sample.F == 0, reported: role != exposed || marker || at == c.phase}
		if isUnannounced := o.standing.Last == batch.Never && o.source.Stored(i).From < at-1; isUnannounced {
			t.renew(w)
		}
		if t.await(w) {
			o.due = batch.Never
			o.changed = o.changed || t.muted // A rival's scrape may bear a dispute out.
		}
	}
	return false
}

// learnDating finds a series that has had two samples in a row off the turns of its up, or two on them. A lane takes longer to be sure.
func (o *Offering) learnDating(c *contender, at int64) {
	column := &o.columns[o.column]
	column.dated = o.standing.Dated
	if !column.dated && o.source.Standing(o.lane, o.column).Dated && (!o.hasUp(c) || o.lacksUp(c, o.standing.Last)) {
		_, isResult := o.resultOf(o.column)
		column.dated = !isResult || !o.goesBy(format.ResultsOfRules) || o.sender.Collects
		o.standing.Dated = column.dated
	}
	isPlain := at == c.phase && !column.dated
	canTell := o.standing.Last != batch.Never && c.interval != 0 && o.hasUp(c)
	if isPlain || column.role != exposed || !canTell {
		return
	}
	upLast, isOnlyUp := o.witnessOf(c).Last, len(o.targetOf(o.column).ups) == 1
	isOff := func(t int64) bool { return t != upLast && c.isOffTurn(t) }
	off := isOff(at)
	if off != isOff(o.standing.Last) || off == column.dated {
		return
	}
	isShownDated := off && isOnlyUp && o.lacksUp(c, o.standing.Last)
	isShownPlain := !off && o.standing.Last == upLast && at > upLast
	if isShownDated || isShownPlain {
		column.dated = off
		o.standing = o.standingOf(o.lane, o.column)
	}
}

// lacksUp reports whether a contender has no up for a time, though that is not far behind. A sender that was held up scrapes out of turn.
func (o *Offering) lacksUp(c *contender, t int64) bool {
	upLast := o.witnessOf(c).Last
	if pace := (contender{interval: o.targetOf(o.column).intervalOf(nobody)}); pace.interval != 0 {
		pace.phase = upLast
		if !pace.isOffTurn(t) { // A backlog's ups may come in any order.
			return false
		}
	}
	return t != upLast && t < upLast+cmp.Or(c.interval, guessedInterval)/2 && len(o.Sent(o.lane, c.witness, around(t, 0))) == 0
}

// isUncontested reports whether the lane is a target's only contender, and no other is about to be one.
func (o *Offering) isUncontested(t *target, marker bool) bool {
	awaitsSuccessor := marker && o.sender.Claimed
	isOnlyOne := len(t.contenders) == 1 && len(t.waiting) == 0
	return isOnlyOne && !awaitsSuccessor && !o.isStranger(t)
}

// takes reports whether the schedule gives the lane a time of the column, or can do so without a read.
func (o *Offering) takes(at int64) bool {
	stored := o.source.Stored(o.column)
	switch {
	case at > max(o.newest(o.column), o.unstored):
		o.assign(o.lane, o.column, at, batch.Forever)
		o.unstored = at
		return true
	case o.appends:
		return false
	case o.owners == nil:
		o.owners = new(o.Owners(o.column))
	}
	if o.owners.At(at) == o.sender.Name {
		return true
	}
	past := o.source.Forgotten()
	mayBeForgotten := past.From < at && at <= past.To
	if at <= stored.From && stored.From < stored.To && !mayBeForgotten {
		until := stored.From + 1
		if at <= past.From {
			until = min(until, past.From+1)
		}
		o.assign(o.lane, o.column, at, until)
		o.owners = nil
		return true
	}
	return false
}

// OfferSteady is Offer for values of one time, each of which is the next of a regular series.
func (o *Offering) OfferSteady(i int32, at int64) (straight bool) {
	t := o.targetOf(i)
	if t == o.carriesOn && t != nil && !o.columns[i].dated && (!o.straight || o.columns[i].tail == o.lane) { // It fares like the one before.
		return o.straight
	}
	pushes := len(o.pushes)
	o.appends = true
	o.straight = o.Offer(i, Sample{T: at, F: 1})
	o.carriesOn = nil
	if t = o.targetOf(i); t != nil && len(o.pushes) == pushes && o.scrapers.has(o.lane) && !o.standing.Dated && o.hasUp(t.contender(o.lane)) {
		if m := t.term(t.placeOf(at)); o.straight || m.lane != o.lane || at > m.last {
			o.carriesOn = t
		}
	}
	return o.straight
}

// End says that a lane has not had a series since a time, though it has sent no stale marker. If that time is the lane's, one is published.
// hearsay means that only another sender has shown that.
func (s *Splice) End(lane Lane, i int32, t int64, hearsay bool) {
	if own := s.standingOf(lane, i); hearsay && own.Interval != 0 && s.HasRival(lane, i) { // That may be the other's failure, and this lane's last value stands for an interval.
		t = max(t, absence.ShortOf(own.Last, own.Interval)+1)
	}
	s.endings = append(s.endings, push{t: t, arrived: s.now(), column: i, lane: lane, ends: true, hearsay: hearsay})
	s.due = batch.Never
}
