package rosterview

import "strings"

// MaxUnsavedWhenFull bounds a shard's producers that have had nothing saved, while a server's memory is full.
const MaxUnsavedWhenFull = 1024

// AndOthers is in the ID of the one producer that stands in for those beyond such a bound.
const AndOthers = " and other producers"

// StandsFor is how many producers it counts as where it is missing. Nobody knows that of a stand-in, and to take it for
// one would show a group that lacks most of its hosts. So it counts as many as were refused before it.
func (c *Catalog) StandsFor() int {
	if strings.Contains(c.ID, AndOthers) {
		return MaxUnsavedWhenFull
	}
	return 1
}
