package uplink

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"
)

// A hedge is a copy of a request that is still under way. When the servers are slow because of their load, hedges add to that,
// so there may be one for every requestsPerHedge, and hedgeBurst at once, but none while they are pressed. Leaving a server that has failed is not bounded:
// the budget would be empty just after an overload, which is when servers fail.
const (
	requestsPerHedge, hedgeBurst = 20, 10
	// probeEvery is soon enough that a probe has had its time when a hedge is due.
	probeEvery = silentAfter / 2
)

type hedgeBudget struct {
	mu   sync.Mutex
	owed int // in requests
}

// change does nothing, and reports false, if that would leave too much owed.
func (b *hedgeBudget) change(requests int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.owed+requests > hedgeBurst*requestsPerHedge {
		return false
	}
	b.owed = max(0, b.owed+requests)
	return true
}

func (b *hedgeBudget) earn()       { b.change(-1) }
func (b *hedgeBudget) spend() bool { return b.change(requestsPerHedge) }
func (b *hedgeBudget) refund()     { b.change(-requestsPerHedge) }

func (b *hedgeBudget) isEmpty() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.owed > (hedgeBurst-1)*requestsPerHedge
}

// seemsDown tells a server that has failed from one that is busy: it is silent, and either so to probes too, or while others are not.
func (s *server) seemsDown(others []*server) bool {
	answering := func(s *server) bool { return s.silence() < silentAfter }
	unanswered := since(&s.lastProbe) <= silentAfter && since(&s.lastReady) > silentAfter
	return !answering(s) && (unanswered || slices.ContainsFunc(others, answering))
}

// startProbe reports whether a probe is due, and if so takes it to be sent.
func (s *server) startProbe() bool {
	last := s.lastProbe.Load()
	return min(s.silence(), since(&s.lastProbe)) >= probeEvery && s.lastProbe.CompareAndSwap(last, new(time.Now()))
}

// probe asks what a server can answer however long its logs take.
func (u *Uplink) probe(ctx context.Context, s *server) {
	ctx, cancel := context.WithTimeout(ctx, stuckAfter)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+"/-/ready", nil)
	if err != nil {
		return
	}
	if resp := u.fetch(req); resp.err == nil && resp.StatusCode == http.StatusOK {
		s.lastReady.Store(new(time.Now()))
	}
}
