package querylog

import (
	"context"
	"hash/maphash"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"vouch/internal/sched/exact"
	"vouch/internal/wire/apiv1"
)

// A Log is safe for concurrent use.
type Log struct {
	logger  *slog.Logger
	slow    time.Duration
	seed    maphash.Seed
	stripes [16]stripe
	notable notable
}

// A stripe has the queries whose texts hash to it.
type stripe struct {
	mu      sync.Mutex // guards the rest, and the places of its queries
	running []*Query
	texts   texts
	teams   map[string]*apiv1.Work
}

// New returns a log in which a query is slow if it takes so long. With 0, none is.
func New(logger *slog.Logger, slow time.Duration) *Log {
	l := &Log{logger: logger, slow: slow, seed: maphash.MakeSeed()}
	l.notable.lines = rate.NewLimiter(linesPerSecond, linesAtOnce)
	for i := range l.stripes {
		l.stripes[i].texts = newTexts(time.Now())
		l.stripes[i].teams = map[string]*apiv1.Work{}
	}
	return l
}

// A Query is one request's entry. The caller owns its memory.
type Query struct {
	request *http.Request
	expr    string
	hash    uint64
	began   time.Time
	samples atomic.Int64
	place   int // among the running
	paying  exact.PayerContext
}

// Begin lists a query as running until End, and returns the context for its work. The request's headers must not change meanwhile.
func (l *Log) Begin(ctx context.Context, q *Query, r *http.Request, expr string) context.Context {
	q.request = r
	q.expr = expr
	q.hash = maphash.String(l.seed, expr)
	q.began = time.Now()
	q.paying = exact.PayerContext{Context: ctx, Payer: q}
	s := l.stripeOf(q)
	s.mu.Lock()
	defer s.mu.Unlock()
	q.place = len(s.running)
	s.running = append(s.running, q)
	return &q.paying
}

func (l *Log) stripeOf(q *Query) *stripe { return &l.stripes[q.hash%uint64(len(l.stripes))] }

// Pay implements exact.Payer. It counts the samples, and leaves the decision to the payer that the request already had.
func (q *Query) Pay(ctx context.Context, samples int64) (settle func(read bool), err error) {
	settleOuter := func(bool) {}
	if outer := exact.PayerOf(q.paying.Context); outer != nil {
		if settleOuter, err = outer.Pay(ctx, samples); err != nil {
			return nil, err
		}
	}
	q.samples.Add(samples)
	return func(read bool) {
		if !read {
			q.samples.Add(-samples)
		}
		settleOuter(read)
	}, nil
}

// Samples returns how many raw samples the query has been charged for, which is estimated before they are read.
func (q *Query) Samples() int64 { return q.samples.Load() }

// IsFlooding implements exact.Payer.
func (q *Query) IsFlooding() bool { return exact.IsFlooding(q.paying.Context) }

// NoteMoved implements exact.Payer.
func (q *Query) NoteMoved() bool { return exact.NoteMoved(q.paying.Context) }

// End follows Begin.
func (l *Log) End(q *Query) {
	took := time.Since(q.began)
	l.stripeOf(q).end(q, teamOf(q.request), apiv1.Work{Queries: 1, QuerySeconds: took.Seconds(), ExactSamples: q.samples.Load()})
	if l.slow > 0 && took >= l.slow {
		l.keep(&l.notable.slow, "slow query", q.entry())
	}
}

func (s *stripe) end(q *Query, team string, work apiv1.Work) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.running) - 1
	s.running[q.place] = s.running[last]
	s.running[q.place].place = q.place
	s.running[last] = nil
	s.running = s.running[:last]

	s.texts.of(q, team).Add(work)
	if s.teams[team] == nil {
		s.teams[team] = new(apiv1.Work)
	}
	s.teams[team].Add(work)
}

func (q *Query) entry() apiv1.LoggedQuery {
	return apiv1.LoggedQuery{Expr: shown(q.expr, maxExprBytes), Caller: callerOf(q.request), Began: q.began, Seconds: time.Since(q.began).Seconds(), Samples: q.samples.Load()}
}

// Queries returns the running, slow and refused ones, in no order.
func (l *Log) Queries() apiv1.Queries {
	all := l.notable.list()
	all.RefusedLately = l.RefusedLately()
	for i := range l.stripes {
		s := &l.stripes[i]
		s.mu.Lock()
		for _, q := range s.running {
			all.Running = append(all.Running, q.entry())
		}
		s.mu.Unlock()
	}
	return all
}
