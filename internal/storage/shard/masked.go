package shard

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/window"
	"vouch/internal/roster"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard/senders"
	"vouch/internal/wire/batch"
)

// Latest returns the raw store as it is, for listing series and labels.
func (s *Shard) Latest() storage.Queryable { return senders.Over(s.raw.store, s.roster) }

// At returns the raw samples as they were at a published position, up to and including a time.
// Each querier is for one goroutine.
func (s *Shard) At(position uint64, through int64) storage.Queryable {
	masked := storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		q, err := s.raw.store.Querier(mint, maxt)
		if err != nil {
			return nil, err
		}
		guard := s.roster.View().Guard(position, batch.Span{From: max(mint, batch.Never+1) - 1, To: min(maxt, through)})
		return &maskedQuerier{q, s, position, through, guard, map[string]*roster.Mask{}}, nil
	})
	return senders.Over(masked, s.roster)
}

type maskedQuerier struct {
	storage.Querier
	shard    *Shard
	position uint64
	through  int64
	guard    *rosterview.Guard
	masks    map[string]*roster.Mask
}

func (q *maskedQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	q.guard.Cover(matchers)
	return &maskedSet{SeriesSet: q.Querier.Select(ctx, sorted, hints, matchers...), querier: q}
}

type maskedSet struct {
	storage.SeriesSet
	querier *maskedQuerier
	current storage.Series
	err     error
}

func (s *maskedSet) Next() bool {
	if s.err != nil || !s.SeriesSet.Next() {
		return false
	}
	q, series := s.querier, s.SeriesSet.At()
	producer := series.Labels().Get(q.shard.label)
	mask := q.masks[producer]
	if mask == nil {
		mask, s.err = q.shard.roster.Mask(producer, q.position)
		if s.err != nil {
			return false
		}
		q.masks[producer], mask.Guard = mask, q.guard
	}
	s.current = &maskedSeries{series, mask, min(q.through, mask.ThroughOf(series.Labels()))}
	return true
}

func (s *maskedSet) At() storage.Series { return s.current }

func (s *maskedSet) Err() error {
	return cmp.Or(s.err, s.SeriesSet.Err(), s.querier.guard.Err())
}

type maskedSeries struct {
	storage.Series
	mask    *roster.Mask
	through int64
}

func (s *maskedSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*maskedIterator)
	if !ok {
		it = new(maskedIterator)
	}
	*it = maskedIterator{Iterator: s.Series.Iterator(it.Iterator), series: s, labels: s.Labels()}
	return it
}

// Aggregate implements engine.Aggregator.
func (s *maskedSeries) Aggregate(into *window.Series) (ok bool, _ error) {
	if stored, can := s.Series.(rawstore.Series); can {
		return stored.AggregateBehind(func() (int64, []window.Pane, error) {
			hidden, err := panesOf(s.mask.Hidden(s.Labels()))
			return s.through, hidden, err
		}, into)
	}
	return false, nil
}

func panesOf(hidden roster.Hidden, err error) (panes []window.Pane, _ error) {
	for _, span := range hidden {
		panes = append(panes, window.Pane{First: span.From + 1, Last: span.To})
	}
	return panes, err
}

type maskedIterator struct {
	chunkenc.Iterator
	series *maskedSeries
	labels labels.Labels
	done   bool
	gap    bool // a sample since the last histogram that was shown is hidden
	closed bool // the current sample is a histogram, which ends the gap
	err    error
}

func (it *maskedIterator) Next() chunkenc.ValueType {
	it.gap = it.gap && !it.closed
	return it.skipHidden(it.Iterator.Next())
}

// Seek leaves a gap open, since it may stay where it is.
func (it *maskedIterator) Seek(t int64) chunkenc.ValueType { return it.skipHidden(it.Iterator.Seek(t)) }

func (it *maskedIterator) skipHidden(kind chunkenc.ValueType) chunkenc.ValueType {
	for ; kind != chunkenc.ValNone && !it.done; kind, it.gap = it.Iterator.Next(), true {
		t := it.AtT()
		if t > it.series.through {
			break
		}
		hidden, err := it.series.mask.Hidden(it.labels)
		it.err = err
		if err != nil {
			break
		} else if !hidden.Has(t) {
			it.closed = kind != chunkenc.ValFloat
			return kind
		}
	}
	it.done = true
	return chunkenc.ValNone
}

// AppendFloats implements engine.FloatAppender.
func (it *maskedIterator) AppendFloats(dst []promql.FPoint) (_ []promql.FPoint, all bool) {
	start := len(dst)
	dst, all = engine.AppendFloats(dst, it.Iterator)
	points := dst[start:]
	points = points[:sort.Search(len(points), func(i int) bool { return points[i].T > it.series.through })]
	var hidden roster.Hidden
	hidden, it.err = it.series.mask.Hidden(it.labels)
	if len(hidden) > 0 {
		points = slices.DeleteFunc(points, func(p promql.FPoint) bool { return hidden.Has(p.T) })
	}
	return dst[:start+len(points)], all
}

// HasHistograms implements engine.HistogramTeller.
func (it *maskedIterator) HasHistograms() bool { return engine.MayHaveHistograms(it.Iterator) }

// AtFloatHistogram takes back a hint that there was no reset since a sample that the reader has not seen.
func (it *maskedIterator) AtFloatHistogram(into *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	t, h := it.Iterator.AtFloatHistogram(into)
	if it.gap && h.CounterResetHint == histogram.NotCounterReset {
		h = h.Copy()
		h.CounterResetHint = histogram.UnknownCounterReset
	}
	return t, h
}

func (it *maskedIterator) Err() error {
	return cmp.Or(it.err, it.Iterator.Err(), it.series.mask.Err())
}
