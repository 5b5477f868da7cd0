package catalog

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/rawstore/bundle"
)

// A Snapshot is a copy of a catalog, which any goroutine may encode.
type Snapshot struct {
	label     string
	newest    bundle.ID
	from      shapeList
	shapes    []shape // its own, as they are numbered there
	producers []*producer
}

// Snapshot copies the series that have a sample at or after a time, in the chosen bundles, or in all
// if chosen is nil. It reports whether that is all of them.
func (c *Catalog) Snapshot(since int64, chosen Choice) (_ *Snapshot, whole bool) {
	s := &Snapshot{label: c.label, newest: c.newest, from: c.shapes.shapeList, shapes: []shape{vacant}}
	renumbered := make([]shape, c.shapes.len())
	series := 0
	for _, p := range c.producers {
		kept := &producer{ID: p.ID, Common: p.Common}
		for _, m := range p.Bundles {
			if chosen != nil && !chosen(p.ID, m.span().Last) {
				continue
			}
			c.compact(m)
			copied := &members{ID: m.ID, Shapes: make([]shape, len(m.Shapes)), spans: m.spans.Clone()}
			before := series
			for slot, old := range m.Shapes {
				if span := m.spans.At(slot); old == vacant || span.Empty() || span.Last < since {
					continue
				}
				if renumbered[old] == vacant {
					renumbered[old] = shape(len(s.shapes))
					s.shapes = append(s.shapes, old)
				}
				copied.Shapes[slot] = renumbered[old]
				series++
			}
			if series > before {
				kept.Bundles = append(kept.Bundles, copied)
			}
		}
		if len(kept.Bundles) > 0 {
			s.producers = append(s.producers, kept)
		}
	}
	return s, series == c.series
}

func (c *Catalog) compact(m *members) {
	compact := m.spans
	compact.Compact()
	if compact != m.spans {
		c.mu.Lock()
		defer c.mu.Unlock()
		m.spans = compact
	}
}

// Catalog returns a catalog of the snapshot's series, with the references that they had. It uses
// the snapshot up.
func (s *Snapshot) Catalog() *Catalog {
	c := New(s.label)
	c.newest = s.newest
	c.shapes = s.from.only(s.shapes[1:])
	c.producers = s.producers
	for i, p := range c.producers {
		p.rank = rank(i)
		c.index(p)
		c.byID[p.ID], c.series = p, c.series+len(p.byShape)
		for _, m := range p.Bundles {
			c.bundles[m.ID] = m
		}
	}
	return c
}

// An encoded snapshot is the gob of this, and then one for each shape but the vacant one and for
// each producer. Taken one at a time, they need no large buffer.
type header struct {
	Label             string
	Newest            bundle.ID
	Shapes, Producers int
}

// Encode writes what Decode takes.
func (s *Snapshot) Encode(w io.Writer) error {
	e := gob.NewEncoder(w)
	err := e.Encode(header{s.label, s.newest, len(s.shapes) - 1, len(s.producers)})
	var list []labels.Label
	for _, one := range s.shapes[1:] {
		list = list[:0]
		s.from.each(one, func(label labels.Label) { list = append(list, label) })
		err = cmp.Or(err, e.Encode(&list))
	}
	var saved savedProducer
	for _, p := range s.producers {
		saved.set(p)
		err = cmp.Or(err, e.Encode(&saved))
	}
	return err
}

// ErrMalformed is returned for what Encode cannot have written.
var ErrMalformed = errors.New("malformed catalog")

// Decode returns the catalog of an encoded snapshot.
func Decode(producerLabel string, data []byte) (*Catalog, error) {
	s, err := decode(gob.NewDecoder(bytes.NewReader(data)))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if s.label != producerLabel {
		return nil, fmt.Errorf("the data was saved with producer label %q, which cannot change to %q", s.label, producerLabel)
	}
	return s.Catalog(), nil
}

func decode(d *gob.Decoder) (*Snapshot, error) {
	var h header
	if err := d.Decode(&h); err != nil {
		return nil, err
	}
	s := &Snapshot{label: h.Label, newest: h.Newest, shapes: []shape{vacant}}
	shapes := newShapeTable()
	for range h.Shapes {
		var list []labels.Label
		if err := d.Decode(&list); err != nil {
			return nil, err
		}
		s.shapes = append(s.shapes, shapes.intern(labels.New(list...)))
	}
	s.from = shapes.shapeList
	for range h.Producers {
		var p savedProducer
		if err := d.Decode(&p); err != nil {
			return nil, err
		} else if slices.ContainsFunc(p.Bundles, s.malformed) {
			return nil, fmt.Errorf("producer %q has an impossible bundle", p.ID)
		}
		s.producers = append(s.producers, p.producer())
	}
	return s, nil
}

func (s *Snapshot) malformed(m savedBundle) bool {
	return m.ID == 0 || m.ID > s.newest || len(m.Shapes) > bundle.Size || !m.hasAllSpans() ||
		slices.ContainsFunc(m.Shapes, func(i shape) bool { return int(i) >= len(s.shapes) })
}
