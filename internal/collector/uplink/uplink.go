// Package uplink is a collector's connection to the cluster. It packs the batches of concurrent
// callers into few requests, and finds a server that answers them.
//
// Batches beyond their producers' usual shares travel in requests of their own, so that the rest
// never wait for them. A batch may reach the cluster more than once, which its shard makes harmless.
package uplink

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/share"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

// crowdedFor is how long after a refusal the cluster is taken to be short of room.
const crowdedFor = 3 * time.Second

// ErrOverloaded means that the cluster asked for less traffic.
var ErrOverloaded = errors.New("the cluster is overloaded; send again later")

var errNoRoom = fmt.Errorf("too much is waiting to be sent: %w", ErrOverloaded)

var errStopped = errors.New("the collector is shutting down; send to another")

// An Uplink sends batches for as long as Run runs. It is safe for concurrent use.
type Uplink struct {
	holdUps holdup.Set
	served  holdup.Set
	heldUp  chan struct{}
	// allHeard is when a server last said that it hears every gateway, and oneSilent when one last did not.
	allHeard, oneSilent atomic.Pointer[time.Time]

	client     *http.Client
	lingering  chan struct{} // has a token for each request that does; see fetch
	logger     *slog.Logger
	servers    *servers
	label      *label
	allegiance *allegiance
	clock      *clock.Clock
	misdated   chan struct{} // the clock may have been found wrong

	retention          atomic.Int64
	history            atomic.Value // a string
	loadedReceipt      atomic.Value // likewise
	clusterFormat      atomic.Int64 // 0 until a server has told it
	authFailure        atomic.Pointer[authFailure]
	counters           counters
	producersPerServer atomic.Int64
	pressedUntil       atomic.Int64 // since started

	first   *route      // it has servers
	opened  chan *route // for Run to start
	stopped chan struct{}
	started time.Time
	crowd   share.Crowd // of the hosts that push with tokens of their own

	mu           sync.Mutex // guards the rest
	routes       []*route
	meter        share.Meter
	keys         []share.Key   // for charge
	crowdedUntil time.Duration // batches have lately had to be sent again
}

// New returns an uplink to the cluster that the given servers belong to. The client may be nil;
// if not, it should have no timeout and keep several idle connections per host.
func New(seeds []string, client *http.Client, logger *slog.Logger) (*Uplink, error) {
	if len(seeds) == 0 {
		return nil, errors.New("no server is given; name at least one, such as http://localhost:9090")
	}
	for _, seed := range seeds {
		if u, err := url.Parse(seed); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("server %q is not a URL such as http://localhost:9090", seed)
		}
	}
	if client == nil {
		transport := http.DefaultTransport.(*http.Transport).Clone()
		transport.MaxIdleConnsPerHost = usualLimits.inFlight + overQuotaLimits.inFlight
		client = &http.Client{Transport: transport}
	}
	u := &Uplink{
		heldUp: make(chan struct{}, 1), served: holdup.Set{KeptFor: holdup.ServedFor},
		client: client, lingering: make(chan struct{}, mostLingering), logger: logger, clock: clock.NewCollector(clock.Machine().ThroughSuspensions(clock.ReadUptime)), misdated: make(chan struct{}, 1),
		servers: newServers(seeds), allegiance: newAllegiance(seeds), label: &label{known: make(chan struct{})},
		opened: make(chan *route, 1), stopped: make(chan struct{}), started: time.Now(),
	}
	u.first = u.newRoute(u.servers)
	u.routes = []*route{u.first}
	return u, nil
}

// pressedFor is how long a server's word on that holds. A server can take 8 s to give the next.
const pressedFor = 12 * time.Second

// IsPressed reports whether late samples have lately had to wait for some server's cores.
func (u *Uplink) IsPressed() bool {
	return time.Since(u.started) < time.Duration(u.pressedUntil.Load())
}

// A pace says how much a caller loses by waiting for its verdicts.
type pace int

const (
	leisurely pace = iota // It has nothing more to send for seconds.
	queued
	behind
)

type paceKey struct{}

func paceOf(ctx context.Context) pace {
	p, _ := ctx.Value(paceKey{}).(pace)
	return p
}

// AsQueued marks a Send whose caller will soon have more, and sends nothing meanwhile, like a queue of a Prometheus.
// It is eager: neither the uplink nor the server holds it back for long to save requests and records.
func AsQueued(ctx context.Context) context.Context { return context.WithValue(ctx, paceKey{}, queued) }

// AsBacklog is AsQueued for a caller that has more at once. It stays out of the usual lane, since its verdicts wait for all servers.
func AsBacklog(ctx context.Context) context.Context { return context.WithValue(ctx, paceKey{}, behind) }

// begin lines up as many of the first batches as an order holds.
func (r *route) begin(ctx context.Context, encoded [][]byte) *order {
	o := newOrder(ctx, encoded)
	rank := r.charge(o.encoded)
	lane := r.usual
	if rank.OverQuota {
		lane = r.overQuota
	} else if paceOf(ctx) == behind {
		lane = r.held
	}
	lane.push(o, rank)
	return o
}

