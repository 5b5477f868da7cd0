package uplink

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
)

// manyProducers is how many a collector must have for a second route to be worth its connections.
const manyProducers = 64

const returnEvery = 10 * time.Second

// awaitedInTurn is for how long one slow route may keep a caller from what its others have to send again, or to report.
const awaitedInTurn = 50 * time.Millisecond

// A route carries batches to the owners of one shard, and so for every shard that has the same owners. A server
// passes on the batches of other shards, but the request then waits for the slowest server of the whole cluster.
type route struct {
	*Uplink
	servers *servers

	usual, overQuota, held *lane
	hedges                 hedgeBudget

	turnover  atomic.Int64  // of the cluster, when it listed its servers
	outdated  chan struct{} // it has grown since
	returned  atomic.Int64  // since started, when returnSoon last had that done
	failing   atomic.Bool   // the last exchange found no server that answered
	answers   atomic.Uint64 // how many exchanges have found one
	allowance atomic.Int64  // how long verdicts have lately taken
	receipt   atomic.Value  // a string
}

func (u *Uplink) newRoute(s *servers) *route {
	return &route{Uplink: u, servers: s, outdated: make(chan struct{}, 1),
		usual: newLane(usualLimits), overQuota: newLane(overQuotaLimits), held: newLane(heldLimits)}
}

func (r *route) run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, l := range []*lane{r.usual, r.overQuota, r.held} {
		wg.Go(func() { l.run(ctx, r.deliver) })
	}
	r.discover(ctx)
}

// returnSoon has a route that has failed over ask its own server again within seconds. Any other must pass its records on
// to their leader. A fleet of collectors could not afford that, and waits for its next refresh.
func (r *route) returnSoon() {
	now, last := int64(time.Since(r.started)), r.returned.Load()
	if now > last+int64(returnEvery) && r.servers.hasFailedOver() && r.returned.CompareAndSwap(last, now) {
		pause.Nudge(r.outdated)
	}
}

// routeFor opens a route if none leads to a producer's shard. The caller holds the lock.
func (u *Uplink) routeFor(producer string) *route {
	if i := slices.IndexFunc(u.routes, func(r *route) bool { return r.servers.holdAlso(producer) }); i >= 0 {
		return u.routes[i]
	}
	r := u.newRoute(u.servers.forProducer(producer))
	select {
	case u.opened <- r:
		u.routes = append(u.routes, r)
		return r
	default:
		return u.first
	}
}

// A leg is those of a caller's batches that take one route.
type leg struct {
	route  *route
	places []int // among all of them; nil if it has them all

	encoded [][]byte
	first   *order
}

// divide looks for each shard's route once, so that a producer's batches stay together.
func (u *Uplink) divide(encoded [][]byte) (legs []leg) {
	u.servers.serve(string(batch.ProducerIn(encoded[0]))) // The server will say if anything is wrong with it.
	shards, sameOwners := u.servers.shards()
	u.mu.Lock()
	defer u.mu.Unlock()
	if sameOwners || u.meter.Producers() < manyProducers || u.ProducerLabel() == "" {
		return []leg{{route: u.first}}
	}
	legOf := slices.Repeat([]int{-1}, shards)
	for place, one := range encoded {
		producer := batch.ProducerIn(one)
		shard := batch.ShardOf(string(producer), shards)
		if legOf[shard] < 0 {
			r := u.routeFor(string(producer))
			legOf[shard] = slices.IndexFunc(legs, func(l leg) bool { return l.route == r })
			if legOf[shard] < 0 {
				legOf[shard] = len(legs)
				legs = append(legs, leg{route: r, places: make([]int, 0, 2*len(encoded)/shards)})
			}
		}
		l := &legs[legOf[shard]]
		l.places = append(l.places, place)
	}
	return legs
}

// Send returns a verdict for each batch, which may be batch.Unknown or batch.Busy. The cluster gets each producer's
// batches in order. After an error, any of them may or may not have been saved. It keeps nothing of encoded.
func (u *Uplink) Send(ctx context.Context, encoded [][]byte) ([]batch.Verdict, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	legs := u.divide(encoded)
	if len(legs) == 1 {
		r := legs[0].route
		return r.complete(ctx, r.begin(ctx, encoded), encoded)
	}
	for i := range legs {
		l := &legs[i]
		l.encoded = pick(encoded, l.places)
		l.first = l.route.begin(ctx, l.encoded)
	}
	// A goroutine for each would cost more than all the rest. Only a leg that is slow, or takes further requests, gets one.
	verdicts := make([]batch.Verdict, len(encoded))
	failures := make([]error, len(legs))
	var sending sync.WaitGroup
	inTurn, cancel := context.WithTimeout(ctx, awaitedInTurn)
	defer cancel()
	for n, l := range legs {
		if len(l.first.encoded) == len(l.encoded) && l.first.isFinalBy(inTurn) {
			failures[n] = l.complete(ctx, verdicts)
		} else {
			sending.Go(func() { failures[n] = l.complete(ctx, verdicts) })
		}
	}
	sending.Wait()
	if !slices.Contains(failures, nil) {
		return nil, failures[0]
	}
	return verdicts, nil
}

// complete fills in the leg's verdicts, even if it fails, so that the caller need not send the other legs again.
func (l leg) complete(ctx context.Context, verdicts []batch.Verdict) error {
	got, err := l.route.complete(ctx, l.first, l.encoded)
	for i, place := range l.places {
		switch {
		case err == nil:
			verdicts[place] = got[i]
		case errors.Is(err, errNoRoom): // Not so a server that takes nothing: answers of other shards wait for those who are told Busy.
			verdicts[place].Outcome = batch.Busy
		default:
			verdicts[place].Outcome = batch.Unknown
		}
	}
	return err
}

func pick(encoded [][]byte, places []int) [][]byte {
	picked := make([][]byte, len(places))
	for i, place := range places {
		picked[i] = encoded[place]
	}
	return picked
}
