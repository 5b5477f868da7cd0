package catalog

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	labelset "vouch/internal/promql/shape"
	"vouch/internal/storage/rawstore/bundle"
)

// Fingerprint is only a hint that a series may be somewhere: anybody can make two the same.
func Fingerprint(l labels.Labels) uint32 { return uint32(labels.StableHash(l)) }

// Fingerprints returns those of all series, sorted. The catalog must not be changing.
func (c *Catalog) Fingerprints() []uint32 {
	var builder labels.ScratchBuilder
	prints := make([]uint32, 0, c.series)
	for _, p := range c.producers {
		for _, e := range p.byShape {
			prints = append(prints, Fingerprint(labelset.Join(&builder, c.shapes[e.shape], p.Common)))
		}
	}
	slices.Sort(prints)
	return prints
}

// Label is the producer label.
func (c *Catalog) Label() string { return c.label }

func (m *members) span() bundle.Span {
	all := bundle.Never
	for _, span := range m.Spans {
		all = all.Union(span)
	}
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
				slots += 1 + int(c.shapes[s].ByteSize())/slotBytes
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
	if id, slot := bundle.Of(ref); ref == 0 || !c.bundles[id].Spans[slot].Overlaps(span) {
		return 0
	}
	return ref
}

// Adopt copies a bundle that this catalog lacks from one that never changes, less the series with no
// sample from a time on.
func (c *Catalog) Adopt(from *Catalog, id bundle.ID, since int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := from.bundles[id]
	m := &members{ID: id, Shapes: make([]shape, len(old.Shapes)), Spans: slices.Clone(old.Spans)}
	for slot, s := range old.Shapes {
		if s == vacant || old.Spans[slot].Last < since {
			continue
		}
		p, rest := c.prepare(labelset.Join(new(labels.ScratchBuilder), from.shapes[s], old.owner.Common))
		if m.owner == nil {
			m.owner, p.Bundles, c.bundles[id] = p, slices.Insert(p.Bundles, 0, m), m
		}
		c.place(m, slot, rest)
	}
}
