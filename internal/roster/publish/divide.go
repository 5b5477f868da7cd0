package publish

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A job and member are only a first guess at a target. What senders do may show that to be several, or two to be one.

// isStranger reports whether a target has published nothing, and has the job and member of another. Their senders may have sent
// different pieces of their first scrapes, and so have yet to turn out to be rivals.
func (s *Splice) isStranger(t *target) bool {
	return len(s.byKey[t.key]) > 1 && !slices.ContainsFunc(t.terms, func(m term) bool { return m.lane != nobody })
}

// uniteAll makes each such target a part of the other, once they have.
func (s *Splice) uniteAll() {
	for _, t := range slices.Clone(s.targets) {
		isOfRivals := func(other *target) bool {
			return other != t && slices.ContainsFunc(t.contenders, func(c contender) bool { return s.isScrapedBy(other, c.lane) })
		}
		n := slices.IndexFunc(s.byKey[t.key], isOfRivals)
		if n < 0 || !s.isStranger(t) {
			continue
		}
		other := s.byKey[t.key][n]
		for _, i := range t.columns {
			s.addColumn(other, i)
		}
		for _, c := range t.contenders {
			_, joined := s.enter(c.lane, t.columns[0])
			if c.witness >= 0 {
				s.hear(joined, c.witness, c.newest, false)
			}
		}
		for _, w := range t.waiting {
			other.await(w)
		}
		for _, c := range t.contenders {
			if c.witness >= 0 && s.goesBy(format.SeamsOfShortLives) {
				s.awaitGiven(other, c)
			}
		}
		t.columns = nil
		s.relist()
	}
}

// awaitGiven takes a stranger's scrapes for late pieces where their lane has the turn. They may have been passed over before the stranger was parted from a third target.
func (s *Splice) awaitGiven(t *target, c contender) {
	for _, m := range t.terms {
		if m.lane != c.lane {
			continue
		}
		for _, sample := range s.source.Read(c.witness, s.name(c.lane), batch.Span{From: m.first - 1, To: m.last}) {
			t.await(turn{t: sample.T, arrived: s.now(), lane: c.lane})
		}
	}
}

// divideAll parts the targets that have turned out to be several, as a kubelet's paths are. That shows once one sender scrapes two ups side by side.
func (s *Splice) divideAll() {
	for n := 0; n < len(s.targets) && !s.byMetric; n++ {
		t := s.targets[n]
		if s.followUps(t) {
			s.divide(t.member)
			n = -1
			continue
		}
		if !slices.Contains(s.dividers[t.member], model.MetricNameLabel) && !scrapes.IsResult(s.source.Metric(t.columns[0])) && s.hasSchedules(t) {
			s.dividers[t.member] = []string{model.MetricNameLabel}
			s.divide(t.member)
			n = -1
			continue
		}
		if s.partCrossed(t) {
			s.divide(t.member)
			n = -1
			continue
		}
		for k := 0; len(t.ups) > 1 && k < len(t.contenders); k++ {
			c := t.contenders[k]
			place := slices.IndexFunc(t.ups, func(up int32) bool { return s.hasUp(&c) && s.areSideBySide(c.lane, c.witness, up) })
			if place >= 0 && s.addDividers(t.member, differingLabels(s.source.Labels(c.witness), s.source.Labels(t.ups[place]))...) {
				s.divide(t.member)
				n = -1
				break
			}
		}
	}
}

func (s *Splice) partCrossed(t *target) bool {
	one, two, found := s.crossed(t)
	return found && s.addDividers(t.member, differingLabels(s.source.Labels(one), s.source.Labels(two))...)
}

// crossed returns two series without an up, of which each of two senders goes on with one and is silent on the other.
// Those are of two pairs whose replicas have the same names.
func (s *Splice) crossed(t *target) (one, two int32, found bool) {
	if len(t.ups) > 0 || len(t.contenders) != 2 {
		return 0, 0, false
	}
	a, b := &t.contenders[0], &t.contenders[1]
	goesOnAlone := func(c, rival *contender) bool {
		own, theirs := s.witnessOf(c), s.standingOf(rival.lane, c.witness)
		lastStep := max(s.witnessOf(rival).Gaps[0], widestGap(rival.interval)) // A late piece is no further behind, even after a restart.
		isSilentOnIt := theirs.Lacking && !theirs.Marker && theirs.Last+lastStep < rival.newest
		between := batch.Span{From: theirs.Last, To: rival.newest - 1} // The rival has had a scrape without it, and has not just lost one.
		return own.isAwaited() && isSilentOnIt && len(valuesOf(s.Sent(rival.lane, rival.witness, between))) > 0
	}
	return a.witness, b.witness, goesOnAlone(a, b) && goesOnAlone(b, a)
}

