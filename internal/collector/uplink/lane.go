package uplink

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/sched/share"
	"vouch/internal/wire/batch"
)

const (
	// spacing is the least time between two requests that are not full. An idle lane sends at
	// once, and a busy one lets each request, and so each fsync of the log, carry many batches.
	spacing = 10 * time.Millisecond
	// spacingPerOrder is added for each caller of the last request, up to busySpacing. That is for the usual pushes, whose senders have
	// nothing more to send for seconds. The log's cost follows the number of records, so this spares the servers a twentieth of their work.
	spacingPerOrder, busySpacing = 3 * time.Millisecond, 42 * time.Millisecond
	// backlogSpacing is for senders that wait with more. A server's group commit gathers their requests, so they need not wait here too.
	backlogSpacing = 4 * time.Millisecond
	// eagerBeat is for senders whose next push waits for this one's ack. A push has batches for every server, and takes as long as the last
	// of them. So all routes send at the same moments, and it waits once. So do all gateways whose clocks are right, and they then share records.
	// A backlog's is half of that. See journal/decisions/ingest/quick-acks.md.
	eagerBeat = 12 * time.Millisecond
	// spacingPerRequest is added for each request in flight. A slow cluster then gets fewer and
	// larger requests at an even pace. Bursts would leave silences, which look like a paused server.
	spacingPerRequest = 2 * time.Millisecond
	// orderBytes is where a caller's batches are divided. One batch alone may exceed it.
	orderBytes = 1 << 20
	// orderOverhead stands for the caller, who waits with an order.
	orderOverhead = 4 << 10
)

type limits struct {
	inFlight     int           // requests that await verdicts; beyond it, requests grow instead
	requestBytes int           // at which a request is full; one order alone may exceed it
	queueBytes   int           // beyond it, the last in line are turned away
	wait         time.Duration // in the queue, after which an order is turned away
	hedgeDelay   time.Duration // see request
	spacing      time.Duration // the most between two requests, besides spacingPerRequest
	beat         time.Duration // in its place, after an eager request
	prompt       bool          // a request of several orders asks for prompt verdicts, and some may be batch.Held
}

var (
	// The usual lane turns nobody away: its callers bound it.
	usualLimits = limits{inFlight: 64, requestBytes: orderBytes, queueBytes: math.MaxInt, wait: giveUpAfter, hedgeDelay: silentAfter, spacing: busySpacing, beat: eagerBeat, prompt: true}
	// What was held, and backlogs, wait in a lane of their own, where they keep nobody waiting who would not wait anyway.
	heldLimits = limits{inFlight: 16, requestBytes: orderBytes, queueBytes: math.MaxInt, wait: giveUpAfter, hedgeDelay: silentAfter, spacing: backlogSpacing, beat: eagerBeat / 2}
	// A server may keep over-quota batches waiting for two seconds, and a second request would only add to the load.
	// The queue holds a push of each of 900 queues of Prometheus servers that are catching up.
	overQuotaLimits = limits{inFlight: 16, requestBytes: 256 << 10, queueBytes: 16 << 20, wait: 2 * time.Second, hedgeDelay: 3 * time.Second, spacing: backlogSpacing, beat: eagerBeat / 2}
)

// An order is batches of one caller that go in one request.
type order struct {
	encoded [][]byte
	bytes   int
	eager   bool // see AsQueued
	first   int  // the place of its first batch in its parcel

	lane    *lane
	rank    share.Rank
	tooLong *time.Timer // turns it away if it is still in line

	done     chan struct{} // closed once the rest is set
	verdicts []batch.Verdict
	err      error
}

// newOrder takes as many of the first batches as an order holds.
func newOrder(ctx context.Context, encoded [][]byte) *order {
	n := 1
	size := len(encoded[0])
	for ; n < len(encoded) && size+len(encoded[n]) <= orderBytes; n++ {
		size += len(encoded[n])
	}
	return &order{encoded: encoded[:n], bytes: size, eager: paceOf(ctx) != leisurely, done: make(chan struct{})}
}

func (o *order) finish(verdicts []batch.Verdict, err error) {
	o.verdicts = verdicts
	o.err = err
	close(o.done)
}

