package store

import (
	"context"
	"sync/atomic"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
)

const (
	askAgain = 50 * time.Millisecond // if too few echoes have come
	// A round that asks more than freeAsks peers has restPerAsk to itself for each of the others. So three servers
	// never rest, and one of many asks about a thousand times a second at most, however many servers and queries there are.
	freeAsks   = 2
	restPerAsk = time.Millisecond
)

// echoes has all waiting queries share rounds of questions to a majority. See lease.Spans.
type echoes struct {
	newest atomic.Int64  // when the last query began that has had to wait
	wanted chan struct{} // that has moved
	came   signal        // a round is complete
}

// awaitEcho returns once enough peers have echoed for a query that began at a time, or are not going to, or ctx has ended.
func (s *Store) awaitEcho(ctx context.Context, began time.Duration) {
	e := &s.contacts.echoes
	for came := e.came.next(); ctx.Err() == nil && s.contacts.awaits(began); came = e.came.next() {
		raiseTo(&e.newest, int64(began))
		pause.Nudge(e.wanted)
		pause.Until(ctx, came, lease.HeartbeatEvery)
	}
}

func (c *contacts) awaits(began time.Duration) bool {
	return c.spans.Load().Awaited(began, now()) != nil
}

// askForEchoes has one round under way at a time, so that the peers' work does not grow with the number of queries.
func (s *Store) askForEchoes(ctx context.Context) {
	e := &s.contacts.echoes
	for {
		select {
		case <-e.wanted:
		case <-ctx.Done():
			return
		}
		for answered := true; ctx.Err() == nil && s.contacts.awaits(time.Duration(e.newest.Load())); {
			answered = s.askRound(ctx, !answered)
		}
	}
}

// askRound asks the likeliest peers, or all, and reports whether enough have echoed in time.
func (s *Store) askRound(ctx context.Context, all bool) bool {
	c := &s.contacts
	asked := now()
	peers := c.spans.Load().Awaited(asked, asked)
	if all {
		peers = s.cfg.Log.Placement().Names()
	}
	next := asked
	if rest := time.Duration(len(peers)-freeAsks) * restPerAsk; rest > 0 {
		next += pause.ToBeat(rest) // Busy servers then ask at the same moments, and a peer wakes once for all of them.
	}
	s.sendHeartbeat(true, peers...)
	for came := c.echoes.came.next(); c.awaits(asked); came = c.echoes.came.next() {
		if left := asked + askAgain - now(); left <= 0 || !pause.Until(ctx, came, left) {
			return false
		}
	}
	return pause.For(ctx, next-now())
}

// raiseTo sets v to a value, unless it is higher.
func raiseTo(v *atomic.Int64, to int64) {
	for had := v.Load(); had < to && !v.CompareAndSwap(had, to); had = v.Load() {
	}
}
