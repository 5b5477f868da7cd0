package roster

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
	"vouch/internal/storage/roster/absence"
	"vouch/internal/storage/roster/evidence"
	"vouch/internal/storage/roster/member"
	"vouch/internal/wire/batch"
)

// A Catalog lists a producer's series. It never changes, so its address can key a cache.
type Catalog struct {
	ID string
	// Common holds the labels that all the series share, which say what kind of host this is.
	Common labels.Labels
	// Member has the labels that name it, if the catalog is that of one of the producer's members.
	Member labels.Labels
	// Born is the time of the producer's oldest sample.
	Born int64

	names      shape.List
	entries    []catalogEntry
	births     births // not in a member's, nor for series that were forgotten
	absences   []*Absence
	pauses     []*earlierPause // in order
	times      traits
	key        string // see Key
	renumbered uint64
	forgotten  int64    // see [Producer.Forgotten]
	base       *Catalog // nil if it is its own
	whole      *Catalog // its producer's, if it is a member's base

	jobs       atomic.Pointer[[]labels.Labels] // worked out when first asked for
	division   atomic.Pointer[division]        // likewise
	overviewed atomic.Pointer[overview]        // likewise
	alike      atomic.Int32                    // so many of its first series are known to be of one member
}

// traits are what a catalog has of its producer's settings and senders.
type traits struct {
	times
	members  member.Labels
	grade    evidence.Grade
	finished bool // it is a job that has finished, so its silence does not count against coverage
	origins  packedOrigins
}

// startingTogether is how far apart the first samples of a producer's series may be, as its targets' first scrapes are.
const startingTogether = 30_000

type catalogEntry struct {
	metric uint32    // a hash of its name, to pass over most series without reading their labels
	ended  uint32    // the time of its last sample, in seconds rounded up; 0 while more are expected
	began  uint32    // likewise of its first; 0 if it began with its producer
	pause  interlude // the latest
}

func (e catalogEntry) active() bool { return e.ended == 0 }

// Base returns the first of the producer's catalogs that differs from this one only in its absences. What was
// worked out about the series thus outlasts a gap. The base's own absences mean nothing.
func (c *Catalog) Base() *Catalog { return cmp.Or(c.base, c) }

// follow is for a catalog that no reader has seen yet. It reports whether the same selectors can match as in the old.
func (c *Catalog) follow(old *Catalog) bool {
	if old == nil || c.renumbered != old.renumbered || c.Born != old.Born || c.times != old.times || !equalEntries(c.entries, old.entries) ||
		!slices.EqualFunc(c.pauses, old.pauses, (*earlierPause).equal) {
		return false
	}
	c.base, c.names, c.entries, c.pauses = old.Base(), old.names, old.entries, old.pauses
	allUnlisted := func(a *Absence) bool { return a.Unlisted != nil }
	return !slices.ContainsFunc(c.absences, allUnlisted) && !slices.ContainsFunc(old.absences, allUnlisted)
}

// inheritAlike spares a new catalog the pass that the old one has made.
func (c *Catalog) inheritAlike(old *Catalog) {
	if c.renumbered == old.renumbered && c.times.members == old.times.members && labels.Equal(c.Common, old.Common) {
		c.alike.Store(max(old.alike.Load(), old.Base().alike.Load()))
	}
}

// Names returns the labels of all the series.
func (c *Catalog) Names() shape.List { return c.names }

// Absences returns what the producer lacks, in part or for a time. The list is shared.
func (c *Catalog) Absences() []*Absence { return c.absences }

// Beside returns, in the form of an absence, the series that the producer still had when one of its absences began.
func (c *Catalog) Beside(a *Absence) *Absence {
	turn := batch.Span{From: a.From + a.Interval/2, To: a.From + a.Interval/2 + 1}
	var lacking absence.Set
	for _, other := range c.absences {
		if other.Cause != Delayed && !other.Untimed && other.Overlaps(turn) {
			lacking = lacking.Union(other.Series)
		}
	}
	beside := &Absence{Extent: a.Extent}
	for i, e := range c.entries {
		lives := int64(e.began)*1000 <= turn.To+a.Interval && (e.active() || int64(e.ended)*1000 >= a.From)
		if lives && !c.isPaused(int32(i), turn.To) && !lacking.Has(int32(i)) && !a.Series.Has(int32(i)) {
			beside.Series.Add(int32(i))
		}
	}
	return beside
}

func (c *Catalog) isPaused(series int32, t int64) bool {
	during := func(p interlude) bool { return int64(p.left)*1000 < t && t < int64(p.back)*1000 }
	return during(c.entries[series].pause) || slices.ContainsFunc(c.pauses, func(p *earlierPause) bool { return p.series.Has(series) && during(p.interlude) })
}

// Jobs returns, for each value of the label job in order, the labels that all those series share. If every
// series has been forgotten, it goes by those that missed something. The list is shared.
func (c *Catalog) Jobs() []labels.Labels {
	if c.names.Len() > 0 {
		c = c.Base()
	}
	if known := c.jobs.Load(); known != nil {
		return *known
	}
	byJob := map[string]labels.Labels{}
	add := func(l labels.Labels) {
		job := l.Get(model.JobLabel)
		if others, known := byJob[job]; known {
			l = absence.Intersect(others, l)
		}
		byJob[job] = l
	}
	if c.names.Len() > 0 && c.Common.Has(model.JobLabel) {
		add(c.Common)
	} else {
		for i := range c.names.Len() {
			add(c.names.At(i))
		}
	}
	for _, a := range c.absences {
		if c.names.Len() == 0 && a.Unlisted != nil {
			for _, job := range a.Unlisted.ValuesOf(model.JobLabel) {
				add(labels.NewBuilder(a.Unlisted.Common()).Set(model.JobLabel, job).Labels())
			}
		}
	}
	var jobs []labels.Labels
	for _, job := range slices.Sorted(maps.Keys(byJob)) {
		jobs = append(jobs, byJob[job])
	}
	c.jobs.Store(&jobs)
	return jobs
}

