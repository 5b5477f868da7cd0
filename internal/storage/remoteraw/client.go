package remoteraw

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/shard"
)

// A Client reads shards that other servers hold. It is safe for concurrent use. Each read queues at
// its owner under the exact.Claim of its context.
type Client struct {
	// HTTP should have no timeout, and keep a few dozen idle connections to each host.
	HTTP *http.Client
	// Owners returns the base URLs of the servers that hold a shard, best first.
	Owners func(shard int) []string

	// MaxHeld, unless it is zero, lowers the bound on all replies that are in use.
	MaxHeld int64

	held atomic.Int64 // bytes, in all rooms
}

// At returns a shard's raw samples as they were at a position, up to and including a time. A
// select starts at once and in the background, so those of many shards run side by side.
func (c *Client) At(shard int, position uint64, through int64) storage.Queryable {
	return c.queryable(request{Shard: shard, Position: position, Through: through})
}

// Latest returns a shard's raw store at a position or later, for listing series and labels.
func (c *Client) Latest(shard int, position uint64) storage.Queryable {
	return c.queryable(request{Shard: shard, Position: position, Latest: true})
}

// Owner returns the one that a read of a shard goes to first, or "".
func (c *Client) Owner(shard int) string {
	if owners := c.Owners(shard); len(owners) > 0 {
		return owners[0]
	}
	return ""
}

// Evaluate has one of a shard's owners evaluate an expression that has no holes.
//
// Further shards with the same Owner may come along, since a call costs more than a few hosts do. Their results follow, as if from
// calls of their own. If ErrApart is returned, each must have those after all.
func (c *Client) Evaluate(ctx context.Context, shard int, e shard.Evaluation, with ...shard.Place) (promql.Matrix, annotations.Annotations, error) {
	// The space keeps every node from position 0, where the engine puts a note that has no place.
	text := " " + engine.Print(e.Expr)
	room := &room{client: c}
	defer room.vacate()
	r, err := c.ask(ctx, opEvaluate, request{
		Shard: shard, Position: e.Position, Through: e.Through, Expr: []byte(text), Condense: e.Condense, EverySample: e.EverySample,
		Grid: e.Grid, Lookback: e.Lookback, MaxSamples: e.MaxSamples, With: with,
	}, room)
	if err != nil && len(with) > 0 && !isFinal(err) && ctx.Err() == nil {
		return nil, nil, ErrApart
	} else if err != nil {
		return nil, nil, err
	}
	m := make(promql.Matrix, len(r.series))
	var decoded []promql.FPoint // A series would otherwise grow with each of its chunks.
	for i, s := range r.series {
		if m[i], err = s.unpack(decoded[:0]); err != nil {
			return nil, nil, err
		}
		decoded, m[i].Floats = m[i].Floats, append([]promql.FPoint(nil), m[i].Floats...)
		if bytes := histogramBytes(m[i]); bytes > 0 { // They are many times as large as the reply that had them.
			if err := meter.Charge(ctx, meter.Cost{Bytes: bytes}); err != nil {
				return nil, nil, err
			}
		}
	}
	var annos annotations.Annotations
	for _, n := range r.annos {
		n.place(e.Expr, text)
		annos.Add(n)
	}
	return m, annos, nil
}

func (c *Client) queryable(req request) storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		q := &querier{client: c, base: req, room: room{client: c}}
		q.base.From = mint
		q.base.To = maxt
		return q, nil
	})
}

// A querier is for one goroutine.
type querier struct {
	client  *Client
	base    request
	room    room
	selects sync.WaitGroup
	cancels []context.CancelFunc
	peak    meter.Peak // pays for the histograms of the series that is being read
}

func (q *querier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	op := opSamples
	req := q.base
	req.Sorted, req.Matchers = sorted, encodeMatchers(matchers)
	if hints != nil {
		req.From = hints.Start
		req.To = hints.End
		if hints.Func == listingOnly {
			op = opSeries
			req.Limit = hints.Limit
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	q.cancels = append(q.cancels, cancel)
	set := &seriesSet{arrived: make(chan struct{}), ctx: ctx, peak: &q.peak}
	q.selects.Go(func() {
		defer close(set.arrived)
		var r *reply
		r, set.err = q.client.ask(ctx, op, req, &q.room)
		if set.err == nil {
			set.rest = r.series
		}
	})
	return set
}

func (q *querier) LabelNames(ctx context.Context, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return q.list(ctx, opNames, "", hints, matchers)
}

func (q *querier) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return q.list(ctx, opValues, name, hints, matchers)
}

func (q *querier) list(ctx context.Context, op operation, name string, hints *storage.LabelHints, matchers []*labels.Matcher) ([]string, annotations.Annotations, error) {
	req := q.base
	req.Name, req.Matchers = []byte(name), encodeMatchers(matchers)
	if hints != nil {
		req.Limit = hints.Limit
	}
	r, err := q.client.ask(ctx, op, req, &q.room)
	if err != nil {
		return nil, nil, err
	}
	return r.texts, nil, nil
}

// Close ends the selects that are still running.
func (q *querier) Close() error {
	for _, cancel := range q.cancels {
		cancel()
	}
	q.selects.Wait()
	q.room.vacate()
	q.peak.Release()
	return nil
}

type seriesSet struct {
	arrived chan struct{} // closed once rest and err are set
	at      *packedSeries
	rest    []*packedSeries
	err     error

	ctx  context.Context
	peak *meter.Peak
}

func (s *seriesSet) Next() bool {
	s.await()
	if len(s.rest) == 0 {
		return false
	}
	s.at = s.rest[0]
	s.at.payer = s
	s.rest = s.rest[1:]
	return true
}

func (s *seriesSet) Err() error {
	s.await()
	return s.err
}

func (s *seriesSet) await() {
	select {
	case <-s.arrived:
	default:
		meter.Of(s.ctx).Aside(func() { <-s.arrived })
	}
}

func (s *seriesSet) At() storage.Series              { return s.at }
func (*seriesSet) Warnings() annotations.Annotations { return nil }
