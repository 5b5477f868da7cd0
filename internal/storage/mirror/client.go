package mirror

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/sched/meter"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/format"
	"vouch/internal/wire/refusal"
)

const (
	// hedgeDelay is how long an owner may say nothing to anyone before another is asked as well.
	hedgeDelay = 30 * time.Millisecond
	readWait   = 3 * time.Second
	mostReads  = 3 // in each line
)

// A Client reads summaries from the servers that hold them. It is safe for concurrent use.
type Client struct {
	// Owners names the servers to ask for a shard, best first. Shards that share their first are asked for together.
	Owners func(shard int) []string
	// Exchange has a server's Responder reply to a request.
	Exchange func(ctx context.Context, server string, request []byte) ([]byte, error)
	InUse    *format.InUse // may be nil

	peers   sync.Map // by name
	menders sync.Map // by mender
}

func (c *Client) peer(name string) *peer {
	p, ok := c.peers.Load(name)
	if !ok {
		each := line{most: mostReads}
		p, _ = c.peers.LoadOrStore(name, &peer{name: name, exchange: c.Exchange, wait: readWait, steps: each, graphs: each, unhurried: each})
	}
	return p.(*peer)
}

// A read is one set of asks on its way to the owners.
type read struct {
	*Client
	ctx      context.Context
	requests []slabs.ReadRequest
	open     []shard.Place // no answer covers them yet
	waiting  []*call
	refused  []*peer // gave no answer
	lagging  []*peer // lacked a view or some steps, which another owner may have
	done     chan *call
	patient  bool // an owner has said that it has to mend
}

// Read adds the shards, each at its position, to the read response of each ask. It turns to other owners
// when one fails, falls silent or lags behind the plan, and takes whichever answer comes first.
func (c *Client) Read(ctx context.Context, places []shard.Place, requests []slabs.ReadRequest, responses []slabs.ReadResponse) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := read{Client: c, ctx: ctx, requests: requests, open: slices.Clone(places), done: make(chan *call, 4*len(places))}
	r.dispatch(false)
	began := time.Now()
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	for len(r.open) > 0 {
		select {
		case call := <-r.done:
			if r.settle(call) {
				if err := call.addTo(responses); err != nil {
					return err
				}
			}
			r.dispatch(false)
		case <-timer.C:
			waited := time.Since(began)
			if waited > readWait {
				return refusal.New(refusal.Unavailable, "no server that holds shard %d answers; retry shortly", r.open[0].Shard)
			}
			r.dispatch(true)
			timer.Reset(max(hedgeDelay, waited/2))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for _, call := range r.waiting {
		if call.peer.silent() {
			call.peer.markUnhealthy()
		}
	}
	return nil
}

// These answers are shorter than any other. They stand for slabs.ErrBusy and slabs.ErrTooDear.
const busy, tooDear = "b", "d"

// addTo charges the reader for its answer, which it holds from now on, however long the other owners take.
func (c *call) addTo(responses []slabs.ReadResponse) error {
	switch string(c.answer[:min(2, len(c.answer))]) {
	case busy:
		return refusal.New(refusal.Overloaded, "%v on %s; retry shortly, or narrow the query", slabs.ErrBusy, c.peer.name)
	case tooDear:
		responses[0].Add(givenUp(slabs.ErrTooDear))
		return nil
	}
	bytes := int64(len(c.answer))
	for i := range c.responses {
		bytes += c.responses[i].Loaded
		responses[i].Add(&c.responses[i])
	}
	if err := meter.Charge(c.ctx, meter.Cost{Bytes: bytes}); err != nil || c.responses != nil {
		return err
	}
	if err := addAnswer(c.answer, responses); err != nil {
		return refusal.New(refusal.Unavailable, "the summaries from %s cannot be read: %v; retry, or use source=exact", c.peer.name, err)
	}
	return nil
}

// settle reports whether a call's answer is to be taken. It cannot be in part, being merged.
func (r *read) settle(c *call) bool {
	r.waiting = slices.DeleteFunc(r.waiting, func(o *call) bool { return o == c })
	if len(c.answer) == 0 {
		c.peer.markUnhealthy()
		r.refused = append(r.refused, c.peer)
		return false
	}
	if bytes.Equal(c.answer, askPatiently) {
		r.patient = true
		return false
	}
	if !r.useful(c) {
		return false
	}
	if !slices.Contains(r.lagging, c.peer) && lags(c.answer, len(r.requests)) {
		r.lagging = append(r.lagging, c.peer)
		if slices.ContainsFunc(c.places, r.hasUntriedOwner) {
			return false
		}
	}
	r.open = slices.DeleteFunc(r.open, func(p shard.Place) bool { return slices.Contains(c.places, p) })
	return true
}

func (r *read) hasUntriedOwner(place shard.Place) bool {
	return slices.ContainsFunc(r.Owners(place.Shard), func(name string) bool {
		p := r.peer(name)
		return !slices.Contains(r.lagging, p) && !slices.Contains(r.refused, p)
	})
}

func (r *read) useful(c *call) bool {
	return !slices.ContainsFunc(c.places, func(p shard.Place) bool { return !slices.Contains(r.open, p) })
}

// dispatch asks for the open shards that no call is bringing. A retry also gives up on silent
// owners, and goes back to those that have refused.
func (r *read) dispatch(retry bool) {
	first := len(r.waiting)
	for _, place := range r.open {
		if slices.ContainsFunc(r.waiting[:first], func(c *call) bool {
			return slices.Contains(c.places, place) && r.useful(c) && !(retry && c.peer.silent())
		}) {
			continue
		}
		p := r.choose(place, r.waiting[:first], retry)
		if i := slices.IndexFunc(r.waiting[first:], func(c *call) bool { return c.peer == p }); i >= 0 {
			r.waiting[first+i].places = append(r.waiting[first+i].places, place)
		} else if p != nil && len(r.waiting) < cap(r.done) {
			r.waiting = append(r.waiting, &call{ctx: r.ctx, peer: p, places: []shard.Place{place}, done: r.done})
		}
	}
	for _, c := range r.waiting[first:] {
		c.question = r.appendManner(encodeQuestion(c.places, r.requests))
		c.graph = slices.ContainsFunc(r.requests, slabs.ReadRequest.IsGraph)
		c.unhurried = !r.patient && len(r.requests) > 0 && r.requests[0].Unhurried
		r.lineTo(c).send(c)
	}
}

// choose returns the best owner that is not being waited for. It may be nil.
func (r *read) choose(place shard.Place, waiting []*call, retry bool) (best *peer) {
	bestRank := 0
	for _, name := range r.Owners(place.Shard) {
		p := r.peer(name)
		rank := 0
		if slices.ContainsFunc(waiting, func(c *call) bool { return c.peer == p && slices.Contains(c.places, place) && r.useful(c) }) {
			continue
		}
		if slices.Contains(r.refused, p) {
			rank += 4
			if !retry {
				continue
			}
		}
		if slices.Contains(r.lagging, p) { // If nobody else can answer, it is asked again, and then believed.
			rank += 2
		}
		if p.unhealthy() {
			rank++
		}
		if best == nil || rank < bestRank {
			best = p
			bestRank = rank
		}
	}
	return best
}
