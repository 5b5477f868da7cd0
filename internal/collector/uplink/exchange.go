package uplink

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/internal/wire/holdup"
)

const (
	// A request also goes to the next server once its own has said nothing to anyone for silentAfter.
	// One that answers others is only busy, and a replica would add to the load, so it gets until stuckAfter.
	// The second server may be silent for twice as long: when two are slow, most likely all are.
	silentAfter = time.Second
	stuckAfter  = 5 * time.Second
	// A host hears nothing between its own requests, so it allows for how long they have lately taken, up to
	// maxAllowance. Else a cluster whose acks came to take a second would at once get every batch twice.
	maxAllowance = 2 * time.Second
	// maxTries is how many servers one request may burden, and one fewer while none has been answering.
	// Otherwise an outage would multiply a fleet's requests by the number of servers.
	maxTries = 3
	// againAfter is about how soon a server that failed is asked again, while a silent one keeps the exchange open.
	// Otherwise one machine without power would keep a producer from the others for long after their restart.
	againAfter = 2500 * time.Millisecond
	// giveUpAfter leaves room for an election in the log, during which no server can answer.
	giveUpAfter = 20 * time.Second
)

// A request posts a body, or gets its path if there is none.
type request struct {
	path       string
	hedgeDelay time.Duration // with a server that is silent
	first      time.Duration // likewise with the first, if that is longer
}

type attempt struct {
	server *server
	reply  []byte
	accept func(reply []byte) error
	err    error
}

// exchange tries the servers in order until accept takes a reply, and then prefers that server.
// A slow attempt is not abandoned for the next: the two race. After a failure, the next exchange
// starts with the servers that this one did not get to.
func (r *route) exchange(ctx context.Context, order []*server, req request, accept func([]byte) error) error {
	return r.exchangeEach(ctx, order, req, func() ([]byte, func([]byte) error) { return nil, accept })
}

// exchangeEach is exchange with a body, which may be another for each attempt.
func (r *route) exchangeEach(ctx context.Context, order []*server, req request, next func() (body []byte, accept func([]byte) error)) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()

	var (
		finished = make(chan attempt, len(order))
		hedge    = time.NewTicker(req.hedgeDelay)
		probing  = time.NewTicker(probeEvery)
		paid     bool // the latest attempt is a hedge, from the budget
		tries    = maxTries
		running  int
		latest   *server
		started  time.Time
		failure  error
		failed   []*server
		again    <-chan time.Time
		answers  = r.answers.Load()
		own      = r.servers.own()
	)
	defer hedge.Stop()
	defer probing.Stop()
	r.hedges.earn()
	// Exchanges also fail while the servers answer, if one shard has lost two of them. Those two may come first.
	if r.failing.Load() && !slices.ContainsFunc(order, func(s *server) bool { return s.silence() < stuckAfter }) {
		tries--
	}
	canTry := func() bool { return len(order) > 0 && tries > 0 && (ctx.Err() == nil || latest == nil) }
	tryNext := func() {
		if !canTry() {
			return
		}
		paid = false
		s := order[0]
		order, latest, started, running, tries = order[1:], s, time.Now(), running+1, tries-1
		hedge.Reset(max(req.hedgeDelay, req.first))
		req.first = 0
		body, accept := next()
		wg.Go(func() {
			reply, err := r.call(ctx, s, req.path, body)
			finished <- attempt{s, reply, accept, err}
		})
	}
	for tryNext(); running > 0; {
		select {
		case <-hedge.C:
			waited := time.Since(started)
			due := min(waited, latest.silence()) >= time.Duration(running)*req.hedgeDelay || waited >= stuckAfter
			switch {
			case !due || !canTry():
			case latest.seemsDown(order):
				tryNext()
			case !r.IsPressed() && r.hedges.spend():
				tryNext()
				paid = true
			}
		case <-probing.C:
			if s := latest; canTry() && (r.IsPressed() || r.hedges.isEmpty()) && s.startProbe() {
				wg.Go(func() { r.probe(ctx, s) })
			}
		case <-again:
			order = slices.Concat(order, failed)
			failed = nil
			again = nil
			tries = max(tries, 1)
			tryNext()
		case a := <-finished:
			running--
			if a.err == nil {
				a.err = a.accept(a.reply)
			}
			if a.err == nil {
				if paid && a.server == latest && time.Since(started) < silentAfter { // So load was not the cause.
					r.hedges.refund()
				}
				r.answered(a.server, own)
				return nil
			}
			failure = fmt.Errorf("server %s: %w", a.server.url, a.err)
			if dial, ok := errors.AsType[*net.OpError](a.err); ok && dial.Op == "dial" {
				tries++ // It reached nobody.
			}
			if !errors.Is(a.err, ErrOverloaded) {
				failed, again = append(failed, a.server), time.After(Jitter(againAfter))
				tryNext()
			}
		}
	}
	// If other requests were answered meanwhile, the trouble is with this one's shard, and they should stay where they are.
	if !errors.Is(failure, ErrOverloaded) && r.answers.Load() == answers {
		r.failing.Store(true)
		if len(order) > 0 {
			r.servers.prefer(order[0])
		}
	}
	return failure
}

// answered prefers a server. But after an outage it is chance who answers first, and most would have to relay.
// And if this process has got another own server since it asked, the one that answers may have handed over.
func (r *route) answered(s, ownBefore *server) {
	r.answers.Add(1)
	if own := r.servers.own(); r.failing.Swap(false) || own != ownBefore {
		s = own
	}
	r.servers.prefer(s)
}

func (r *route) call(ctx context.Context, s *server, path string, body []byte) ([]byte, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	req, err := http.NewRequestWithContext(ctx, method, s.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header["Idempotency-Key"] = nil // lets the transport retry when an idle connection proves dead
	r.tellTime(req.Header)
	r.showReceipts(s, req.Header)
	if cluster, _ := r.allegiance.get(); cluster != "" {
		req.Header[batch.ClusterHeader] = []string{cluster}
	}
	req.Header[format.Header] = []string{strconv.Itoa(format.OldestLive)}
	r.counters.requests.Add(1)
	sent := time.Now()
	resp := r.fetch(req)
	reply, err := resp.body, resp.err
	if resp.Response == nil {
		return nil, err
	}
	if err := r.hearCluster(s.url, clusterOf(resp.Header, path, reply)); err != nil {
		return reply, err // A roll call reads it.
	}
	if theirs, err := strconv.ParseInt(resp.Header.Get(format.Header), 10, 64); err == nil {
		r.clusterFormat.Store(theirs)
	}
	if !strings.HasPrefix(path, holdup.Path) { // A host's token may not report those, and is none the worse for it.
		r.hearStatus(resp.StatusCode, reply)
	}
	switch {
	case err != nil:
		return nil, err
	case resp.StatusCode == http.StatusTooManyRequests:
		s.heard()
		return nil, ErrOverloaded
	case resp.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%s: %.200s", resp.Status, bytes.TrimSpace(reply))
	}
	s.heard()
	if receipt := resp.Header.Get(batch.ReceiptHeader); receipt != "" {
		r.keepReceipt(s, receipt, req.Header.Values(batch.ReceiptHeader))
	}
	r.hearTime(resp.Header, time.Since(sent))
	if resp.Header.Get(batch.PressedHeader) != "" {
		r.pressedUntil.Store(int64(time.Since(r.started) + pressedFor))
	}
	r.hearTurnover(resp.Header.Get(batch.TurnoverHeader))
	return reply, nil
}
