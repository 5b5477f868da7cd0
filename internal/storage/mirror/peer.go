package mirror

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"vouch/internal/storage/shard"
	"vouch/internal/wire/codec"
)

const (
	// maxRequests to one peer are under way at once. The calls that come meanwhile go together in
	// the next, so the busier a server is, the less each costs.
	maxRequests = 3
	maxCalls    = 64 // in a request
	// unhealthyFor is how long an owner that has failed is the last to be asked.
	unhealthyFor = 2 * time.Second
)

// A call is one question to one owner.
type call struct {
	ctx      context.Context
	peer     *peer
	places   []shard.Place
	question []byte
	answer   []byte // empty if there is none
	done     chan<- *call
}

// A peer is the queue of calls to one server.
type peer struct {
	name     string
	exchange func(ctx context.Context, server string, request []byte) ([]byte, error)

	mu             sync.Mutex // guards the rest
	queue          []*call
	requests       int
	owing          time.Time // since when it has had a request and given no reply
	unhealthyUntil time.Time
}

// silent tells a frozen peer from one that is only busy, which asking others would make worse.
func (p *peer) silent() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.requests > 0 && time.Since(p.owing) >= hedgeDelay
}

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

func (p *peer) send(c *call) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.queue = append(p.queue, c)
	if p.requests == 0 {
		p.owing = time.Now()
	}
	if p.requests < maxRequests {
		p.requests++
		go p.drain() // It ends with the queue, at most readWait after the last call.
	}
}

func (p *peer) drain() {
	for calls := p.take(false); len(calls) > 0; {
		calls = p.take(p.request(calls))
	}
}

// take returns the next calls that are still wanted, or gives up the caller's turn.
func (p *peer) take(heard bool) []*call {
	p.mu.Lock()
	defer p.mu.Unlock()
	if heard {
		p.owing = time.Now()
	}
	p.queue = slices.DeleteFunc(p.queue, func(c *call) bool { return c.ctx.Err() != nil })
	n := min(len(p.queue), maxCalls)
	calls := p.queue[:n:n]
	p.queue = p.queue[n:]
	if n == 0 {
		p.requests--
	}
	return calls
}

func (p *peer) request(calls []*call) (heard bool) {
	request := []byte{readFormat}
	for _, c := range calls {
		request = append(binary.AppendUvarint(request, uint64(len(c.question))), c.question...)
	}
	ctx, cancel := context.WithTimeout(context.Background(), readWait)
	defer cancel()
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
