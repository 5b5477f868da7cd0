package rosterview

import (
	"math"
	"slices"
	"unsafe"

	"vouch/internal/prefetch"
)

// An absenceFilter takes from a shared scope's producer list the absences of series that its scope does not select.
type absenceFilter struct {
	in, out *ProducerList
	bytes   int         // that the rest takes
	partial []narrowing // of those in in.partial that are not idle
}

// A narrowing is what a scope makes of one absentee.
type narrowing struct {
	from *Absentee
	left *Absentee // the absentee itself if it loses nothing, and nil if nothing is left
	selection
}

// A selection has the places of the first few series that a scope selects in a catalog. Under a backlog a producer
// has new absences at each read, and those places mostly settle whether they are of concern.
type selection struct {
	of     *Catalog // a base; nil until an absence has needed it
	places [19]uint16
	count  uint8
	more   bool
}

func (s *Scope) filtered(in *ProducerList) *ProducerList {
	if len(in.partial) == 0 {
		s.filter = nil
		return in
	} else if s.filter == nil {
		s.filter = &absenceFilter{in: emptyList}
	}
	v := s.filter
	if v.in != in {
		v.partial = s.narrowAll(v.in.partial, v.partial, in.partial)
		v.in, v.out = in, narrowed(in, v.partial)
		v.bytes = v.measure()
	}
	return v.out
}

func (v *absenceFilter) measure() int {
	const listedBytes, copyBytes = 48, int(unsafe.Sizeof(Absentee{}) + 2*unsafe.Sizeof(Missing{}))
	bytes := cap(v.partial) * int(unsafe.Sizeof(narrowing{}))
	if v.out != v.in {
		bytes += listedBytes * len(v.out.Absentees)
	}
	for _, n := range v.partial {
		if n.left != n.from && n.left != nil {
			bytes += copyBytes
		}
	}
	return bytes
}

// narrowAll goes from the narrowings of some absentees to those of others. All are by ID.
func (s *Scope) narrowAll(old []*Absentee, known []narrowing, now []*Absentee) []narrowing {
	if slices.Equal(old, now) {
		return known
	}
	pass := func() (n narrowing) {
		if len(known) > 0 && known[0].from == old[0] {
			n, known = known[0], known[1:]
		}
		old = old[1:]
		return n
	}
	all, fresh := make([]narrowing, 0, len(known)+4), make([]int, 0, 64)
	for _, a := range now {
		var last narrowing // If that is another producer's, its selection is of another catalog.
		for len(old) > 0 && old[0] != a && byID(old[0], a) <= 0 {
			last = pass()
		}
		if len(old) == 0 || old[0] != a {
			fresh, all = append(fresh, len(all)), append(all, narrowing{from: a, selection: last.selection})
		} else if same := pass(); same.from == a {
			all = append(all, same)
		}
	}
	for some := range slices.Chunk(fresh, lookAhead) {
		prefetchAbsences(all, some)
		for _, i := range some {
			all[i].left = s.selected(all[i].from, &all[i].selection)
		}
	}
	if all = slices.DeleteFunc(all, narrowing.isIdle); cap(all) > 2*len(all)+4 {
		return append([]narrowing(nil), all...)
	}
	return all
}

// isIdle reports whether the absentee loses nothing, and is not about to be followed by one that needs the selection.
func (n narrowing) isIdle() bool { return n.left == n.from && (n.of == nil || !n.from.always) }

// prefetchAbsences asks for what selected will read of some absentees. Each pass needs what the one before has asked for.
func prefetchAbsences(all []narrowing, some []int) {
	for _, i := range some {
		prefetch.Of(all[i].from)
	}
	for _, i := range some {
		prefetch.Of(all[i].from.Catalog)
		prefetch.Slice(all[i].from.Missing)
	}
	for _, i := range some {
		for _, m := range all[i].from.Missing {
			prefetch.Of(m.Of)
		}
	}
}

// narrowed returns a list with what is left of its absentees.
func narrowed(in *ProducerList, all []narrowing) *ProducerList {
	if !slices.ContainsFunc(all, func(n narrowing) bool { return n.left != n.from }) {
		return in
	}
	absentees := make([]*Absentee, 0, len(in.Absentees))
	for _, a := range in.Absentees {
		if len(all) > 0 && all[0].from == a {
			a, all = all[0].left, all[1:]
		}
		if a != nil {
			absentees = append(absentees, a)
		}
	}
	return in.withAbsentees(absentees)
}

// selected returns a member's absentee itself if the scope selects series of all its absences, and nil if no absentee is left.
func (s *Scope) selected(a *Absentee, known *selection) *Absentee {
	return a.keeping(func(m Missing) bool {
		if m.Of == nil || a.concernsEveryScope(m.Of) {
			return true
		} else if known.of != a.Base() {
			*known = s.selectionOf(a.Base())
		}
		if slices.ContainsFunc(known.places[:known.count], func(place uint16) bool { return m.Of.Series.Has(int32(place)) }) {
			return true
		}
		return (known.more || m.Of.HasUnlisted()) && s.touches(a.Catalog, m.Of)
	})
}

func (s *Scope) selectionOf(c *Catalog) selection {
	found := selection{of: c}
	for _, sel := range s.selectors {
		sel.each(c, nil, func(i int) bool {
			if int(found.count) == len(found.places) || i > math.MaxUint16 {
				found.more = true
				return false
			}
			found.places[found.count] = uint16(i)
			found.count++
			return true
		})
	}
	return found
}
