package mirror

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/refusal"
)

// A view that no plan has is held by one replica of each shard, mostly its writer, which builds what a read lacks before it answers.
// So such reads are not hedged, and have requests of their own. Their questions and answers are those of any read.

const (
	// buildWait is how long a writer may take to reply.
	buildWait = 30 * time.Second
	// linger lets the panels of a dashboard share a request.
	linger = time.Millisecond
	// A view goes to another replica if its own lags by so much more. For a refresh, that means building it a second time.
	graphLag, stepLag = 500 * time.Millisecond, 2 * time.Second
	// divertedFor is how long that is remembered after its last read.
	divertedFor = 3 * time.Minute
)

// Holders reads held views. It is safe for concurrent use.
type Holders struct {
	// Writers names the servers that may be a shard's writer, the likeliest first.
	Writers func(shard int) []string
	// Exchange has a server, which may be this one, call ReplyOnceBuilt.
	Exchange func(ctx context.Context, server string, request []byte) ([]byte, error)

	peers sync.Map // by name

	mu       sync.Mutex // guards the rest
	diverted map[heldAt]diversion
	sweptAt  time.Time
}

// heldAt is one shard of the views that are read together with one.
type heldAt struct {
	view  plan.ID
	shard int
}

// A diversion names the replica that holds some views in the writer's place.
type diversion struct {
	to     string
	readAt time.Time
}

func (h *Holders) peer(name string) *peer {
	p, ok := h.peers.Load(name)
	if !ok {
		p, _ = h.peers.LoadOrStore(name, &peer{name: name, exchange: h.Exchange, wait: buildWait, linger: linger, steps: line{most: 8}, graphs: line{most: 96}})
	}
	return p.(*peer)
}

// order returns the replicas to ask, best first. A query waits for its slowest shard, so one slow machine would hold up every first load.
func (h *Holders) order(at heldAt, isGraph bool) []string {
	names := slices.Clone(h.Writers(at.shard))
	if len(names) < 2 {
		return names
	}
	writer, now := names[0], time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	if now.Sub(h.sweptAt) > divertedFor {
		maps.DeleteFunc(h.diverted, func(_ heldAt, d diversion) bool { return now.Sub(d.readAt) > divertedFor })
		h.sweptAt = now
	}
	best, margin := max(0, slices.Index(names, h.diverted[at].to)), stepLag
	if isGraph {
		margin = graphLag
	}
	least := h.peer(names[best]).lag(isGraph) - margin
	for i := 0; i < len(names) && least > 0; i++ {
		if lag := h.peer(names[i]).lag(isGraph); lag < least {
			best, least = i, lag
		}
	}
	chosen := names[best]
	if chosen == writer {
		delete(h.diverted, at)
		return names
	} else if h.diverted == nil {
		h.diverted = map[heldAt]diversion{}
	}
	h.diverted[at] = diversion{chosen, now}
	return slices.Insert(slices.Delete(names, best, best+1), 0, chosen)
}

// Read adds the shards, each at its position, to the response of each request. It asks a second replica only if the first fails.
func (h *Holders) Read(ctx context.Context, places []shard.Place, requests []slabs.ReadRequest, responses []slabs.ReadResponse) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	untried, isGraph := map[int][]string{}, slices.ContainsFunc(requests, takesLong)
	for _, p := range places {
		untried[p.Shard] = h.order(heldAt{requests[0].View, p.Shard}, isGraph)
	}
	done, waiting := make(chan *call, len(places)), 0
	for len(places)+waiting > 0 {
		calls, err := h.callsFor(places, untried)
		if err != nil {
			return err
		}
		for _, c := range calls {
			c.ctx, c.done, c.question = ctx, done, encodeQuestion(c.places, requests)
			c.graph = isGraph
			c.peer.send(c)
		}
		waiting += len(calls) - 1
		select {
		case c := <-done:
			places = nil
			if len(c.answer) == 0 {
				places = c.places
			} else if err := addHeldAnswer(c, responses); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func takesLong(r slabs.ReadRequest) bool { return r.IsGraph() || r.Hold.IsNew }

// callsFor gives each place to the next of its writers.
func (h *Holders) callsFor(places []shard.Place, untried map[int][]string) (calls []*call, _ error) {
	for _, place := range places {
		names := untried[place.Shard]
		if len(names) == 0 {
			return nil, refusal.New(refusal.Unavailable, "no server that holds shard %d answers; retry shortly", place.Shard)
		}
		untried[place.Shard] = names[1:]
		i := slices.IndexFunc(calls, func(c *call) bool { return c.peer.name == names[0] })
		if i < 0 {
			i, calls = len(calls), append(calls, &call{peer: h.peer(names[0])})
		}
		calls[i].places = append(calls[i].places, place)
	}
	return calls, nil
}

// These answers are shorter than any other. They stand for slabs.ErrBusy and slabs.ErrTooDear.
const busy, tooDear = "b", "d"

func addHeldAnswer(c *call, responses []slabs.ReadResponse) error {
	switch string(c.answer[:min(2, len(c.answer))]) {
	case busy:
		return refusal.New(refusal.Overloaded, "%v on %s; retry shortly, or narrow the query", slabs.ErrBusy, c.peer.name)
	case tooDear:
		responses[0].Add(&slabs.ReadResponse{Dropped: true, OverBudget: slabs.ErrTooDear.Error(), Delay: slabs.Distant})
		return nil
	}
	return c.addTo(responses)
}

// ReplyOnceBuilt is Reply for held views. All its builds begin together. The merging of graphs takes turns, as the context says.
func (h *Responder) ReplyOnceBuilt(ctx context.Context, dst, request []byte) ([]byte, error) {
	questions, err := h.decodeRequest(request)
	if err != nil {
		return nil, err
	}
	var building []<-chan struct{}
	refused := make([]error, len(questions))
	for i, q := range questions {
		building, refused[i] = q.build(building)
	}
	for _, done := range building {
		select {
		case <-done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	defer h.response.Reset()
	task := turns.TaskOf(ctx)
	defer task.Stop()
	for i, q := range questions {
		if slices.ContainsFunc(q.requests, slabs.ReadRequest.IsGraph) && refused[i] == nil {
			task.Yield()
		}
		answer := []byte(busy)
		if refused[i] == nil {
			answer = h.respond(q)
		} else if errors.Is(refused[i], slabs.ErrTooDear) {
			answer = []byte(tooDear)
		}
		dst = append(binary.AppendUvarint(dst, uint64(len(answer))), answer...)
	}
	return dst, nil
}

// build appends the channels of the builds that the question has to wait for.
func (q *question) build(building []<-chan struct{}) ([]<-chan struct{}, error) {
	before := len(building)
	for i, s := range q.shards {
		for j := 0; j < len(q.requests) && q.requests[j].Hold != nil; j++ {
			done, err := s.Summaries().Build(&q.requests[j], q.places[i].Position)
			if err != nil {
				return building[:before], err
			} else if done != nil {
				building = append(building, done)
			}
		}
	}
	return building, nil
}
