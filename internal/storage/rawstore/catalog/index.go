package catalog

import (
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Looking at a producer costs a few cache misses, so a selection looks only at those that have each label that it asks for.
// A producer has a label either among its common ones, which an index finds, or in a shape, which the holders do.

// A rank is a producer's place among the catalog's.
type rank = uint32

// holders lists, for each symbol, the producers that have had a series with it in its shape, in order.
type holders [][]rank

// note records that a producer has a shape.
func (h *holders) note(shapes *shapeList, s shape, p rank) {
	*h = append(*h, make(holders, len(shapes.symbols)-len(*h))...)
	for _, number := range shapes.symbolsOf(s) {
		list := &(*h)[number]
		if n := len(*list); n == 0 || (*list)[n-1] < p {
			*list = append(*list, p)
		} else if (*list)[n-1] > p {
			if at, found := slices.BinarySearch(*list, p); !found {
				*list = slices.Insert(*list, at, p)
			}
		}
	}
}

// maxIndexes bounds what the label names in clients' selectors can make a catalog keep.
const maxIndexes = 64

// An index sorts the producers by the value of one of their common labels. It is made when a selector first
// needs it, and dropped when any producer's common labels change.
type index map[string][]rank

// candidates returns at least the producers that have matching series.
func (c *Catalog) candidates(matchers []*labels.Matcher) []*producer {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, m := range matchers {
		if m.Name == c.label && m.Type == labels.MatchEqual {
			if p := c.byID[m.Value]; p != nil {
				return []*producer{p}
			}
			return nil
		}
	}
	var withAll []uint64 // a bit for each rank
	for _, m := range matchers {
		values := valuesFor(m)
		if len(values) == 0 || slices.Contains(values, "") {
			continue
		}
		with := c.producersWith(m.Name, values)
		for i := range withAll {
			with[i] &= withAll[i]
		}
		withAll = with
	}
	if withAll == nil {
		return c.producers
	}
	var found []*producer
	for i, word := range withAll {
		for ; word != 0; word &= word - 1 {
			found = append(found, c.producers[64*i+bits.TrailingZeros64(word)])
		}
	}
	return found
}

// valuesFor lists all the values that a matcher allows, or none if it has no such list.
func valuesFor(m *labels.Matcher) []string {
	switch m.Type {
	case labels.MatchEqual:
		return []string{m.Value}
	case labels.MatchRegexp:
		return m.SetMatches()
	}
	return nil
}

// producersWith returns a bit for each producer that may have a series with one of some values. It needs mu held for reading.
func (c *Catalog) producersWith(name string, values []string) []uint64 {
	set := make([]uint64, (len(c.producers)+63)/64)
	add := func(ranks ...rank) {
		for _, p := range ranks {
			set[p/64] |= 1 << (p % 64)
		}
	}
	if name == c.label { // It is common to every producer, and an index of it would only repeat byID.
		for _, value := range values {
			if p := c.byID[value]; p != nil {
				add(p.rank)
			}
		}
		return set
	}
	common := c.indexOf(name)
	for _, value := range values {
		add(common[value]...)
		if number, ok := c.shapes.findSymbol(labels.Label{Name: name, Value: value}); ok && int(number) < len(c.holders) {
			add(c.holders[number]...)
		}
	}
	return set
}

// indexOf needs mu held for reading.
func (c *Catalog) indexOf(name string) index {
	c.indexing.Lock()
	defer c.indexing.Unlock()
	if x := c.indexes[name]; x != nil {
		return x
	}
	x := index{}
	for _, p := range c.producers {
		if i := slices.IndexFunc(p.Common, func(l labels.Label) bool { return l.Name == name }); i >= 0 {
			x[p.Common[i].Value] = append(x[p.Common[i].Value], p.rank)
		}
	}
	if c.indexes == nil || len(c.indexes) == maxIndexes {
		c.indexes = map[string]index{}
	}
	c.indexes[name] = x
	return x
}
