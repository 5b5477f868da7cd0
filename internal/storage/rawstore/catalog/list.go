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
	err := c.eachLabel(ctx, s, func(l labels.Label) {
		if l.Name == name {
			values = append(values, l.Value)
		}
	})
	slices.Sort(values)
	return slices.Compact(values), err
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
