// Package catalog knows the labels of the raw store's series, and finds series by them.
//
// A series' labels are held in two pieces: those that all its producer's series have in common, and
// its shape, which is the rest. Hosts of one kind have the same shapes, so a series costs a few
// numbers and no pointer, and a selector is tested once for each producer and once for each shape.
package catalog

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/alike"
	"vouch/internal/promql/engine"
	labelset "vouch/internal/promql/shape"
	"vouch/internal/storage/rawstore/bundle"
)

// maxCommon bounds how often a sender can have its producer narrowed. Each time leaves a shape behind for every series.
const maxCommon = 24

// A Catalog is changed by one goroutine, which alone may call Has, Prefetch, Find, Add, Note, Unlist, Weigh and Snapshot.
type Catalog struct {
	label string

	mu        sync.RWMutex // guards what follows from all but the changing goroutine
	producers []*producer  // only appended to
	byID      map[string]*producer
	shapes    *shapeTable
	holders   holders
	series    int
	bundles   map[bundle.ID]*members

	indexing sync.Mutex // guards indexes among those who hold mu for reading
	indexes  map[string]index

	newest    bundle.ID
	shortcuts bundle.Shortcuts[members]
	builder   labels.ScratchBuilder
}

type producer struct {
	ID      string
	Common  []labels.Label // never changed in place
	Bundles []*members

	rank    rank
	byShape []entry // sorted
}

// members are the series of one bundle, by slot.
type members struct {
	ID     bundle.ID
	filled bundle.Slots             // those that are not vacant
	spans  alike.Block[bundle.Span] // of their samples
	Shapes []shape

	owner   *producer
	metrics filter // of the metric names in their shapes
}

// A filter is a Bloom filter. A metric's series come together, so a bundle has few names.
type filter uint64

func filterOf(metric string) filter {
	hash := xxhash.Sum64String(metric)
	return 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
}

// An entry is the place of a series among its producer's: that of its bundle, times bundle.Size, plus its slot.
type entry uint32

func (p *producer) at(e entry) (_ *members, slot int) {
	return p.Bundles[e/bundle.Size], int(e % bundle.Size)
}

func (p *producer) shapeAt(e entry) shape {
	m, slot := p.at(e)
	return m.Shapes[slot]
}

// New returns an empty catalog. Series that lack the producer label belong to the producer "".
func New(producerLabel string) *Catalog {
	return &Catalog{label: producerLabel, byID: map[string]*producer{}, shapes: newShapeTable(), bundles: map[bundle.ID]*members{}}
}

// Len counts the series.
func (c *Catalog) Len() int {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.series
}

// Has reports whether a reference is still that of a series.
func (c *Catalog) Has(ref storage.SeriesRef) bool {
	id, slot := bundle.Of(ref)
	return c.members(id).has(slot)
}

// HasAll is Has for some slots of a bundle.
func (c *Catalog) HasAll(id bundle.ID, slots bundle.Slots) bool {
	m := c.members(id)
	return m != nil && slots&^m.filled == 0
}

func (m *members) has(slot int) bool {
	return m != nil && m.filled.Has(slot)
}

func (c *Catalog) members(id bundle.ID) *members { return c.shortcuts.Find(id, c.bundles) }

// Prefetch asks for the memory that samples of a bundle will need: first without deeper, and a little later with it.
func (c *Catalog) Prefetch(id bundle.ID, deeper bool) { c.shortcuts.Prefetch(id, deeper) }

// Find returns the reference of a series, or zero.
func (c *Catalog) Find(l labels.Labels) storage.SeriesRef { return c.find(&c.builder, l) }

// Resolve replaces each of the wanted references that is not that of a series by that of its name, or by zero.
func (c *Catalog) Resolve(refs []storage.SeriesRef, names labelset.List, wanted []int32) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	var builder *labels.ScratchBuilder
	var m *members
	var owner *producer // whose shapes are those of the list
	for _, i := range wanted {
		id, slot := bundle.Of(refs[i])
		if m == nil || m.ID != id {
			m = c.bundles[id]
		}
		if m.has(slot) {
			continue
		} else if builder == nil {
			builder, owner = new(labels.ScratchBuilder), c.producerWith(names.CommonLabels())
		}
		if owner != nil {
			refs[i] = owner.find(c.shapes.find(names.Shapes()[i]))
		} else {
			refs[i] = c.find(builder, names.At(int(i)))
		}
	}
}

