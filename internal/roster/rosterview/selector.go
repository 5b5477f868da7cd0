package rosterview

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/prefetch"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

// A Selector is a PromQL selector made ready to be tried on many catalogs.
type Selector struct {
	matchers []*labels.Matcher
	metric   uint32
	named    bool
	slow     bool         // its regular expressions may be
	bySender bool         // it reads hidden series too, which are those of the same labels
	beside   [][]Selector // see Beside
	timer    *meter.Timer // or nil
}

// NewSelector prepares a selector.
func NewSelector(matchers []*labels.Matcher) Selector {
	name := engine.MetricName(matchers)
	bySender := engine.SelectsSenders(matchers)
	if bySender {
		matchers = engine.AnySender(matchers)
	}
	return Selector{matchers: matchers, bySender: bySender, metric: absence.MetricHash(name), named: name != "", slow: meter.MayBeSlow(matchers)}
}

// Timed returns the selector as one that passes over all series once a timer has run out.
func (s Selector) Timed(t *meter.Timer) Selector {
	if s.slow && t != nil {
		s.timer = t
	}
	return s
}

// Alone undoes Beside.
func (s Selector) Alone() Selector {
	s.beside = nil
	return s
}

// first returns the time of a series' first sample, or 0 if it began with its producer.
func (e CatalogEntry) first() int64 { return int64(e.began) * 1000 }

// Beside returns the selector as one that selects a catalog's series only if one of some others does too.
func (s Selector) Beside(others []Selector) Selector {
	const most = 4 // Each is a pass over the catalog. Without it, the selector only selects more.
	if len(others) > most || len(s.beside) == most {
		return s
	}
	others = slices.Clone(others)
	for i := range others {
		others[i].beside = nil
	}
	s.beside = append(slices.Clip(s.beside), others)
	return s
}

// Accompanied reports whether what Beside asks for is in a catalog, or may be among the unlisted series of an absence, which may be nil.
func (s Selector) Accompanied(c *Catalog, a *Absence) bool {
	for _, others := range s.beside {
		if !slices.ContainsFunc(others, func(o Selector) bool { return o.Has(c) || o.SelectsRefused(a) }) {
			return false
		}
	}
	return true
}

// String is the same for selectors that have the same matchers in the same order.
func (s Selector) String() string {
	if s.beside != nil || s.bySender {
		return fmt.Sprint(s.matchers, s.beside, s.bySender)
	}
	return fmt.Sprint(s.matchers)
}

// each visits the series that the selector selects, until told to stop. Most producers fail on their common labels.
func (s Selector) each(c *Catalog, among *Absence, visit func(i int) (more bool)) {
	rest := make([]*labels.Matcher, 0, 8)
	for _, m := range s.matchers {
		if v := c.Common.Get(m.Name); v == "" {
			rest = append(rest, m)
		} else if !s.timer.Tick() || !m.Matches(v) {
			return
		}
	}
	if !s.Accompanied(c, among) {
		return
	}
	// A metric's series lie anywhere among the others, so each is a cache miss or two. Those of a batch overlap.
	shapes, places := c.names.Shapes(), make([]int, 0, lookAhead)
	for i := range c.names.Candidates(rest) {
		if among != nil && !among.Series.Has(int32(i)) {
			continue
		}
		prefetch.Of(&shapes[i])
		prefetch.Of(&c.entries[i])
		if places = append(places, i); len(places) == cap(places) {
			if !s.visitSelected(c, places, rest, visit) {
				return
			}
			places = places[:0]
		}
	}
	s.visitSelected(c, places, rest, visit)
}

// visitSelected visits those of some series whose shapes pass the rest of the matchers. It reports whether it was never told to stop.
func (s *Selector) visitSelected(c *Catalog, places []int, rest []*labels.Matcher, visit func(i int) (more bool)) bool {
	shapes := c.names.Shapes()
	for _, i := range places {
		shape.Prefetch(shapes[i])
	}
	for _, i := range places {
		if s.named && c.entries[i].metric != s.metric {
			continue
		} else if !s.timer.Tick() || (engine.Matches(rest, shapes[i]) && !visit(i)) {
			return false
		}
	}
	return true
}

// mayMatch reports whether the selector may select one of some unlisted series, which may be nil.
func (s Selector) mayMatch(u *absence.Unlisted) bool {
	return u != nil && (!s.named || u.HasMetric(s.metric)) && !slices.ContainsFunc(s.matchers, func(m *labels.Matcher) bool {
		values := u.ValuesOf(m.Name)
		return values != nil && !slices.ContainsFunc(values, func(v string) bool {
			return m.Matches(v) || absence.IsDigest(v) && (m.Type != labels.MatchEqual || v == absence.Abridge(m.Value))
		})
	}) && !u.IsOfOtherTeams(s.matchers)
}

// Missing visits the selected series that an absence is about. If it is nil, that is all the active ones.
func (s Selector) Missing(c *Catalog, a *Absence, visit func(labels.Labels)) {
	s.MissingPlaces(c, a, func(i int) { visit(c.names.At(i)) })
}

// MissingPlaces is Missing by the series' places in the catalog.
func (s Selector) MissingPlaces(c *Catalog, a *Absence, visit func(place int)) {
	s.each(c, a, func(i int) bool {
		if a != nil || c.entries[i].active() {
			visit(i)
		}
		return true
	})
}

// Values is Missing for one who needs only some labels, in values. It passes over a series that has the
// same ones as the last, and most producers' series all have the same.
func (s Selector) Values(c *Catalog, a *Absence, names, values []string, visit func()) {
	s.values(c, a, a != nil, names, values, visit)
}

