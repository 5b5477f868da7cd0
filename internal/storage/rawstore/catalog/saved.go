package catalog

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/rawstore/bundle"
)

// A savedProducer is what a snapshot's encoding has of one.
type savedProducer struct {
	ID      string
	Common  []labels.Label
	Bundles []savedBundle
}

type savedBundle struct {
	ID      bundle.ID
	Shapes  []shape
	Spans   []bundle.Span // of the slots that are not among the next
	Repeats bundle.Slots  // those that have the span of the slot before; none before format 6
}

// set reuses the memory of the last producer.
func (s *savedProducer) set(p *producer) {
	s.ID = p.ID
	s.Common = p.Common
	s.Bundles = slices.Grow(s.Bundles[:0], len(p.Bundles))[:len(p.Bundles)]
	for i, m := range p.Bundles {
		saved := savedBundle{ID: m.ID, Shapes: m.Shapes, Spans: s.Bundles[i].Spans[:0]}
		for slot := range m.Shapes {
			if span := m.spans.At(slot); slot > 0 && span == saved.Spans[len(saved.Spans)-1] {
				saved.Repeats |= 1 << slot
			} else {
				saved.Spans = append(saved.Spans, span)
			}
		}
		s.Bundles[i] = saved
	}
}

func (s *savedBundle) hasAllSpans() bool {
	return !s.Repeats.Has(0) && s.Repeats>>len(s.Shapes) == 0 && len(s.Spans)+s.Repeats.Len() == len(s.Shapes)
}

func (s *savedProducer) producer() *producer {
	p := &producer{ID: s.ID, Common: s.Common}
	for _, saved := range s.Bundles {
		m := &members{ID: saved.ID, Shapes: saved.Shapes}
		for slot := range m.Shapes {
			m.spans.Set(1<<slot, saved.Spans[slot-saved.Repeats.Rank(slot+1)])
		}
		p.Bundles = append(p.Bundles, m)
	}
	return p
}
