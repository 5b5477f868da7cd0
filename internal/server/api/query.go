package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/clock"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

var replies = sync.Pool{New: func() any { return new([]byte) }}

// queries serves instant or range queries, as grid reads them. It is the hot path: the engine
// appends its data to a pooled buffer, the rest follows it there, and one write sends it.
func (a *API) queries(grid func(*params) engine.Grid) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		began, c := time.Now(), &call{w: w, r: r}
		early := !a.Node.Ready()
		req, timeout, err := a.readQuery(c, grid)
		if err != nil {
			a.fail(c, classify(err), blankCertificate(req.Options))
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), timeout)
		defer cancel()
		if early && (req.Cut == "" && a.forward(ctx, c) || req.Cut != "" && a.forwardOldCut(ctx, c)) {
			return
		}

		if early { // The server may have learned the time only since.
			req, _, _ = a.parseQuery(c, grid)
		}

		buf := replies.Get().(*[]byte)
		defer replies.Put(buf)
		req.Encode = append((*buf)[:0], `{"status":"success","data":`...)
		answer, err := a.answer(ctx, c, req)
		if a.misdated(c) {
			req, _, _ = a.parseQuery(c, grid)
			req.Encode = append((*buf)[:0], `{"status":"success","data":`...)
			answer, err = a.answer(ctx, c, req)
		}
		if err != nil {
			f := classify(err)
			if early && f.lagging { // It may have passed on a peer's word that the backfill is over.
				f = classify(refusal.New(refusal.Unavailable, "this server is still catching up, and %s", f.message))
			}
			passedOn := !early && ((f.refused == refusal.Unavailable || f.lagging && req.Cut == "") && a.forward(ctx, c) ||
				f.refused == refusal.CutExpired && a.forwardOldCut(ctx, c))
			if f.refused == refusal.CutExpired && a.peersMayKeepCut(c) {
				f = classify(refusal.New(refusal.Unavailable, "this server does not keep that cut, and cannot reach the others; ask one of them"))
			}
			if !passedOn {
				a.fail(c, classify(a.explain(f)), answer.Certificate)
			}
			return
		}
		body := optionalTexts(certified(answer.Data, &answer.Certificate), "warnings", answer.Warnings)
		body = optionalTexts(body, "infos", answer.Infos)
		body = append(appendCertificate(key(body, "certificate"), &answer.Certificate), '}')
		c.send(http.StatusOK, jsonType, body)
		a.metrics.answered(answer.Certificate.Source, time.Since(began))
		if cap(body) <= maxPooled {
			*buf = body
		}
	}
}

func (a *API) readQuery(c *call, grid func(*params) engine.Grid) (query.Request, time.Duration, error) {
	if err := c.readBody(); err != nil {
		return query.Request{Options: a.Defaults}, 0, err
	}
	return a.parseQuery(c, grid)
}

func (a *API) parseQuery(c *call, grid func(*params) engine.Grid) (query.Request, time.Duration, error) {
	p := c.params()
	p.require("query")
	p.takeCoverageComment()
	c.parsed = time.Now()
	c.now = a.Clock.Now()
	p.now = c.now.UnixMilli()
	req := query.Request{Expr: p.Get("query"), Grid: grid(&p), Options: p.options(a.Defaults)}
	c.unconfirmed = p.allowsUnconfirmed() && req.Cut == "" // An answer at a cut is the same for ever.
	timeout := param(&p, "timeout", 0, apiv1.ParseDuration)
	if timeout == 0 || timeout > a.Timeout {
		timeout = a.Timeout
	}
	return req, timeout, p.err
}

// misdated reports whether the cluster's time has jumped since a query was parsed, as it does on a server that has
// been suspended. The query's default time and its staleness then went by a present that was long past.
func (a *API) misdated(c *call) bool {
	return a.Clock.Now().Sub(c.now)-time.Since(c.parsed) > clock.Tolerance/4
}

func (a *API) answer(ctx context.Context, c *call, req query.Request) (*query.Answer, error) {
	b := a.Node.Backend()
	if b == nil {
		return &query.Answer{Certificate: blankCertificate(req.Options)}, errStarting
	}
	req.Expr = engine.WithSubqueryStep(req.Expr, b.Ruler.Defaults().Interval)
	var err error
	if req.Expr, err = c.team().Confine(req.Expr); err != nil {
		return &query.Answer{Certificate: blankCertificate(req.Options)}, badRequest("%v", err)
	}
	ctx = a.queryLog.Begin(ctx, &c.logged, c.r, req.Expr)
	defer a.queryLog.End(&c.logged)
	answer, err := query.KeepingStarts(a.allowing(ctx, c), b.Engine, req)
	if err == nil && answer.Certificate.Certified != nil {
		answer.Warnings[0] = c.warning()
	}
	return answer, err
}

func (a *API) fail(c *call, f *failure, cert certificate.Certificate) {
	cert.Refused = f.refused
	a.metrics.failed(f)
	a.logFailure(c, f)
	f.send(c, &cert)
}

// blankCertificate goes with a query that never reached the engine. It vouches for nothing.
func blankCertificate(o query.Options) certificate.Certificate {
	return certificate.Certificate{MaxStaleness: o.MaxStaleness.Seconds(), Error: certificate.NoError}
}