// producerWith returns the one that has just these common labels, or nil.
func (c *Catalog) producerWith(common []labels.Label) *producer {
	for _, l := range common {
		if l.Name != c.label {
			continue
		}
		if p := c.byID[l.Value]; p != nil && slices.Equal(p.Common, common) {
			return p
		}
	}
	return nil
}

// Labels returns those of a series, unless it has been dropped.
func (c *Catalog) Labels(ref storage.SeriesRef) (_ labels.Labels, ok bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	id, slot := bundle.Of(ref)
	m := c.bundles[id]
	if !m.has(slot) {
		return labels.EmptyLabels(), false
	}
	return c.shapes.join(new(labels.ScratchBuilder), m.Shapes[slot], m.owner.Common), true
}

// Bundles lists them all.
func (c *Catalog) Bundles() []bundle.ID {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Collect(maps.Keys(c.bundles))
}

func (c *Catalog) find(b *labels.ScratchBuilder, l labels.Labels) storage.SeriesRef {
	p := c.byID[l.Get(c.label)]
	if p == nil {
		return 0
	}
	if hasAll := labelset.Split(b, l, p.Common); !hasAll {
		return 0
	}
	var rest labels.Labels
	b.Overwrite(&rest)
	return p.find(c.shapes.find(rest))
}

func (p *producer) find(s shape) storage.SeriesRef {
	if i, found := p.search(s); found {
		m, slot := p.at(p.byShape[i])
		return m.ID.Ref(slot)
	}
	return 0
}

func (p *producer) search(s shape) (int, bool) {
	return slices.BinarySearchFunc(p.byShape, s, func(e entry, s shape) int { return cmp.Compare(p.shapeAt(e), s) })
}

// Add enters a series that Find does not know. No selection has it until it has a sample.
func (c *Catalog) Add(l labels.Labels) storage.SeriesRef {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, rest := c.prepare(l)
	place := c.lastBundleOf(p, rest.Get(engine.SenderLabel))
	if place < 0 || len(p.Bundles[place].Shapes) == bundle.Size {
		place = len(p.Bundles)
		c.newest++
		m := &members{ID: c.newest, owner: p}
		p.Bundles, c.bundles[m.ID] = append(p.Bundles, m), m
	}
	m := p.Bundles[place]
	slot := len(m.Shapes)
	m.Shapes = append(m.Shapes, vacant)
	m.spans.Set(1<<slot, bundle.Never)
	c.place(p, entry(place*bundle.Size+slot), rest)
	return m.ID.Ref(slot)
}

// lastBundleOf returns the place of the last bundle that ends with a sender's hidden series, or with a published one if sender is empty, or -1.
// Each sender scrapes at times of its own, so a bundle that they shared would have short rows.
func (c *Catalog) lastBundleOf(p *producer, sender string) int {
	for place, m := range slices.Backward(p.Bundles) {
		if n := len(m.Shapes) - 1; n < 0 || m.Shapes[n] == vacant || c.shapes.get(m.Shapes[n], engine.SenderLabel) == sender {
			return place
		}
	}
	return -1
}

// prepare returns a new series' producer, and the labels that are not common to that, which last until the builder is used again.
func (c *Catalog) prepare(l labels.Labels) (*producer, labels.Labels) {
	p := c.byID[l.Get(c.label)]
	if p == nil {
		p = &producer{ID: l.Get(c.label), rank: rank(len(c.producers))}
		l.Range(func(label labels.Label) {
			if len(p.Common) < maxCommon || label.Name == c.label {
				p.Common = append(p.Common, label)
			}
		})
		c.producers, c.byID[p.ID], c.indexes = append(c.producers, p), p, nil
	}
	if !labelset.Split(&c.builder, l, p.Common) {
		c.narrow(p, l)
		labelset.Split(&c.builder, l, p.Common)
	}
	var rest labels.Labels
	c.builder.Overwrite(&rest)
	return p, rest
}

