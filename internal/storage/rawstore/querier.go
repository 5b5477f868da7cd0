package rawstore

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/shape"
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
	from       int64              // no earlier sample is in that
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
	set := &seriesSet{querier: q, ctx: ctx, found: found, series: make([]series, len(found)), at: -1}
	for i := range found {
		set.series[i] = series{set: set, i: i}
	}
	if sorted {
		set.sort()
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
	read, err := q.use(set, i, math.MinInt64)
	if err == nil {
		*p, *read = *read, *p
	}
	return err
}

// use returns a series' place in the read buffer, with its samples from a time on. The caller holds the lock, and may change them.
func (q *querier) use(set *seriesSet, i int, from int64) (*bundle.Points, error) {
	r := q.readBuffer
	if r == nil {
		return nil, ErrClosed
	}
	id, slot := bundle.Of(set.found[i].Ref)
	isAhead := q.ahead == set && r.ID == id && q.from <= from
	if !isAhead || !q.unused.Has(slot) {
		q.ahead = nil
		if err := q.readAhead(set.ctx, set.found[i:], from); err != nil {
			return nil, err
		}
		q.ahead, q.unused, q.from = set, r.Wanted, from
	}
	q.unused &^= 1 << slot
	return &r.Points[slot], nil
}

// readAhead reads the first of some series, and as many as fit of those that follow in its bundle.
func (q *querier) readAhead(ctx context.Context, series []catalog.Series, from int64) error {
	r := q.readBuffer
	id, first := bundle.Of(series[0].Ref)
	r.Start(id)
	for _, s := range series {
		next, slot := bundle.Of(s.Ref)
		if next != id {
			break
		}
		r.Want(slot, bundle.Span{First: max(from, s.Span.First), Last: s.Span.Last})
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

	classifier *catalog.Classifier // nil until it is needed
}

func (s *seriesSet) sort() {
	for i := range s.series {
		s.series[i].Labels()
	}
	slices.SortFunc(s.series, func(a, b series) int { return labels.Compare(a.labels, b.labels) })
	found := make([]catalog.Series, len(s.found))
	for i := range s.series {
		found[i], s.series[i].i = s.found[s.series[i].i], i
	}
	s.found = found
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
	set    *seriesSet
	i      int
	labels labels.Labels // empty until they are asked for
}

func (s *series) Labels() labels.Labels {
	if s.labels.IsEmpty() {
		s.labels = s.set.found[s.i].Labels()
	}
	return s.labels
}

func (s *series) Producer() string { return s.set.found[s.i].Producer() }
func (s *series) First() int64     { return s.set.found[s.i].Span.First }

func (s *series) Class(p *shape.Projection) int {
	if c := s.set.classifier; c == nil || c.Projection != p {
		s.set.classifier = &catalog.Classifier{Projection: p}
	}
	return s.set.classifier.Class(&s.set.found[s.i])
}

func (s *series) Floats(from int64) (_ []promql.FPoint, all bool, _ error) {
	q := s.set.querier
	q.mu.Lock()
	defer q.mu.Unlock()
	read, err := q.use(s.set, s.i, from)
	if err != nil {
		return nil, false, err
	}
	return read.Floats, len(read.Histograms) == 0, nil
}

func (s *series) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	return Iterate(reuse, func(p *bundle.Points) error { return s.set.querier.take(s.set, s.i, p) })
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
