package coverage

import (
	"iter"
	"slices"

	"vouch/internal/prefetch"
	"vouch/internal/roster/rosterview"
)

// A count was last used a refresh ago, and its producers lie all over the heap, so nearly every load is a cache miss.
// The processor is therefore asked for a batch at a time. Each pass needs what the one before has asked for.

const batchSize = 16

// fetchAbsentees asks for what entering them will read.
func (t *producerCount) fetchAbsentees() {
	d := t.desk
	for _, a := range d.absentees {
		prefetch.Of(a)
	}
	for _, a := range d.absentees {
		prefetch.Of(a.Catalog)
		prefetch.Slice(a.Missing)
	}
	bases := make([]*rosterview.Catalog, 0, batchSize)
	for _, a := range d.absentees {
		prefetch.Of(a.Base())
		if f := t.followed[a.Base()]; f != nil {
			prefetch.Of(f)
		} else {
			bases = append(bases, a.Base())
		}
		for _, m := range a.Missing {
			prefetch.Of(m.Of)
		}
	}
	rosterview.PrefetchCatalogs(slices.Compact(bases))
	for _, a := range d.absentees {
		for _, m := range a.Missing {
			if m.Of != nil {
				prefetch.Slice(m.Of.Series)
			}
		}
	}
}

// fetchingCatalogs yields some catalogs once they have been asked for.
func fetchingCatalogs(all iter.Seq[*rosterview.Catalog]) iter.Seq[*rosterview.Catalog] {
	return func(yield func(*rosterview.Catalog) bool) {
		some := make([]*rosterview.Catalog, 0, batchSize)
		flush := func() bool {
			rosterview.PrefetchCatalogs(some)
			stopped := slices.ContainsFunc(some, func(c *rosterview.Catalog) bool { return !yield(c) })
			some = some[:0]
			return !stopped
		}
		for c := range all {
			some = append(some, c)
			if len(some) == batchSize && !flush() {
				return
			}
		}
		flush()
	}
}

// fetching yields some groups once their classes have been asked for, and if need be their timelines.
func fetching(groups []*group, timelines bool) iter.Seq[*group] {
	return func(yield func(*group) bool) {
		for some := range slices.Chunk(groups, batchSize) {
			for _, g := range some {
				prefetch.Of(g)
			}
			for _, g := range some {
				prefetch.Slice(g.classes)
			}
			for _, g := range some {
				for _, c := range g.classes {
					prefetch.Of(c)
				}
			}
			for i := 0; timelines && i < len(some); i++ {
				prefetch.Slice(some[i].pattern)
				for _, c := range some[i].classes {
					prefetch.Slice(c.timeline.levels[max(0, len(c.timeline.levels)-16):])
				}
			}
			for _, g := range some {
				if !yield(g) {
					return
				}
			}
		}
	}
}