// isFinalBy reports whether an order is answered before ctx ends, with nothing to ask for again.
func (o *order) isFinalBy(ctx context.Context) bool {
	select {
	case <-o.done:
		return !slices.ContainsFunc(o.verdicts, func(v batch.Verdict) bool { return v.Outcome == batch.Held })
	case <-ctx.Done():
		return false
	}
}

// await returns the verdicts on an order that has been pushed. Its lane has no use for its batches afterwards.
func (o *order) await(ctx context.Context, stopped <-chan struct{}) ([]batch.Verdict, error) {
	defer o.tooLong.Stop()
	select {
	case <-o.done:
		return o.verdicts, o.err
	case <-stopped:
		o.lane.withdraw(o)
		return nil, errStopped
	case <-ctx.Done():
		o.lane.withdraw(o)
		return nil, ctx.Err()
	}
}

// A lane packs orders into requests, the lightest producers' first.
type lane struct {
	limits
	wake chan struct{} // the queue is no longer empty, or would fill a request

	mu    sync.Mutex // guards queue
	queue share.Queue[*order]
}

func newLane(l limits) *lane { return &lane{limits: l, wake: make(chan struct{}, 1)} }

func (l *lane) push(o *order, rank share.Rank) {
	o.lane, o.rank = l, rank
	o.tooLong = time.AfterFunc(l.wait, func() {
		if l.withdraw(o) {
			o.finish(nil, errNoRoom)
		}
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue.Push(o, rank.Rounded(), o.bytes+orderOverhead)
	l.queue.Shed(l.queueBytes, func(last *order) { last.finish(nil, errNoRoom) })
	if l.queue.Len() == 1 || l.full() {
		pause.Nudge(l.wake)
	}
}

func (l *lane) full() bool { return l.queue.Bytes()-l.queue.Len()*orderOverhead > l.requestBytes }

// withdraw reports false if the order has left the queue already.
func (l *lane) withdraw(o *order) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.queue.Len()
	l.queue.Remove(func(other *order) bool { return other == o })
	return l.queue.Len() < before
}

type deliverFunc func(ctx context.Context, p *parcel, hedgeDelay time.Duration, promptly bool) error

func (l *lane) run(ctx context.Context, deliver deliverFunc) {
	var wg sync.WaitGroup
	defer wg.Wait()
	slots := make(chan struct{}, l.inFlight)
	for earliest := time.Now(); ; {
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		p := l.await(ctx, earliest)
		if p == nil {
			return
		}
		earliest = l.nextAfter(p, len(slots)-1)
		wg.Go(func() {
			for len(p.orders) > 0 {
				p.finish(deliver(ctx, p, l.hedgeDelay, l.prompt && len(p.orders) > 1))
			}
			<-slots
		})
	}
}

// nextAfter returns when the request that follows p may leave, given how many others are in flight.
func (l *lane) nextAfter(p *parcel, inFlight int) time.Time {
	now := time.Now()
	if p.eager {
		least := now.Add(l.beat/4 + time.Duration(inFlight)*spacingPerRequest)
		return least.Add(least.Truncate(l.beat).Add(l.beat).Sub(least)) // Only the phase comes from the wall clock.
	}
	gap := min(spacing+time.Duration(len(p.orders)-1)*spacingPerOrder, l.spacing)
	return now.Add(gap + time.Duration(inFlight)*spacingPerRequest)
}

// await waits for a request that is full, or for any once earliest has passed. It is nil if ctx ends.
func (l *lane) await(ctx context.Context, earliest time.Time) *parcel {
	var due <-chan time.Time
	if wait := time.Until(earliest); wait > 0 { // See pause.Until.
		due = time.After(wait)
	}
	for {
		if p := l.pack(!time.Now().Before(earliest)); p != nil {
			return p
		}
		select {
		case <-l.wake:
		case <-due:
		case <-ctx.Done():
			return nil
		}
	}
}

func (l *lane) pack(due bool) *parcel {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queue.Len() == 0 || !due && !l.full() {
		return nil
	}
	size := min(l.queue.Bytes()-l.queue.Len()*orderOverhead, l.requestBytes)
	p := &parcel{body: make([]byte, 0, size+size/32+binary.MaxVarintLen32)} // with room for the batches' lengths
	for l.queue.Len() > 0 && (p.batches == 0 || len(p.body)+l.queue.First().bytes <= l.requestBytes) {
		p.add(l.queue.Pop())
	}
	return p
}
