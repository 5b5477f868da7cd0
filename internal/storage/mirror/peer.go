package mirror

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/codec"
)

const (
	maxCalls = 64 // in a request
	// gatherFor is how long unhurried calls wait for each other. A request costs as much as twenty calls.
	gatherFor = 5 * time.Millisecond
	// unhealthyFor is how long an owner that has failed is the last to be asked.
	unhealthyFor = 2 * time.Second
	// abandonAfter is how long a patient request outlasts its last reader. Ending it closes a connection, and most end by themselves.
	abandonAfter = time.Second
)

// A line has the calls to one server for a few steps, those for whole graphs, or those that are unhurried. A request's calls are answered
// together, so a refresh that went with a graph would take as long.
type line struct {
	// most requests are under way at once. The calls that come meanwhile go together in the next, so the busier a
	// server is, the less each costs.
	most, requests int
	queue          []*call
	sent           []time.Time   // the requests that await a reply, in order
	usual          time.Duration // that the last few have taken
	endedAt        time.Time
	gathering      bool // one of the requests is about to be sent
}

// A call is one question to one owner.
type call struct {
	ctx       context.Context
	leave     func() // ends that, if the call is for held views
	peer      *peer
	places    []shard.Place
	question  []byte
	graph     bool // it is for more than a few steps
	unhurried bool
	answer    []byte               // empty if there is none
	responses []slabs.ReadResponse // in its place, if the owner is this server
	done      chan<- *call
}

// A peer has the calls to one server.
type peer struct {
	name      string
	exchange  func(ctx context.Context, server string, request []byte) ([]byte, error)
	here      func(context.Context, *call) // in place of that, if the server is this one
	isPatient bool                         // its requests may take long, and end with their readers
	wait      time.Duration                // for a reply
	linger    time.Duration                // for other calls to go with the first

	mu             sync.Mutex // guards the rest
	steps, graphs  line
	unhurried      line
	owing          time.Time // since when it has had a request and given no reply
	unhealthyUntil time.Time
}

// silent tells a frozen peer from one that is only busy, which asking others would make worse.
func (p *peer) silent() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.isIdle() && time.Since(p.owing) >= hedgeDelay
}

// isIdle needs the lock.
func (p *peer) isIdle() bool { return p.steps.requests+p.graphs.requests+p.unhurried.requests == 0 }

func (p *peer) markUnhealthy() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unhealthyUntil = time.Now().Add(unhealthyFor)
}

func (p *peer) unhealthy() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Now().Before(p.unhealthyUntil)
}

func (p *peer) lineFor(graph bool) *line {
	if graph {
		return &p.graphs
	}
	return &p.steps
}

// lag is how long the oldest request in a line has been under way, or those that have just ended were.
func (p *peer) lag(graph bool) (lag time.Duration) {
	const lately = 3 * time.Second
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.lineFor(graph)
	if time.Since(l.endedAt) < lately {
		lag = l.usual
	}
	if len(l.sent) > 0 {
		lag = max(lag, time.Since(l.sent[0]))
	}
	return lag
}

func (p *peer) send(c *call) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.lineFor(c.graph)
	if c.unhurried && !c.graph {
		l = &p.unhurried
	}
	if p.here != nil { // Sharing a request would save it nothing.
		sent := time.Now()
		l.sent = append(l.sent, sent)
		go func() { p.noteReply(l, sent, p.request([]*call{c})) }()
		return
	}
	l.queue = append(l.queue, c)
	if p.isIdle() {
		p.owing = time.Now()
	}
	if l.requests < l.most && !l.gathering {
		l.requests++
		l.gathering = l == &p.unhurried
		go p.drain(l) // It ends with the queue, at most one wait after the last call.
	}
}

func (p *peer) drain(l *line) {
	time.Sleep(p.linger)
	if l == &p.unhurried {
		time.Sleep(gatherFor)
	}
	for calls, sent := p.take(l, true); len(calls) > 0; calls, sent = p.take(l, false) {
		p.noteReply(l, sent, p.request(calls))
	}
}

func (p *peer) noteReply(l *line, sent time.Time, heard bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if heard {
		p.owing = time.Now()
	}
	l.usual, l.endedAt = (3*l.usual+time.Since(sent))/4, time.Now()
	i := slices.Index(l.sent, sent)
	l.sent = slices.Delete(l.sent, i, i+1)
}

// take returns the next calls that are still wanted, or gives up the caller's turn.
func (p *peer) take(l *line, first bool) (_ []*call, sent time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.queue = slices.DeleteFunc(l.queue, func(c *call) bool { return c.ctx.Err() != nil })
	n := min(len(l.queue), maxCalls)
	if first {
		l.gathering = false
	} else if l.gathering && n < maxCalls { // They are about to go with others.
		n = 0
	}
	calls := l.queue[:n:n]
	l.queue = l.queue[n:]
	if n == 0 {
		l.requests--
		return nil, sent
	}
	sent = time.Now()
	l.sent = append(l.sent, sent)
	return calls, sent
}

func (p *peer) request(calls []*call) (heard bool) {
	ctx, cancel := context.WithTimeout(context.Background(), p.wait)
	defer cancel()
	var readers atomic.Int64
	readers.Store(int64(len(calls)))
	for i := 0; i < len(calls) && p.isPatient; i++ {
		defer context.AfterFunc(calls[i].ctx, func() {
			if readers.Add(-1) == 0 {
				time.AfterFunc(abandonAfter, cancel)
			}
		})()
	}
	if p.here != nil {
		p.here(ctx, calls[0])
		calls[0].done <- calls[0]
		return true
	}
	request := []byte{readFormat}
	for _, c := range calls {
		request = append(binary.AppendUvarint(request, uint64(len(c.question))), c.question...)
	}
	reply, err := p.exchange(ctx, p.name, request)
	d := codec.NewDecoder(reply)
	for _, c := range calls {
		if err == nil {
			c.answer = d.Bytes()
		}
		c.done <- c // It has room for all of its read's calls.
	}
	return err == nil
}
