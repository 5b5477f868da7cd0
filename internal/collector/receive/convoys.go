package receive

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"vouch/internal/collector/uplink"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
)

// A Prometheus deals each scrape out over all its queues. A shard gathers punctual pieces after acknowledging them, but must store
// a late one first, which costs it nearly as much as the whole scrape would. Servers that have cores enough for the usual traffic may
// then have too few for the same traffic late, and it stays late. A shard does gather the late pieces that come in one record, though.
//
// So while late samples wait for cores, the late pushes of one sender go together. A queue that is ahead waits for the others, which brings them
// into step. But a sender gains only as fast as its hindmost queue, so that one waits just for a moment. No sender waits for
// another. See journal/bugs/open/a-backlog-sustains-itself.md.

const (
	// convoyAfter is the age of its newest sample from which a push is late.
	convoyAfter = 3 * time.Second
	// A convoy that has so many bytes leaves at once, whatever is under way.
	fullConvoy = 768 << 10
	// longestConvoy is for how long one that is under way keeps the next waiting. It outlasts a server's wait for
	// verdicts, or convoys would break up just when the servers are slowest.
	longestConvoy = 9 * time.Second
	// That moment is this part of the time that verdicts take, and at least shortestGather.
	gatherShare, shortestGather = 8, 10 * time.Millisecond
)

// A PressureTracker is a Cluster that can tell when its servers are short of cores.
type PressureTracker interface {
	// IsPressed reports whether late samples have lately had to wait for them.
	IsPressed() bool
}

// convoys is safe for concurrent use.
type convoys struct {
	cluster Cluster

	mu      sync.Mutex             // guards the rest, and every lateSender
	senders map[uint64]*lateSender // by their producers
	count   int                    // of all that there have been
}

// A lateSender is known by its producers, since many senders can have one address.
type lateSender struct {
	number   int
	waiting  []*passenger
	underWay *convoy       // the latest, until it has its verdicts
	expected int           // pushes that the next will have if every queue has more to send
	until    time.Time     // when it leaves in any case
	took     time.Duration // the last that had its verdicts
}

type passenger struct {
	encoded    [][]byte
	span       batch.Span
	bytes      int
	passedOver bool

	woken  chan struct{} // it has a convoy, or another time to wait until
	convoy *convoy
	first  int // the place of its batches there
}

type convoy struct {
	passengers int
	hindmost   int64 // the time that all its queues have reached with it
	left       time.Time
	encoded    [][]byte

	done     chan struct{} // closed once the rest is set
	verdicts []batch.Verdict
	err      error
}

// send is Cluster.Send for some of a push's batches.
func (c *convoys) send(ctx context.Context, out *outgoing, encoded [][]byte) ([]batch.Verdict, error) {
	if !c.takes(out) {
		return c.cluster.Send(ctx, encoded)
	}
	from := c.senderOf(out)
	p := &passenger{encoded: encoded, span: batch.Span{From: out.oldest, To: out.newest}, bytes: out.bytes, woken: make(chan struct{}, 1)}
	if leads := c.await(from, p); leads {
		c.lead(context.WithoutCancel(ctx), from, p.convoy) // The others have not hung up.
	}
	<-p.convoy.done // Until then, it has this push's memory.
	if p.convoy.err != nil {
		return nil, p.convoy.err
	}
	return p.convoy.verdicts[p.first:][:len(encoded)], nil
}

// takes is false for a push that goes by itself.
func (c *convoys) takes(out *outgoing) bool {
	tracker, ok := c.cluster.(PressureTracker)
	return ok && tracker.IsPressed() && c.cluster.Clock().Now().Sub(time.UnixMilli(out.newest)) > convoyAfter && out.hasSeveralHosts()
}

func (c *convoys) senderOf(out *outgoing) (from *lateSender) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.senders == nil || len(c.senders) >= maxRemembered {
		c.senders = map[uint64]*lateSender{}
	}
	for _, b := range out.batches {
		if known := c.senders[maphash.String(seed, b.producer)]; known != nil && (from == nil || known.number < from.number) {
			from = known
		}
	}
	if from == nil {
		c.count++
		from = &lateSender{number: c.count}
	}
	for _, b := range out.batches {
		c.senders[maphash.String(seed, b.producer)] = from
	}
	return from
}

// await returns when a push has a convoy, and reports whether it is the one to send that.
func (c *convoys) await(from *lateSender, p *passenger) (leads bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	from.admit(p)
	for p.convoy == nil {
		if from.isReady() {
			from.depart()
			continue
		}
		wait := time.Until(from.until)
		c.mu.Unlock()
		pause.Until(context.Background(), p.woken, wait)
		c.mu.Lock()
	}
	return p.first == 0
}

// admit has the next convoy leave soon, if the sender would lose ground by a push's waiting for the one that is under way.
func (s *lateSender) admit(p *passenger) {
	s.waiting = append(s.waiting, p)
	if s.underWay == nil {
		return
	}
	took := max(s.took, time.Since(s.underWay.left))
	isAhead := p.span.From+(p.span.To-p.span.From)/2 > s.underWay.hindmost
	needsCheaperRequests := 2*took.Milliseconds() > p.span.To-p.span.From // Nothing else would let it gain a second in each.
	if soon := gatheredBy(took); !isAhead && !needsCheaperRequests && soon.Before(s.until) {
		s.until = soon
	}
}

func gatheredBy(took time.Duration) time.Time {
	return time.Now().Add(max(shortestGather, took/gatherShare))
}

func (s *lateSender) isReady() bool {
	bytes := 0
	for _, p := range s.waiting {
		bytes += p.bytes
	}
	return s.underWay == nil && len(s.waiting) >= s.expected || bytes >= fullConvoy || !time.Now().Before(s.until)
}

// depart makes a convoy. Queues that are so far ahead that they share no scrape with the last are passed over, but never twice in a row.
func (s *lateSender) depart() {
	slices.SortStableFunc(s.waiting, func(a, b *passenger) int { return cmp.Compare(a.span.To, b.span.To) })
	hindmost := s.waiting[0].span.To
	next := &convoy{hindmost: hindmost, left: time.Now(), done: make(chan struct{})}
	s.waiting = slices.DeleteFunc(s.waiting, func(p *passenger) bool {
		if p.span.From > hindmost && !p.passedOver {
			p.passedOver = true
			return false
		}
		p.convoy, p.first = next, len(next.encoded)
		next.encoded = append(next.encoded, p.encoded...)
		next.passengers++
		pause.Nudge(p.woken)
		return true
	})
	s.underWay = next
	s.until = time.Now().Add(longestConvoy)
}

// lead sends a convoy. The next then waits a little for the same queues.
func (c *convoys) lead(ctx context.Context, from *lateSender, this *convoy) {
	defer close(this.done)
	this.verdicts, this.err = c.cluster.Send(uplink.AsBacklog(ctx), this.encoded)
	c.mu.Lock()
	defer c.mu.Unlock()
	from.took = min(time.Since(this.left), longestConvoy)
	if from.underWay != this {
		return
	}
	from.underWay = nil
	from.expected = this.passengers + len(from.waiting)
	from.until = gatheredBy(from.took)
	for _, p := range from.waiting {
		pause.Nudge(p.woken)
	}
}
