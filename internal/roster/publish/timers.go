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
