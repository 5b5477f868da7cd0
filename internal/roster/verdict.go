package roster

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// Each lane says what its own sender lacks. Where senders take turns at a target, answers name what the one that has the turn lacks;
// see package publish. Anywhere else they name only what nobody has. A lane covers a series from its first sample until it ends,
// less its absences and its times away. So there the verdict is each lane's absences, less what the others cover:
//
//	a          ●───●───●   ·   ·   ·   ·   ·      silent after 20
//	b            ●───●───●───●   ·   ●───●───●    lost 44
//	named                        └───┘
//
// What a lane covers and yet is not in the published series is named too; see unshown.go.

// addUp works out the verdict again if some lane has changed, and who is spare.
func (r *Roster) addUp(p *Producer, settled publish.Verdict) {
	respared := false
	for s := range p.lanes {
		spare := p.isSpare(s)
		respared = respared || spare != s.spare
		s.spare = spare
	}
	if !p.Changed && !respared {
		return
	}
	wasNamed := len(p.verdict) > 0
	p.verdict = p.judgeLanes(p.weighAfter(settled))
	if wasNamed && len(p.verdict) == 0 && r.log.GoesBy(format.LiftedNames) { // A server that is behind would name it, with an older newest sample.
		r.holdAcks(p)
	}
	p.Changed = false
	p.recatalog = true
	p.addedUp = true
	r.touch(p)
	r.tell(p, evidence.Effect{Kind: evidence.Named, Late: len(p.verdict) > 0})
}

// A claim is what one lane says that it has, and lacks.
type claim struct {
	*sender
	says   *publish.Claim
	beside []*Absence // those that overlap the other lane's absence in hand
}

func (s *sender) claim() *publish.Claim {
	says := &publish.Claim{Absences: slices.Concat(s.Absences(), s.OpenAbsences()), Life: s.Life, Failures: s.Failures}
	if s.Shared {
		for i, between := range s.Away {
			if says.Away == nil {
				says.Away = map[int32][]batch.Span{}
			}
			says.Away[i] = append(says.Away[i], batch.Span{From: between.From - 1, To: between.To - 1})
		}
	}
	return says
}

// A weighing holds a producer's claims against each other.
type weighing struct {
	claims []claim
	turns  *publish.Verdict // nil if there is one sender
	final  bool             // its result replaces the lanes' absences; see settleAbsences
}

func (p *Producer) weigh() weighing { return p.weighAfter(publish.Verdict{}) }

// weighAfter takes what the splice has just returned, which has much of the work done, or else the zero value.
func (p *Producer) weighAfter(settled publish.Verdict) (w weighing) {
	if p.splice == nil {
		for s := range p.lanes {
			w.claims = append(w.claims, claim{sender: s, says: s.claim()})
		}
		return w
	}
	w.turns = new(settled)
	if settled.Splice == nil {
		*w.turns = p.splice.Verdict()
	}
	for s := range p.lanes {
		w.claims = append(w.claims, claim{sender: s, says: w.turns.Claim(s.number)})
	}
	return w
}

// judgeLanes returns what answers must name.
func (p *Producer) judgeLanes(w weighing) (verdict []*Absence) {
	p.partly = false
	for _, own := range w.claims {
		for _, a := range own.excuse(own.says.Absences) {
			for _, rest := range w.uncovered(a, own) {
				verdict = append(verdict, rest)
				if rest.Open() && rest.Cause == Overdue && own.LacksUp(rest.Series) {
					p.partly = true
				}
			}
		}
	}
	if w.turns != nil {
		p.unshownGaps = p.unshown(w)
		w.turns.Named(p.state == Absent, verdict, p.unshownGaps, p.absences)
	}
	return append(verdict, p.unshownGaps...)
}

