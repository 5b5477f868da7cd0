package reading

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// A host whose load is made up must be counted as up, even if its scrapes fail. One whose load is measured elsewhere,
// as by a load balancer, really is one fewer.

// A Load is something that a host lacks, which has a selected series other than `up` that is carried on.
type Load struct {
	host    *roster.Catalog
	missing roster.Missing
	failing []string // the jobs of those series, if their scrapes fail
}

// Loads returns those of a query's selectors, or none if the reading counts missing hosts as down.
func (r Reading) Loads(selectors [][]*labels.Matcher, reads batch.Span, f *Fleet) (loads []Load) {
	if r.Kind != CarriedOn && r.Kind != Survivors {
		return nil
	}
	var others []roster.Selector
	for _, matchers := range selectors {
		if !isUp(matchers) {
			others = append(others, roster.NewSelector(matchers))
		}
	}
	carried := map[string]bool{}
	f.eachGap(reads, func(p roster.Absentee, m roster.Missing) {
		load := Load{host: p.Catalog, missing: m}
		fails := m.Of != nil && m.Of.Cause == roster.Failing
		for _, selector := range others {
			selector.Missing(p.Catalog, m.Of, func(l labels.Labels) {
				carried[p.ID] = true
				if job := l.Get(model.JobLabel); fails && !slices.Contains(load.failing, job) {
					load.failing = append(load.failing, job)
				}
			})
		}
		loads = append(loads, load)
	})
	return slices.DeleteFunc(loads, func(load Load) bool { return !carried[load.host.ID] })
}

// addCounted patches the selected `up` series of the hosts that have loads.
func (o *Overlay) addCounted(ups []use, loads []Load) {
	for _, up := range ups {
		for _, load := range loads {
			if up.marked {
				break
			}
			up.selector.Missing(load.host, load.missing.Of, func(l labels.Labels) { o.carry(load.host.ID, load.missing, l) })
			if len(load.failing) == 0 {
				continue
			}
			up.selector.Active(load.host, func(l labels.Labels) {
				if slices.Contains(load.failing, l.Get(model.JobLabel)) {
					o.carry(load.host.ID, load.missing, l).failing = true
				}
			})
		}
	}
}
