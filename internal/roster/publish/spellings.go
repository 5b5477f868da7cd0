package publish

import (
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// A Prometheus 2 keeps a bucket's bound as the target spells it, and other scrapers write le="1" as le="1.0". So it is with a quantile.
// Answers lack nothing while they have such a series under either spelling.

// A boundKey is what such series have in common.
type boundKey struct {
	metric string
	others uint64 // labels
	label  string
	bound  float64
}

func boundKeyOf(name labels.Labels) (_ boundKey, bounded bool) {
	for _, label := range [...]string{model.BucketLabel, model.QuantileLabel} {
		if text := name.Get(label); text != "" {
			bound, err := strconv.ParseFloat(text, 64)
			others, _ := name.HashWithoutLabels(nil, label)
			return boundKey{name.Get(model.MetricNameLabel), others, label, bound}, err == nil
		}
	}
	return boundKey{}, false
}

// spellingsOf returns, for each of a target's series that has one, the series that differs from it only in that.
func (s *Splice) spellingsOf(t *target) map[int32]int32 {
	if t.spellings == nil {
		t.spellings = map[int32]int32{}
		first := map[boundKey]int32{}
		for _, i := range t.columns {
			key, bounded := boundKeyOf(s.source.Labels(i))
			if other, met := first[key]; met {
				t.spellings[i], t.spellings[other] = other, i
			} else if bounded {
				first[key] = i
			}
		}
	}
	return t.spellings
}

// respelled returns such a series, if no sender has had it beside a column.
func (s *Splice) respelled(t *target, column int32) (other int32, found bool) {
	other, found = s.spellingsOf(t)[column]
	for n := 0; found && n < len(t.contenders); n++ { // One that is upgraded or rolled back has one after the other.
		one, two := s.standingOf(t.contenders[n].lane, column), s.standingOf(t.contenders[n].lane, other)
		found = one.First > one.Last || two.First > two.Last || one.Last != two.Last
	}
	return other, found
}
