package rosterview

import (
	"vouch/internal/prefetch"
	"vouch/internal/promql/shape"
)

// AppendPlaces appends, in order, the places in a catalog of the series that All visits.
func (s Selector) AppendPlaces(places []int32, c *Catalog) []int32 {
	s.each(c, nil, func(i int) bool { places = append(places, int32(i)); return true })
	return places
}

// IsLasting reports whether the series at a place in Names began with its producer, and has neither paused nor ended since.
func (c *Catalog) IsLasting(series int) bool {
	e := c.entries[series]
	return e == CatalogEntry{metric: e.metric}
}

// PrefetchCatalogs asks for what a selector will read of some. Each pass needs what the one before has asked for.
func PrefetchCatalogs(some []*Catalog) {
	for _, c := range some {
		prefetch.Of(c)
	}
	for _, c := range some {
		shape.Prefetch(c.Common)
		c.names.PrefetchIndex()
	}
	for _, c := range some {
		c.names.PrefetchHashes()
	}
}
