package publish

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"

	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A rule's result is in no scrape, so each such metric is a target of its own. Most have a name that says so. Any other is off its up's turns,
// and passes for a series that its target dates. But all senders would read the same times from that, and a rule has each sender's own timer.

// resultOf returns the member of a series' metric, if that is a target of its own.
func (s *Splice) resultOf(i int32) (member uint64, found bool) {
	metric := s.source.Metric(i)
	member = s.source.Member(i) + xxhash.Sum64String(metric)
	hasTimers := s.dividers[member] != nil && !s.byMetric && s.goesBy(format.ResultsOfRules)
	return member, hasTimers || scrapes.IsResult(metric)
}

// hasOwnTimers reports whether two lanes have a series at exactly one interval, and at different times.
func (s *Splice) hasOwnTimers(lane Lane, i int32) bool {
	isTimed := func(of Standing) bool { return of.Gaps[0] != 0 && of.Gaps[0]%1000 == 0 && of.Gaps[0] == of.Gaps[1] }
	own := s.source.Standing(lane, i)
	return isTimed(own) && slices.ContainsFunc(s.source.Lanes(), func(rival Lane) bool {
		theirs := s.source.Standing(rival, i)
		return isTimed(theirs) && theirs.Gaps == own.Gaps && (theirs.Last-own.Last)%own.Gaps[0] != 0
	})
}

// isOfRules reports whether a target has a rule's results.
func (s *Splice) isOfRules(t *target) bool {
	if len(t.ups) > 0 || !s.goesBy(format.ResultsOfRules) {
		return false
	}
	_, isResult := s.resultOf(t.columns[0])
	return isResult
}

// hasUpsInterval reports whether a contender's lane takes its witness for dated, though that is a result. The lane then gives it the scrapes' interval.
func (s *Splice) hasUpsInterval(t *target, c *contender) bool {
	isOfResult := c.witness >= 0 && s.isOfRules(t)
	return isOfResult && s.source.Standing(c.lane, c.witness).Dated && !s.source.Sender(c.lane).Collects
}

// endedByRule returns the times for which a lane's rule has had no such result, though no scrape that it may rest on has failed or is missing.
func (v *Verdict) endedByRule(lane Lane, i int32) Spans {
	claim := v.claims.of(lane)
	ended := Spans{}.WithAll(claim.Away[i])
	if own := v.standingOf(lane, i); own.Marker {
		ended = ended.With(batch.Span{From: own.Last - 1, To: batch.Forever})
	}
	if up := v.source.Target(i); up != i {
		ended = ended.WithoutAll(ended.WithoutAll(claim.Cover(up))).WithoutAll(claim.Failures(up))
	}
	return ended
}

// restsOnFailure reports whether a target has results, and a contender that has rivals is failing to scrape the host that they are about.
func (s *Splice) restsOnFailure(t *target, c *contender, at int64) bool {
	if len(t.contenders) < 2 || c.witness < 0 || !s.isOfRules(t) {
		return false
	}
	up := s.source.Target(c.witness)
	return up != c.witness && Spans(s.source.Failures(c.lane, up)).Has(at)
}

// agreedPace returns the gap that two contenders' newest evaluations have both shown, to the millisecond, or else 0.
// A result that comes and goes may take long to show its lane that its rule has become slower.
func (s *Splice) agreedPace(t *target) int64 {
	if len(t.contenders) != 2 || !s.isOfRules(t) {
		return 0
	}
	var gaps [2]int64
	for n, c := range t.contenders {
		for _, i := range t.columns {
			if own := s.source.Standing(c.lane, i); own.Last == c.newest && !own.Dated {
				gaps[n] = max(gaps[n], own.Gaps[0])
			}
		}
	}
	if gaps[0] != gaps[1] || gaps[0]%1000 != 0 {
		return 0
	}
	return gaps[0]
}

// isCollected reports whether a collector has sent a series. Such a one says which samples their target dates, and has no rules.
func (s *Splice) isCollected(i int32) bool {
	return slices.ContainsFunc(s.source.Lanes(), func(lane Lane) bool {
		return s.source.Sender(lane).Collects && s.source.Standing(lane, i).Last != batch.Never
	})
}

// undate comes before a lane's samples of a series that has passed for a dated one, as any young result could in format 8.
func (s *Splice) undate(lane Lane, i int32) {
	if !s.goesBy(format.ResultsOfRules) || s.byMetric || s.source.Sender(lane).Collects {
		return
	}
	isResult := scrapes.IsResult(s.source.Metric(i))
	if (!isResult && !s.hasOwnTimers(lane, i)) || s.isCollected(i) {
		return
	}
	s.columns[i].dated, s.changed = false, true
	if member, known := s.resultOf(i); !known {
		s.dividers[member] = []string{model.MetricNameLabel}
		s.partResult(s.targetOf(i), member)
	}
}

// partResult takes a metric's series out of the target whose scrapes they seemed to be of, which may be nil.
func (s *Splice) partResult(whole *target, member uint64) {
	if whole == nil {
		return
	}
	var part *target
	whole.columns = slices.DeleteFunc(whole.columns, func(i int32) bool {
		if own, _ := s.resultOf(i); own != member {
			return false
		} else if part == nil {
			part = s.addPart(whole, member, s.keyOf(member, i))
		}
		s.columns[i].dated = false
		s.addColumn(part, i)
		return true
	})
	whole.spellings = nil
	s.inherit(part, whole)
	part.waiting, part.terms, part.hold = nil, nil, batch.Forever
	newest, owner := batch.Never, nobody
	for _, i := range part.columns {
		if last := s.newest(i); last > newest {
			newest, owner = last, s.columns[i].tail
		}
	}
	if len(whole.terms) > 0 && whole.terms[0].first < newest { // What has been published stays as it is.
		part.terms = []term{newTerm(nobody, whole.terms[0].first, newest-1)}
	}
	if part.contender(owner) != nil {
		part.stretch(owner, newest)
	}
	s.relist()
}
