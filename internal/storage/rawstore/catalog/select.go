package catalog

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/prefetch"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/rawstore/bundle"
)

// Select returns the series that match and whose samples begin before the end of a span and end
// after its start. Those of a bundle come together.
func (c *Catalog) Select(ctx context.Context, span bundle.Span, matchers []*labels.Matcher) ([]Series, error) {
	var all []Series
	shapes := new(shapeList)
	err := c.match(ctx, newSelection(ctx, span, matchers), func(s *selection) {
		if shapes.len() != s.shapes.len() {
			shapes = new(s.shapes)
		}
		of := &origin{s.producer, s.common, shapes}
		if found := len(all) + len(s.hits); found > cap(all) { // The producers that are left are likely to have as many each.
			all = slices.Grow(all, len(s.hits)+min(found*s.left/s.searched, 32*found))
		}
		for _, h := range s.hits {
			all = append(all, Series{h.ref, h.span, h.shape, of})
		}
	})
	return all, err
}

// CountSeries counts the series that Select would return, and adds up the lengths of their spans.
func (c *Catalog) CountSeries(ctx context.Context, span bundle.Span, matchers []*labels.Matcher) (series, alive int64) {
	_ = c.match(ctx, newSelection(ctx, span, matchers), func(s *selection) { // An error is for the query to meet.
		for _, h := range s.hits {
			series++
			alive = alive + h.span.Last - h.span.First
		}
	})
	return series, alive
}

// match calls visit for each producer that has matching series.
func (c *Catalog) match(ctx context.Context, s *selection, visit func(*selection)) error {
	candidates := c.candidates(s.matchers)
	for i, p := range candidates {
		if i%producersAtOnce == 0 && len(candidates) > 1 {
			c.prefetch(candidates[i:min(i+producersAtOnce, len(candidates))], s.metric)
		}
		s.searched, s.left = i+1, len(candidates)-i-1
		s.search(c, p)
		if err := s.timer.Err(); err != nil {
			return err
		}
		if len(s.hits) > 0 {
			if err := ctx.Err(); err != nil {
				return err
			}
			visit(s)
		}
		if s.done {
			break
		}
	}
	return nil
}

// producersAtOnce are looked up one load deep at a time, so that their cache misses overlap.
const producersAtOnce = 16

