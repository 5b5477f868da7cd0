package rosterview

import (
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
)

// Current is Common for the series that have not ended or, if all have, for those that ended last. So it follows a host that is given a label.
func (c *Catalog) Current() labels.Labels {
	if known := c.current.Load(); known != nil {
		return *known
	}
	current := c.findCurrent()
	c.current.Store(&current)
	return current
}

func (c *Catalog) findCurrent() labels.Labels {
	counts := func(e CatalogEntry) bool { return e.active() }
	if !c.hasActive() {
		last := c.retiredAt()
		counts = func(e CatalogEntry) bool { return int64(e.ended)*1000 > last-StartingTogether }
	}
	sharers := c.sharers()
	var common []labels.Labels // of the shapes, once one has counted
	for i, own := range c.names.Shapes() {
		if !counts(c.entries[i]) || sharers.Has(int32(i)) {
			continue
		} else if common == nil {
			common = []labels.Labels{own}
		}
		agrees := true
		common[0].Range(func(l labels.Label) { agrees = agrees && own.Get(l.Name) == l.Value })
		if !agrees {
			common[0] = absence.Intersect(common[0], own)
		}
		if common[0].IsEmpty() {
			break
		}
	}
	if common == nil {
		return c.Common
	}
	return shape.NewList(c.names.Common(), common).At(0)
}
