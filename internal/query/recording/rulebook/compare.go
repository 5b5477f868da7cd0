package rulebook

import (
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/pinned"
)

// MayShareSeries reports whether two rules can record the same series. Their labels or their teams can set them apart.
func MayShareSeries(a, b *pinned.Definition) bool {
	return a.Name == b.Name && !differ(a.Labels, b.Labels) && !areApart(a, b)
}

// ReadsOtherwise reports whether a query reads other results in another book. A selector that takes any name does not count.
func (b *Book) ReadsOtherwise(other *Book, text string) (differs bool) {
	if expr, err := engine.Parse(text); err == nil { // Or else it reads nothing in either.
		EachSelector(expr, engine.Grid{}, func(s Site) {
			differs = differs || (!engine.TakesAnyName(s.Matchers) && !slices.Equal(b.meanings(s), other.meanings(s)))
		})
	}
	return differs
}

// meanings returns a hash for each loaded rule that a selector reads, in order.
func (b *Book) meanings(s Site) (all []uint64) {
	for _, n := range b.index.match(s.Matchers) {
		if n.written() {
			all = append(all, Hash(n.meaning, uint64(n.rule.Delay())))
		}
	}
	slices.Sort(all)
	return all
}
