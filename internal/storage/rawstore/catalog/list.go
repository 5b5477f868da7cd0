package catalog

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/rawstore/bundle"
)

// Names returns the label names of the series that Select would, in order.
func (c *Catalog) Names(ctx context.Context, span bundle.Span, matchers []*labels.Matcher) ([]string, error) {
	names := map[string]bool{}
	err := c.eachLabel(ctx, newSelection(ctx, span, matchers), func(l labels.Label) { names[l.Name] = true })
	return slices.Sorted(maps.Keys(names)), err
}

// Values returns the values of a label in the series that Select would, in order.
func (c *Catalog) Values(ctx context.Context, name string, span bundle.Span, matchers []*labels.Matcher) (values []string, _ error) {
	s := newSelection(ctx, span, matchers)
	s.onlyLabel = name
	unseen := c.fewValues(name, matchers)
	err := c.eachLabel(ctx, s, func(l labels.Label) {
		if l.Name == name {
			values = append(values, l.Value)
			delete(unseen, l.Value)
			s.done = unseen != nil && len(unseen) == 0
		}
	})
	slices.Sort(values)
	return slices.Compact(values), err
}

// fewValues returns all that a label has in any series, or nil if they are many, or more work than a selection's producers.
// The first few hosts usually have every metric name, or every code, and the rest then need no look.
func (c *Catalog) fewValues(name string, matchers []*labels.Matcher) map[string]bool {
	const most, symbolsPerProducer = 1024, 64
	producers := len(c.candidates(matchers))
	c.mu.RLock()
	shapes := c.shapes.shapeList
	var common index
	isWorthIt := producers > producersAtOnce && len(shapes.symbols) <= symbolsPerProducer*producers
	if isWorthIt {
		common = c.indexOf(name)
	}
	c.mu.RUnlock()
	if !isWorthIt || len(common) > producers/4 {
		return nil
	}
	values := map[string]bool{}
	for value := range common {
		values[value] = true
	}
	for number := 0; number < len(shapes.symbols) && len(values) <= most; number++ {
		if l := shapes.label(uint32(number)); l.Name == name {
			values[l.Value] = true
		}
	}
	if len(values) > most {
		return nil
	}
	return values
}

// eachLabel visits every label that a selection wants at least once.
func (c *Catalog) eachLabel(ctx context.Context, s *selection, visit func(labels.Label)) error {
	return c.match(ctx, s, func(s *selection) {
		for _, l := range s.common {
			visit(l)
		}
		if s.oneWillDo {
			return
		}
		for _, h := range s.hits {
			if s.cache.verdicts[h.shape] != listed {
				s.cache.verdicts[h.shape] = listed
				s.shapes.each(h.shape, visit)
			}
		}
	})
}