// AllValues is Values for the series that All visits.
func (s Selector) AllValues(c *Catalog, names, values []string, visit func()) {
	s.values(c, nil, true, names, values, visit)
}

func (s Selector) values(c *Catalog, a *Absence, endedToo bool, names, values []string, visit func()) {
	own := make([]int, 0, 8) // the names whose values are not common
	for i, name := range names {
		values[i] = c.Common.Get(name)
		if values[i] == "" {
			own = append(own, i)
		}
	}
	first := true
	s.each(c, a, func(series int) bool {
		if !endedToo && !c.entries[series].active() {
			return true
		}
		differs := first
		for _, i := range own {
			value := c.names.Shapes()[series].Get(names[i])
			differs = differs || value != values[i]
			values[i] = value
		}
		if differs {
			visit()
		}
		first = false
		return len(own) > 0
	})
}

// Selects reports whether Missing would visit any series.
func (s Selector) Selects(c *Catalog, a *Absence) (found bool) {
	s.Values(c, a, nil, nil, func() { found = true })
	return found
}

// Has reports whether All would visit any series.
func (s Selector) Has(c *Catalog) (found bool) {
	s.each(c, nil, func(int) bool { found = true; return false })
	return found
}

// SelectsRefused reports whether the selector may select one of those series. The absence may be nil.
func (s Selector) SelectsRefused(a *Absence) bool { return a != nil && s.mayMatch(a.Unlisted) }

// Refused returns the values that each label may have among those series, or nil for any. With more, they may
// have further labels.
func (s Selector) Refused(a *Absence) (values map[string][]string, more bool) {
	values, more = a.Unlisted.Values()
	for _, m := range s.matchers {
		if m.Type == labels.MatchEqual {
			values[m.Name] = []string{m.Value}
		} else if values[m.Name] != nil {
			values[m.Name] = slices.DeleteFunc(slices.Clone(values[m.Name]), func(v string) bool { return !m.Matches(v) })
		}
	}
	return values, more
}

// All visits the selected series, ended or not.
func (s Selector) All(c *Catalog, visit func(labels.Labels)) {
	s.each(c, nil, func(i int) bool { visit(c.names.At(i)); return true })
}

// Ended visits the selected series that lasted until a time or longer, and that their producer has carried on without.
func (s Selector) Ended(c *Catalog, since int64, visit func(l labels.Labels, last int64)) {
	lately := func(e CatalogEntry) bool { return !e.active() && int64(e.ended)*1000 >= since }
	if o := c.overview(); o.lastEnded < max(since, 1) || len(o.active) == 0 {
		return
	}
	s.each(c, nil, func(i int) bool {
		if e := c.entries[i]; lately(e) {
			visit(c.names.At(i), int64(e.ended)*1000)
		}
		return true
	})
}

// CarriedOn visits the selected active series that are neither overdue nor failing, with the times at which they began.
func (s Selector) CarriedOn(c *Catalog, visit func(l labels.Labels, first int64)) {
	var stopped absence.Set
	for _, a := range c.absences {
		if a.Open() && a.Cause != Delayed {
			stopped = stopped.Union(a.Series)
		}
	}
	s.each(c, nil, func(i int) bool {
		if e := c.entries[i]; e.active() && !stopped.Has(int32(i)) {
			visit(c.names.At(i), max(c.Born, e.first()))
		}
		return true
	})
}

// Lifetimes visits the selected series, each with the time of its samples. That is open at an end that is not known, or not yet.
func (s Selector) Lifetimes(c *Catalog, visit func(labels.Labels, batch.Span)) {
	s.each(c, nil, func(i int) bool { visit(c.names.At(i), c.entries[i].lifetime()); return true })
}

// Stays is Lifetimes, but visits a series that has paused once for each time before, between and after its pauses.
func (s Selector) Stays(c *Catalog, visit func(labels.Labels, batch.Span)) {
	s.each(c, nil, func(i int) bool {
		e, l := c.entries[i], c.names.At(i)
		life := e.lifetime()
		skip := func(pause Interlude) {
			visit(l, batch.Span{From: life.From, To: int64(pause.Left) * 1000})
			life.From = int64(pause.Back)*1000 - 1
		}
		for _, earlier := range c.pauses {
			if earlier.series.Has(int32(i)) {
				skip(earlier.Interlude)
			}
		}
		if e.pause != (Interlude{}) {
			skip(e.pause)
		}
		visit(l, life)
		return true
	})
}

func (e CatalogEntry) lifetime() batch.Span {
	life := batch.Span{From: batch.Never, To: batch.Forever}
	if first := e.first(); first != 0 {
		life.From = first - 1
	}
	if !e.active() {
		life.To = int64(e.ended) * 1000
	}
	return life
}

// BeganSince reports whether a selected series began after its producer, or came back, and not before a time.
func (s Selector) BeganSince(c *Catalog, since int64) (found bool) {
	since = max(since, 1)
	if c.overview().lastBegan >= since {
		s.each(c, nil, func(i int) bool { found = c.entries[i].lastStart() >= since; return !found })
	}
	return found
}

// EndedBefore reports whether a selected series had its last sample before a time.
func (s Selector) EndedBefore(c *Catalog, t int64) (found bool) {
	early := func(e CatalogEntry) bool { return !e.active() && int64(e.ended)*1000 < t }
	if c.overview().lastEnded > 0 && slices.ContainsFunc(c.entries, early) {
		s.each(c, nil, func(i int) bool { found = early(c.entries[i]); return !found })
	}
	return found
}

// Active visits the selected series that the producer was still sending when last heard from.
func (s Selector) Active(c *Catalog, visit func(labels.Labels)) { s.Missing(c, nil, visit) }
