package lane

import (
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/roster/scrapes"
	"vouch/internal/wire/batch"
)

// maxCompared bounds the ups whose labels are compared with those of one series.
const maxCompared = 8

// A targetIndex finds a series' up by its labels, at a cost that does not grow with the number of ups. It lasts until the lane
// gets another up, or forgets series.
type targetIndex struct {
	*Lane
	withLabel  map[jobLabel][]int32 // nil until needed
	namesOfUps map[int32]labels.Labels
}

func (l *Lane) targets() *targetIndex {
	if l.index == nil {
		l.index = &targetIndex{Lane: l}
	}
	return l.index
}

type jobLabel struct{ job, name, value string }

// goesOn reports whether more is to come of an up.
func (s *series) goesOn() bool { return !s.has(stale) && s.status != ended && s.last != batch.Never }

// of returns a series' own ups: those that its labels agree with, or else the only one of its job. It is nil if labels do not tell.
func (t *targetIndex) of(i int32) (own []int32) {
	if len(t.ups) == 0 {
		return nil
	} else if t.withLabel == nil {
		t.withLabel, t.namesOfUps = map[jobLabel][]int32{}, map[int32]labels.Labels{}
		for up := range t.ups.All {
			l := t.name(up)
			job := l.Get(model.JobLabel)
			t.namesOfUps[up], t.withLabel[jobLabel{job: job}] = l, append(t.withLabel[jobLabel{job: job}], up)
			l.Range(func(l labels.Label) {
				key := jobLabel{job, l.Name, l.Value}
				t.withLabel[key] = append(t.withLabel[key], up)
			})
		}
	}
	l := t.name(i)
	job := l.Get(model.JobLabel)
	candidates := t.withLabel[jobLabel{job: job}]
	if len(candidates) <= 1 {
		return candidates
	}
	l.Range(func(l labels.Label) {
		if len(candidates) > maxCompared {
			if ups := t.withLabel[jobLabel{job, l.Name, l.Value}]; len(ups) > 0 && len(ups) < len(candidates) {
				candidates = ups
			}
		}
	})
	for n := 0; n < len(candidates) && len(candidates) <= maxCompared; n++ {
		if scrapes.Agree(t.namesOfUps[candidates[n]], l) {
			own = append(own, candidates[n])
		}
	}
	return own
}

// turnAt reports whether a time is that of one of an up's scrapes, past or to come.
func (s *series) turnAt(at int64) bool {
	interval, apart := s.interval(), max(at-s.last, s.last-at)
	return apart == 0 || interval != 0 && (apart+interval/100)%interval <= interval/50
}
