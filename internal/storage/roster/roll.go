package roster

import (
	"slices"

	"vouch/internal/wire/batch"
)

// A Roll is a query's producers in one shard. It never changes, and is replaced only when one of them takes
// a turn. The lines and catalogs of the others keep their addresses, so [Changes] can tell what is new.
type Roll struct {
	Producers []int32    // in order; the numbers mean nothing outside the shard
	Catalogs  []*Catalog // of those, by their [Catalog.Base]
	// Lines has those that lack something at any time, or have retired, by ID. Their State is never Down, and
	// Through and Delay are kept up only for those that are not live: [Reading.Absent] has the rest.
	Lines []*Absentee

	Newest      int64 // no member was born later
	FirstSilent int64 // the least Through of the lines that have a Gone and lack something

	reaches             []reach     // by line, side by side for a quick count
	always              int         // lines that every answer names
	until               int64       // the others lack nothing after this
	partial, retired    []*Absentee // the lines with an Absence, and those of them that have retired
	waived, waivedFixed int         // lines that are waited for but not required, and those of them that are repaired
}

var noRoll = (&Roll{Newest: batch.Never}).withLines(nil)

// withLines returns a roll of the same members.
func (o *Roll) withLines(lines []*Absentee) *Roll {
	r := &Roll{Producers: o.Producers, Catalogs: o.Catalogs, Newest: o.Newest, Lines: lines,
		FirstSilent: batch.Forever, until: batch.Never, reaches: make([]reach, len(lines))}
	for i, a := range lines {
		r.reaches[i] = a.reach
		if a.always {
			r.always++
			r.waived, r.waivedFixed = r.waived+int(bit(a.waited)), r.waivedFixed+int(bit(a.waited && a.repaired))
		} else {
			r.until = max(r.until, a.reach.To)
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

// A rollEdit gathers the changes that make one roll from another.
type rollEdit struct {
	from          *Roll
	catalogs      []*Catalog // nil while they are the same
	newest        int64
	gone, arrived []*Absentee
}

// replace takes nil for a line that is not there. It is called at most once for a producer.
func (e *rollEdit) replace(was, now *Absentee) {
	if was != now && was != nil {
		e.gone = append(e.gone, was)
	}
	if was != now && now != nil {
		e.arrived = append(e.arrived, now)
	}
}

func (e *rollEdit) setCatalog(place int, c *Catalog) {
	if e.from.Catalogs[place] == c {
		return
	}
	if e.catalogs == nil {
		e.catalogs, e.newest = slices.Clone(e.from.Catalogs), e.from.Newest
	}
	e.catalogs[place], e.newest = c, max(e.newest, c.Born)
}

func (e *rollEdit) done() *Roll {
	r := e.from
	if len(e.gone)+len(e.arrived) > 0 || r.reaches == nil {
		r = r.withLines(e.lines())
	} else if e.catalogs != nil {
		r = new(*r)
	}
	if e.catalogs != nil {
		r.Catalogs, r.Newest = e.catalogs, e.newest
	}
	return r
}

// lines copies the stretches between the changes, and so compares few IDs.
func (e *rollEdit) lines() []*Absentee {
	slices.SortFunc(e.gone, byID)
	slices.SortFunc(e.arrived, byID)
	rest, lines := e.from.Lines, make([]*Absentee, 0, len(e.from.Lines)+len(e.arrived)-len(e.gone))
	keepUpTo := func(a *Absentee) {
		i, _ := slices.BinarySearchFunc(rest, a, byID)
		lines, rest = append(lines, rest[:i]...), rest[i:]
	}
	for gone, arrived := e.gone, e.arrived; len(gone)+len(arrived) > 0; {
		if len(arrived) == 0 || len(gone) > 0 && byID(gone[0], arrived[0]) <= 0 {
			keepUpTo(gone[0])
			rest, gone = rest[1:], gone[1:]
		} else {
			keepUpTo(arrived[0])
			lines, arrived = append(lines, arrived[0]), arrived[1:]
		}
	}
	return append(lines, rest...)
}

// Changes visits the lines that only one of two lists has, with -1 for the old and 1 for the new. Both are by ID.
func Changes(old, now []*Absentee, visit func(a *Absentee, sign int)) {
	if len(old) == len(now) && (len(old) == 0 || &old[0] == &now[0]) {
		return
	}
	for len(old)+len(now) > 0 {
		switch {
		case len(old) > 0 && len(now) > 0 && old[0] == now[0]:
			old, now = old[1:], now[1:]
		case len(now) == 0 || len(old) > 0 && byID(old[0], now[0]) <= 0:
			visit(old[0], -1)
			old = old[1:]
		default:
			visit(now[0], 1)
			now = now[1:]
		}
	}
}

// A sieve takes from a cohort's roll the absences of series that its scope does not select.
type sieve struct {
	in, out *Roll
	sifted  map[*Absentee]*Absentee // the lines of in that lose something; nil for those that are left with nothing
}

func (s *Scope) sift(in *Roll) *Roll {
	if len(in.partial) == 0 {
		s.sieve = nil
		return in
	} else if s.sieve == nil {
		s.sieve = &sieve{in: noRoll, sifted: map[*Absentee]*Absentee{}}
	}
	v := s.sieve
	if v.in == in {
		return v.out
	}
	Changes(v.in.partial, in.partial, func(a *Absentee, sign int) {
		if sign < 0 {
			delete(v.sifted, a)
		} else if own := s.selected(a); own != a {
			v.sifted[a] = own
		}
	})
	edit := rollEdit{from: in}
	for was, own := range v.sifted {
		edit.replace(was, own)
	}
	v.in, v.out = in, edit.done()
	return v.out
}

// selected returns the line itself if the scope selects series of all its absences, and nil if no line is left.
func (s *Scope) selected(a *Absentee) *Absentee {
	var last *Absence
	var touches bool
	return a.keeping(func(m Missing) bool {
		// A producer's gaps are mostly of the same series.
		if m.Of != nil && (last == nil || last.unlisted != m.Of.unlisted || !slices.Equal(last.series, m.Of.series)) {
			last, touches = m.Of, s.touches(a.Catalog, m.Of)
		}
		return m.Of == nil || touches
	})
}
