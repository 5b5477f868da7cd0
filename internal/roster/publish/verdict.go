package publish

import (
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// The verdict for a time is that of the lane which has the turn. Besides, whatever some lane has and answers do not show is named.

// A Verdict answers the roster's questions about one state of a Splice and its lanes.
type Verdict struct {
	*Splice
	claims   claims
	sorted   []sorting // by target; see classes.go
	examples []int32   // by column, of the targets that are sorted
}

// Verdict holds until a lane changes.
func (s *Splice) Verdict() Verdict { return Verdict{Splice: s, claims: claims{source: s.source}} }

// Claim is worked out once.
func (v *Verdict) Claim(lane Lane) *Claim { return v.claims.of(lane) }

// Contends reports whether a lane takes turns with others at a series.
func (s *Splice) Contends(lane Lane, i int32) bool { return s.targetOf(i).contender(lane) != nil }

// HasRival reports whether another lane does too.
func (s *Splice) HasRival(lane Lane, i int32) bool {
	return s.Contends(lane, i) && len(s.targetOf(i).contenders) > 1
}

// IsContestedEverywhere reports whether a lane scrapes, and has a rival at each of its targets.
func (s *Splice) IsContestedEverywhere(lane Lane) bool {
	isAlone := func(t *target) bool { return len(t.contenders) == 1 && t.contenders[0].lane == lane }
	return s.scrapers.has(lane) && !slices.ContainsFunc(s.targets, isAlone)
}

// Counted divides a span in which a lane lacks a series. In own the lane has the turn. In common no lane speaks for the series, so it
// is missing unless any has it. The rest is a rival's to judge.
func (v *Verdict) Counted(lane Lane, i int32, span batch.Span) (own, common Spans) {
	t := v.targetOf(i)
	if t.contender(lane) == nil {
		return nil, Spans{span}
	}
	for place := t.placeOf(span.From + 1); place < len(t.terms) && t.spanOf(place).From < span.To; place++ {
		m, part := t.term(place), Spans{span}.Within(t.spanOf(place))
		switch {
		case m.lane == nobody:
			common = common.WithAll(part)
		case v.columns[i].dated:
			own = own.WithAll(v.unvouched(t, lane, i, span).Within(t.spanOf(place)))
			if m.lane != lane {
				own = own.WithAll(v.unspoken(t, m.lane, i, part.Within(v.judgedOf(t, place))))
			}
		case m.lane != lane && m.beside && v.columns[i].role != exposed: // The reports there are of the failed scrapes.
			own = own.WithAll(part)
		case m.lane != lane && v.isBornJustBefore(t, m, lane, i, span):
			own = own.WithAll(v.unspoken(t, m.lane, i, part.Within(v.judgedOf(t, place)).Without(batch.Span{From: span.From, To: v.standingOf(m.lane, i).First})))
		case m.lane != lane:
			own = own.WithAll(v.unspoken(t, m.lane, i, part.Within(v.judgedOf(t, place))))
		case m.closed && v.standingOf(lane, i).First > m.last && span.From < m.until: // It has failed without ever having had the series, and the seal is beyond that.
			own = own.WithAll(part)
		case m.closed && (span.From == m.last || span.From >= m.until-absence.Jitter(m.until-m.last)): // The turn that it lacks is another's, or the seal waits for it.
			t.muted = t.muted || place == len(t.terms)-1
			if v.goesBy(format.SealsAwaitStandbys) {
				own = own.WithAll(part.Within(t.overrunOf(m)))
			}
		default:
			own = own.WithAll(part).WithAll(t.stepsAround(place, span))
		}
	}
	return own, common
}

// IsHole reports whether a series' target had no scrape that is shown as a span began, and has had one since it ended.
func (v *Verdict) IsHole(i int32, span batch.Span) bool {
	t := v.targetOf(i)
	if t == nil || len(t.contenders) < 2 {
		return false
	}
	showsAfter := func(c contender) bool {
		return v.claims.viewOf(v.Splice, t, c.lane).present.Within(batch.Span{From: span.To, To: batch.Forever}) != nil
	}
	owner := t.term(t.placeOf(span.From + 1)).lane
	return owner != nobody && !v.claims.viewOf(v.Splice, t, owner).shown.Has(span.From+1) && slices.ContainsFunc(t.contenders, showsAfter)
}

// isBornJustBefore reports whether a standby lacks a series only from its first sample, and the owner's next scrape has had that series.
// The standby has merely seen it sooner.
func (v *Verdict) isBornJustBefore(t *target, m term, standby Lane, i int32, lacked batch.Span) bool {
	born, shown := v.standingOf(standby, i).First, v.standingOf(m.lane, i).First
	isNextScrape := born < shown && shown <= born+t.intervalOf(m.lane)
	return born == lacked.From && m.first <= born && isNextScrape
}

// judgedOf returns a term's body and tail, less a closed tail after a scrape that has succeeded. In that the scrape stands.
func (v *Verdict) judgedOf(t *target, place int) batch.Span {
	span := t.spanOf(place)
	if m := t.term(place); m.closed && place < len(t.terms)-1 && v.claims.viewOf(v.Splice, t, m.lane).reached.Has(m.last) {
		span.To = m.last
	}
	return span
}

// stepsAround returns the steps into and out of a term at whose first or last turn a series is lacking. For that one they are holes.
func (t *target) stepsAround(place int, lacked batch.Span) (steps Spans) {
	prev, m, has := t.term(place-1), t.terms[place], Spans{lacked}.Has
	if prev.closed && has(m.first) && prev.until < m.first {
		steps = steps.With(batch.Span{From: prev.until, To: m.first})
	}
	if m.closed && has(m.last) && place < len(t.terms)-1 {
		steps = steps.With(batch.Span{From: m.last, To: t.spanOf(place).To})
	}
	return steps
}

// unspoken returns the parts of an owner's time in which it says nothing of a series: it has never had that, or does not have the target.
func (v *Verdict) unspoken(t *target, owner Lane, i int32, parts Spans) Spans {
	first := v.standingOf(owner, i).First
	if other, found := v.respelled(t, i); found {
		first = min(first, v.standingOf(owner, other).First)
	}
	claim := v.claims.of(owner)
	if first == batch.Forever { // An absence that is open must stay so.
		return parts
	}
	unspoken := parts.Within(batch.Span{From: batch.Never, To: first - 1}).WithAll(parts.WithoutAll(v.claims.viewOf(v.Splice, t, owner).shown))
	if c := t.contender(owner); c != nil && v.hasUp(c) { // What it sends once its up has ended is no scrape.
		unscraped := parts
		for _, up := range t.ups {
			unscraped = unscraped.WithoutAll(claim.Lives(up))
			for _, away := range claim.Away[i] { // It has ended the series by a good scrape, though that left it none.
				unspoken = unspoken.WithoutAll(claim.Cover(up).Within(away).WithoutAll(claim.Failures(up)))
			}
		}
		unspoken = unspoken.WithAll(unscraped)
	} else if unspoken != nil && v.isOfRules(t) {
		unspoken = unspoken.WithoutAll(v.endedByRule(owner, i))
	}
	return unspoken.WithoutAll(claim.Lives(i)).WithoutAll(claim.Lacks(i))
}

// Unshown names two things. One is the tails that have an owner's samples hidden, or that were named so that a rival could fill them.
// The other is the series that only a rival has, after a time, from its second scrape of them.
func (v *Verdict) Unshown(after int64) []*absence.Absence {
	var found absence.Builder
	v.nameFalls(&found)
	v.nameUnfilled(&found)
	v.nameEditedResults(after, &found)
	for _, t := range v.targets {
		v.nameTwins(t, after, &found)
		v.nameUncounted(t, &found)
		v.nameUnheard(t, after, &found)
		v.nameTroubledSeams(t, after, &found)
		if len(t.contenders) == 1 && len(t.waiting) == 0 && !slices.ContainsFunc(t.terms, func(m term) bool { return m.isNamedAt(batch.Forever - 1) }) {
			continue
		}
		v.nameFirstGaps(t, after, &found)
		v.nameChangesInTrouble(t, after, &found)
		if v.goesBy(format.SealsAwaitStandbys) {
			v.nameLeadIns(t, after, &found)
		}
		undecided := t.undecided()
		for _, series := range v.classesOf(t) {
			i := series[0]
			holes := v.holes(t, i, i, after)
			if other, respelled := v.respelled(t, i); respelled && holes != nil {
				holes = v.holes(t, i, other, after)
			}
			if v.columns[i].role == exposed {
				series.name(&found, undecided, absence.Unpublished)
			}
			series.name(&found, v.tails(t, i), absence.Unpublished)
			series.name(&found, holes, absence.Plain)
		}
	}
	return found.Done()
}

// nameTwins names a target for the times at which an older one has had its up, but for some labels more or less. Their senders
// have no series in common, so both are published. But they may well scrape one thing, which a sum would then count twice.
func (v *Verdict) nameTwins(t *target, after int64, found *absence.Builder) {
	cover := func(t *target, i int32) (all Spans) {
		for _, c := range t.contenders {
			all = all.WithAll(v.claims.of(c.lane).Lives(i))
		}
		return all
	}
	var both Spans
	for _, older := range v.byKey[t.key][:slices.Index(v.byKey[t.key], t)] {
		for _, up := range older.ups {
			isTwin := func(own int32) bool { return DifferByAddedLabels(v.source.Labels(own), v.source.Labels(up)) }
			if slices.ContainsFunc(t.ups, isTwin) {
				shown, _ := v.dueOf(older, up, after) // In a seam that outlasts its sender's up.
				both = both.WithAll(cover(older, up)).WithAll(shown)
			}
		}
	}
	for n := 0; both != nil && n < len(t.columns); n++ {
		shown, _ := v.dueOf(t, t.columns[n], after)
		for _, life := range cover(t, t.columns[n]).WithAll(shown) {
			for _, span := range both.Within(batch.Span{From: max(life.From, after), To: min(life.To, absence.Unbounded)}) {
				found.Add(absence.Extent{Cause: absence.Gap, Span: span}, t.columns[n])
			}
		}
	}
}

// tails names a series for as long as the owner has the target, whether or not it has had that series: a backlog may bring any.
func (v *Verdict) tails(t *target, i int32) (named Spans) {
	for place, m := range t.terms {
		owner := t.contender(m.lane)
		if owner == nil || !m.isNamedAt(batch.Forever-1) || v.hasEndedBy(t, i, m.last) {
			continue
		}
		tail := batch.Span{From: m.until, To: min(t.spanOf(place).To, absence.Unbounded)}
		isLive := func(c contender) bool { return v.source.Sender(c.lane).Live }
		if place == len(t.terms)-1 && owner.newest <= m.last && !slices.ContainsFunc(t.contenders, isLive) { // It is absent from its next turn on.
			tail.To = absence.ShortOf(m.last, t.intervalOf(m.lane))
		}
		claim := v.claims.of(m.lane)
		parts := v.claims.viewOf(v.Splice, t, m.lane).present.Within(tail)
		if claim.Lives(i).Has(m.last) { // Its stale marker may be among the hidden samples.
			parts = parts.WithAll(Spans{tail}.Within(batch.Span{From: m.last, To: m.last + engine.Lookback.Milliseconds()}))
		}
		for _, a := range claim.Absences {
			hasEnded := a.Cause == absence.Overdue && !a.Open() // That concerns no later step's window.
			if a.Cause != absence.Delayed && !hasEnded && a.Series.Has(i) {
				parts = parts.Without(a.Span)
			}
		}
		named = append(named, parts...)
	}
	return named
}

// hasEndedBy reports whether each contender has ended a series with a marker by some time, and has not had it since. A lone sender is not named for that one either.
func (v *Verdict) hasEndedBy(t *target, i int32, at int64) bool {
	mayGoOn := func(c contender) bool {
		own := v.standingOf(c.lane, i)
		return !own.Marker || own.Last > at || v.claims.of(c.lane).Lives(i).Has(at)
	}
	return v.goesBy(format.EndedSeriesLackNothing) && !slices.ContainsFunc(t.contenders, mayGoOn)
}

// asShown returns the part of what a lane says that holds for one of its terms. In a closed tail the last scrape stands, whatever the lane has had since.
func (t *target) asShown(place int, said Spans) Spans {
	m, span := t.terms[place], t.spanOf(place)
	if !m.closed || place == len(t.terms)-1 {
		return said.Within(span)
	}
	shown := said.Within(batch.Span{From: span.From, To: m.last})
	if said.Has(m.last) {
		shown = shown.With(batch.Span{From: m.last, To: span.To})
	}
	return shown
}
