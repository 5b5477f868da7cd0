package mirror

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"vouch/internal/sched/turns"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// A view that no plan has is held by each shard's writer alone, so its reads are not hedged, and have requests of their own. A refresh
// first asks promptly, and mostly finds its step there. Only a patient question has anything built, so no refresh waits for a build.

const (
	// buildWait is how long a writer may take to reply.
	buildWait = 30 * time.Second
	// overdueAfter is when a reader in a crowd gives up.
	overdueAfter = 2 * time.Second
	// linger lets the panels of a dashboard share a request.
	linger = time.Millisecond
	// A writer is passed over if it lags by slowBy, and by slowTimes as much as another replica does.
	slowBy, slowTimes = 500 * time.Millisecond, 3
	// moveAfter is how often a first load looks whether a writer that it waits for has come to that.
	moveAfter = 2 * time.Second
)

// Holders reads held views. It is safe for concurrent use.
type Holders struct {
	// Writers names the servers that may be a shard's writer, the likeliest first.
	Writers func(shard int) []string
	// Exchange has a server, which may be this one, call ReplyOnceBuilt.
	Exchange func(ctx context.Context, server string, request []byte) ([]byte, error)

	peers sync.Map // by name
}

// A holder has the calls to one server.
type holder struct{ prompt, patient peer }

func (h *Holders) holder(name string) *holder {
	one, ok := h.peers.Load(name)
	if !ok {
		one, _ = h.peers.LoadOrStore(name, &holder{
			prompt:  peer{name: name, exchange: h.Exchange, wait: readWait, linger: linger, steps: line{most: mostReads}},
			patient: peer{name: name, exchange: h.Exchange, wait: buildWait, linger: linger, steps: line{most: mostMends}, graphs: line{most: 3 * mostMends}},
		})
	}
	return one.(*holder)
}

// A heldRead is one set of requests on its way to the writers.
type heldRead struct {
	*Holders
	ctx      context.Context
	requests []slabs.ReadRequest
	isGraph  bool          // its calls go with those for large graphs
	failed   []string      // the servers that have given no answer
	slow     []shard.Place // are to be asked patiently, once all the others have answered
	waiting  []*call       // no two have the same place
	moves    int           // how many more of those it may give up
	done     chan *call
}

// Read adds the shards, each at its position, to the response of each request. Once a step has been put off, it may leave some out.
func (h *Holders) Read(ctx context.Context, places []shard.Place, requests []slabs.ReadRequest, responses []slabs.ReadResponse) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := heldRead{Holders: h, ctx: ctx, requests: requests, moves: len(places), done: make(chan *call, 2*len(places))}
	r.isGraph = slices.ContainsFunc(requests, func(r slabs.ReadRequest) bool { return takesLong(r) && !r.Hold.HasFewHosts })
	needsBuild := slices.ContainsFunc(requests, func(r slabs.ReadRequest) bool { return takesLong(r) && !r.Hold.IsRefresh })
	err := r.ask(places, needsBuild)
	var review <-chan time.Time
	if needsBuild {
		review = time.Tick(moveAfter)
	}
	for err == nil && len(r.waiting) > 0 {
		select {
		case c := <-r.done:
			err = r.settle(c, responses)
		case <-review:
			err = r.leaveLaggards()
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if isPutOff(responses) {
			break
		} else if err == nil && len(r.waiting) == 0 {
			err, r.slow = r.ask(r.slow, true), nil
		}
	}
	return err
}

// isPutOff reports whether the reader is going to ask again for fewer steps, so that whatever else is built or mended for it is in vain.
func isPutOff(responses []slabs.ReadResponse) bool {
	for i := range responses {
		if responses[i].Deferred != batch.Forever {
			return true
		}
	}
	return false
}

func takesLong(r slabs.ReadRequest) bool { return r.IsGraph() || r.Hold.IsNew }

