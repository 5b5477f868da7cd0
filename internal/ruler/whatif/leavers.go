package whatif

import (
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query"
	"vouch/internal/roster/rosterview"
)

// Leavers are the producers of an answer that have been replaced. What their silence has made true was no incident.
type Leavers struct {
	all   []*rosterview.Absentee
	reach int64
}

// Leavers is for an answer in the reading Gone.
func (a *Answer) Leavers() Leavers {
	found := Leavers{reach: a.Reach}
	for _, list := range a.producers {
		for _, p := range list.Absentees {
			if _, isReplaced := a.replaced[p.Key()]; isReplaced {
				found.all = append(found.all, p)
			}
		}
	}
	return found
}

// BearOn reports whether one that may go into a result fell silent in the time which its steps from one to another read.
func (l Leavers) BearOn(result labels.Labels, first, last int64) bool {
	for _, p := range l.all {
		bears := first-l.reach <= p.Through && p.Through < last
		result.Range(func(own labels.Label) {
			isOthers := own.Name != model.MetricNameLabel && p.Common.Has(own.Name) && p.Common.Get(own.Name) != own.Value
			bears = bears && !isOthers
		})
		if bears {
			return true
		}
	}
	return false
}

// LacksOnlyLeavers reports whether a client's answer names some producers, and each of them has been replaced.
func (e *Engine) LacksOnlyLeavers(s query.Snapshot) (only bool) {
	if !s.MayLackProducers() {
		return false
	}
	replacements := (&assumption{engine: e, Snapshot: s}).freshReplacements()
	for p := range s.Completeness().Described {
		if _, only = replacements[p.Key()]; !only {
			return false
		}
	}
	return only
}
