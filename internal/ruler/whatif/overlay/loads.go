package overlay

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query/reading"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A host whose load is made up must be counted as up, even if its scrapes fail. One whose load is measured elsewhere,
// as by a load balancer, really is one fewer.

// A Load is something that a host lacks, which has a selected series other than `up` that is carried on.
type Load struct {
	host    *rosterview.Catalog
	missing rosterview.Missing
	jobs    []string // of those series
}

// Loads returns those of a query's selectors, or none if the reading counts missing hosts as down.
func Loads(r reading.Reading, selectors [][]*labels.Matcher, reads batch.Span, f *Fleet) (loads []Load) {
	if r.Kind != reading.CarriedOn && r.Kind != reading.Survivors {
		return nil
	}
	var others []rosterview.Selector
	for _, matchers := range selectors {
		if _, rest := reading.SplitUp(matchers); rest != nil {
			others = append(others, rosterview.NewSelector(rest))
		}
	}
	var unloaded []Load // these gaps have no such series, but may have an `up`
	ofHost := map[string][]Load{}
	f.eachGap(reads, func(p rosterview.Absentee, m rosterview.Missing) {
		load := Load{host: p.Catalog, missing: m}
		for _, selector := range others {
			selector.Missing(p.Catalog, m.Of, func(l labels.Labels) {
				if job := l.Get(model.JobLabel); !slices.Contains(load.jobs, job) {
					load.jobs = append(load.jobs, job)
				}
			})
		}
		if load.jobs == nil {
			unloaded = append(unloaded, load)
			return
		}
		loads = append(loads, load)
		ofHost[p.ID] = append(ofHost[p.ID], load)
	})
	for _, gap := range unloaded {
		for _, load := range ofHost[gap.host.ID] {
			if part := gap.during(load); part.missing.From < part.missing.To {
				loads = append(loads, part)
			}
		}
	}
	return loads
}

// upFollowsWithin is how much later than its load a host's `up` may come back, if they are of different jobs.
const upFollowsWithin = 2 * 60_000

// during returns the part of a gap in which its host lacks a load too.
func (l Load) during(load Load) Load {
	l.jobs = load.jobs
	other := load.missing
	if isBack(other) {
		other.To += upFollowsWithin
	}
	l.missing.From = max(l.missing.From, other.From)
	l.missing.To = min(l.missing.To, other.To)
	return l
}

// addCounted patches the selected `up` series of the hosts that have loads.
func (o *Overlay) addCounted(ups []use, loads []Load) {
	for _, up := range ups {
		for _, load := range loads {
			if up.marked {
				break
			}
			isOfLoad := func(l labels.Labels) bool { return slices.Contains(load.jobs, l.Get(model.JobLabel)) }
			up.selector.Missing(load.host, load.missing.Of, func(l labels.Labels) {
				target := o.carry(load.host.ID, load.missing, l)
				target.serves = target.serves || isOfLoad(l)
			})
			if of := load.missing.Of; of == nil || of.Cause != rosterview.Failing {
				continue
			}
			up.selector.Active(load.host, func(l labels.Labels) {
				if isOfLoad(l) {
					target := o.carry(load.host.ID, load.missing, l)
					target.serves = true
					target.failing = true
				}
			})
		}
	}
}
