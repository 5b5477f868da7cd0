package promapi

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/server/api/call"
	"vouch/internal/server/querylog"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/promjson"
	"vouch/internal/wire/refusal"
)

var beforeData = slices.Clip([]byte(`{"status":"success","data":`))

// latelyReady returns a function that believes for a moment that the server is ready. Asking takes the log's lock, and in a rush
// dozens of queries would stand in line for that with the log itself. No answer rests on it.
func (a *handler) latelyReady() func(now time.Time) bool {
	const holds = 20 * time.Millisecond
	var until atomic.Int64
	start := time.Now()
	return func(now time.Time) bool {
		at := now.Sub(start)
		if at < time.Duration(until.Load()) {
			return true
		} else if !a.Node.Ready() {
			return false
		}
		until.Store(int64(at + holds))
		return true
	}
}

// queries serves instant or range queries, as grid reads them. It is the hot path: the engine
// appends its data to the call's buffer, the rest follows it there, and one write sends it.
func (a *handler) queries(grid func(*call.Params) engine.Grid) http.HandlerFunc {
	isReady := a.latelyReady()
	return func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		c := call.New(w, r)
		early := !isReady(began)
		req, timeout, err := a.readQuery(c, grid)
		if err != nil {
			a.Fail(c, call.Classify(err), query.Unanswered(req.Options).Certificate)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), timeout)
		defer cancel()
		if early && (req.Cut == "" && a.Forward(ctx, c) || req.Cut != "" && a.ForwardOldCut(ctx, c)) {
			return
		}

		if early { // The server may have learned the time only since.
			req, _, _ = a.parseQuery(c, grid)
		}

		defer c.ReturnBuffer()
		answer, err := a.answer(ctx, c, req)
		if a.misdated(c) {
			req, _, _ = a.parseQuery(c, grid)
			answer, err = a.answer(ctx, c, req)
		}
		if err != nil {
			c.ReturnBuffer()
			f := call.Classify(err)
			if early && f.Lagging && f.Refused != refusal.CutExpired { // It may have passed on a peer's word that the backfill is over.
				f = call.Classify(refusal.New(refusal.Unavailable, "this server is still catching up, and %s", f.Message))
			}
			passedOn := !early && ((f.Refused == refusal.Unavailable || f.Lagging && req.Cut == "") && a.Forward(ctx, c) ||
				f.Refused == refusal.CutExpired && a.ForwardOldCut(ctx, c))
			if f.Refused == refusal.CutExpired && (a.PeersMayHaveIt(c) || f.Lagging && a.SomePeerMayHaveIt(c)) {
				f = call.Classify(refusal.New(refusal.Unavailable, "this server does not keep that cut, and cannot reach all the others; retry, or ask again without cut"))
			} else if f.Lagging && req.Cut == "" && a.PeersMayHaveIt(c) {
				f = call.Classify(refusal.New(refusal.Unavailable, "this server cannot reach the others, and %s", f.Message))
			}
			if !passedOn {
				a.Fail(c, call.Classify(a.Explain(f)), answer.Certificate)
			}
			return
		}
		if c.AsksStats {
			answer.Data = withStats(answer.Data, time.Since(began), c.Logged.Samples())
		}
		body := call.EndAnswer(answer)
		answer.Data = nil // Only the compressed reply waits for a client that reads slowly.
		c.Send(http.StatusOK, call.JsonType, body)
		a.answers.WithLabelValues(string(answer.Certificate.Source)).Observe(time.Since(began).Seconds())
	}
}

// withStats puts into the data object that ends a reply so far those of Prometheus's statistics that are measured here.
func withStats(data []byte, took time.Duration, samples int64) []byte {
	data = append(data[:len(data)-1], `,"stats":{"timings":{"execTotalTime":`...)
	data = append(promjson.AppendNumber(data, took.Seconds()), `},"samples":{"totalQueryableSamples":`...)
	return append(promjson.AppendNumber(data, float64(samples)), "}}}"...)
}

func (a *handler) readQuery(c *call.Call, grid func(*call.Params) engine.Grid) (query.Request, time.Duration, error) {
	if err := c.ReadBody(); err != nil {
		return query.Request{Options: a.defaults}, 0, err
	}
	return a.parseQuery(c, grid)
}

func (a *handler) parseQuery(c *call.Call, grid func(*call.Params) engine.Grid) (query.Request, time.Duration, error) {
	p := c.Params()
	p.Require("query")
	takeCoverageComment(&p)
	c.Parsed = time.Now()
	c.Now = a.Clock.Now()
	p.Now = c.Now.UnixMilli()
	req := query.Request{Expr: p.Get("query"), Grid: grid(&p), Options: readOptions(&p, a.defaults)}
	c.Unconfirmed = p.AllowsUnconfirmed() && req.Cut == "" // An answer at a cut is the same for ever.
	a.takeReading(&p, &req)
	c.AsksStats = p.Get("stats") != ""
	timeout := call.Param(&p, "timeout", 0, apiv1.ParseDuration)
	if timeout == 0 || timeout > a.Timeout {
		timeout = a.Timeout
	}
	return req, timeout, p.Err
}

// misdated reports whether the cluster's time has jumped since a query was parsed, as it does on a server that has
// been suspended. The query's default time and its staleness then went by a present that was long past.
func (a *handler) misdated(c *call.Call) bool {
	return a.Clock.Now().Sub(c.Now)-time.Since(c.Parsed) > clock.Tolerance/4
}

func (a *handler) answer(ctx context.Context, c *call.Call, req query.Request) (*query.Answer, error) {
	b := a.Node.Backend()
	if b == nil {
		return query.Unanswered(req.Options), call.ErrStarting
	}
	c.ReturnBuffer()
	req.Encode, req.Lender = beforeData, c
	req.OnWithheld = onWithheld(b.Ruler, c, req.Expr)
	req.Expr = engine.WithSubqueryStep(req.Expr, b.Ruler.Defaults().Interval)
	var err error
	if req.Expr, err = confine(ctx, b.Engine, c, req.Expr); err != nil {
		return query.Unanswered(req.Options), err
	}
	ctx = a.QueryLog.Begin(ctx, &c.Logged, c.R, req.Expr)
	defer a.QueryLog.End(&c.Logged)
	if req.Grid.Step == 0 {
		ctx = query.WithArrival(ctx, query.Arrival{Client: querylog.ClientOf(c.R), At: c.Now.UnixMilli()})
	}
	answer, err := query.KeepingStarts(a.Allowing(ctx, c), b.Engine, req)
	if err == nil && answer.Certificate.Certified != nil {
		answer.Warnings[0] = c.Warning()
	}
	if err == nil && req.Assumption != nil {
		answer.Warnings = append(answer.Warnings, readingWarning)
	}
	return answer, err
}

// confine keeps a query to the caller's team, if it has one.
func confine(ctx context.Context, e *query.Engine, c *call.Call, expr string) (string, error) {
	if c.Team() == nil {
		return expr, nil
	}
	ctx, done := e.Metered(ctx)
	defer done()
	expr, err := c.Team().ConfineFor(ctx, expr)
	if err != nil && ctx.Err() == nil && !call.IsA[*refusal.Error](err) {
		err = call.BadRequest("%v", err)
	}
	return expr, err
}