// catalog reuses what it can of the last one, which may be nil. While the producer waits to be added up, it only adds the new series.
func (p *Producer) catalog(old *Catalog, arrays *shape.Arrays[catalogEntry]) *Catalog {
	if p.postponed != nil && p.postponed.restored != nil {
		old = p.postponed.restored
		p.postponed.restored = nil
	}
	c := &Catalog{ID: p.ID, Born: p.earliest, renumbered: p.renumbered, forgotten: p.Forgotten}
	c.absences = slices.Concat(p.absences, p.verdict, p.openUnpublished(), p.unjudgedAbsences(), p.openRefusals())
	c.absences = append(c.absences, p.refusedMeanwhile(c.absences)...)
	if old == nil || old.renumbered != c.renumbered {
		old = new(Catalog)
	}
	c.Common = old.Common
	c.shareAbsences(old)
	if p.postponed != nil && !p.addedUp && old.entries != nil && old.Born == c.Born {
		c.entries = old.entries
		c.pauses = old.pauses
		c.times = traits{p.Times, p.Members, old.times.grade, old.times.finished, p.origins.pack()}
		p.withNewSeries(c).inheritAlike(old)
		return c
	}
	p.addedUp = false
	c.times = traits{p.Times, p.Members, p.grade(), p.hasFinished(), p.origins.pack()}
	scratch := entryBuffers.Get().(*[]catalogEntry)
	defer entryBuffers.Put(scratch)
	c.entries = (*scratch)[:0]
	for i, e := range old.entries {
		c.entries = append(c.entries, p.entry(i, e.metric))
	}
	p.withNewSeries(c).addPauses(p, old.pauses)
	c.inheritAlike(old)
	*scratch = c.entries
	if had := len(old.entries); had > 0 && slices.Equal(old.entries, c.entries[:had]) {
		c.entries = append(old.entries, c.entries[had:]...)
	} else {
		c.entries = arrays.Share(c.entries)
	}
	return c
}

// entryBuffers are for entries that will mostly turn out to be those of the last catalog.
var entryBuffers = sync.Pool{New: func() any { return new([]catalogEntry) }}

// withNewSeries completes a catalog's entries. It only appends, so an older catalog may have the same array.
func (p *Producer) withNewSeries(c *Catalog) *Catalog {
	c.names = p.Labels.List
	c.births = p.columns.added
	for i := len(c.entries); i < p.columns.size; i++ {
		c.entries = append(c.entries, p.entry(i, absence.MetricHash(c.names.Get(i, model.MetricNameLabel))))
		agrees := true
		c.Common.Range(func(l labels.Label) { agrees = agrees && c.names.Get(i, l.Name) == l.Value })
		switch {
		case i == 0:
			c.Common = c.names.At(i)
		case !agrees:
			c.Common = absence.Intersect(c.Common, c.names.At(i))
		}
	}
	return c
}

// entry leaves out the series' pauses.
func (p *Producer) entry(column int, metric uint32) catalogEntry {
	s := p.columns.bounds.At(int32(column))
	e := catalogEntry{metric: metric}
	if s.first != batch.Forever && s.first > p.earliest+startingTogether {
		e.began = uint32((s.first + 999) / 1000)
	}
	if p.Ended(int32(column)) {
		e.ended = uint32(max(1, (s.last+999)/1000))
	}
	return e
}

// sharedEntries counts those that two lists are known to begin with, because they have one array.
func sharedEntries(a, b []catalogEntry) int {
	if n := min(len(a), len(b)); n > 0 && &a[0] == &b[0] {
		return n
	}
	return 0
}

func equalEntries(a, b []catalogEntry) bool {
	n := sharedEntries(a, b)
	return slices.Equal(a[n:], b[n:])
}

// shareAbsences uses the old catalog's descriptions of unlisted series where they have not changed. Those take
// kilobytes, are made anew for each catalog, and are kept for a CutLife.
func (c *Catalog) shareAbsences(old *Catalog) {
	for i, a := range c.absences {
		if a.Unlisted == nil || slices.Contains(old.absences, a) {
			continue
		}
		if j := slices.IndexFunc(old.absences, a.Equal); j >= 0 {
			c.absences[i] = old.absences[j]
		} else if j := slices.IndexFunc(old.absences, func(o *Absence) bool { return a.Unlisted.Equal(o.Unlisted) }); j >= 0 {
			c.absences[i] = &Absence{Extent: a.Extent, Series: a.Series, Unlisted: old.absences[j].Unlisted}
		}
	}
}

// shared returns the value of a label that all of the producer's series have, listed or not, or "".
func (c *Catalog) shared(name string) string {
	value, known := c.Common.Get(name), c.names.Len() > 0
	for _, a := range c.absences {
		if a.Unlisted == nil {
			continue
		}
		others := a.Unlisted.ValuesOf(name)
		if len(others) != 1 || absence.IsDigest(others[0]) || known && others[0] != value {
			return ""
		}
		value, known = others[0], true
	}
	return value
}

// labelsOf returns the labels that all of an absence's series have.
func (c *Catalog) labelsOf(a *Absence) labels.Labels {
	if c.concernsEveryScope(a) {
		return c.Common
	}
	return a.Common(c.names)
}
