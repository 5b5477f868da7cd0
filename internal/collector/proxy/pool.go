package proxy

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

const (
	// maxConnections to one server. More requests than that wait here, where they cost less.
	maxConnections = 1024
	// maxIdle is how long an unused connection is kept, if the pool is used meanwhile.
	maxIdle = time.Minute
)

// A pool is an http.RoundTripper for small requests that may be sent twice. It does all on the caller's
// goroutine: http.Transport hands each request to two more, and waking those costs more than the copying.
type pool struct {
	dial func(context.Context, *url.URL) (net.Conn, error)

	mu    sync.Mutex // guards hosts, and each one's idle
	hosts map[string]*host
}

type host struct {
	turns chan struct{} // one for each request under way
	idle  []*conn       // the last used last
}

type conn struct {
	net.Conn
	in   *bufio.Reader
	out  *bufio.Writer
	used time.Time
}

func (p *pool) host(name string) *host {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hosts[name] == nil {
		p.hosts[name] = &host{turns: make(chan struct{}, maxConnections)}
	}
	return p.hosts[name]
}

// RoundTrip's caller must close the reply's body.
func (p *pool) RoundTrip(req *http.Request) (*http.Response, error) {
	ctx, h := req.Context(), p.host(req.URL.Host)
	select {
	case h.turns <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if c := p.take(h); c != nil {
		if resp, err := p.send(h, c, req); err == nil {
			return resp, nil
		}
		if req.GetBody != nil { // The server may have closed that one while it was idle.
			req.Body, _ = req.GetBody()
		}
	}
	var resp *http.Response
	fresh, err := p.dial(ctx, req.URL)
	if err == nil {
		resp, err = p.send(h, &conn{Conn: fresh, in: bufio.NewReader(fresh), out: bufio.NewWriter(fresh)}, req)
	}
	if err != nil {
		<-h.turns
	}
	return resp, err
}

func (p *pool) take(h *host) (c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(h.idle) > 0 && time.Since(h.idle[0].used) > maxIdle {
		go h.idle[0].Close() // With TLS, that writes.
		h.idle = slices.Delete(h.idle, 0, 1)
	}
	if last := len(h.idle) - 1; last >= 0 {
		c, h.idle = h.idle[last], h.idle[:last]
	}
	return c
}

func (p *pool) send(h *host, c *conn, req *http.Request) (resp *http.Response, err error) {
	uncancelled := context.AfterFunc(req.Context(), func() { c.SetDeadline(time.Unix(1, 0)) })
	if err = req.Write(c.out); err == nil {
		err = c.out.Flush()
	}
	if err == nil {
		resp, err = http.ReadResponse(c.in, req)
	}
	if err != nil {
		uncancelled()
		c.Close()
		return nil, err
	}
	resp.Body = &body{Reader: resp.Body, closed: func(whole bool) {
		if uncancelled() && whole && !resp.Close {
			p.mu.Lock()
			c.used, h.idle = time.Now(), append(h.idle, c)
			p.mu.Unlock()
		} else {
			c.Close()
		}
		<-h.turns
	}}
	return resp, nil
}

// A body says whether it was read to its end. If not, the rest would pass for the next request's reply.
type body struct {
	io.Reader
	whole  bool
	closed func(whole bool)
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	b.whole = err == io.EOF
	return n, err
}

func (b *body) Close() error {
	b.closed(b.whole)
	return nil
}
