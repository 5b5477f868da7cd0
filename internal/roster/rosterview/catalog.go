package rosterview

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/member"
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
	entries    []CatalogEntry
	births     Births // not in a member's, nor for series that were forgotten
	absences   []*Absence
	supplied   []*Absence      // those of its life in the roster that it makes good, if it has departed; see Forgive
	pauses     []*earlierPause // in order
	times      Traits
	key        string // see Key
	renumbered uint64
	forgotten  int64    // see lane.Common.Forgotten
	base       *Catalog // nil if it is its own
	whole      *Catalog // its producer's, if it is a member's base
	follows    bool     // it is a member that is absent only with its producer; see findFollowers

	jobs       atomic.Pointer[[]labels.Labels] // worked out when first asked for
	kind       atomic.Pointer[string]          // likewise
	current    atomic.Pointer[labels.Labels]   // likewise
	division   atomic.Pointer[division]        // likewise
	overviewed atomic.Pointer[overview]        // likewise
	alike      atomic.Int32                    // so many of its first series are known to be of one member
}

// Traits are what a catalog has of its producer's settings and senders.
type Traits struct {
	Times
	Members     member.Labels
	Grade       evidence.Grade
	Finished    bool // it is a job that has finished, so its silence does not count against coverage
	OwesGoodbye bool // its collector has not stopped in order, and would say so
	Origins     PackedOrigins
}

func (t *Traits) flags() byte { return bit(t.OwesGoodbye)<<1 | bit(t.Finished) }

func (t *Traits) setFlags(flags byte) { t.Finished, t.OwesGoodbye = flags&1 != 0, flags&2 != 0 }

// OwesGoodbye is that of its Traits.
func (c *Catalog) OwesGoodbye() bool { return c.times.OwesGoodbye }

// StartingTogether is how far apart the first samples of a producer's series may be, as its targets' first scrapes are.
const StartingTogether = 30_000

type CatalogEntry struct {
	metric uint32    // a hash of its name, to pass over most series without reading their labels
	ended  uint32    // the time of its last sample, in seconds rounded up; 0 while more are expected
	began  uint32    // likewise of its first; 0 if it began with its producer
	pause  Interlude // the latest
}

func (e CatalogEntry) active() bool { return e.ended == 0 }

// HasFinished is that of its Traits.
func (c *Catalog) HasFinished() bool { return c.times.Finished }

// Base returns the first of the producer's catalogs that differs from this one only in its absences. What was
// worked out about the series thus outlasts a gap. The base's own absences mean nothing.
func (c *Catalog) Base() *Catalog { return cmp.Or(c.base, c) }

// follow is for a catalog that no reader has seen yet. It takes the old one's base if only the absences differ.
func (c *Catalog) follow(old *Catalog) {
	if old == nil || c.renumbered != old.renumbered || c.Born != old.Born || c.times != old.times || !equalEntries(c.entries, old.entries) ||
		!slices.EqualFunc(c.pauses, old.pauses, (*earlierPause).equal) {
		return
	}
	c.base, c.names, c.entries, c.pauses = old.Base(), old.names, old.entries, old.pauses
}

// extends reports whether the catalog begins with the series of an earlier one, which may be nil, and has the same common labels.
func (c *Catalog) extends(old *Catalog) bool {
	hasItsSeries := old != nil && c.renumbered == old.renumbered && c.names.Len() >= old.names.Len()
	return hasItsSeries && labels.Equal(c.Common, old.Common)
}

// matchesLike reports whether every selector selects the same as in an earlier catalog, which may be nil.
func (c *Catalog) matchesLike(old *Catalog) bool {
	listsTheSame := c.extends(old) && c.names.Len() == old.names.Len()
	return listsTheSame && !c.hasUnlisted() && !old.hasUnlisted()
}

func (c *Catalog) hasUnlisted() bool { return slices.ContainsFunc(c.absences, (*Absence).HasUnlisted) }

// inheritAlike spares a new catalog the pass that the old one has made.
func (c *Catalog) inheritAlike(old *Catalog) {
	if c.renumbered == old.renumbered && c.times.Members == old.times.Members && labels.Equal(c.Common, old.Common) {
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

// HasGrownSince reports whether some series has begun, or has come back from a pause, at a time or after it.
func (c *Catalog) HasGrownSince(t int64) bool {
	return c.Born >= t || slices.ContainsFunc(c.entries, func(e CatalogEntry) bool { return int64(max(e.began, e.pause.Back))*1000 >= t })
}

func (c *Catalog) isPaused(series int32, t int64) bool {
	during := func(p Interlude) bool { return int64(p.Left)*1000 < t && t < int64(p.Back)*1000 }
	return during(c.entries[series].pause) || slices.ContainsFunc(c.pauses, func(p *earlierPause) bool { return p.series.Has(series) && during(p.Interlude) })
}

// Kind returns what name makes of Jobs. It remembers that, so all callers must name them alike.
func (c *Catalog) Kind(name func(jobs []labels.Labels) string) string {
	if c.names.Len() > 0 {
		c = c.Base()
	}
	if c.kind.Load() == nil {
		c.kind.Store(new(name(c.Jobs())))
	}
	return *c.kind.Load()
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

// sharedEntries counts those that two lists are known to begin with, because they have one array.
func sharedEntries(a, b []CatalogEntry) int {
	if n := min(len(a), len(b)); n > 0 && &a[0] == &b[0] {
		return n
	}
	return 0
}

func equalEntries(a, b []CatalogEntry) bool {
	n := sharedEntries(a, b)
	return slices.Equal(a[n:], b[n:])
}

// shared returns the value of a label that all of the producer's series have, listed or not, or "".
func (c *Catalog) shared(name string) string {
	value := c.Common.Get(name)
	known := c.names.Len() > 0
	for _, a := range c.absences {
		if a.Unlisted == nil {
			continue
		}
		others := a.Unlisted.ValuesOf(name)
		if len(others) != 1 || absence.IsDigest(others[0]) || known && others[0] != value {
			return ""
		}
		value = others[0]
		known = true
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

// IsActive reports whether the series at a place in Names has not ended.
func (c *Catalog) IsActive(series int) bool { return c.entries[series].active() }

// Times are the limits that may differ by label.
type Times = lane.Times

func fieldsOf(t *Times) []*time.Duration { return []*time.Duration{&t.Overdue, &t.Down, &t.Retire} }
