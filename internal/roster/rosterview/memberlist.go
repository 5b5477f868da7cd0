package rosterview

import (
	"slices"

	"vouch/internal/roster/evidence"

	"vouch/internal/wire/batch"
)

// A memberFilter puts the members that a scope selects in place of each producer that has several. What has not changed
// keeps its address from one list to the next.
type memberFilter struct {
	in, out  *ProducerList
	required [evidence.Grades]int // how many more members than producers are required
	divided  []*Catalog
	selected map[*Catalog][]*Catalog   // by the producer's base catalog
	lacking  map[*Absentee][]*Absentee // by the producer's absentee
}

// byMember also returns how many more are required in the list than in the producers'.
func (s *Scope) byMember(in *ProducerList) (_ *ProducerList, required [evidence.Grades]int) {
	if in.divided == 0 {
		s.memberFilter = nil
		return in, required
	}
	old := s.memberFilter
	if old == nil {
		old = new(memberFilter)
	} else if old.in == in {
		return old.out, old.required
	}
	f := &memberFilter{in: in, lacking: map[*Absentee][]*Absentee{}}
	members := &ProducerList{Newest: in.Newest, grades: in.grades}
	if old.in != nil && &old.in.Catalogs[0] == &in.Catalogs[0] {
		f.divided = old.divided
		f.selected = old.selected
		members = old.out
	} else {
		f.listMembers(s, old, members)
	}
	edit := listEdit{from: members.withAbsentees(in.Absentees)}
	for _, c := range f.divided {
		f.replaceAbsentee(s, old, c, &edit)
	}
	f.out = edit.done()
	s.memberFilter = f
	return f.out, f.required
}

func (f *memberFilter) listMembers(s *Scope, old *memberFilter, list *ProducerList) {
	f.selected = map[*Catalog][]*Catalog{}
	for i, c := range f.in.Catalogs {
		members := f.in.Catalogs[i : i+1]
		if c.isDivided() {
			members = old.selected[c]
			if members == nil {
				members = slices.DeleteFunc(slices.Clone(c.divide().members), func(m *Catalog) bool { return !s.selects(m) })
			}
			f.divided = append(f.divided, c)
			f.selected[c] = members
			list.Divided = append(list.Divided, c.ID)
		}
		for _, m := range members {
			list.Producers = append(list.Producers, f.in.Producers[i])
			list.Catalogs = append(list.Catalogs, m)
			list.Newest = max(list.Newest, m.Born)
		}
	}
}

func (s *Scope) selects(c *Catalog) bool {
	return slices.ContainsFunc(s.selectors, func(sel Selector) bool { return sel.Has(c) })
}

// replaceAbsentee puts the absentees of a producer's members in place of its own, and counts the members that are required.
func (f *memberFilter) replaceAbsentee(s *Scope, old *memberFilter, c *Catalog, edit *listEdit) {
	required := 0
	for _, m := range f.selected[c] {
		required += int(bit(m.hasActive()))
	}
	place, lacks := slices.BinarySearchFunc(f.in.Absentees, &Absentee{Catalog: c, head: headOf(c.ID)}, byID)
	if !lacks {
		f.required[c.times.Grade] += required - 1
		return
	}
	whole := f.in.Absentees[place]
	parts, known := old.lacking[whole]
	if !known {
		parts = s.absentMembers(whole)
	}
	f.lacking[whole] = parts
	edit.replace(whole, nil)
	for _, part := range parts {
		edit.replace(nil, part)
		required -= int(bit(part.always && !part.OnlyUnlisted))
	}
	if whole.State == Live {
		f.required[c.times.Grade] += required - int(bit(!whole.always))
	}
}

// absentMembers divides what a producer lacks among its members, as far as the scope selects that.
func (s *Scope) absentMembers(whole *Absentee) (parts []*Absentee) {
	d := whole.divide()
	for _, m := range d.members {
		selected := s.selects(m)
		active := m.hasActive()
		part := *whole
		part.Catalog, part.Missing, part.OnlyUnlisted = m, nil, !selected
		for _, missing := range whole.Missing {
			own := d.absences[missing.Of][m]
			lacksAll := missing.Of == nil && selected && active
			if lacksAll || own != nil && s.touches(m, own) {
				part.Missing = append(part.Missing, Missing{missing.Span, own})
			}
		}
		if last, silent := m.silentSince(); silent && selected {
			part.stop(Absent, last)
		} else if !active && selected {
			part.stop(Retired, m.lastEnded())
			part.retired = min(part.retired, m.retiredAt())
		}
		if len(part.Missing) > 0 || part.State == Retired && selected {
			parts = append(parts, part.shared())
		}
	}
	return parts
}

// stop makes a member's absentee one that has sent nothing after a time.
func (a *Absentee) stop(state State, last int64) {
	if a.Gone != batch.Forever { // Otherwise its Through is not kept up.
		last = min(last, a.Through)
	}
	a.State = state
	a.Through = last
	a.Gone = last + a.times.Down.Milliseconds()
}