func (c *Catalog) place(p *producer, e entry, rest labels.Labels) {
	m, slot := p.at(e)
	s := c.shapes.intern(rest)
	m.Shapes[slot] = s
	c.holders.note(&c.shapes.shapeList, s, p.rank)
	m.filled |= 1 << slot
	m.metrics |= filterOf(rest.Get(model.MetricNameLabel))
	at, _ := p.search(s)
	p.byShape = slices.Insert(p.byShape, at, e)
	c.series++
}

// narrow moves the common labels that a new series lacks into the shapes of the others.
func (c *Catalog) narrow(p *producer, l labels.Labels) {
	var kept, moved []labels.Label
	for _, label := range p.Common {
		if l.Get(label.Name) == label.Value {
			kept = append(kept, label)
		} else {
			moved = append(moved, label)
		}
	}
	for _, e := range p.byShape {
		m, slot := p.at(e)
		m.Shapes[slot] = c.shapes.intern(c.shapes.join(&c.builder, m.Shapes[slot], moved))
	}
	p.Common, c.indexes = kept, nil
	c.index(p)
}

// index works out the fields that a snapshot leaves out.
func (c *Catalog) index(p *producer) {
	p.byShape = p.byShape[:0]
	for i, m := range p.Bundles {
		m.owner = p
		for slot, s := range m.Shapes {
			if s != vacant {
				c.holders.note(&c.shapes.shapeList, s, p.rank)
				m.filled |= 1 << slot
				p.byShape = append(p.byShape, entry(i*bundle.Size+slot))
				m.metrics |= filterOf(c.shapes.get(s, model.MetricNameLabel))
			}
		}
	}
	slices.SortFunc(p.byShape, func(a, b entry) int { return cmp.Compare(p.shapeAt(a), p.shapeAt(b)) })
}

// Note records the times of samples and rows, whose series it must have.
func (c *Catalog) Note(samples []bundle.Sample, rows ...bundle.Row) {
	c.mu.Lock()
	defer c.mu.Unlock()
	const rowsAhead = 12
	for i := range rows {
		if ahead := i + 2*rowsAhead; ahead < len(rows) {
			c.Prefetch(rows[ahead].ID, true)
		}
		if ahead := i + rowsAhead; ahead < len(rows) {
			c.members(rows[ahead].ID).spans.Prefetch(uint64(rows[ahead].Slots))
		}
		c.members(rows[i].ID).note(rows[i].Slots, bundle.Span{First: rows[i].T, Last: rows[i].T})
	}
	for len(samples) > 0 {
		id, _ := bundle.Of(samples[0].Ref)
		slots, span, n := alikeAtStart(samples)
		c.members(id).note(slots, span)
		samples = samples[n:]
	}
}

// alikeAtStart returns as many of the first series among some samples as have one bundle and one span, and counts their samples.
func alikeAtStart(samples []bundle.Sample) (slots bundle.Slots, common bundle.Span, n int) {
	first, _ := bundle.Of(samples[0].Ref)
	for n < len(samples) {
		span, end := bundle.Never, n
		for ; end < len(samples) && samples[end].Ref == samples[n].Ref; end++ {
			span = span.Union(bundle.Span{First: samples[end].T, Last: samples[end].T})
		}
		id, slot := bundle.Of(samples[n].Ref)
		if n > 0 && (id != first || span != common) {
			break
		}
		slots |= 1 << slot
		common = span
		n = end
	}
	return slots, common, n
}

func (m *members) note(slots bundle.Slots, span bundle.Span) {
	m.spans.Change(uint64(slots), func(old bundle.Span) bundle.Span { return old.Union(span) })
}

// Unlist takes a series out of every selection, and out of the next snapshot, if all its samples were in a deleted span.
func (c *Catalog) Unlist(ref storage.SeriesRef, deleted bundle.Span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	id, slot := bundle.Of(ref)
	if m := c.members(id); m.has(slot) && m.spans.At(slot).Within(deleted) == m.spans.At(slot) {
		m.spans.Set(1<<slot, bundle.Never)
	}
}
