package roster

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// Each lane says what its own sender lacks. Answers need to name only what nobody has. A lane covers a series from its first
// sample until it ends, less its absences and its times away. So the verdict is each lane's absences, less what the others cover:
//
//	a          ●───●───●   ·   ·   ·   ·   ·      silent after 20
//	b            ●───●───●───●   ·   ●───●───●    lost 44
//	named                        └───┘
//
// Nothing but a lane's cover takes an absence away, so a case that nobody has thought of names too much. What a lane covers and yet
// is not in the published series is named too; see unshown.go.

// addUp works out the verdict again if some lane has changed, and who is spare.
func (r *Roster) addUp(p *Producer) {
	if p.Changed && p.Shared {
		p.compareLanes()
		p.verdict = p.judgeLanes() // It finds which are relied on.
	}
	respared := false
	for s := range p.lanes {
		spare := p.isSpare(s)
		respared = respared || spare != s.spare
		s.spare = spare
	}
	if !p.Changed && !respared {
		return
	}
	if respared || !p.Shared {
		p.verdict = p.judgeLanes()
	}
	p.Changed = false
	p.recatalog = true
	p.addedUp = true
	r.touch(p)
	r.tell(p, evidence.Effect{Kind: evidence.Named, Late: len(p.verdict) > 0})
}

func (p *Producer) compareLanes() {
	for s := range p.lanes {
		s.within = 0
		s.reliedOn = batch.Never
		for other := range p.lanes {
			if other != s && s.State() == lane.Live && other.State() == lane.Live && s.IsWithin(other.Lane) {
				s.within |= 1 << other.number
			}
		}
	}
}

// A claim is what one lane says that it lacks.
type claim struct {
	*sender
	splice   *publish.Splice
	all      []claim // the producer's
	absences []*Absence
	away     map[int32][]batch.Span // the steps, by column
	beside   []*Absence             // those that overlap the other lane's absence in hand
	through  int64                  // see lane.Lane.HeardThrough
	covers   map[int32]spans        // those that were costly to work out
}

func (p *Producer) claims() (all []claim) {
	for s := range p.lanes {
		c := claim{sender: s, splice: p.splice, absences: slices.Concat(s.Absences(), s.OpenAbsences())}
		if p.Shared {
			c.through = s.HeardThrough()
			c.covers = map[int32]spans{}
			c.away = map[int32][]batch.Span{}
			for i, between := range s.Away {
				c.away[i] = append(c.away[i], batch.Span{From: between.From - 1, To: between.To - 1})
			}
		}
		all = append(all, c)
	}
	for n := range all {
		all[n].all = all
	}
	return all
}

// judgeLanes returns what answers must name.
func (p *Producer) judgeLanes() (verdict []*Absence) {
	p.partly = false
	claims := p.claims()
	for _, own := range claims {
		for _, a := range own.excuse(own.absences) {
			for _, rest := range uncovered(a, own, claims, true) {
				verdict = append(verdict, rest)
				if rest.Open() && rest.Cause == Overdue && own.LacksUp(rest.Series) {
					p.partly = true
				}
			}
		}
	}
	if p.Shared {
		p.unshownGaps = slices.Concat(p.unshown(claims, verdict), p.unsealed(), p.moves(claims))
	}
	return append(verdict, p.unshownGaps...)
}

// uncovered returns what the other lanes leave of one lane's absence. With once, it leaves out what another's absence will name.
func uncovered(a *Absence, own claim, claims []claim, once bool) []*Absence {
	if a.Cause == Delayed && own.spare {
		return nil
	} else if a.Cause == Delayed || len(claims) == 1 {
		return []*Absence{a}
	}
	var others []claim
	for _, other := range claims {
		if other.sender != own.sender {
			other.beside = slices.DeleteFunc(slices.Clone(other.absences), func(b *Absence) bool { return b.Cause == Delayed || !b.Overlaps(a.Span) })
			others = append(others, other)
		}
	}
	var rest absence.Builder
	whole := true
	for i := range a.Series.All {
		parts := uncoveredParts(a.Extent, i, own, others)
		if once {
			parts = slices.DeleteFunc(parts, func(part absence.Extent) bool { return isNamedByOther(part.Span, i, a, own, others) })
		}
		whole = whole && len(parts) == 1 && parts[0] == a.Extent
		for _, part := range parts {
			rest.Add(part, i)
		}
	}
	if whole {
		return []*Absence{a}
	} else if a.Unlisted != nil {
		return append(rest.Done(), &Absence{Extent: a.Extent, Unlisted: a.Unlisted})
	}
	return rest.Done()
}