// uncovered returns what the other lanes leave of one lane's absence.
func (w *weighing) uncovered(a *Absence, own claim) []*Absence {
	if a.Cause == Delayed && own.spare {
		return nil
	} else if a.Cause == Delayed || len(w.claims) == 1 {
		return []*Absence{a}
	}
	var others []claim
	for _, other := range w.claims {
		if other.sender != own.sender {
			other.beside = slices.DeleteFunc(slices.Clone(other.says.Absences), func(b *Absence) bool { return b.Cause == Delayed || !b.Overlaps(a.Span) })
			others = append(others, other)
		}
	}
	var rest absence.Builder
	whole := true
	byExample := map[int32][]absence.Extent{}
	for i := range a.Series.All {
		example := w.turns.Example(i)
		parts, known := byExample[example]
		if !known {
			parts = w.uncoveredParts(a, i, own, others)
			byExample[example] = parts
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
func (w *weighing) uncoveredParts(a *Absence, column int32, own claim, others []claim) (parts []absence.Extent) {
	whole := a.Span
	if own.Sender.Kind == evidence.Import && a.Cause == Overdue {
		whole.To = max(a.To, liveFrom(column, others))
	}
	inTurn, common := w.turns.Counted(own.number, column, whole)
	goesOn := batch.Never // the end of the series' last life
	for _, other := range others {
		if other.IsTooSeldomFor(own.Lane, column) {
			continue
		}
		cover := other.says.Cover(column)
		if len(cover) > 0 {
			goesOn = max(goesOn, cover[len(cover)-1].To)
		}
		common = common.WithoutAll(cover)
		if filled := w.turns.Filled(other.number, column); filled != nil && inTurn != nil && a.Cause != Failing { // A failure leaves markers.
			inTurn = own.lessFilled(inTurn, a.Extent, cover.WithoutAll(cover.WithoutAll(filled)))
		}
		if !w.turns.Contends(other.number, column) || other.IsStray(column) { // All of its samples are published.
			inTurn = inTurn.WithoutAll(cover)
		} else if w.final { // A backlog may yet get that time, and its lane must know what it lacks there.
			inTurn = inTurn.WithAll(other.says.Lacks(column).Within(whole))
		}
	}
	common = slices.DeleteFunc(common, func(span batch.Span) bool {
		part := a.Extent
		part.Span = span
		isShortRest := span != a.Span && isSeam(part, own.Times)
		isStep := isShortRest && !own.outlasts(others, column, span) && !own.mayHaveSpooled(others, column, part)
		return isStep || (!w.final && isNamedByOther(span, column, a, own, others))
	})
	for _, span := range inTurn.WithAll(common) {
		part := a.Extent
		part.Span = span
		if inTurn.Has(span.To) && own.hasOneScrapeOf(column, a) && w.turns.HasRival(own.number, column) { // The value that stands may be a rival's, and long outdated.
			part.Untimed = false
		}
		if a.Cause == Failing {
			part.From = max(a.From, failingSince(column, span.From, others))
		}
		seriesGoesOn := part.To < goesOn || goesOn == batch.Forever
		if part.Cause == Overdue && (seriesGoesOn || w.turns.IsHole(column, part.Span)) { // The series or its target goes on, so its host is not dead, and later steps' windows lack that time too.
			part.Cause, part.To = Gap, min(part.To, unbounded)
			part.OnlyImported = false
		}
		parts = append(parts, part)
	}
	return parts
}

// hasOneScrapeOf reports whether an absence is untimed only because it follows the lane's first sample of a scraped series.
func (c claim) hasOneScrapeOf(column int32, a *Absence) bool {
	standing := c.Standing(column)
	followsFirst := a.Untimed && a.Reason == absence.Plain && a.From == standing.First
	return followsFirst && c.HasUp() && !standing.Dated
}

// failingSince returns when another lane's failure began that lasts until a time, or else that time. A target that changes
// hands while it fails has one outage, which counts against coverage once.
func failingSince(column int32, t int64, others []claim) int64 {
	since := t
	for _, other := range others {
		for _, b := range other.beside {
			if b.Cause == Failing && b.To >= t && b.Series.Has(column) {
				since = min(since, b.From)
			}
		}
	}
	return since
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
	return marked && c.says.Lives(column).Within(batch.Span{From: span.To, To: span.To + 1}) == nil
}

// mayHaveSpooled reports whether a collector that fell silent after a series' first scrape may have had more of it in a part of
// that silence. A pusher may only be slow, but a collector would have gone on sealing. Only another's interval can rule it out.
func (c claim) mayHaveSpooled(others []claim, column int32, part absence.Extent) bool {
	if c.Sender.Kind != evidence.Collector || part.Cause != Overdue || !part.Untimed {
		return false
	}
	return !slices.ContainsFunc(others, func(other claim) bool { return part.To-part.From <= other.Standing(column).Interval*3/2 })
}

// marksAt reports whether a lane has ended a series by a stale marker at a time.
func (c claim) marksAt(column int32, t int64) bool {
	standing := c.Standing(column)
	return (standing.Marker && standing.Last == t) || slices.ContainsFunc(c.says.Away[column], func(away batch.Span) bool { return away.From+1 == t })
}

// isNamedByOther reports whether a part of one lane's absence lies within another's that says more.
// Of two that weigh the same, the sender that had the series last knows best.
func isNamedByOther(part batch.Span, column int32, a *Absence, own claim, others []claim) bool {
	for _, other := range others {
		for _, b := range other.beside {
			countsLess := b.Respites != a.Respites && b.Respites.Spare(part)
			if isWithin := b.From <= part.From && part.To <= b.To; !isWithin || !b.Series.Has(column) || countsLess {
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
	w := p.weigh()
	w.final = true
	for _, own := range w.claims {
		var settled []*Absence
		for _, a := range own.Absences() {
			if due(a) {
				settled = append(settled, w.uncovered(a, own)...)
			} else {
				settled = append(settled, a)
			}
		}
		if !slices.Equal(settled, own.Absences()) {
			own.SetAbsences(absence.Bounded(settled, p.Clock))
		}
	}
}
