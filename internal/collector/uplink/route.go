package uplink

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"vouch/internal/wire/batch"
)

// manyProducers is how many a collector must have for a second route to be worth its connections.
const manyProducers = 64

// A route carries batches to the owners of one shard, and so for every shard that has the same owners. A server
// passes on the batches of other shards, but the request then waits for the slowest server of the whole cluster.
type route struct {
	*Uplink
	servers *servers

	usual, overQuota, held *lane

	turnover  atomic.Int64  // of the cluster, when it listed its servers
	outdated  chan struct{} // it has grown since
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

// routeFor opens a route if none leads to the batch's shard.
func (u *Uplink) routeFor(encoded []byte) *route {
	producer, _ := batch.ProducerOf(encoded) // The server will say what is wrong with it.
	u.servers.serve(producer)
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.meter.Producers() < manyProducers || u.ProducerLabel() == "" {
		return u.first
	}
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

// Send returns a verdict for each batch, which may be batch.Unknown or batch.Busy. The cluster gets each producer's
// batches in order. After an error, any of them may or may not have been saved. It keeps nothing of encoded.
func (u *Uplink) Send(ctx context.Context, encoded [][]byte) ([]batch.Verdict, error) {
	if len(encoded) == 1 {
		return u.routeFor(encoded[0]).send(ctx, encoded)
	}
	chosen, places := map[string]*route{}, map[*route][]int{}
	for i, one := range encoded {
		producer, _ := batch.ProducerOf(one)
		if chosen[producer] == nil {
			chosen[producer] = u.routeFor(one)
		}
		places[chosen[producer]] = append(places[chosen[producer]], i)
	}
	verdicts, failures := make([]batch.Verdict, len(encoded)), make(chan error, len(places))
	var wg sync.WaitGroup
	for r, places := range places {
		wg.Go(func() {
			own := make([][]byte, len(places))
			for i, place := range places {
				own[i] = encoded[place]
			}
			got, err := r.send(ctx, own)
			for i, v := range got {
				verdicts[places[i]] = v
			}
			if err != nil {
				failures <- err
			}
		})
	}
	wg.Wait()
	if len(failures) > 0 {
		return nil, <-failures
	}
	return verdicts, nil
}
