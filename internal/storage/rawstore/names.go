package rawstore

import (
	"context"
	"math"
	"slices"
	"sync"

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
// A cold series that gets a sample is given a new reference, so ingest needs nothing of the cold indexes, on disk
// or in memory. Readers go by a series' newest reference, and find its earlier ones once they reach back that far.
type names struct {
	live        *catalog.Catalog
	coldIndexes []*coldIndex // newest first
	dropped     int64        // a series with no sample from this time on is gone, though a cold index may have it

	earlier *sync.Map // an earlierRefs by live reference, so that a long window does not keep the cold indexes loaded
}

// earlierRefs are those under which a series has samples from a time on, oldest first.
type earlierRefs struct {
	from int64
	refs []storage.SeriesRef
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

// selectRefs returns a series once for each of its references, the newest first.
func (n *names) selectRefs(ctx context.Context, span bundle.Span, matchers []*labels.Matcher) (all []catalog.Series, catalogs int, _ error) {
	err := n.during(span, func(c *catalog.Catalog, span bundle.Span) error {
		found, err := c.Select(ctx, span, matchers)
		if all == nil {
			all = found
		} else {
			all = append(all, found...)
		}
		catalogs += min(1, len(found))
		return err
	})
	return all, catalogs, err
}

func (n *names) selectSeries(ctx context.Context, span bundle.Span, matchers []*labels.Matcher) ([]catalog.Series, error) {
	all, catalogs, err := n.selectRefs(ctx, span, matchers)
	if catalogs < 2 {
		return all, err
	}
	places := make(map[labels.Labels]int, len(all))
	kept := all[:0]
	for _, s := range all {
		l := s.Labels()
		if i, seen := places[l]; seen {
			kept[i].Span = kept[i].Span.Union(s.Span)
		} else {
			places[l], kept = len(kept), append(kept, s)
		}
	}
	return kept, err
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
	l, known = n.live.Labels(ref)
	if known {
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
func (n *names) resolve(refs []storage.SeriesRef, series shape.List, wanted []int32, from int64) error {
	n.live.Resolve(refs, series, wanted)
	if from > n.coldUntil() {
		return nil
	}
	for _, i := range wanted {
		if refs[i] != 0 {
			continue
		}
		found, err := n.coldRefs(series.At(int(i)), from)
		if err != nil {
			return err
		} else if len(found) > 0 {
			refs[i] = found[len(found)-1]
		}
	}
	return nil
}

// coldUntil is the time of the newest sample of any cold series.
func (n *names) coldUntil() int64 {
	until := int64(math.MinInt64)
	for _, c := range n.coldIndexes {
		until = max(until, c.Span.Last)
	}
	return until
}

// coldRefs returns those under which a series has samples from a time on, oldest first.
func (n *names) coldRefs(l labels.Labels, from int64) (refs []storage.SeriesRef, _ error) {
	err := n.during(bundle.Span{First: from, Last: math.MaxInt64}, func(c *catalog.Catalog, span bundle.Span) error {
		if ref := c.FindDuring(l, span); ref != 0 && c != n.live {
			refs = append(refs, ref)
		}
		return nil
	})
	slices.Reverse(refs)
	return refs, err
}

// before returns the references that a series had before one, and under which it has samples from a time on.
func (n *names) before(ref storage.SeriesRef, from int64) ([]storage.SeriesRef, error) {
	if known, ok := n.earlier.Load(ref); ok && known.(earlierRefs).from <= from {
		return known.(earlierRefs).refs, nil
	}
	l, live := n.live.Labels(ref)
	known := live
	err := error(nil)
	for _, span := range []bundle.Span{{First: from, Last: math.MaxInt64}, bundle.Always} { // It may have gone cold only just now.
		if !known && err == nil {
			l, known, err = n.labels(ref, span)
		}
	}
	if !known || err != nil {
		return nil, err
	}
	refs, err := n.coldRefs(l, from)
	refs = slices.DeleteFunc(refs, func(other storage.SeriesRef) bool { return other >= ref }) // References only grow.
	if live && err == nil {
		n.earlier.Store(ref, earlierRefs{from, refs})
	}
	return refs, err
}

// next returns the names for a checkpoint, and a snapshot of their live catalog. It drops the series with
// no sample since a time, and moves the idle bundles to a cold index, once there are enough.
func (n *names) next(dir string, dropped, since int64, idle catalog.Choice) (*names, *catalog.Snapshot) {
	next := &names{n.live, slices.DeleteFunc(slices.Clone(n.coldIndexes), func(a *coldIndex) bool { return a.Span.Last < since }), dropped, n.earlier}
	var staying catalog.Choice
	if n.live.Weigh(idle) >= max(leastCold, n.live.Len()/8) {
		old, _ := n.live.Snapshot(since, idle)
		next.coldIndexes = slices.Insert(next.coldIndexes, 0, newColdIndex(dir, old.Catalog()))
		staying = func(producer string, last int64) bool { return !idle(producer, last) }
	}
	series, whole := n.live.Snapshot(since, staying)
	if !whole {
		rest, _ := n.live.Snapshot(since, staying)
		next.live = rest.Catalog()
		next.earlier = new(sync.Map)
	}
	return next, series
}
