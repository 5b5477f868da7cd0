package receive

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"time"

	"vouch/internal/sched/share"
)

const (
	// maxDecoders bounds the pushes that are held inflated.
	maxDecoders = 4
	// maxUndecodedBytes holds a push from each of 1,200 queues, as when another gateway has died. That is about a second's work for one decoder.
	maxUndecodedBytes = 64 << 20
	// bytesPerSecond is how much smaller a waiting push counts for each second that it has waited.
	bytesPerSecond = 1 << 20
)

// decoders lends out the memory in which pushes are decoded. A push's producers are not known before, so the smallest goes first.
// But a small one can be slow to decode, so one that waits gains on those that come after it.
type decoders struct {
	room translationRoom

	mu      sync.Mutex // guards the rest
	free    []*push    // the last one used is the first to be used again, while it is in the processor's cache
	waiting share.Queue[chan *push]

	waitingSince time.Time // when the queue was last empty
}

// newDecoders leaves a core, if there are two, to read pushes and acknowledge them.
func newDecoders() *decoders {
	d := &decoders{}
	for range min(maxDecoders, max(1, runtime.GOMAXPROCS(0)-1)) {
		d.free = append(d.free, newPush())
	}
	return d
}

// acquire waits for a decoder, which the caller must release.
func (d *decoders) acquire(ctx context.Context, bytes int) (*push, error) {
	p, turn := d.join(bytes)
	if p != nil {
		return p, nil
	}
	defer context.AfterFunc(ctx, func() { d.leave(turn) })()
	p = <-turn
	if p == nil {
		return nil, cmp.Or(ctx.Err(), errBusy)
	}
	return p, nil
}

// join returns a free decoder, or else a channel that will bring one or be closed.
func (d *decoders) join(bytes int) (p *push, turn chan *push) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if last := len(d.free) - 1; last >= 0 {
		p = d.free[last]
		d.free = d.free[:last]
		return p, nil
	}
	if d.waiting.Len() == 0 {
		d.waitingSince = time.Now()
	}
	turn = make(chan *push, 1)
	d.waiting.Push(turn, share.Rank{Bytes: float64(bytes) + bytesPerSecond*time.Since(d.waitingSince).Seconds()}, bytes)
	d.waiting.Shed(maxUndecodedBytes, func(last chan *push) { close(last) })
	return nil, turn
}

func (d *decoders) leave(turn chan *push) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting.Remove(func(other chan *push) bool {
		if other == turn {
			close(turn)
		}
		return other == turn
	})
}

func (d *decoders) release(p *push) {
	keep := p.worthKeeping()
	d.room.vacate(p)
	if !keep {
		*p = *newPush()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.waiting.Len() == 0 {
		d.free = append(d.free, p)
	} else {
		d.waiting.Pop() <- p
	}
}
