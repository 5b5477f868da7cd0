package store

import (
	"context"
	"slices"
	"sync"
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
	// hubFrom is the number of servers from which they share their rounds, at the price of a second round trip. See lease/relay.go.
	hubFrom = 6
)

// echoes has all waiting queries share rounds of questions to a majority. See lease.Spans.
type echoes struct {
	newest atomic.Int64  // when the last query began that has had to wait
	wanted chan struct{} // that has moved, or a client has come
	came   pause.Signal  // a round is complete

	mu      sync.Mutex // guards the next
	clients []string   // the peers that wait for the next round
}

func (e *echoes) addClient(name string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !slices.Contains(e.clients, name) {
		e.clients = append(e.clients, name)
	}
	pause.Nudge(e.wanted)
}

func (e *echoes) takeClients() (clients []string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	clients, e.clients = e.clients, nil
	return clients
}

// awaitEcho returns once enough peers have echoed for a query that began at a time, or are not going to, or ctx has ended.
func (s *Store) awaitEcho(ctx context.Context, began time.Duration) {
	e := &s.contacts.echoes
	for came := e.came.Next(); ctx.Err() == nil && s.contacts.awaits(began); came = e.came.Next() {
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
	a := asker{store: s, contacts: &s.contacts}
	for {
		select {
		case <-a.echoes.wanted:
		case <-ctx.Done():
			return
		}
		for ctx.Err() == nil && a.round(ctx) {
		}
	}
}

// An asker belongs to the goroutine that gets the echoes.
type asker struct {
	store *Store
	*contacts
	unanswered bool          // too few echoed in its last round
	aloneUntil time.Duration // a hub has failed it
}

// round reports false if nobody waits for one.
func (a *asker) round(ctx context.Context) bool {
	clients := a.echoes.takeClients()
	if clients == nil && !a.awaits(time.Duration(a.echoes.newest.Load())) {
		return false
	}
	if hub := a.hub(); clients == nil && hub != a.store.cfg.Name {
		a.delegate(ctx, hub)
	} else {
		a.ask(ctx, clients)
	}
	return true
}

func (a *asker) hub() string {
	cfg := &a.store.cfg
	if len(cfg.Log.Members()) < hubFrom || now() < a.aloneUntil {
		return cfg.Name
	}
	return a.spans.Load().Hub(cfg.Name, now())
}

func (a *asker) delegate(ctx context.Context, hub string) {
	asked := a.store.sendHeartbeat(errand{delegates: true}, hub)
	if !awaitAnswer(ctx, &a.echoes.came, asked, func() bool { return !a.awaits(asked) }) {
		a.aloneUntil = now() + lease.Silence // By then a hub that is gone is out of contact.
	}
}

// ask turns to the likeliest peers, or after a failure to all.
func (a *asker) ask(ctx context.Context, clients []string) {
	peers := a.spans.Load().Awaited(now(), now())
	if a.unanswered {
		peers = a.store.cfg.Log.Placement().Names()
	}
	rest := time.Duration(len(peers)-freeAsks) * restPerAsk
	if clients != nil { // One round does for many servers.
		rest /= 2
	}
	asked := a.store.sendHeartbeat(errand{asks: true, relays: clients}, peers...)
	var witnesses []string
	a.unanswered = !awaitAnswer(ctx, &a.changed, asked, func() bool {
		witnesses = a.spans.Load().Witnesses(peers, asked)
		return witnesses != nil
	})
	if clients != nil && witnesses != nil {
		a.store.sendHeartbeat(errand{relays: witnesses}, clients...)
	}
	pause.For(ctx, asked+rest-now())
}

// awaitAnswer reports whether a question is answered within askAgain. It looks whenever there is news.
func awaitAnswer(ctx context.Context, news *pause.Signal, asked time.Duration, answered func() bool) bool {
	for came := news.Next(); !answered(); came = news.Next() {
		if left := asked + askAgain - now(); left <= 0 || !pause.Until(ctx, came, left) {
			return false
		}
	}
	return true
}

// raiseTo sets v to a value, unless it is higher.
func raiseTo(v *atomic.Int64, to int64) {
	for had := v.Load(); had < to && !v.CompareAndSwap(had, to); had = v.Load() {
	}
}
