package contact

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/store/uptime"
)

const (
	// A question is given up after a few times as long as answers have lately taken, within these. Servers that are only
	// busy would otherwise each leave the hub and ask all the others, which is the most work that they could add.
	shortestWait, longestWait = 50 * time.Millisecond, 2 * lease.HeartbeatEvery
	// A round that asks more than freeAsks peers has restPerAsk to itself for each of the others. So three servers
	// never rest, and one of many asks about a thousand times a second at most, however many servers and queries there are.
	freeAsks   = 2
	RestPerAsk = time.Millisecond
	mostRest   = 16 * time.Millisecond // A query may wait for two rounds.
	// HubFrom is the number of servers from which they share their rounds, at the price of a second round trip. See lease/relay.go.
	HubFrom = 6
)

// echoes has all waiting queries share rounds of questions to a majority. See lease.Spans.
type echoes struct {
	newest atomic.Int64  // when the last query began that has had to wait
	wanted chan struct{} // that has moved, or a client has come
	came   pause.Signal  // a round is complete

	mu      sync.Mutex // guards the next
	clients []string   // the peers that wait for the next round
}

func (e *echoes) noteWaiting(began time.Duration) {
	for had := e.newest.Load(); had < int64(began) && !e.newest.CompareAndSwap(had, int64(began)); {
		had = e.newest.Load()
	}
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

// AwaitEcho returns once enough peers have echoed for a query that began at a time, or are not going to, or ctx has ended.
func (c *Contacts) AwaitEcho(ctx context.Context, began time.Duration) {
	if !c.needsEchoes() {
		return
	}
	e := &c.echoes
	for came := e.came.Next(); ctx.Err() == nil && c.awaits(began); came = e.came.Next() {
		e.noteWaiting(began)
		pause.Nudge(e.wanted)
		pause.Until(ctx, came, lease.HeartbeatEvery)
	}
}

func (c *Contacts) awaits(began time.Duration) bool {
	return c.spans.Load().Awaited(began, uptime.Now()) != nil
}

// askForEchoes has one round under way at a time, so that the peers' work does not grow with the number of queries.
func (c *Contacts) askForEchoes(ctx context.Context) {
	a := asker{Contacts: c}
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
	*Contacts
	unanswered bool          // too few echoed in its last round
	aloneUntil time.Duration // a hub has failed it
	took       time.Duration // the longest that answers have lately
}

// round reports false if nobody waits for one.
func (a *asker) round(ctx context.Context) bool {
	clients := a.echoes.takeClients()
	if clients == nil && !a.awaits(time.Duration(a.echoes.newest.Load())) {
		return false
	}
	if hub := a.hub(); clients == nil && hub != a.cfg.Name {
		a.delegate(ctx, hub)
	} else {
		a.ask(ctx, clients)
	}
	return true
}

func (a *asker) hub() string {
	cfg := &a.cfg
	if len(cfg.Log.Members()) < HubFrom || uptime.Now() < a.aloneUntil {
		return cfg.Name
	}
	return a.spans.Load().Hub(cfg.Name, uptime.Now())
}

func (a *asker) delegate(ctx context.Context, hub string) {
	asked := a.sendHeartbeat(errand{delegates: true}, hub)
	if !a.awaitAnswer(ctx, &a.echoes.came, asked, func() bool { return !a.awaits(asked) }) {
		a.aloneUntil = uptime.Now() + lease.Silence // By then a hub that is gone is out of contact.
	}
}

// ask turns to the likeliest peers, or after a failure to all.
func (a *asker) ask(ctx context.Context, clients []string) {
	peers := a.spans.Load().Awaited(uptime.Now(), uptime.Now())
	if a.unanswered {
		peers = a.cfg.Log.Placement().Names()
	}
	rest := min(time.Duration(len(peers)-freeAsks)*RestPerAsk, mostRest)
	asked := a.sendHeartbeat(errand{asks: true, clients: clients}, peers...)
	var witnesses []string
	a.unanswered = !a.awaitAnswer(ctx, &a.changed, asked, func() bool {
		witnesses = a.spans.Load().Witnesses(peers, asked)
		return witnesses != nil
	})
	if a.unanswered && len(peers) > freeAsks {
		a.took = max(a.took, uptime.Now()-asked)
	}
	if clients != nil && witnesses != nil {
		a.sendHeartbeat(errand{witnesses: witnesses}, clients...)
	}
	pause.For(ctx, asked+rest-uptime.Now())
}

// awaitAnswer reports whether a question is answered in time. It looks whenever there is news.
func (a *asker) awaitAnswer(ctx context.Context, news *pause.Signal, asked time.Duration, answered func() bool) bool {
	until := asked + min(max(shortestWait, 3*a.took), longestWait)
	for came := news.Next(); !answered(); came = news.Next() {
		if left := until - uptime.Now(); left <= 0 || !pause.Until(ctx, came, left) {
			return false
		}
	}
	a.took = max(uptime.Now()-asked, a.took*7/8)
	return true
}
