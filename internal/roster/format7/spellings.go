package format7

import (
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// A Prometheus 2 keeps a bucket's bound as the target spells it, and other scrapers write le="1" as le="1.0". So it is with a quantile.

// A boundKey is what such series have in common, besides their group.
type boundKey struct {
	others uint64 // labels
	label  string
	bound  float64
}

func boundKeyOf(name labels.Labels) (_ boundKey, bounded bool) {
	for _, label := range [...]string{model.BucketLabel, model.QuantileLabel} {
		if text := name.Get(label); text != "" {
			bound, err := strconv.ParseFloat(text, 64)
			others, _ := name.HashWithoutLabels(nil, label)
			return boundKey{others, label, bound}, err == nil
		}
	}
	return boundKey{}, false
}

// Respellings returns the series that differ from one only in that, and that no sender has had beside it.
func (s *Splice) Respellings(i int32) []int32 {
	c := &s.columns[i]
	if c.group == nil {
		return nil
	}
	if c.group.spellings == nil {
		if _, bounded := boundKeyOf(s.source.Labels(i)); !bounded {
			return nil
		}
		c.group.spellings = s.alikeBy(c.group, func(key boundKey) boundKey { return key })
	}
	return slices.DeleteFunc(slices.Clone(c.group.spellings[i]), func(other int32) bool { return other == i || c.wasBeside(&s.columns[other]) })
}

// wasBeside reports whether some lane has had both series at once. One that is upgraded or rolled back has one after the other.
func (c *column) wasBeside(other *column) bool {
	return slices.ContainsFunc(c.tracks, func(own track) bool {
		theirs := other.track(own.lane)
		return theirs != nil && (own.first == theirs.first || !own.follows(theirs) && !theirs.follows(&own))
	})
}

// follows reports whether a track began, or its last unbroken run did, only once another had stopped.
func (t *track) follows(other *track) bool {
	return t.first >= other.last || min(t.since, t.last) > other.last
}

// WaitingValues returns the times of a series' values that have yet to be decided.
func (s *Splice) WaitingValues(i int32) (times []int64) {
	for _, w := range s.columns[i].waiting {
		if !w.marker {
			times = append(times, w.t)
		}
	}
	return times
}

// alikeBy returns, by column, the sets of several series of a group that agree in a part of their keys.
func (s *Splice) alikeBy(g *group, part func(boundKey) boundKey) map[int32][]int32 {
	byKey := map[boundKey][]int32{}
	for _, i := range g.columns {
		if key, bounded := boundKeyOf(s.source.Labels(i)); bounded {
			key = part(key)
			byKey[key] = append(byKey[key], i)
		}
	}
	sets := map[int32][]int32{}
	for _, alike := range byKey {
		for n := 0; len(alike) > 1 && n < len(alike); n++ {
			sets[alike[n]] = alike
		}
	}
	return sets
}

// isRespelled reports whether a rival has published a value's scrape under another spelling.
func (r *round) isRespelled(q queued, scrape batch.Span) bool {
	return slices.ContainsFunc(r.Respellings(q.column), func(other int32) bool {
		_, found := r.rivalsValue(q.lane, other, scrape)
		return found
	})
}
