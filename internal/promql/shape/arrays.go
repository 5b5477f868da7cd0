package shape

import (
	"hash/maphash"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Arrays lets hosts of one kind share a table that has a row for each series. It remembers a few. The zero value is ready.
type Arrays[T comparable] struct{ byHash [128][]T }

// longestShared bounds what Arrays keeps alive. Larger producers are seldom alike.
const longestShared = 2048

// Share returns an equal array, which nobody may change, and keeps nothing of the given one.
func (a *Arrays[T]) Share(array []T) []T {
	if len(array) > longestShared {
		return slices.Clone(array)
	}
	var hash uint64
	for _, row := range array {
		hash = 31*hash + maphash.Comparable(seed, row)
	}
	known := &a.byHash[hash%uint64(len(a.byHash))]
	if !slices.Equal(*known, array) {
		*known = slices.Clip(slices.Clone(array))
	}
	return *known
}

// Share gives up the set's own array, if another of its pool has had the same series in the same order.
func (s *Set) Share() { s.shapes = s.pool.ShareAll(s.shapes) }

// ShareAll returns the given array, or an equal one that nobody may change.
func (p *Pool) ShareAll(shapes []labels.Labels) []labels.Labels {
	if len(shapes) > longestShared {
		return shapes
	}
	return p.shapes.Share(shapes)
}
