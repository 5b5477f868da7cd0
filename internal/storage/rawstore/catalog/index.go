package catalog

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// maxIndexes bounds what the label names in clients' selectors can make a catalog keep.
const maxIndexes = 64

// An index sorts the producers by one of their common labels. It is made when a selector first
// needs it, and dropped when any producer's common labels change.
type index struct {
	byValue map[string][]*producer
	open    []*producer // whose series do not all have one value
}

// candidates returns at least the producers that have matching series.
func (c *Catalog) candidates(matchers []*labels.Matcher) []*producer {
	c.mu.RLock()
	defer c.mu.RUnlock()
	fewest := c.producers
	for _, m := range matchers {
		if m.Name == c.label && m.Type == labels.MatchEqual {
			if p := c.byID[m.Value]; p != nil {
				return []*producer{p}
			}
			return nil
		}
	}
	for _, m := range matchers {
		if m.Type == labels.MatchEqual {
			if x := c.indexOf(m.Name); len(x.byValue[m.Value])+len(x.open) < len(fewest) {
				fewest = slices.Concat(x.byValue[m.Value], x.open)
			}
		}
	}
	return fewest
}

// indexOf needs mu held for reading.
func (c *Catalog) indexOf(name string) *index {
	c.indexing.Lock()
	defer c.indexing.Unlock()
	if x := c.indexes[name]; x != nil {
		return x
	}
	x := &index{byValue: map[string][]*producer{}}
	for _, p := range c.producers {
		if i := slices.IndexFunc(p.Common, func(l labels.Label) bool { return l.Name == name }); i < 0 {
			x.open = append(x.open, p)
		} else {
			x.byValue[p.Common[i].Value] = append(x.byValue[p.Common[i].Value], p)
		}
	}
	if c.indexes == nil || len(c.indexes) == maxIndexes {
		c.indexes = map[string]*index{}
	}
	c.indexes[name] = x
	return x
}
