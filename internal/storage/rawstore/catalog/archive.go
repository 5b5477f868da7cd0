package catalog

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/storage/rawstore/bundle"
)

// Label is the producer label.
func (c *Catalog) Label() string { return c.label }

func (m *members) span() bundle.Span {
	all := bundle.Never
	m.spans.Where(math.MaxUint64, func(span bundle.Span) bool {
		all = all.Union(span)
		return true
	})
	return all
}

// Span bounds the times of all samples.
func (c *Catalog) Span() bundle.Span {
	all := bundle.Never
	for _, m := range c.bundles {
		all = all.Union(m.span())
	}
	return all
}

// A Choice picks bundles by their producer, and by the time of their last sample.
type Choice func(producer string, last int64) bool

// Weigh counts the slots of the chosen bundles. One with long labels counts for as many as its memory would hold.
func (c *Catalog) Weigh(chosen Choice) (slots int) {
	const slotBytes = 128
	for _, m := range c.bundles {
		if chosen(m.owner.ID, m.span().Last) {
			for _, s := range m.Shapes {
				bytes := 0
				c.shapes.each(s, func(l labels.Label) { bytes += len(l.Name) + len(l.Value) })
				slots += 1 + bytes/slotBytes
			}
		}
	}
	return slots
}

// FindDuring is Find of a series that has samples in a span. Any goroutine may call it.
func (c *Catalog) FindDuring(l labels.Labels, span bundle.Span) storage.SeriesRef {
	c.mu.RLock()
	defer c.mu.RUnlock()
	ref := c.find(new(labels.ScratchBuilder), l)
	if id, slot := bundle.Of(ref); ref == 0 || !c.bundles[id].spans.At(slot).Overlaps(span) {
		return 0
	}
	return ref
}