// uncoveredParts is uncovered for one series.
func uncoveredParts(e absence.Extent, column int32, own claim, others []claim) (parts []absence.Extent) {
	whole := e.Span
	if own.Sender.Kind == evidence.Import && e.Cause == Overdue {
		whole.To = max(e.To, liveFrom(column, others))
	}
	queued := e.Cause == Overdue && own.State() == lane.Live && own.Sender.Kind != evidence.Collector
	rest := spans{whole}
	goesOn := batch.Never // the end of the series' last life
	for _, other := range others {
		if other.IsTooSeldomFor(own.Lane, column) {
			continue
		}
		cover := other.cover(column)
		if e.Cause == Failing && cover != nil {
			cover = other.shownAfter(e.From+1, column, cover)
		}
		if untaken := other.Untaken(column); queued && untaken.From < untaken.To {
			cover = cover.without(untaken)
		}
		if covered := cover.within(whole); covered != nil {
			other.reliedOn = max(other.reliedOn, covered[len(covered)-1].To)
			rest = rest.withoutAll(covered)
		}
		if len(cover) > 0 {
			goesOn = max(goesOn, cover[len(cover)-1].To)
		}
		for _, away := range other.away[column] { // Another's successful scrape ends a series for a sender that is silent.
			if e.Cause != Failing && e.From < away.From && e.Overlaps(away) && other.EndedBy(column, away.From+1) {
				unheard := own.Unheard(column, away.From+1, own.through)
				unheard.To = min(unheard.To, away.To)
				for _, unheard.Span = range rest.within(unheard.Span) {
					parts = append(parts, unheard)
				}
				rest = rest.without(away)
			}
		}
	}
	for _, span := range own.unlessRespelled(column, rest) {
		part := e
		part.Span = span
		seam := part.Span != e.Span && isSeam(part, own.Times)
		if seam && !own.outlasts(others, column, span) && !own.mayHaveSpooled(others, column, part) {
			continue
		}
		if part.Cause == Overdue && part.To < goesOn { // The series has not ended there, so later steps' windows lack that time too.
			part.Cause = Gap
			part.OnlyImported = false
		}
		parts = append(parts, part)
	}
	return parts
}

// liveFrom returns when a series' first live sample came, or batch.Never. History that just stops has not ended if the series is
// live later: the rest of it has yet to be imported.
func liveFrom(column int32, others []claim) int64 {
	first := batch.Never
	for _, other := range others {
		if life := other.Life(column); life.From < life.To && (first == batch.Never || life.From < first) {
			first = life.From
		}
	}
	return first
}

// shownAfter returns a lane's cover, or, if a stale marker was published at a time, the parts of it in which the lane is published.
func (c claim) shownAfter(marker int64, column int32, cover spans) spans {
	owners := c.splice.Owners(column)
	wasThere := cover[0].From < marker && c.Sender.Kind != evidence.Import // A lane that is alone publishes its markers itself.
	if owners.At(marker) != "" && wasThere {
		return cover
	}
	if owners.At(marker) == "" && c.Standing(column).Last < marker { // Nothing of the lane's follows the marker.
		return cover.without(batch.Span{From: marker - 1, To: batch.Forever})
	}
	for name, owned := range owners.During(batch.Span{From: marker - 1, To: batch.Forever}) {
		if name != c.Name {
			cover = cover.without(owned)
		}
	}
	return cover
}

// isSeam reports whether what is left of an absence is only the step from one sender's times to another's. As within a lane, it takes
// an interval and a half to miss a sample, or the first wait after a series' first. A failure leaves a marker, which shows however short it is.
func isSeam(part absence.Extent, t rosterview.Times) bool {
	length := part.To - part.From
	switch {
	case part.Cause == Failing:
		return false
	case part.Untimed && part.Interval == 0:
		return length <= t.FirstWait()
	}
	return length < part.Interval/2+absence.Jitter(part.Interval)
}

