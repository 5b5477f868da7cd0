package rosterview

import (
	"slices"

	"vouch/internal/roster/absence"
)

// An overview sums up a catalog's series. Every aggregation asks the same few questions each time that one of its
// producers changes, and the overview answers most of them without a pass over the series.
type overview struct {
	active    absence.Set
	lastBegan int64 // the latest time at which a series began after its producer, or came back; 0 if none has
	lastEnded int64 // the newest sample of the series that have ended; 0 if none has
}

func (c *Catalog) overview() *overview {
	if known := c.overviewed.Load(); known != nil {
		return known
	}
	o := new(overview)
	for i, e := range c.entries {
		if e.active() {
			o.active.Add(int32(i))
		}
		o.lastBegan = max(o.lastBegan, e.lastStart())
		o.lastEnded = max(o.lastEnded, int64(e.ended)*1000)
	}
	c.overviewed.Store(o)
	return o
}

// lastStart returns when a series began or last came back, or 0 if it has been there since its producer began.
func (e CatalogEntry) lastStart() int64 { return max(e.first(), int64(e.pause.Back)*1000) }

// LacksAll reports whether an absence is about all the catalog's active series, and no others.
func (c *Catalog) LacksAll(a *Absence) bool {
	return a.Unlisted == nil && slices.Equal(a.Series, c.Base().overview().active)
}

// concernsEveryScope reports whether whoever selects one of the catalog's series selects one of an absence's.
func (c *Catalog) concernsEveryScope(a *Absence) bool {
	return c.Base().overview().lastEnded == 0 && c.LacksAll(a)
}
