package roster

import (
	"cmp"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// A Selector is a PromQL selector made ready to be tried on many catalogs.
type Selector struct {
	matchers []*labels.Matcher
	metric   uint32
	named    bool
}

// NewSelector prepares a selector.
func NewSelector(matchers []*labels.Matcher) Selector {
	name := engine.MetricName(matchers)
	return Selector{matchers, metricHash(name), name != ""}
}

// each visits the series that the selector selects, until told to stop. Most producers fail on their common labels.
func (s Selector) each(c *Catalog, among *Absence, visit func(i int) (more bool)) {
	rest := make([]*labels.Matcher, 0, 8)
	for _, m := range s.matchers {
		if v := c.Common.Get(m.Name); v == "" {
			rest = append(rest, m)
		} else if !m.Matches(v) {
			return
		}
	}
	for i, e := range c.entries {
		if (!s.named || e.metric == s.metric) && (among == nil || among.series.has(int32(i))) && engine.Matches(rest, c.names[i]) && !visit(i) {
			return
		}
	}
}

// mayMatch reports whether the selector may select one of the series of an outline, which may be nil.
func (s Selector) mayMatch(o *outline) bool {
	if o == nil {
		return false
	}
	if _, has := slices.BinarySearch(o.metrics, s.metric); s.named && o.metrics != nil && !has {
		return false
	}
	return !slices.ContainsFunc(s.matchers, func(m *labels.Matcher) bool { return o.common.Has(m.Name) && !m.Matches(o.common.Get(m.Name)) })
}

// touches reports whether any of the selectors may select one of an absence's series.
func (s *Scope) touches(c *Catalog, a *Absence) (found bool) {
	for _, sel := range s.selectors {
		sel.each(c, a, func(int) bool { found = true; return false })
		if found || sel.mayMatch(a.unlisted) {
			return true
		}
	}
	return false
}

// Missing visits the selected series that an absence is about. If it is nil, that is all the active ones.
func (s Selector) Missing(c *Catalog, a *Absence, visit func(labels.Labels)) {
	var b labels.ScratchBuilder
	s.each(c, a, func(i int) bool {
		if a != nil || c.entries[i].active {
			visit(c.name(i, &b))
		}
		return true
	})
}

// Refused returns the labels that are known of the series which a limit kept out of the catalog, if the
// selector may select any. The absence may be nil.
func (s Selector) Refused(a *Absence) (common labels.Labels, ok bool) {
	if a == nil || a.Cause != Limited || !s.mayMatch(a.unlisted) {
		return labels.EmptyLabels(), false
	}
	return a.unlisted.common, true
}

// All visits the selected series, ended or not.
func (s Selector) All(c *Catalog, visit func(labels.Labels)) {
	var b labels.ScratchBuilder
	s.each(c, nil, func(i int) bool { visit(c.name(i, &b)); return true })
}

// Active visits the selected series that the producer was still sending when last heard from.
func (s Selector) Active(c *Catalog, visit func(labels.Labels)) { s.Missing(c, nil, visit) }

// A Scope is the producers of one shard that can match some selectors. It keeps itself up to
// date, at a cost that follows the roster's changes rather than its size.
type Scope struct {
	selectors []Selector

	mu      sync.Mutex
	roster  *Roster
	seen    int      // of the roster's change log
	members []member // by producer; replaced, never changed
}

type member struct {
	producer, series int32  // no series if only the outline of an absence can match
	since            uint64 // the position at which it first could match
}

// NewScope returns a scope that is filled in when it is first read.
func NewScope(selectors []Selector) *Scope { return &Scope{selectors: selectors} }

// refresh returns the members at the newest published position.
func (s *Scope) refresh(r *Roster) []member {
	s.mu.Lock()
	defer s.mu.Unlock()
	type change struct {
		producer int32
		catalog  *Catalog
	}
	var changes []change
	r.mu.RLock()
	if s.roster != r || s.seen < r.changes.dropped {
		s.roster, s.members = r, nil
		for _, i := range r.candidates(s.selectors) {
			changes = append(changes, change{i, r.published[i].catalog})
		}
	} else {
		for _, i := range r.changes.producers[s.seen-r.changes.dropped:] {
			changes = append(changes, change{i, r.published[i].catalog})
		}
	}
	s.seen = r.changes.end()
	r.mu.RUnlock() // Matching can take milliseconds, which a waiting Publish would pass on to every reader.

	shared := true
	for _, c := range changes {
		now, in := s.match(c.producer, c.catalog)
		i, was := slices.BinarySearchFunc(s.members, c.producer, func(m member, p int32) int { return int(m.producer - p) })
		if was == in && (!in || s.members[i] == now) {
			continue
		}
		if shared {
			s.members, shared = slices.Clone(s.members), false
		}
		switch {
		case !in:
			s.members = slices.Delete(s.members, i, i+1)
		case was:
			s.members[i] = now
		default:
			s.members = slices.Insert(s.members, i, now)
		}
	}
	return s.members
}

func (s *Scope) match(producer int32, c *Catalog) (m member, ok bool) {
	m = member{producer: producer, since: ^uint64(0)}
	for _, sel := range s.selectors {
		sel.each(c, nil, func(i int) bool {
			m.series, m.since = m.series+1, min(m.since, c.entries[i].added)
			return true
		})
		ok = ok || m.series > 0 || slices.ContainsFunc(c.absences, func(a *Absence) bool { return sel.mayMatch(a.unlisted) })
	}
	return m, ok
}

// A Size is how much a scope's selectors can match.
type Size struct {
	Series    int
	PerMinute int64 // samples
	Earliest  int64 // no sample is older
	Latest    int64 // nor newer
}

// Size measures the scope at the newest published position.
func (s *Scope) Size(r *Roster) Size {
	const assumedInterval = 15_000
	members, size := s.refresh(r), Size{Earliest: batch.Forever, Latest: batch.Never}
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, m := range members {
		if m.series == 0 {
			continue
		}
		p := &r.published[m.producer]
		size.Series, size.Earliest = size.Series+int(m.series), min(size.Earliest, p.earliest)
		size.Latest = max(size.Latest, p.Through)
		size.PerMinute += max(1, int64(m.series)*60_000/int64(cmp.Or(p.interval, assumedInterval)))
	}
	return size
}
