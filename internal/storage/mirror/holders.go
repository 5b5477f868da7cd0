package mirror

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// A view that no plan has is held by each shard's writer alone, so its reads are not hedged, and have requests of their own. A refresh
// first asks promptly, and mostly finds its step there. Only a patient question has anything built, so no refresh waits for a build.

const (
	// linger lets the panels of a dashboard share a request.
	linger = time.Millisecond
	// A writer is passed over if it lags by slowBy, and by slowTimes as much as another replica does.
	slowBy, slowTimes = 500 * time.Millisecond, 3
	// moveAfter is how often a reader looks whether a writer that it waits for has come to that, or cannot be reached.
	moveAfter = 2 * time.Second
)

// Holders reads held views. It is safe for concurrent use.
type Holders struct {
	// Writers names the servers that may be a shard's writer, the likeliest first.
	Writers func(shard int) []string
	// Exchange has another server call ReplyOnceBuilt.
	Exchange func(ctx context.Context, server string, request []byte) ([]byte, error)
	// Self names this server, whose replicas are asked directly. Open is like a Responder's, for one question.
	Self string
	Open func(context.Context) func(shard.Place) *shard.Shard

	peers sync.Map // by name
}

// A holder has the calls to one server.
type holder struct {
	prompt, patient peer
	isProbed        atomic.Bool // now, or a moment ago
	isUnreachable   atomic.Bool // the last probe had no reply
}

// probe asks no question, which a server answers at once however many builds it has. So a slow writer does not pass for a dead one.
func (h *holder) probe() {
	if h.prompt.here != nil || h.isProbed.Swap(true) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), readWait)
		defer cancel()
		_, err := h.prompt.exchange(ctx, h.prompt.name, []byte{readFormat})
		h.isUnreachable.Store(err != nil)
		time.AfterFunc(moveAfter/2, func() { h.isProbed.Store(false) })
	}()
}

func (h *Holders) holder(name string) *holder {
	one, ok := h.peers.Load(name)
	if !ok {
		var here func(context.Context, *call)
		if name == h.Self {
			here = func(ctx context.Context, c *call) { (&Responder{Open: h.Open(ctx)}).answerHere(ctx, c) }
		}
		one, _ = h.peers.LoadOrStore(name, &holder{
			prompt:  peer{name: name, exchange: h.Exchange, here: here, wait: readWait, linger: linger, steps: line{most: mostReads}},
			patient: peer{name: name, exchange: h.Exchange, here: here, wait: slabs.LongestBuild, isPatient: true, linger: linger, steps: line{most: mostMends}, graphs: line{most: 3 * mostMends}},
		})
	}
	return one.(*holder)
}

// A heldRead is one set of requests on its way to the writers.
type heldRead struct {
	*Holders
	ctx        context.Context
	requests   []slabs.ReadRequest
	isGraph    bool          // its calls go with those for large graphs
	needsBuild bool          // most likely
	failed     []string      // the servers that have given no answer
	slow       []shard.Place // are to be asked patiently, once all the others have answered
	waiting    []*call       // no two have the same place
	moves      int           // how many more of those it may give up
	done       chan *call
}

// Read adds the shards, each at its position, to the response of each request. Once a step has been put off, it may leave some out.
func (h *Holders) Read(ctx context.Context, places []shard.Place, requests []slabs.ReadRequest, responses []slabs.ReadResponse) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := heldRead{Holders: h, ctx: ctx, requests: requests, moves: len(places), done: make(chan *call, 2*len(places))}
	r.isGraph = slices.ContainsFunc(requests, func(r slabs.ReadRequest) bool { return takesLong(r) && !r.Hold.HasFewHosts })
	r.needsBuild = slices.ContainsFunc(requests, func(r slabs.ReadRequest) bool { return takesLong(r) && !r.Hold.IsRefresh })
	err := r.ask(places, r.needsBuild)
	review := time.Tick(moveAfter)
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
	case c.responses != nil:
	case len(c.answer) == 0:
		r.holder(c.peer.name).probe()
		r.failed = append(r.failed, c.peer.name)
		return r.ask(c.places, true)
	case bytes.Equal(c.answer, askPatiently):
		r.slow = append(r.slow, c.places...)
		return nil
	}
	return c.addTo(responses)
}

// leaveLaggards asks anew for what it would now send elsewhere. The first dashboards of a rush, which have the most viewers, go to
// every writer before any is seen to lag.
func (r *heldRead) leaveLaggards() error {
	var places []shard.Place
	r.waiting = slices.DeleteFunc(r.waiting, func(c *call) bool {
		asked := r.holder(c.peer.name)
		asked.probe()
		hasQuicker := func(place shard.Place) bool {
			names := r.replicasOf(place)
			if len(names) > 0 && names[0] != c.peer.name {
				return asked.isUnreachable.Load()
			}
			return r.needsBuild && len(names) > 1 && r.quickest(names) != names[0]
		}
		if r.moves == 0 || !slices.ContainsFunc(c.places, hasQuicker) {
			return false
		}
		r.moves--
		c.leave()
		places = append(places, c.places...)
		return true
	})
	return r.ask(places, true)
}

// writersOf names the shard's writer first, or the replica that takes its place for as long as it cannot be reached.
func (h *Holders) writersOf(place shard.Place) []string {
	var reachable, others []string
	for _, name := range h.Writers(place.Shard) {
		if one := h.holder(name); one.isUnreachable.Load() {
			one.probe()
			others = append(others, name)
		} else {
			reachable = append(reachable, name)
		}
	}
	return append(reachable, others...)
}

// replicasOf names those of them that are left to ask.
func (r *heldRead) replicasOf(place shard.Place) []string {
	return r.withoutFailed(r.writersOf(place))
}

func (r *heldRead) withoutFailed(names []string) []string {
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(r.failed, name) })
}

// ask sends a call to each server that is to answer for some of the places.
func (r *heldRead) ask(places []shard.Place, patiently bool) error {
	type route struct {
		name     string
		diverted bool
	}
	routes := map[route][]shard.Place{}
	for _, place := range places {
		names := r.writersOf(place)
		writer := cmp.Or(names...)
		if names = r.withoutFailed(names); len(names) == 0 {
			return refusal.New(refusal.Unavailable, "no server that holds shard %d answers; retry shortly", place.Shard)
		}
		to := route{name: names[0]}
		if patiently {
			to.name = r.quickest(names)
		}
		to.diverted = to.name != writer
		routes[to] = append(routes[to], place)
	}
	for to, places := range routes {
		c := &call{peer: &r.holder(to.name).patient, places: places, graph: r.isGraph && patiently, done: r.done}
		c.ctx, c.leave = context.WithCancel(r.ctx)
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
		other := r.holder(names[i])
		if lag := other.patient.lag(r.isGraph); lag < least && !other.isUnreachable.Load() {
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