// complete returns the verdicts on all the batches, of which begin has made o.
func (r *route) complete(ctx context.Context, o *order, encoded [][]byte) ([]batch.Verdict, error) {
	var verdicts []batch.Verdict
	for ; ; o = r.begin(ctx, encoded) {
		got, err := o.await(ctx, r.stopped)
		if err == nil {
			got, err = r.awaitHeld(ctx, o.encoded, got, o.rank)
		}
		if errors.Is(err, errNoRoom) {
			g := access.GrantOf(ctx) // A few hosts may not keep answers waiting.
			r.turnedAway(encoded, g.Has(access.Write) || r.crowd.Refuse(g.Producer, time.Since(r.started)))
		} else if err != nil && r.serversAreTooOld() { // They still take its word that the hosts are waiting.
			r.turnedAway(encoded, false)
		}
		r.counters.count(len(o.encoded), got, err)
		r.refund(o.encoded, got, err)
		r.hearVerdicts(o.encoded, got)
		if err != nil {
			return nil, err
		}
		if verdicts == nil {
			verdicts = slices.Clip(got) // Mostly there is no more.
		} else {
			verdicts = append(verdicts, got...)
		}
		if encoded = encoded[len(got):]; len(encoded) == 0 {
			return verdicts, nil
		}
	}
}

// awaitHeld replaces the verdicts that are batch.Held. A server that has applied such a batch only waits until it may say so.
func (r *route) awaitHeld(ctx context.Context, encoded [][]byte, verdicts []batch.Verdict, rank share.Rank) ([]batch.Verdict, error) {
	var places []int
	for i := range verdicts {
		if verdicts[i].Outcome == batch.Held {
			places = append(places, i)
		}
	}
	if places == nil {
		return verdicts, nil
	}
	again := newOrder(ctx, pick(encoded, places))
	r.held.push(again, rank)
	final, err := again.await(ctx, r.stopped)
	if err != nil {
		return nil, err
	}
	for i, place := range places {
		verdicts[place] = final[i]
	}
	return verdicts, nil
}

// charge ranks batches that are answered together as the last of them.
func (u *Uplink) charge(encoded [][]byte) (last share.Rank) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Since(u.started)
	u.keys = u.keys[:0]
	for _, e := range encoded {
		u.keys = append(u.keys, share.KeyOf(string(batch.ProducerIn(e))))
	}
	u.meter.Warm(u.keys)
	for _, e := range encoded {
		if rank := u.meter.Charge(string(batch.ProducerIn(e)), len(e), now, now < u.crowdedUntil); rank.Compare(last) > 0 {
			last = rank
		}
	}
	return last
}

// refund takes back the charge for batches that will be sent again.
func (u *Uplink) refund(encoded [][]byte, verdicts []batch.Verdict, err error) {
	for i, e := range encoded {
		if err != nil || verdicts[i].Outcome == batch.Busy || verdicts[i].Outcome == batch.Unknown {
			u.mu.Lock()
			u.meter.Refund(string(batch.ProducerIn(e)), len(e))
			u.crowdedUntil = time.Since(u.started) + crowdedFor
			u.mu.Unlock()
		}
	}
}

func batchesPath(promptly, eagerly bool) string {
	const path = "/internal/v1/batches"
	switch {
	case promptly && eagerly:
		return path + "?promptly&eagerly"
	case promptly:
		return path + "?promptly"
	case eagerly:
		return path + "?eagerly"
	}
	return path
}

// Run sends what is queued, and keeps up with the cluster's servers, until ctx ends.
func (u *Uplink) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer u.client.CloseIdleConnections()
	defer wg.Wait()
	defer close(u.stopped)
	wg.Go(func() { u.first.run(ctx) })
	wg.Go(func() { u.reportHoldUps(ctx) })
	for {
		select {
		case r := <-u.opened:
			wg.Go(func() { r.run(ctx) })
		case <-ctx.Done():
			return
		}
	}
}

// deliver succeeds if some server has given verdicts, though they may be batch.Unknown.
func (r *route) deliver(ctx context.Context, p *parcel, hedgeDelay time.Duration, promptly bool) error {
	if _, err := r.allegiance.get(); err != nil {
		pause.Nudge(r.outdated)
		return err
	}
	began := time.Now()
	allowance := time.Duration(r.allowance.Load())
	order := r.servers.holdersFirst()
	if r.failing.Load() {
		order = r.servers.fromPreferred()
	}
	repliesBefore := p.replies
	err := r.exchangeEach(ctx, order, request{batchesPath(promptly, p.eager), hedgeDelay, silentAfter + allowance}, p.nextRequest)
	if p.replies > repliesBefore {
		r.allowance.Store(int64(min(maxAllowance, max(time.Since(began), allowance*3/4))))
		if p.eager {
			r.returnSoon()
		}
		return nil
	}
	if !errors.Is(err, ErrOverloaded) && r.allegiance.inDoubt() {
		pause.Nudge(r.outdated)
	}
	return err
}

// Plan returns the encoded part of the plan that can match the producer.
func (u *Uplink) Plan(ctx context.Context, producer string) (encoded []byte, err error) {
	u.servers.serve(producer) // Any other server than its shard's would take a connection, only to pass the question on.
	path := "/internal/v1/plan?producer=" + url.QueryEscape(producer)
	err = u.first.exchange(ctx, u.servers.fromPreferred(), request{path: path, hedgeDelay: stuckAfter}, func(reply []byte) error {
		encoded = reply
		return nil
	})
	return encoded, err
}

// ReportErrors tells one server why targets are failing. It is tried once, and says nothing of the server's health.
func (u *Uplink) ReportErrors(ctx context.Context, failing []apiv1.Target) error {
	body, err := json.Marshal(failing)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stuckAfter)
	defer cancel()
	_, err = u.first.call(ctx, u.servers.fromPreferred()[0], apiv1.ScrapeErrorsPath, body)
	return err
}
