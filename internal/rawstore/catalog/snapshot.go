package catalog

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/rawstore/bundle"
)

// A Snapshot is a copy of a catalog, which any goroutine may encode.
type Snapshot struct {
	label     string
	newest    bundle.ID
	shapes    []labels.Labels
	producers []*producer
}

// Snapshot copies the series that have a sample at or after a time, and reports whether that is all of them.
func (c *Catalog) Snapshot(since int64) (_ *Snapshot, whole bool) {
	s := &Snapshot{label: c.label, newest: c.newest, shapes: []labels.Labels{vacant: {}}}
	renumbered, series := make([]shape, len(c.shapes)), 0
	for _, p := range c.producers {
		kept := &producer{ID: p.ID, Common: p.Common}
		for _, m := range p.Bundles {
			copied, before := &members{ID: m.ID, Shapes: make([]shape, len(m.Shapes)), Spans: slices.Clone(m.Spans)}, series
			for slot, old := range m.Shapes {
				if span := m.Spans[slot]; old == vacant || span.Empty() || span.Last < since {
					continue
				}
				if renumbered[old] == vacant {
					renumbered[old], s.shapes = shape(len(s.shapes)), append(s.shapes, c.shapes[old])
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

// Catalog returns a catalog of the snapshot's series, with the references that they had. It uses
// the snapshot up.
func (s *Snapshot) Catalog() *Catalog {
	c := New(s.label)
	c.newest, c.shapes, c.producers = s.newest, s.shapes, s.producers
	for i, l := range s.shapes[1:] {
		c.byLabels[l] = shape(i + 1)
	}
	for _, p := range c.producers {
		c.index(p)
		c.byID[p.ID], c.series = p, c.series+len(p.byShape)
		for _, m := range p.Bundles {
			c.bundles[m.ID] = m
		}
	}
	return c
}

// encoded is a snapshot as gob can take it.
type encoded struct {
	Label     string
	Newest    bundle.ID
	Shapes    [][]labels.Label // without the vacant one
	Producers []*producer
}

// Encode returns what Decode takes.
func (s *Snapshot) Encode() ([]byte, error) {
	e := encoded{s.label, s.newest, make([][]labels.Label, len(s.shapes)-1), s.producers}
	for i, l := range s.shapes[1:] {
		l.Range(func(label labels.Label) { e.Shapes[i] = append(e.Shapes[i], label) })
	}
	var out bytes.Buffer
	err := gob.NewEncoder(&out).Encode(e)
	return out.Bytes(), err
}

// ErrMalformed is returned for what Encode cannot have written.
var ErrMalformed = errors.New("malformed catalog")

// Decode returns the catalog of an encoded snapshot.
func Decode(producerLabel string, data []byte) (*Catalog, error) {
	var e encoded
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&e); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if e.Label != producerLabel {
		return nil, fmt.Errorf("the data was saved with producer label %q, which cannot change to %q", e.Label, producerLabel)
	}
	s := &Snapshot{e.Label, e.Newest, []labels.Labels{vacant: {}}, e.Producers}
	for _, l := range e.Shapes {
		s.shapes = append(s.shapes, labels.New(l...))
	}
	for _, p := range s.producers {
		if slices.ContainsFunc(p.Bundles, s.malformed) {
			return nil, ErrMalformed
		}
	}
	return s.Catalog(), nil
}

func (s *Snapshot) malformed(m *members) bool {
	return m.ID == 0 || m.ID > s.newest || len(m.Shapes) > bundle.Size || len(m.Spans) != len(m.Shapes) ||
		slices.ContainsFunc(m.Shapes, func(i shape) bool { return int(i) >= len(s.shapes) })
}
