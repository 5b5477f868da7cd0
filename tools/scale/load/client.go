package load

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"vouch/tools/scale/api"
)

const (
	// tries is how many servers a panel may be sent to.
	tries = 3
	// unhealthyFor is how long clients avoid a server that failed or fell silent, as a load balancer would.
	unhealthyFor = 2 * time.Second
)

// A client asks one server, and the next as well if that fails or falls silent.
type client struct {
	http     *http.Client
	servers  []*server
	patience time.Duration
	failedAt atomic.Int64 // the last time that any server was marked unhealthy
}

type server struct {
	url              string
	heard, unhealthy atomic.Int64 // when, in Unix nanoseconds
}

// A response is what one server made of a query. Its status is 0 if nothing came.
type response struct {
	server  *server
	status  int
	body    *bytes.Buffer // from buffers
	claims  api.Certificate
	movedOn int
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func newClient(urls []string, patience time.Duration) *client {
	c := &client{http: api.Client(), patience: patience}
	for _, url := range urls {
		c.servers = append(c.servers, &server{url: url})
	}
	return c
}

// final reports whether another server would say the same.
func (r response) final() bool { return r.status == http.StatusOK || r.claims.Refused == "incomplete" }

// ask returns the first final response, or else the last. ctx must have a deadline.
func (c *client) ask(ctx context.Context, home int, path string) (r response) {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	order, responses := c.order(home), make(chan response, tries)
	stalled := time.NewTimer(c.patience)
	defer stalled.Stop()
	started := 0
	tryNext := func() {
		if started < len(order) {
			s := order[started]
			started++
			stalled.Reset(c.patience)
			wg.Go(func() { responses <- c.get(ctx, s, path) })
		}
	}
	tryNext()
	for ended := 0; ended < started && !r.final(); {
		select {
		case <-stalled.C:
			s := order[started-1]
			if silent := since(&s.heard); silent < c.patience { // The query is slow, and would be elsewhere too.
				stalled.Reset(c.patience - silent)
				continue
			}
			c.markUnhealthy(s)
		case r = <-responses:
			ended++
			if r.final() {
				continue
			} else if r.status == 0 {
				c.markUnhealthy(r.server)
			}
		}
		tryNext()
	}
	r.movedOn = started - 1
	return r
}

// order puts marked unhealthy servers last. A server's clients fall back on different ones.
func (c *client) order(home int) []*server {
	n := len(c.servers)
	var good, bad []*server
	for i := range n {
		step := 0
		if i > 0 {
			step = 1 + (i+home/n)%(n-1)
		}
		if s := c.servers[(home+step)%n]; since(&s.unhealthy) < unhealthyFor {
			bad = append(bad, s)
		} else {
			good = append(good, s)
		}
	}
	return append(good, bad...)[:min(n, tries)]
}

func (c *client) markUnhealthy(s *server) {
	s.unhealthy.Store(time.Now().UnixNano())
	c.failedAt.Store(time.Now().UnixNano())
}

func since(t *atomic.Int64) time.Duration { return time.Since(time.Unix(0, t.Load())) }

func (c *client) get(ctx context.Context, s *server, path string) response {
	r := response{server: s, body: buffers.Get().(*bytes.Buffer)}
	r.body.Reset()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+path, nil)
	if err != nil {
		return r
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return r
	}
	defer resp.Body.Close()
	if _, err := r.body.ReadFrom(resp.Body); err == nil {
		s.heard.Store(time.Now().UnixNano())
		r.status = resp.StatusCode
		r.claims, _ = api.Skim(r.body.Bytes()) // With no certificate, an answer has no watermark and is stale.
	}
	return r
}
