package roster

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// A Catalog lists a producer's series. It never changes, so its address can key a cache.
type Catalog struct {
	ID string
	// Common holds the labels that all the series share, which say what kind of host this is.
	Common labels.Labels
	// Born is the time of the producer's oldest sample.
	Born int64

	names      []labels.Labels
	entries    []catalogEntry
	gaps       []batch.Span
	renumbered uint64
	// abridged means that names leave out the Common labels, so that a mirror's hosts can share them.
	abridged bool
}

type catalogEntry struct {
	added  uint64
	metric uint32 // a hash of its name, to pass over most series without reading their labels
	active bool   // more samples are expected
}

func metricHash(name string) uint32 { return uint32(xxhash.Sum64String(name)) }

// Names returns the labels of all the series. It is not for a mirror's catalogs.
func (c *Catalog) Names() []labels.Labels { return c.names }

// name returns all the labels of a series.
func (c *Catalog) name(i int, b *labels.ScratchBuilder) labels.Labels {
	if !c.abridged {
		return c.names[i]
	}
	b.Reset()
	add := func(l labels.Label) { b.Add(l.Name, l.Value) }
	c.Common.Range(add)
	c.names[i].Range(add)
	b.Sort()
	return b.Labels()
}

func (p *Producer) catalog() *Catalog {
	c := &Catalog{ID: p.ID, Born: p.earliest, names: slices.Clip(p.names), entries: make([]catalogEntry, len(p.names)), gaps: p.gaps, renumbered: p.renumbered}
	var common []labels.Label
	for i, l := range p.names {
		s := &p.series[i]
		c.entries[i] = catalogEntry{s.added, metricHash(l.Get(model.MetricNameLabel)), s.flags&(stale|gone) == 0}
		if i == 0 {
			l.Range(func(l labels.Label) { common = append(common, l) })
		}
		common = slices.DeleteFunc(common, func(c labels.Label) bool { return l.Get(c.Name) != c.Value })
	}
	c.Common = labels.New(common...)
	return c
}
