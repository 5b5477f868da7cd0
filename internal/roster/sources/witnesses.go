package sources

import (
	"slices"
	"sort"

	"vouch/internal/prefetch"
	"vouch/internal/wire/batch"
)

// mostUnscraped bounds the witnesses of a lane that has no up.
const mostUnscraped = 64

// Witnesses are those of one lane, by column.
type Witnesses []Witness

// Of returns a column's witness for a sample at t, until the next call. It is nil if there is no room for another.
func (all *Witnesses) Of(column int32, t int64, is Traits) *Witness {
	i := sort.Search(len(*all), func(i int) bool { return (*all)[i].Column >= column })
	if i < len(*all) && (*all)[i].Column == column {
		return &(*all)[i]
	}
	never := batch.Span{From: batch.Never, To: batch.Never}
	fresh := Witness{Column: column, alternated: batch.Never, doubt: never, conflict: never}
	if is.Scraped || len(*all) < mostUnscraped {
		*all = slices.Insert(*all, i, fresh)
		return &(*all)[i]
	}
	if neighbour := &(*all)[min(i, len(*all)-1)]; neighbour.isIdle(t) {
		*neighbour = fresh
		return neighbour
	}
	return nil
}

// AnyHeld reports whether some conflict goes on.
func (all Witnesses) AnyHeld() bool {
	return slices.ContainsFunc(all, func(w Witness) bool { return w.IsHeld() })
}

// Renumbered moves each column to its new place, and leaves it out if that is negative.
func (all Witnesses) Renumbered(places []int32) (kept Witnesses) {
	for _, w := range all {
		w.Column = places[w.Column]
		if w.Column >= 0 {
			kept = append(kept, w)
		}
	}
	return kept
}

// Prefetch asks for the memory that the first needs to hear a sample.
func (all Witnesses) Prefetch() {
	if len(all) > 0 {
		prefetch.Slice(all[0].addresses)
	}
}

// Only returns those of some columns.
func (all Witnesses) Only(wanted func(column int32) bool) Witnesses {
	unwanted := func(w Witness) bool { return !wanted(w.Column) }
	if !slices.ContainsFunc(all, unwanted) {
		return all
	}
	return slices.Clone(slices.DeleteFunc(all, unwanted))
}