// outlasts reports whether a span lies between another lane's stale marker and the series' end for this one. That is a step to no sample.
func (c claim) outlasts(others []claim, column int32, span batch.Span) bool {
	marked := slices.ContainsFunc(others, func(other claim) bool { return other.marksAt(column, span.From+1) })
	return marked && c.lives(column).within(batch.Span{From: span.To, To: span.To + 1}) == nil
}

// mayHaveSpooled reports whether a collector that fell silent after a series' first scrape may have had more of it in a part of
// that silence. A pusher may only be slow, but a collector would have gone on sealing. Only another's interval can rule it out.
func (c claim) mayHaveSpooled(others []claim, column int32, part absence.Extent) bool {
	if c.Sender.Kind != evidence.Collector || part.Cause != Overdue || !part.Untimed {
		return false
	}
	return !slices.ContainsFunc(others, func(other claim) bool { return part.To-part.From <= other.Standing(column).Interval*3/2 })
}

// Life is the lane's, but for a series that was ended between two turns, as by a drop. The lane takes that to last until the second.
func (c claim) Life(column int32) batch.Span {
	life := c.sender.Life(column)
	if c.splice != nil && life.From < life.To && life.To != batch.Forever {
		life.To = min(life.To, c.splice.EndedAt(c.number, column)-1)
	}
	return life
}

// lives returns the steps for which a series had not ended for the lane.
func (c claim) lives(column int32) spans {
	if life := c.Life(column); life.From < life.To {
		return spans{life}.withoutAll(c.away[column])
	}
	return nil
}

// cover returns those of them for which the lane has it.
func (c claim) cover(column int32) spans {
	cover, known := c.covers[column]
	if known {
		return cover
	}
	var lacks []batch.Span
	for _, a := range c.absences {
		if a.Cause != Delayed && a.Series.Has(column) {
			lacks = append(lacks, a.Span)
		}
	}
	cover = c.lives(column).withoutAll(lacks)
	if len(cover) > 1 {
		c.covers[column] = cover
	}
	return cover
}

// isNamedByOther reports whether a part of one lane's absence lies within another's that says more.
// Of two that weigh the same, the sender that had the series last knows best.
func isNamedByOther(part batch.Span, column int32, a *Absence, own claim, others []claim) bool {
	for _, other := range others {
		for _, b := range other.beside {
			if b.From > part.From || b.To < part.To || !b.Series.Has(column) {
				continue
			}
			if cmp.Or(cmp.Compare(weightOf(b), weightOf(a)), cmp.Compare(b.From, a.From), cmp.Compare(other.number, own.number)) > 0 {
				return true
			}
		}
	}
	return false
}

func weightOf(a *Absence) int {
	switch {
	case a.Untimed:
		return 0
	case a.OnlyImported:
		return 1
	case a.Cause == Failing:
		return 3
	}
	return 2
}

// settleAbsences makes the verdict final for the lanes' closed absences that ended before a time. A lane's cover is known only
// for as long as the lane is kept, and this also keeps what one sender has missed from crowding out what all have.
func (p *Producer) settleAbsences(before int64) {
	p.settle(func(a *Absence) bool { return a.To < before })
}

// settleAbsencesOf does the same for those of series that are about to be forgotten.
func (p *Producer) settleAbsencesOf(series absence.Set) {
	p.settle(func(a *Absence) bool { return a.Series.Meets(series) })
}

func (p *Producer) settle(due func(*Absence) bool) {
	isDue := func(s *sender) bool { return s != nil && slices.ContainsFunc(s.Absences(), due) }
	if !p.Shared || !slices.ContainsFunc(p.senders, isDue) {
		return
	}
	claims := p.claims()
	for _, own := range claims {
		var settled []*Absence
		for _, a := range own.Absences() {
			if due(a) {
				settled = append(settled, uncovered(a, own, claims, false)...)
			} else {
				settled = append(settled, a)
			}
		}
		if !slices.Equal(settled, own.Absences()) {
			own.SetAbsences(absence.Bounded(settled, p.Clock))
		}
	}
}
