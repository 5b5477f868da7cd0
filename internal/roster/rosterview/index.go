package rosterview

import (
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
)

// maxIndexed bounds the labels that are indexed at once.
const maxIndexed = 32

// An index finds producers by their common labels, so that a new query about one depot does not
// look at the whole fleet. A label is indexed when it is first asked for.
type index struct {
	mu     sync.Mutex // taken inside the roster's lock
	labels map[string]*postings
}

// postings lists the producers by their common value of one label. Under "" are those that have
// none, whose series may have any.
type postings struct {
	seen    int // of the roster's change log
	values  []string
	byValue map[string][]int32
}

// candidates returns, in order, producers among which are all that the selectors can match. The
// caller holds the roster's lock.
func (r *View) candidates(selectors []Selector) (found []int32) {
	r.index.mu.Lock()
	defer r.index.mu.Unlock()
	for _, s := range selectors {
		var with, without []int32
		fewest := len(r.published)
		for _, m := range s.matchers {
			if m.Type != labels.MatchEqual || m.Value == "" || m.Name == model.MetricNameLabel {
				continue
			}
			if p := r.postings(m.Name); len(p.byValue[m.Value])+len(p.byValue[""]) < fewest {
				with = p.byValue[m.Value]
				without = p.byValue[""]
				fewest = len(with) + len(without)
			}
		}
		metric := shape.OneMetric(engine.MetricName(s.matchers))
		take := func(producer int32) {
			if r.published[producer].metrics.Meets(metric) {
				found = append(found, producer)
			}
		}
		for i := 0; fewest == len(r.published) && i < fewest; i++ {
			take(int32(i))
		}
		for _, group := range [][]int32{with, without} {
			for _, producer := range group {
				take(producer)
			}
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}

func (r *View) postings(name string) *postings {
	p := r.index.labels[name]
	if p == nil || p.seen < r.changes.dropped {
		if r.index.labels == nil || len(r.index.labels) == maxIndexed {
			r.index.labels = map[string]*postings{}
		}
		p = &postings{seen: r.changes.end(), byValue: map[string][]int32{}}
		r.index.labels[name] = p
	}
	for _, i := range r.changes.producers[p.seen-r.changes.dropped:] {
		if int(i) < len(p.values) {
			p.move(i, r.published[i].Catalog.postedUnder(name))
		}
	}
	for i := len(p.values); i < len(r.published); i++ {
		value := r.published[i].Catalog.postedUnder(name)
		p.values = append(p.values, value)
		p.byValue[value] = append(p.byValue[value], int32(i))
	}
	p.seen = r.changes.end()
	return p
}

func (p *postings) move(producer int32, value string) {
	if old := p.values[producer]; old != value {
		p.byValue[old] = slices.DeleteFunc(p.byValue[old], func(i int32) bool { return i == producer })
		p.values[producer], p.byValue[value] = value, append(p.byValue[value], producer)
	}
}

// nothingLeft is no label's value, since it is not UTF-8.
const nothingLeft = "\xff"

// postedUnder keeps apart the producers whose series are all forgotten. Under churn they are most, and no selector can match them.
func (c *Catalog) postedUnder(name string) string {
	if c.names.Len()+len(c.absences) == 0 {
		return nothingLeft
	}
	return c.shared(name)
}

// addMetrics follows a change of the row's catalog from another, which may be nil.
func (p *Row) addMetrics(old *Catalog) {
	known := 0
	if old != nil && old.renumbered == p.Catalog.renumbered {
		known = old.names.Len()
	} else {
		p.metrics = shape.Metrics{}
	}
	p.metrics.Add(p.Catalog.names, known)
	if slices.ContainsFunc(p.Catalog.absences, (*Absence).HasUnlisted) {
		p.metrics = shape.AnyMetric
	}
}
