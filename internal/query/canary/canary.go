// Package canary keeps checking the summary answers that a server gives out against exact data.
//
// It takes a copy of the next answer to pass, has a few of its steps computed again from raw samples
// at the same cut, in an idle slot of the exact path, and then rests in proportion. So it sees what
// clients and rules really got, kept points included, and the queries that are asked most, most often.
package canary

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/promjson"
)

const (
	// restFactor keeps it at work for 0.5% of the time at most.
	restFactor = 200
	leastRest  = time.Second
	// A larger answer would take too long to copy, on its client's time.
	maxBytes, maxSeries = 4 << 20, 10_000

	checkTimeout, reportTimeout = 10 * time.Second, 10 * time.Second
)

// The outcomes of a check.
const (
	agreed   = "agreed"
	differed = "differed"
	skipped  = "skipped" // there was no exact answer, mostly for lack of an idle slot
)

// A Report raises the alarm on a query whose answers differ at a cut.
type Report func(ctx context.Context, expr, cut, detail string) error

// A Canary is safe for concurrent use.
type Canary struct {
	wanted  atomic.Bool
	samples chan sample
	log     *slog.Logger

	checks          *prometheus.CounterVec
	points, seconds prometheus.Counter
}

// A sample is a summary answer as it left.
type sample struct {
	request     query.Request
	certificate certificate.Certificate
	data        []byte // the API's `data` object
}

// New returns a canary that does nothing until Run.
func New(registry prometheus.Registerer, log *slog.Logger) *Canary {
	with := promauto.With(registry)
	c := &Canary{
		samples: make(chan sample, 1), log: log,
		checks: with.NewCounterVec(prometheus.CounterOpts{
			Name: "vouch_canary_checks_total", Help: "Summary answers that were sampled, by how they compared with exact data.",
		}, []string{"outcome"}),
		points:  with.NewCounter(prometheus.CounterOpts{Name: "vouch_canary_points_total", Help: "Points that were compared with exact data."}),
		seconds: with.NewCounter(prometheus.CounterOpts{Name: "vouch_canary_seconds_total", Help: "Time that the comparisons took."}),
	}
	for _, outcome := range []string{agreed, differed, skipped} {
		c.checks.WithLabelValues(outcome) // So that increase() sees the first.
	}
	return c
}

// Offer is query.Config.Answered. For all but a few answers it is one atomic load.
func (c *Canary) Offer(req *query.Request, a *query.Answer) {
	if !c.wanted.Load() || !checkable(req, a) || !c.wanted.CompareAndSwap(true, false) {
		return
	}
	s := sample{request: *req, certificate: a.Certificate}
	s.request.Encode, s.request.Lender = nil, nil
	if req.Encode != nil {
		s.data = slices.Clone(a.Data[len(req.Encode):])
	} else {
		s.data = promjson.AppendData(nil, a.Value)
	}
	c.samples <- s // There is room, since it was wanted.
}

// checkable leaves out the answers that may rightly differ: those cut short or beyond retention, and those
// bounded only with a probability.
func checkable(req *query.Request, a *query.Answer) bool {
	c := &a.Certificate
	return c.Source == certificate.Summary && c.Cut != "" && req.Limit == 0 && c.Error.Confidence == 1 && !a.BeyondRetention &&
		len(a.Data) <= maxBytes && (a.Value == nil || len(engine.ToMatrix(a.Value)) <= maxSeries)
}

// Run works until ctx ends.
func (c *Canary) Run(ctx context.Context, e *query.Engine, report Report) {
	for {
		c.wanted.Store(true)
		select {
		case s := <-c.samples:
			if !pause.For(ctx, restAfter(c.check(ctx, e, s, report))) {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// restAfter is random, so as not to fall into step with one dashboard's refreshes.
func restAfter(work time.Duration) time.Duration {
	return max(restFactor*work, leastRest) + rand.N(leastRest)
}

func (c *Canary) check(ctx context.Context, e *query.Engine, s sample, report Report) (work time.Duration) {
	began := time.Now()
	v, err := s.verify(ctx, e)
	work = time.Since(began)
	c.seconds.Add(work.Seconds())
	if err != nil {
		c.checks.WithLabelValues(skipped).Inc()
		return work
	}
	c.points.Add(float64(v.Points))
	if len(v.Differences) == 0 {
		c.checks.WithLabelValues(agreed).Inc()
		return work
	}
	c.checks.WithLabelValues(differed).Inc()
	first := v.Differences[0]
	expr := s.request.Expr
	cut := s.certificate.Cut
	detail := fmt.Sprintf("%d of %d points differ. At %s, %s is %s from summaries and %s from exact data.",
		len(v.Differences), v.Points, first.Time, first.Series, first.Summary, first.Exact)
	c.log.Error("a summary answer differs from exact data; see VouchSummaryWrong in the runbook",
		"query", expr, "cut", cut, "plan", s.certificate.Plan, "detail", detail)
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	if err := report(ctx, expr, cut, detail); err != nil {
		c.log.Warn("cannot raise VouchSummaryWrong, though a summary answer was wrong; follow that entry of the runbook", "err", err)
	}
	return work
}
