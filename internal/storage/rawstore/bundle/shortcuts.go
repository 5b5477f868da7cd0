package bundle

import (
	"math/bits"

	"vouch/internal/prefetch"
)

// Shortcuts lead from bundles to what a map has for them, in one read of memory where the map takes three. The bundles of a
// host mostly share that one. The zero value has none.
type Shortcuts[T any] []shortcut[T]

type shortcut[T any] struct {
	id ID
	to *T
}

// Find returns what the map has, or nil. The shortcuts must be dropped whenever the map changes or loses an entry.
func (s *Shortcuts[T]) Find(id ID, all map[ID]*T) *T {
	if len(*s) <= len(all) {
		*s = make(Shortcuts[T], 2<<bits.Len(uint(len(all))))
	}
	place := s.placeOf(id)
	if place.id != id || place.to == nil {
		*place = shortcut[T]{id, all[id]}
	}
	return place.to
}

func (s Shortcuts[T]) placeOf(id ID) *shortcut[T] { return &s[int(id)&(len(s)-1)] }

// Prefetch asks for the memory that Find will need or, with deeper, for what it will return.
func (s Shortcuts[T]) Prefetch(id ID, deeper bool) {
	switch {
	case len(s) == 0:
	case deeper:
		prefetch.Of(s.placeOf(id).to)
	default:
		prefetch.Of(s.placeOf(id))
	}
}