// areSideBySide reports whether an up has had two scrapes in a row around one of another. One under its old labels stops before that under its new ones begins.
func (s *Splice) areSideBySide(lane Lane, i, j int32) bool {
	one, other := s.standingOf(lane, i), s.standingOf(lane, j)
	keptItsTurn := one.Interval != 0 && one.Gaps[0] <= widestGap(one.Interval)
	isSteady := one.Open && !one.Marker && keptItsTurn
	isInBetween := !other.Marker && one.Last-one.Gaps[0] < other.Last && other.Last <= one.Last
	if i == j || !isSteady || !isInBetween {
		return false
	}
	sent := s.Sent(lane, i, batch.Span{From: one.Last - widestGap(one.Interval), To: other.Last - 1})
	return len(sent) > 0 && !slices.ContainsFunc(sent, Sample.IsMarker)
}

// hasSchedules reports whether a target without an up has series that are not sent together, as the results of two rules are.
func (s *Splice) hasSchedules(t *target) bool {
	m := t.lastTerm()
	owner := t.contender(m.lane)
	if _, waits := t.firstWaiting(m.lane, batch.Span{From: m.last, To: batch.Forever}); len(t.ups) > 0 || !waits {
		return false
	}
	witness := s.witnessOf(owner)
	return witness.Interval != 0 && slices.ContainsFunc(t.columns, func(i int32) bool {
		own := s.standingOf(m.lane, i)
		if !own.goesOn() || own.Last == witness.Last {
			return false
		}
		if mayBeInLatePiece := own.isAwaited() && own.Last == witness.Last-witness.Gaps[0]; mayBeInLatePiece && own.Interval == 0 {
			return false
		}
		hasOtherPace := own.Interval == 0 || isLonger(own.Interval, witness.Interval) || isLonger(witness.Interval, own.Interval)
		return hasOtherPace || (owner.isOffTurn(own.Last) && !s.wasBesideWitness(owner, own.Last))
	})
}

// wasBesideWitness reports whether a contender's witness has a sample at a time too. One that has thawed scrapes out of turn, and piece by piece.
func (s *Splice) wasBesideWitness(c *contender, t int64) bool {
	return len(s.Sent(c.lane, c.witness, around(t, 0))) > 0
}

// stem is the same for the metrics of one histogram or summary.
func stem(metric string) string {
	for _, suffix := range [...]string{"_bucket", "_count", "_sum"} {
		if rest, found := strings.CutSuffix(metric, suffix); found {
			return rest
		}
	}
	return metric
}

// differingLabels returns their names, in order.
func differingLabels(one, two labels.Labels) (names []string) {
	add := func(l labels.Label) {
		if one.Get(l.Name) != two.Get(l.Name) {
			names = append(names, l.Name)
		}
	}
	one.Range(add)
	two.Range(add)
	slices.Sort(names)
	return slices.Compact(names)
}

// addDividers reports whether any of some labels is new.
func (s *Splice) addDividers(member uint64, more ...string) bool {
	names := slices.Concat(s.dividers[member], more)
	slices.Sort(names)
	had := len(s.dividers[member])
	s.dividers[member] = slices.Compact(names)
	return len(s.dividers[member]) > had
}

// divide sorts a member's series by its dividers. Each part begins with the terms of the whole.
func (s *Splice) divide(member uint64) {
	for _, whole := range slices.Clone(s.targets) {
		if whole.member != member {
			continue
		}
		parts := map[uint64]*target{}
		first := len(s.targets)
		for _, i := range whole.columns {
			key := s.keyOf(member, i)
			if parts[key] == nil {
				parts[key] = s.addPart(whole, member, key)
			}
			s.addColumn(parts[key], i)
		}
		for _, part := range s.targets[first:] {
			s.inherit(part, whole)
		}
		whole.columns = nil
	}
	s.relist()
}

func (s *Splice) addPart(whole *target, member, key uint64) *target {
	part := &target{member: member, key: key, seal: whole.seal, sealed: whole.sealed, hold: whole.hold, solid: whole.solid, deleted: slices.Clone(whole.deleted)}
	part.ownLedger, part.upLedger = whole.ownLedger.clone(), whole.upLedger.clone()
	s.list(part)
	return part
}

func (s *Splice) inherit(part, whole *target) {
	for _, c := range whole.contenders {
		if own := s.contenderFor(part, c.lane); own.witness >= 0 {
			part.contenders = append(part.contenders, own)
		}
	}
	for _, m := range whole.terms {
		if c := part.contender(m.lane); c != nil {
			m.last = min(m.last, c.newest)
		}
		if m.first <= m.last && (m.lane == nobody || part.contender(m.lane) != nil) {
			part.terms = append(part.terms, m)
		}
	}
	for _, w := range whole.waiting {
		if c := part.contender(w.lane); c != nil && w.t <= c.newest {
			part.waiting = append(part.waiting, w)
		}
	}
}
