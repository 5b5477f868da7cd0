package rosterview

import (
	"iter"
	"slices"

	"vouch/internal/prefetch"
	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
)

// A ProducerList is a query's producers in one shard. It never changes, and is replaced only when one of them has
// a transition. The absentees and catalogs of the others keep their addresses, so [Changes] can tell what is new.
type ProducerList struct {
	Producers []int32    // in order; the numbers mean nothing outside the shard
	Catalogs  []*Catalog // of those, by their [Catalog.Base]
	// Absentees has those that lack something at any time, or have retired, by ID. Their State is never Down, and
	// Through and Delay are kept up only for those that are not live: [Completeness.Absent] has the rest.
	Absentees []*Absentee

	// Divided has the producers whose members the list has in their place. Those come once for each member in Producers.
	Divided []string

	Newest      int64 // no member or absentee was born later
	FirstSilent int64 // the least Through of the absentees that have a Gone and lack something

	divided             int                    // how many of the catalogs have several members
	grades              [evidence.Grades]int32 // how many have each
	unrequired          [evidence.Grades]int32 // of those, how many have retired or are not waited for
	lastWhole           int64                  // no absentee that every answer names is whole up to a later time
	latest              []latestAbsence        // by absentee, side by side for a quick count
	always              int                    // absentees that every answer names
	until               int64                  // the others lack nothing after this
	partial, retired    []*Absentee            // the absentees with an Absence, and those of them that have retired
	waived, waivedFixed int                    // absentees that are waited for but not required, and those of them that are repaired
}

var emptyList = (&ProducerList{Newest: batch.Never}).withAbsentees(nil)

// withAbsentees returns a producer list of the same members.
func (o *ProducerList) withAbsentees(absentees []*Absentee) *ProducerList {
	r := &ProducerList{Producers: o.Producers, Catalogs: o.Catalogs, Newest: o.Newest, Absentees: absentees, Divided: o.Divided, divided: o.divided, grades: o.grades,
		FirstSilent: batch.Forever, until: batch.Never, lastWhole: batch.Never, latest: make([]latestAbsence, len(absentees))}
	for i, a := range absentees {
		prefetch.Of(absentees[min(i+lookAhead/2, len(absentees)-1)])
		r.latest[i] = a.latest
		if a.OnlyUnlisted {
			r.Newest = max(r.Newest, a.Born)
		} else if a.always || a.State == Retired {
			r.unrequired[a.grade]++
		}
		if a.always {
			r.always++
			r.lastWhole = max(r.lastWhole, a.whole)
			r.waived, r.waivedFixed = r.waived+int(bit(a.waited)), r.waivedFixed+int(bit(a.waited && a.repaired))
		} else {
			r.until = max(r.until, a.latest.To)
		}
		if len(a.Missing) == 0 {
			continue
		}
		if a.Gone != batch.Forever {
			r.FirstSilent = min(r.FirstSilent, a.Through)
		}
		if a.partial {
			r.partial = append(r.partial, a)
		}
		if a.State == Retired {
			r.retired = append(r.retired, a)
		}
	}
	return r
}

// A listEdit gathers the changes that make one producer list from another.
type listEdit struct {
	from          *ProducerList
	catalogs      []*Catalog // nil while they are the same
	newest        int64
	divided       int
	grades        [evidence.Grades]int32
	gone, arrived []*Absentee
}

// replace takes nil for an absentee that is not there. It is called at most once for a producer.
func (e *listEdit) replace(was, now *Absentee) {
	if was != now && was != nil {
		e.gone = append(e.gone, was)
	}
	if was != now && now != nil {
		e.arrived = append(e.arrived, now)
	}
}

func (e *listEdit) setCatalog(place int, c *Catalog) {
	if e.from.Catalogs[place] == c {
		return
	}
	if e.catalogs == nil {
		e.catalogs = slices.Clone(e.from.Catalogs)
		e.newest = e.from.Newest
		e.divided, e.grades = e.from.divided, e.from.grades
	}
	e.divided += int(bit(c.isDivided())) - int(bit(e.catalogs[place].isDivided()))
	e.grades[c.times.Grade]++
	if old := e.catalogs[place]; old != nil {
		e.grades[old.times.Grade]--
	}
	e.catalogs[place], e.newest = c, max(e.newest, c.Born)
}

func (e *listEdit) done() *ProducerList {
	r := e.from
	if len(e.gone)+len(e.arrived) > 0 || r.latest == nil {
		r = r.withAbsentees(e.absentees())
	} else if e.catalogs != nil {
		r = new(*r)
	}
	if e.catalogs != nil {
		r.Catalogs = e.catalogs
		r.Newest = e.newest
		r.divided, r.grades = e.divided, e.grades
	}
	return r
}

// absentees copies the stretches between the changes, and so compares few IDs.
func (e *listEdit) absentees() []*Absentee {
	slices.SortFunc(e.gone, byID)
	slices.SortFunc(e.arrived, byID)
	rest := e.from.Absentees
	absentees := make([]*Absentee, 0, len(e.from.Absentees)+len(e.arrived)-len(e.gone))
	keepUpTo := func(a *Absentee) {
		i, _ := slices.BinarySearchFunc(rest, a, byID)
		absentees = append(absentees, rest[:i]...)
		rest = rest[i:]
	}
	for gone, arrived := e.gone, e.arrived; len(gone)+len(arrived) > 0; {
		if len(arrived) == 0 || len(gone) > 0 && byID(gone[0], arrived[0]) <= 0 {
			keepUpTo(gone[0])
			rest = rest[1:]
			gone = gone[1:]
		} else {
			keepUpTo(arrived[0])
			absentees = append(absentees, arrived[0])
			arrived = arrived[1:]
		}
	}
	return append(absentees, rest...)
}

// Changes visits the absentees that only one of two lists has, with -1 for the old and 1 for the new. Both are by ID.
func Changes(old, now []*Absentee, visit func(a *Absentee, sign int)) {
	if len(old) == len(now) && (len(old) == 0 || &old[0] == &now[0]) {
		return
	}
	for len(old)+len(now) > 0 {
		switch {
		case len(old) > 0 && len(now) > 0 && old[0] == now[0]:
			old = old[1:]
			now = now[1:]
		case len(now) == 0 || len(old) > 0 && byID(old[0], now[0]) <= 0:
			visit(old[0], -1)
			old = old[1:]
		default:
			visit(now[0], 1)
			now = now[1:]
		}
	}
}

// CatalogsNotIn yields at least those of its catalogs that an earlier list lacks.
func (r *ProducerList) CatalogsNotIn(old *ProducerList) iter.Seq[*Catalog] {
	return func(yield func(*Catalog) bool) {
		if len(old.Catalogs) == len(r.Catalogs) && (len(r.Catalogs) == 0 || &old.Catalogs[0] == &r.Catalogs[0]) {
			return
		}
		was := 0
		for i, c := range r.Catalogs {
			for was < len(old.Catalogs) && old.Producers[was] < r.Producers[i] {
				was++
			}
			if was < len(old.Catalogs) && old.Catalogs[was] == c {
				was++
			} else if !yield(c) {
				return
			}
		}
	}
}
