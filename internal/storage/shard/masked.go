package shard

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/window"
	"vouch/internal/roster"
	"vouch/internal/roster/moved"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard/senders"
	"vouch/internal/wire/batch"
)

// Latest returns the raw store as it is, for listing series and labels.
func (s *Shard) Latest() storage.Queryable {
	if s.bucket == nil && s.Moving().Days == nil {
		return s.onDisk()
	}
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		if mint >= int64(moved.DateOf(s.roster.View().Time())) {
			return s.onDisk().Querier(mint, maxt)
		}
		return s.At(s.Position(), batch.Forever).Querier(mint, maxt) // Only a position shows that a day has moved under the read.
	})
}

func (s *Shard) onDisk() storage.Queryable { return senders.Over(s.raw.store, s.roster) }

// At returns the raw samples as they were at a published position, up to and including a time.
// Each querier is for one goroutine.
func (s *Shard) At(position uint64, through int64) storage.Queryable {
	masked := storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		q, err := s.raw.store.Querier(mint, maxt)
		if err != nil {
			return nil, err
		}
		guard := s.roster.View().Guard(position, batch.Span{From: max(mint, batch.Never+1) - 1, To: min(maxt, through)})
		return s.withMoved(&maskedQuerier{q, s, position, through, guard}, mint, maxt, through), nil
	})
	return senders.Over(masked, s.roster)
}

type maskedQuerier struct {
	storage.Querier
	shard    *Shard
	position uint64
	through  int64
	guard    *rosterview.Guard
}

func (q *maskedQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	q.guard.Cover(matchers)
	set := &maskedSet{SeriesSet: q.Querier.Select(ctx, sorted, hints, matchers...), querier: q, published: senders.SeesOnlyPublished(matchers)}
	if sorted {
		set.masks = map[string]*roster.Mask{}
	}
	return set
}

type maskedSet struct {
	storage.SeriesSet
	querier   *maskedQuerier
	published bool // it has no sender's hidden series
	current   storage.Series
	err       error

	producer string                  // of the current series
	mask     *roster.Mask            // and its mask
	masks    map[string]*roster.Mask // nil if a producer's series come together
	slab     []maskedColumn          // room for the next series
}

func (s *maskedSet) Next() bool {
	if s.err != nil || !s.SeriesSet.Next() {
		return false
	}
	series := s.SeriesSet.At()
	stored, isStored := series.(rawstore.Series)
	if isStored {
		s.err = s.turnTo(stored.Producer())
	} else {
		s.err = s.turnTo(series.Labels().Get(s.querier.shard.label))
	}
	if s.err != nil {
		return false
	}
	mask := s.mask
	if !s.published {
		mask = mask.For(series.Labels())
	}
	if len(s.slab) == cap(s.slab) {
		s.slab = make([]maskedColumn, 0, min(4+2*cap(s.slab), 256))
	}
	s.slab = append(s.slab, maskedColumn{maskedSeries{series, mask, min(s.querier.through, mask.Through)}, stored})
	masked := &s.slab[len(s.slab)-1]
	if isStored {
		s.current = masked
	} else {
		s.current = &masked.maskedSeries
	}
	return true
}

func (s *maskedSet) turnTo(producer string) (err error) {
	if s.mask != nil && producer == s.producer {
		return nil
	}
	if s.producer, s.mask = producer, s.masks[producer]; s.mask != nil {
		return nil
	}
	if s.mask, err = s.querier.shard.roster.Mask(producer, s.querier.position); err != nil {
		return err
	}
	s.mask.Guard = s.querier.guard
	if s.masks != nil {
		s.masks[producer] = s.mask
	}
	return nil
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

// shown returns those of the series' floats that are not hidden, in their memory. They must have been read already.
func (s *maskedSeries) shown(points []promql.FPoint) ([]promql.FPoint, error) {
	if n := len(points); n > 0 && points[n-1].T > s.through {
		points = points[:window.Count(points, s.through)]
	}
	if hides, err := s.mask.HidesAny(); !hides {
		return points, err
	}
	hidden, err := s.mask.Hidden(s.Labels())
	return slices.DeleteFunc(points, func(p promql.FPoint) bool { return hidden.Has(p.T) }), err
}

// A maskedColumn is a series of package rawstore. It is an engine.Column and an engine.Aggregator.
type maskedColumn struct {
	maskedSeries
	stored rawstore.Series
}

func (s *maskedColumn) First() int64                  { return s.stored.First() }
func (s *maskedColumn) Class(p *shape.Projection) int { return s.stored.Class(p) }

func (s *maskedColumn) Floats(from int64) (points []promql.FPoint, all bool, err error) {
	if points, all, err = s.stored.Floats(from); err == nil {
		points, err = s.shown(points)
	}
	return points, all, err
}

func (s *maskedColumn) Aggregate(into *window.Series) (ok bool, _ error) {
	return s.stored.AggregateBehind(func() (int64, []window.Pane, error) {
		if hides, err := s.mask.HidesAny(); !hides {
			return s.through, nil, err
		}
		hidden, err := panesOf(s.mask.Hidden(s.Labels()))
		return s.through, hidden, err
	}, into)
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
	var points []promql.FPoint
	points, it.err = it.series.shown(dst[start:])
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
