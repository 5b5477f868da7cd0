package proxy

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/sched/pause"
)

// A routing is one request's progress among the servers.
type routing struct {
	*request
	key     uint64
	free    bool // its last attempt reached nobody, so the next adds no load
	asked   []*server
	pending []*server // those that have yet to reply
	replies chan *reply
	best    *reply // so far

	follower func() // looks after it beside its first attempt
}

// pass returns the first final reply. Failing that, it returns a server's refusal, an error, or nil.
//
// Nearly every request is settled by its first server, however long that takes. So the first attempt is made on the
// caller's goroutine, and another looks after the request only if that server is found to be in trouble.
func (p *Proxy) pass(ctx context.Context, q *request) *reply {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a := &routing{request: q, key: q.key(), replies: make(chan *reply)}
	followed := make(chan struct{})
	a.follower = func() {
		defer close(followed)
		defer cancel()
		p.follow(ctx, a)
	}
	first := p.begin(a)
	if first == nil {
		return nil
	}
	got := p.attempt(ctx, q, first)
	p.mu.Lock()
	_, isAlone := first.unfollowed[a]
	delete(first.unfollowed, a)
	p.mu.Unlock()
	if !isAlone {
		a.deliver(ctx, got)
		<-followed
	} else if !a.settledBy(got) {
		p.follow(ctx, a)
	}
	return a.best
}

// startFollowers is for a server in trouble. A request that has only just gone to it is left a moment, since
// it found none better. The caller holds the proxy's mutex.
func (s *server) startFollowers(now time.Time) {
	for a, began := range s.unfollowed {
		if now.Sub(began) >= probeAfter {
			delete(s.unfollowed, a)
			go a.follower()
		}
	}
}

// begin chooses the first server, or nil if all are gone.
func (p *Proxy) begin(a *routing) *server {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if now.Sub(p.lastRead) >= idleAfter { // What was known of the servers is out of date.
		p.servers = slices.DeleteFunc(p.servers, func(s *server) bool { return s.waiting == 0 })
		p.relist()
	}
	p.lastRead = now
	pause.Nudge(p.used)
	first := p.best(a.key, nil)
	if first == nil || first.state == gone {
		return nil
	}
	p.retries.earn()
	a.ask(first, p.first)
	first.unfollowed[a] = now
	return first
}

// ask notes an attempt that is about to be made. The caller holds the proxy's mutex.
func (a *routing) ask(s *server, count prometheus.Counter) {
	count.Inc()
	s.asked(time.Now())
	a.asked = append(a.asked, s)
	a.pending = append(a.pending, s)
}

// follow takes the replies, and asks further servers, until the request is settled or there is no hope.
func (p *Proxy) follow(ctx context.Context, a *routing) {
	for ctx.Err() == nil {
		changed := p.advance(ctx, a)
		if changed == nil {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case got := <-a.replies:
			if a.settledBy(got) {
				return
			}
		}
	}
}

func (a *routing) deliver(ctx context.Context, got *reply) {
	select {
	case a.replies <- got:
	case <-ctx.Done():
		got.release()
	}
}

// settledBy takes a reply over.
func (a *routing) settledBy(got *reply) bool {
	a.pending = slices.DeleteFunc(a.pending, func(s *server) bool { return s == got.from })
	a.free = neverSent(got.err)
	settled := got.final() || !a.read && !a.free
	if settled || a.best == nil || a.best.err != nil {
		a.best.release()
		a.best = got
	} else {
		got.release()
	}
	return settled
}

func neverSent(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

// advance asks one more server, if the request waits for none or may do better with another.
// It returns what to wait for beside the replies, or nil if there is no hope.
func (p *Proxy) advance(ctx context.Context, a *routing) (changed <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	hope := gone
	for _, s := range a.pending {
		hope = min(hope, s.state)
	}
	next := p.best(a.key, a.asked)
	hopeless := silent
	if a.best != nil && a.best.err != nil { // With no reply at all to give, a server that may only have paused is worth the wait.
		hopeless = gone
	}
	switch {
	case next == nil:
	case len(a.pending) == 0 && next.state < hopeless && (a.free || p.retries.spend(now)):
		hope = p.start(ctx, a, next, p.retried)
	case len(a.pending) > 0 && a.read && next.state < min(hope, silent) && (hope >= stopped || p.retries.spend(now)):
		hope = p.start(ctx, a, next, p.hedged)
	}
	if hope == gone {
		return nil
	}
	return p.changed
}

// start returns the server's state. The attempt ends soon after ctx.
func (p *Proxy) start(ctx context.Context, a *routing, s *server, count prometheus.Counter) state {
	a.ask(s, count)
	go func() { a.deliver(ctx, p.attempt(ctx, a.request, s)) }()
	return s.state
}
