package reading

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// A trend says little of a host after hours: a burst of errors would have passed, and a disk would have stopped filling.
// So in [Resumed] nothing is made up. The saved samples are moved forward, and every window has what it had then.

// addResumed patches the series of the hosts that are presumed down. Their `up` keeps its zeros.
func (o *Overlay) addResumed(others []use, f *Fleet) {
	then, at := o.reading.Then, o.reading.At
	for p := range f.Completeness.Absent {
		if _, replaced := f.Replacements[p.Key()]; replaced {
			continue
		}
		for i, m := range p.Awaited(then.From, at).Missing {
			if m.To == p.Missing[i].To {
				continue
			}
			by := at - at%max(f.Every, 1) - min(then.To, m.From)
			for _, u := range others {
				u.selector.Missing(p.Catalog, m.Of, func(l labels.Labels) {
					series := o.patchOf(p.ID, l)
					series.movedBy = max(series.movedBy, by)
					o.readsBackTo = min(o.readsBackTo, max(o.reads.From, 0)-by)
				})
			}
		}
	}
}

// moved overwrites a series' samples with those of [Resumed].
func (p *patch) moved(saved []promql.Sample) []promql.Sample {
	for i := range saved {
		saved[i].T += p.movedBy
	}
	return saved
}