func (r *heldRead) settle(c *call, responses []slabs.ReadResponse) error {
	i := slices.Index(r.waiting, c)
	if i < 0 { // Its places have been asked for elsewhere.
		return nil
	}
	r.waiting = slices.Delete(r.waiting, i, i+1)
	switch {
	case len(c.answer) == 0:
		r.failed = append(r.failed, c.peer.name)
		return r.ask(c.places, true)
	case bytes.Equal(c.answer, askPatiently):
		r.slow = append(r.slow, c.places...)
		return nil
	}
	return addHeldAnswer(c, responses)
}

// leaveLaggards asks anew for what it would now send elsewhere. The first dashboards of a rush, which have the most viewers, go to
// every writer before any is seen to lag.
func (r *heldRead) leaveLaggards() error {
	var places []shard.Place
	r.waiting = slices.DeleteFunc(r.waiting, func(c *call) bool {
		hasQuicker := func(place shard.Place) bool {
			names := r.replicasOf(place)
			return len(names) > 1 && names[0] == c.peer.name && r.quickest(names) != names[0]
		}
		if r.moves == 0 || !slices.ContainsFunc(c.places, hasQuicker) {
			return false
		}
		r.moves--
		places = append(places, c.places...)
		return true
	})
	return r.ask(places, true)
}

// replicasOf names those that are left to ask, the writer first.
func (r *heldRead) replicasOf(place shard.Place) []string {
	return slices.DeleteFunc(slices.Clone(r.Writers(place.Shard)), func(name string) bool { return slices.Contains(r.failed, name) })
}

// ask sends a call to each server that is to answer for some of the places.
func (r *heldRead) ask(places []shard.Place, patiently bool) error {
	type route struct {
		name     string
		diverted bool
	}
	routes := map[route][]shard.Place{}
	for _, place := range places {
		names := r.replicasOf(place)
		if len(names) == 0 {
			return refusal.New(refusal.Unavailable, "no server that holds shard %d answers; retry shortly", place.Shard)
		}
		to := route{name: names[0]}
		if patiently {
			to.name = r.quickest(names)
			to.diverted = to.name != names[0]
		}
		routes[to] = append(routes[to], place)
	}
	for to, places := range routes {
		c := &call{ctx: r.ctx, peer: &r.holder(to.name).patient, places: places, graph: r.isGraph && patiently, done: r.done}
		c.question = encodeQuestion(places, r.asAsked(patiently, to.diverted))
		if !patiently {
			c.peer, c.question = &r.holder(to.name).prompt, append(c.question, promptly)
		}
		r.waiting = append(r.waiting, c)
		c.peer.send(c)
	}
	return nil
}

// quickest returns the writer, which is the first, unless that is far slower than another replica. A query waits for its slowest shard,
// so one slow machine would hold up every first load. If all are slow, spreading the builds would only part those that share their reads.
func (r *heldRead) quickest(names []string) string {
	best := names[0]
	least := (r.holder(best).patient.lag(r.isGraph) - slowBy) / slowTimes
	for i := 1; i < len(names) && least > 0; i++ {
		if lag := r.holder(names[i]).patient.lag(r.isGraph); lag < least {
			best, least = names[i], lag
		}
	}
	return best
}

// asAsked returns the requests of one call. A replica that stands in follows no view, since each that does reads every host at every step.
func (r *heldRead) asAsked(patiently, diverted bool) []slabs.ReadRequest {
	asked := slices.Clone(r.requests)
	for i := range asked {
		hold := *asked[i].Hold
		hold.Follow = hold.Follow && !diverted
		if patiently { // If one shard put a step off, the others would have built or merged theirs in vain.
			asked[i].MayDefer = batch.Forever
		} else {
			hold.Definition = nil
		}
		asked[i].Hold = &hold
	}
	return asked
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
	began := time.Now()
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
		if slices.ContainsFunc(q.requests, slabs.ReadRequest.IsGraph) && refused[i] == nil && !q.prompt {
			task.Yield()
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		q.overdue = i > 0 && time.Since(began) > overdueAfter
		answer := []byte(busy)
		if refused[i] == nil {
			answer = h.respond(ctx, q)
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
		for j := 0; j < len(q.requests) && !q.prompt && q.requests[j].Hold != nil; j++ {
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
