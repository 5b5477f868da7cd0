package rawstore

import (
	"context"
	"iter"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/catalog"
)

// coldAfterUnderPressure is in place of coldAfter while memory is short.
const coldAfterUnderPressure = hour / 4

// These are variables for tests.
var (
	coldAfter = 25 * hour // beyond the usual limit on late samples, so that few series come back
	leastCold = 20_000    // series make a cold index
)

// names are the labels of all series: those that have lately had samples, and cold indexes of the rest.
//
// A series has one reference for life. When a cold one gets a sample, its bundle is copied back to the
// live catalog, and may later go cold again. So of the copies of a bundle the first counts, and a
// selection that finds a series in an older copy finds it in every newer one.
type names struct {
	live        *catalog.Catalog
	coldIndexes []*coldIndex // newest first
	dropped     int64        // a series with no sample from this time on is gone, though a cold index may have it
}

// during visits the catalogs that may have series with samples in a span, with the part of it that counts.
func (n *names) during(span bundle.Span, visit func(*catalog.Catalog, bundle.Span) error) error {
	err := visit(n.live, span)
	span.First = max(span.First, n.dropped)
	for _, a := range n.coldIndexes {
		if err == nil && a.Span.Overlaps(span) {
			var c *catalog.Catalog
			if c, err = a.load(); err == nil {
				err = visit(c, span)
			}
		}
	}
	return err
}

func (n *names) selectSeries(ctx context.Context, span bundle.Span, matchers []*labels.Matcher) (all []catalog.Series, _ error) {
	var seen map[storage.SeriesRef]bool
	err := n.during(span, func(c *catalog.Catalog, span bundle.Span) error {
		found, err := c.Select(ctx, span, matchers)
		if len(all) == 0 || len(found) == 0 {
			all = append(found, all...)
			return err
		} else if seen == nil {
			seen = map[storage.SeriesRef]bool{}
			for _, s := range all {
				seen[s.Ref] = true
			}
		}
		for _, s := range found {
			if !seen[s.Ref] {
				all, seen[s.Ref] = append(all, s), true
			}
		}
		return err
	})
	return all, err
}

// list returns in order what each catalog lists.
func (n *names) list(span bundle.Span, of func(*catalog.Catalog, bundle.Span) ([]string, error)) (all []string, _ error) {
	err := n.during(span, func(c *catalog.Catalog, span bundle.Span) error {
		found, err := of(c, span)
		all = append(all, found...)
		return err
	})
	slices.Sort(all)
	return slices.Compact(all), err
}

// labels returns those of a series that has samples in a span, unless it has been dropped.
func (n *names) labels(ref storage.SeriesRef, span bundle.Span) (l labels.Labels, known bool, _ error) {
	if l, known = n.live.Labels(ref); known {
		return l, true, nil
	}
	err := n.during(span, func(c *catalog.Catalog, _ bundle.Span) error {
		if !known {
			l, known = c.Labels(ref)
		}
		return nil
	})
	return l, known, err
}

func (n *names) bundles(span bundle.Span) (all []bundle.ID, _ error) {
	err := n.during(span, func(c *catalog.Catalog, _ bundle.Span) error {
		all = append(all, c.Bundles()...)
		return nil
	})
	return all, err
}

// resolve is catalog.Resolve, but may leave zero for a series that has no samples from a time on.
func (n *names) resolve(refs []storage.SeriesRef, series shape.List, wanted iter.Seq[int], from int64) (err error) {
	n.live.Resolve(refs, series.At, wanted)
	if len(n.coldIndexes) == 0 {
		return nil
	}
	for i := range wanted {
		if refs[i] == 0 && err == nil {
			_, refs[i], err = n.findCold(series.At(i), from)
		}
	}
	return err
}

// findCold finds a series in the newest cold index that has it, if it has samples from a time on.
func (n *names) findCold(l labels.Labels, from int64) (*catalog.Catalog, storage.SeriesRef, error) {
	span, print := bundle.Span{First: max(from, n.dropped), Last: math.MaxInt64}, catalog.Fingerprint(l)
	for _, a := range n.coldIndexes {
		if !a.Span.Overlaps(span) || !a.mayHave(print) {
			continue
		}
		c, err := a.load()
		if err != nil {
			return nil, 0, err
		}
		if ref := c.FindDuring(l, span); ref != 0 {
			return c, ref, nil
		}
	}
	return nil, 0, nil
}

// enter returns the reference of a series in the live catalog, to which it adds it if need be.
func (n *names) enter(l labels.Labels) (storage.SeriesRef, error) {
	if ref := n.live.Find(l); ref != 0 {
		return ref, nil
	}
	from, ref, err := n.findCold(l, math.MinInt64)
	if err != nil {
		return 0, err
	} else if ref == 0 {
		return n.live.Add(l), nil
	}
	id, _ := bundle.Of(ref)
	n.live.Adopt(from, id, n.dropped)
	return ref, nil
}

// next returns the names for a checkpoint, and a snapshot of their live catalog. It drops the series with
// no sample since a time, and moves the idle bundles to a cold index, once there are enough.
func (n *names) next(dir string, dropped int64, idle catalog.Choice) (*names, *catalog.Snapshot) {
	next := &names{n.live, slices.DeleteFunc(slices.Clone(n.coldIndexes), func(a *coldIndex) bool { return a.Span.Last < dropped }), dropped}
	var staying catalog.Choice
	if n.live.Weigh(idle) >= max(leastCold, n.live.Len()/4) {
		old, _ := n.live.Snapshot(dropped, idle)
		next.coldIndexes = slices.Insert(next.coldIndexes, 0, newColdIndex(dir, old.Catalog()))
		staying = func(producer string, last int64) bool { return !idle(producer, last) }
	}
	series, whole := n.live.Snapshot(dropped, staying)
	if !whole {
		rest, _ := n.live.Snapshot(dropped, staying)
		next.live = rest.Catalog()
	}
	return next, series
}
