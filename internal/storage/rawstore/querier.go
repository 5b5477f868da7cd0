package rawstore

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/window"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/catalog"
	"vouch/internal/wire/refusal"
)

// These bound the memory of a querier's samples: those that it reads before it is asked to, and
// those of one series.
const (
	readAheadBytes  = 8 << 20
	mostSeriesBytes = 512 << 20
)

var errSeriesTooLong = errors.New("one series has too many samples in the query's range to read at once; narrow the range")

var readBuffers = sync.Pool{New: func() any { return new(bundle.ReadBuffer) }}

// Querier implements storage.Queryable. The DB stays open until the querier is closed.
func (db *DB) Querier(mint, maxt int64) (storage.Querier, error) {
	if !db.enter() {
		return nil, ErrClosed
	}
	return &querier{db: db, span: bundle.Span{First: mint, Last: maxt}, readBuffer: readBuffers.Get().(*bundle.ReadBuffer)}, nil
}

type querier struct {
	db   *DB
	span bundle.Span

	mu         sync.Mutex         // guards the rest
	readBuffer *bundle.ReadBuffer // nil once closed
	ahead      *seriesSet         // for which the read buffer was made
	unused     bundle.Slots       // of the read buffer
	aggregator *aggregator        // nil until it is needed
	peak       meter.Peak         // pays for the histograms of one series
	reading    context.Context    // of the set that is being read ahead in,
	first      int                // and the slot that was asked for
}

func (q *querier) Close() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.readBuffer != nil {
		readBuffers.Put(q.readBuffer)
		q.readBuffer = nil
		q.peak.Release()
		if q.aggregator != nil {
			q.aggregator.close()
			aggregators.Put(q.aggregator)
		}
		q.db.users.Done()
	}
	return nil
}

func (q *querier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	span := q.span
	if hints != nil {
		span = bundle.Span{First: hints.Start, Last: hints.End}
	}
	found, err := q.db.names.Load().selectSeries(ctx, span, matchers)
	if err != nil {
		return storage.ErrSeriesSet(refuseIfDamaged(err))
	}
	if sorted {
		slices.SortFunc(found, func(a, b catalog.Series) int { return labels.Compare(a.Labels, b.Labels) })
	}
	set := &seriesSet{querier: q, ctx: ctx, found: found, series: make([]series, len(found)), at: -1}
	for i := range found {
		set.series[i] = series{set, i}
	}
	return set
}

func (q *querier) LabelNames(ctx context.Context, _ *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	names, err := q.db.names.Load().list(q.span, func(c *catalog.Catalog, span bundle.Span) ([]string, error) { return c.Names(ctx, span, matchers) })
	return names, nil, err
}

func (q *querier) LabelValues(ctx context.Context, name string, _ *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	values, err := q.db.names.Load().list(q.span, func(c *catalog.Catalog, span bundle.Span) ([]string, error) {
		return c.Values(ctx, name, span, matchers)
	})
	return values, nil, err
}

// take gives p the samples of a set's series, and keeps p's memory in exchange.
func (q *querier) take(set *seriesSet, i int, p *bundle.Points) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	r := q.readBuffer
	if r == nil {
		return ErrClosed
	}
	id, slot := bundle.Of(set.found[i].Ref)
	if q.ahead != set || r.ID != id || !q.unused.Has(slot) {
		q.ahead = nil
		if err := q.readAhead(set.ctx, set.found[i:]); err != nil {
			return err
		}
		q.ahead = set
		q.unused = r.Wanted
	}
	q.unused &^= 1 << slot
	*p, r.Points[slot] = r.Points[slot], *p
	return nil
}

// readAhead reads the first of some series, and as many as fit of those that follow in its bundle.
func (q *querier) readAhead(ctx context.Context, series []catalog.Series) error {
	r := q.readBuffer
	id, first := bundle.Of(series[0].Ref)
	r.Start(id)
	for _, s := range series {
		next, slot := bundle.Of(s.Ref)
		if next != id {
			break
		}
		r.Want(slot, s.Span)
	}
	q.reading, q.first = ctx, first
	r.Checker = q
	defer func() { r.Checker = nil }()
	return refuseIfDamaged(q.db.read(q.db.closing, r, q.Check))
}

// Check keeps what readAhead has read so far within its bounds.
func (q *querier) Check() error {
	asked := &q.readBuffer.Points[q.first]
	q.readBuffer.Shed(q.first, readAheadBytes)
	if asked.Bytes() > mostSeriesBytes {
		return errSeriesTooLong
	}
	return q.peak.Reach(q.reading, 2*int64(asked.HistogramBytes())) // Its reader still has the series before.
}

// refuseIfDamaged has the query go to another server. Any other error would count as the expression's own, and so as a rule's.
func refuseIfDamaged(err error) error {
	if _, failed := errors.AsType[*fs.PathError](err); failed || errors.Is(err, ErrDamaged) || errors.Is(err, ErrLost) {
		return errors.Join(refusal.New(refusal.Unavailable, "this server cannot read what the query needs; see VouchDataDamaged in the runbook"), err)
	}
	return err
}

type seriesSet struct {
	querier *querier
	ctx     context.Context // has the meter
	found   []catalog.Series
	series  []series
	at      int
}

func (s *seriesSet) Next() bool {
	s.at++
	return s.at < len(s.series)
}

func (s *seriesSet) At() storage.Series              { return &s.series[s.at] }
func (*seriesSet) Err() error                        { return nil }
func (*seriesSet) Warnings() annotations.Annotations { return nil }

// A series is read only when it is iterated.
type series struct {
	set *seriesSet
	i   int
}

func (s *series) Labels() labels.Labels { return s.set.found[s.i].Labels }

func (s *series) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*iterator)
	if !ok {
		it = new(iterator)
	}
	it.start(s.set.querier.take(s.set, s.i, &it.points))
	return it
}

// Aggregate implements engine.Aggregator.
func (s *series) Aggregate(into *window.Series) (ok bool, _ error) {
	return s.AggregateBehind(nil, into)
}

func (s *series) AggregateBehind(mask SeriesMask, into *window.Series) (ok bool, _ error) {
	q := s.set.querier
	rest := s.set.found[s.i:]
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.readBuffer == nil {
		return false, ErrClosed
	} else if q.aggregator == nil {
		q.aggregator = aggregators.Get().(*aggregator)
	}
	return q.aggregator.aggregate(q.db, rest[0].Ref, func() bundle.Slots {
		slots, _ := slotsOf(rest, func(s catalog.Series) storage.SeriesRef { return s.Ref })
		return slots
	}, into, mask)
}
