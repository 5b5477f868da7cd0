package roster

import (
	"slices"

	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// While a pair lacks anything, or has lately changed hands, none of its series is plainly shown, and judging them one by one takes half
// of a server. But they have mostly fared alike. So they are sorted into kinds, and one of each kind is judged.

// A kind numbers the series of one likeness, from 1. It is 0 for a series that must be judged by itself.
type kind = uint8

// A likeness is all that unshown.go and oneview.go know of a series which every lane has, and which has never been away.
type likeness struct {
	owners publish.Owners
	first  int64
	named  uint64 // a bit for each absence of the verdict that has it
	lanes  [3]laneLikeness
}

type laneLikeness struct {
	life            batch.Span
	interval, slack int64
	lacked          uint64 // likewise, of the lane's
}

// kindsOf works out each column's when it is first asked for.
func (p *Producer) kindsOf(claims []claim, named []*Absence) func(column int32) kind {
	const mostKinds = 32
	var known []likeness
	kinds := make([]kind, p.columns.size)
	return func(column int32) kind {
		if kinds[column] != 0 {
			return kinds[column]
		}
		own, usual := p.likenessOf(column, claims, named)
		if !usual || p.NoShortcuts {
			return 0
		}
		place := slices.Index(known, own)
		if place < 0 && len(known) < mostKinds {
			place = len(known)
			known = append(known, own)
		}
		kinds[column] = kind(place + 1)
		return kinds[column]
	}
}

func (p *Producer) likenessOf(column int32, claims []claim, named []*Absence) (l likeness, usual bool) {
	const mostAbsences = 64
	if len(claims) > len(l.lanes) || len(named) > mostAbsences || p.splice.Breaks(column) != nil {
		return l, false
	}
	for n := range claims {
		c := &claims[n]
		if !c.Has(column) || c.away[column] != nil || c.IsStray(column) || c.hasLetGo(column) || len(c.absences) > mostAbsences {
			return l, false
		}
		interval, slack := c.Pace(column)
		l.lanes[n] = laneLikeness{c.Life(column), interval, slack, absencesWith(column, c.absences)}
	}
	l.owners = p.splice.Owners(column)
	l.first = p.columns.first(column)
	l.named = absencesWith(column, named)
	return l, true
}

func absencesWith(column int32, all []*Absence) (places uint64) {
	for place, a := range all {
		if a.Series.Has(column) {
			places |= 1 << place
		}
	}
	return places
}

// A comparer runs each comparison on one series of each kind, and only once for the metrics that have the same kinds.
type comparer struct {
	kindOf func(int32) kind
	run    func(of publish.Comparison, name func(int32, spans))
	known  map[string]map[kind]spans
}

// compare reports false, and does nothing, if some series has no kind.
func (c *comparer) compare(of publish.Comparison, name func(int32, spans)) bool {
	var kinds, distinct []kind
	var examples []int32
	for _, column := range of.Columns {
		k := c.kindOf(column)
		if k == 0 {
			return false
		}
		kinds = append(kinds, k)
		if !slices.Contains(distinct, k) {
			distinct = append(distinct, k)
			examples = append(examples, column)
		}
	}
	key := append(slices.Clip(distinct), 0)
	for _, number := range of.Lanes {
		key = append(key, byte(number))
	}
	found, known := c.known[string(key)]
	if !known {
		found = map[kind]spans{}
		c.run(publish.Comparison{Lanes: of.Lanes, Columns: examples}, func(column int32, times spans) {
			k := distinct[slices.Index(examples, column)]
			found[k] = append(found[k], times...)
		})
		c.known[string(key)] = found
	}
	for n, column := range of.Columns {
		name(column, found[kinds[n]])
	}
	return true
}
