package overlay

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

const (
	// batchSamples is how many a batch's series have, if they are scraped every second.
	batchSamples = 1 << 20
	// longestHeld is the most time that is read into memory. Longer windows are quicker from aggregates of samples.
	longestHeld = 2 * 3600_000
)

// Batches divides an overlay by its producers, so that the [Sides] of each part fit in memory.
func (o *Overlay) Batches() iter.Seq[*Overlay] {
	return func(yield func(*Overlay) bool) {
		if !o.holdable {
			yield(o)
			return
		}
		most := int(batchSamples * 1000 / (o.reads.To - o.reads.From + usualTrend))
		some := map[string]*extent{}
		series := 0
		for _, id := range slices.Sorted(o.Producers()) {
			if series >= most {
				if !yield(o.only(some)) {
					return
				}
				some = map[string]*extent{}
				series = 0
			}
			some[id] = o.producers[id]
			series += some[id].series
		}
		yield(o.only(some))
	}
}

func (o *Overlay) only(producers map[string]*extent) *Overlay {
	part := new(*o)
	part.producers = producers
	part.theirs = sync.OnceValues(part.matcher)
	return part
}

func (o *Overlay) canBeHeld() bool {
	for p := range maps.Values(o.patches) {
		if len(p.silences) > 0 || p.movedBy+p.silentFor != 0 { // It may have no saved sample to be found by.
			return false
		}
	}
	return o.reads.From < o.reads.To && o.reads.To-longestHeld <= o.reads.From
}

// Sides are the series of an overlay's producers, as they are saved and as it has them. Both come from one read.
type Sides struct {
	Saved, Filled storage.Queryable

	overlay *Overlay
	theirs  storage.Queryable

	mu    sync.Mutex // guards the rest
	held  map[string]*selection
	room  arena
	bytes int64 // charged to the request
}

// Sides must be followed by Release.
func (o *Overlay) Sides(saved storage.Queryable) (*Sides, error) {
	among, err := o.theirs()
	if err != nil {
		return nil, err
	}
	theirs := Narrowed(saved, among)
	s := &Sides{Saved: theirs, Filled: o.on(theirs, true), overlay: o, theirs: theirs, held: map[string]*selection{}}
	if o.holdable {
		s.Saved = s.holding(s.Saved, func(h *heldSeries) chunkenc.Iterator { return iterate(h.saved) })
		s.Filled = s.holding(s.Filled, func(h *heldSeries) chunkenc.Iterator { return iterate(h.filled) })
	}
	return s, nil
}

// Release gives the memory back. No series may be read after it.
func (s *Sides) Release(ctx context.Context) {
	s.room.release()
	meter.Of(ctx).Refund(s.bytes)
}

func (s *Sides) holding(streamed storage.Queryable, side func(*heldSeries) chunkenc.Iterator) storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		q, err := streamed.Querier(mint, maxt)
		return sideQuerier{q, s, side}, err
	})
}

// A sideQuerier falls back on one that reads a series at a time.
type sideQuerier struct {
	storage.Querier
	sides *Sides
	side  func(*heldSeries) chunkenc.Iterator
}

func (q sideQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if sorted || hints == nil {
		return q.Querier.Select(ctx, sorted, hints, matchers...)
	}
	held, err := q.sides.selection(ctx, batch.Span{From: hints.Start - 1, To: hints.End}, matchers)
	if err != nil {
		return storage.ErrSeriesSet(err)
	} else if held == nil {
		return q.Querier.Select(ctx, sorted, hints, matchers...)
	}
	list := make([]storage.Series, len(held.series))
	for i, h := range held.series {
		list[i] = &storage.SeriesEntry{Lset: h.labels, SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator { return q.side(h) }}
	}
	return &seriesList{rest: list}
}

// selection returns nil if the series are too large to hold.
func (s *Sides) selection(ctx context.Context, reads batch.Span, matchers []*labels.Matcher) (*selection, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := fmt.Sprint(reads, matchers)
	if held, known := s.held[key]; known {
		return held, nil
	}
	held := newSelection(s.overlay, &s.room, reads, matchers)
	if err := held.read(ctx, s.theirs); err != nil {
		return nil, err
	}
	s.held[key] = nil
	if held.fits() && meter.Charge(ctx, meter.Cost{Bytes: held.bytes}) == nil {
		s.held[key] = held
		s.bytes += held.bytes
	}
	return s.held[key], nil
}