// prefetch asks for what a search of some producers for a metric, or for any if that is zero, will need.
func (c *Catalog) prefetch(producers []*producer, metric filter) {
	const mostBundles = 8 // of one producer
	for _, p := range producers {
		prefetch.Of(p)
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, p := range producers {
		prefetch.Slice(p.Common)
		prefetch.Slice(p.Bundles)
	}
	for _, p := range producers {
		for _, l := range p.Common {
			prefetch.String(l.Name)
			prefetch.String(l.Value)
		}
		for _, m := range p.Bundles[:min(len(p.Bundles), mostBundles)] {
			prefetch.Of(m)
		}
	}
	for _, p := range producers {
		for _, m := range p.Bundles[:min(len(p.Bundles), mostBundles)] {
			if m.metrics&metric == metric {
				prefetch.Slice(m.Shapes)
			}
		}
	}
}

// A selection goes from one producer to the next.
type selection struct {
	span        bundle.Span
	matchers    []*labels.Matcher
	metric      filter                 // of the one name that they allow, or zero
	timer       *meter.Timer           // or nil
	matchCaches map[string]*matchCache // by open
	open        []byte                 // for each matcher, 1 if the producer's common labels do not settle it
	onlyLabel   string                 // if set, nothing is wanted of the series but their values of this

	done           bool // no further producer can add anything
	searched, left int  // producers
	producer       string
	common         []labels.Label
	cache          *matchCache
	oneWillDo      bool // onlyLabel is a common one
	shapes         shapeList
	hits           []hit
}

func newSelection(ctx context.Context, span bundle.Span, matchers []*labels.Matcher) *selection {
	s := &selection{span: span, matchers: matchers, matchCaches: map[string]*matchCache{}}
	for _, m := range matchers {
		s.metric |= filterFor(m)
	}
	if meter.MayBeSlow(matchers) {
		s.timer = meter.NewTimer(ctx)
	}
	return s
}

type hit struct {
	ref   storage.SeriesRef
	shape shape
	span  bundle.Span
}

// search tries no matcher while it holds the lock, since a regular expression would then hold up appends.
func (s *selection) search(c *Catalog, p *producer) {
	c.mu.RLock()
	s.producer, s.common = p.ID, p.Common
	s.hits = s.hits[:0]
	c.mu.RUnlock()
	cache := s.matchCacheFor(s.common)
	if cache == nil {
		return
	}
	s.cache = cache
	s.oneWillDo = s.onlyLabel != "" && slices.ContainsFunc(s.common, func(l labels.Label) bool { return l.Name == s.onlyLabel })
	untried, ok := s.gather(c, p, cache)
	if !ok {
		s.search(c, p)
	} else if untried {
		s.hits = slices.DeleteFunc(s.hits, func(h hit) bool {
			if cache.verdicts[h.shape] == untested && s.timer.Tick() {
				cache.verdicts[h.shape] = cache.test(&s.shapes, h.shape)
			}
			return cache.verdicts[h.shape] < passes
		})
	}
}

// gather takes for hits the series whose shapes have passed, or have yet to be tried. It fails if the producer's
// common labels have changed since the cache was chosen. They only ever become fewer.
func (s *selection) gather(c *Catalog, p *producer, cache *matchCache) (untried, ok bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if len(p.Common) != len(s.common) {
		return false, false
	}
	s.shapes = c.shapes.shapeList
	cache.verdicts = append(cache.verdicts, make([]verdict, s.shapes.len()-len(cache.verdicts))...)
	found := false
	for _, m := range p.Bundles {
		if m.metrics&cache.metric != cache.metric {
			continue
		}
		for slot, shape := range m.Shapes {
			v := cache.verdicts[shape]
			if v == fails || v == listed && found || !m.spans.At(slot).Overlaps(s.span) {
				continue
			}
			s.hits = append(s.hits, hit{m.ID.Ref(slot), shape, m.spans.At(slot).Within(s.span)})
			untried = untried || v == untested
			found = found || v != untested
			if found && s.oneWillDo {
				return untried, true
			}
		}
	}
	return untried, true
}

// matchCacheFor returns nil if a producer's common labels rule it out.
func (s *selection) matchCacheFor(common []labels.Label) *matchCache {
	s.open = s.open[:0]
	for _, m := range s.matchers {
		i := slices.IndexFunc(common, func(l labels.Label) bool { return l.Name == m.Name })
		if i < 0 {
			s.open = append(s.open, 1)
			continue
		}
		s.open = append(s.open, 0)
		if !s.timer.Tick() || !m.Matches(common[i].Value) {
			return nil
		}
	}
	found := s.matchCaches[string(s.open)]
	if found == nil {
		found = &matchCache{verdicts: []verdict{vacant: fails}}
		for i, m := range s.matchers {
			if s.open[i] == 1 {
				found.add(m)
			}
		}
		s.matchCaches[string(s.open)] = found
	}
	return found
}

// A matchCache remembers which shapes pass some matchers.
type matchCache struct {
	matchers []*labels.Matcher
	metric   filter    // of the one name that they allow, or zero
	verdicts []verdict // by shape
}

func (s *matchCache) add(m *labels.Matcher) {
	s.matchers = append(s.matchers, m)
	s.metric |= filterFor(m)
}

// filterFor returns what a bundle's filter must have, if some of its shapes are to pass a matcher.
func filterFor(m *labels.Matcher) filter {
	if m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual {
		return filterOf(m.Value)
	}
	return 0
}

type verdict uint8

const (
	untested verdict = iota
	fails
	passes
	listed // It passes, and its labels have been listed. So it now shows only that its producer matches.
)

func (s *matchCache) test(shapes *shapeList, one shape) verdict {
	for _, m := range s.matchers {
		if !m.Matches(shapes.get(one, m.Name)) {
			return fails
		}
	}
	return passes
}
