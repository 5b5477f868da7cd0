package proxy

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

const (
	// maxConnections to one server. More requests than that wait here, where they cost less. A server lets up to 1,792 wait for long.
	maxConnections = 2048
	// maxIdle is how long an unused connection is kept, or at most twice that.
	maxIdle = 30 * time.Second
)

var errClearText = errors.New("credentials are never sent in the clear; use an https:// URL")

// A pool is an http.RoundTripper for requests that may be sent twice, and whose length is known. It works on the caller's
// goroutine. http.Transport hands each request to two more, and waking those costs more than all the copying.
//
// A connection is used again only if its reply was read to the end, nothing followed that, and its request was not cancelled.
// Otherwise one client could get the rest of another's answer.
type pool struct {
	secure *tls.Config // nil without credentials

	mu    sync.Mutex // guards hosts, and all but the turns of each
	hosts map[hostKey]*host
}

type hostKey struct{ scheme, address string }

type host struct {
	turns    chan struct{} // has one for each request under way
	idle     []*connection // the last to be used is last
	sweeping bool          // a timer will look at those
}

func newPool(secure *tls.Config) *pool { return &pool{secure: secure, hosts: map[hostKey]*host{}} }

// RoundTrip's caller must close the reply's body, once.
func (p *pool) RoundTrip(req *http.Request) (*http.Response, error) {
	h := p.hostOf(req.URL)
	select {
	case h.turns <- struct{}{}:
	case <-req.Context().Done():
		return nil, req.Context().Err()
	}
	resp, err := p.exchange(h, req)
	if err != nil {
		<-h.turns
	}
	return resp, err
}

func (p *pool) hostOf(server *url.URL) *host {
	key := hostKey{server.Scheme, server.Host}
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.hosts[key]
	if h == nil {
		h = &host{turns: make(chan struct{}, maxConnections)}
		p.hosts[key] = h
	}
	return h
}

func (p *pool) exchange(h *host, req *http.Request) (*http.Response, error) {
	if c := p.takeIdle(h); c != nil {
		resp, err := c.exchange(req)
		mayHaveClosedWhileIdle := errors.Is(err, errNoReply) && req.Context().Err() == nil
		if !mayHaveClosedWhileIdle {
			return resp, err
		}
	}
	conn, err := p.dial(req.Context(), req.URL)
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: conn, in: bufio.NewReader(conn)}
	c.done = func(reusable bool) { p.giveBack(h, c, reusable) }
	return c.exchange(req)
}

func (p *pool) dial(ctx context.Context, server *url.URL) (net.Conn, error) {
	address := net.JoinHostPort(server.Hostname(), cmp.Or(server.Port(), server.Scheme))
	dialer := &net.Dialer{Timeout: goneAfter}
	switch {
	case server.Scheme == "https":
		return (&tls.Dialer{NetDialer: dialer, Config: p.secure}).DialContext(ctx, "tcp", address)
	case p.secure != nil:
		return nil, errClearText
	}
	return dialer.DialContext(ctx, "tcp", address)
}

func (p *pool) takeIdle(h *host) *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(h.idle) - 1
	if last < 0 {
		return nil
	}
	c := h.idle[last]
	h.idle = slices.Delete(h.idle, last, last+1)
	return c
}

func (p *pool) giveBack(h *host, c *connection, reusable bool) {
	defer func() { <-h.turns }()
	if !reusable {
		c.drop()
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	c.idleSince = time.Now()
	h.idle = append(h.idle, c)
	p.sweepLater(h)
}

func (p *pool) sweepLater(h *host) {
	if !h.sweeping && len(h.idle) > 0 {
		h.sweeping = true
		time.AfterFunc(maxIdle, func() { p.sweep(h) })
	}
}

func (p *pool) sweep(h *host) {
	p.mu.Lock()
	defer p.mu.Unlock()
	old := 0
	for ; old < len(h.idle) && time.Since(h.idle[old].idleSince) >= maxIdle; old++ {
		h.idle[old].drop()
	}
	h.idle = slices.Delete(h.idle, 0, old)
	h.sweeping = false
	p.sweepLater(h)
}
