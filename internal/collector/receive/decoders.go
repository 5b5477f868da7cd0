package receive

import (
	"context"
	"runtime"
	"sync"

	"vouch/internal/share"
)

const (
	// maxDecoders bounds the pushes that are held inflated.
	maxDecoders = 4
	// maxUndecodedBytes is about half a second's work for one decoder.
	maxUndecodedBytes = 32 << 20
)

// decoders hands out turns to decode. A push's producers are not known before, so the smallest goes first.
type decoders struct {
	mu      sync.Mutex // guards the rest
	free    int
	waiting share.Queue[chan error]
}

// newDecoders leaves a core, if there are two, to read pushes and acknowledge them.
func newDecoders() *decoders {
	return &decoders{free: min(maxDecoders, max(1, runtime.GOMAXPROCS(0)-1))}
}

// acquire waits for a turn, which the caller must release unless there is an error.
func (d *decoders) acquire(ctx context.Context, bytes int) error {
	turn := d.join(bytes)
	if turn == nil {
		return nil
	}
	select {
	case err := <-turn:
		return err
	case <-ctx.Done():
	}
	d.mu.Lock()
	d.waiting.Remove(func(other chan error) bool { return other == turn })
	d.mu.Unlock()
	if len(turn) > 0 { // It was decided meanwhile.
		return <-turn
	}
	return ctx.Err()
}

// join returns nil if a decoder was free.
func (d *decoders) join(bytes int) chan error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.free > 0 {
		d.free--
		return nil
	}
	turn := make(chan error, 1)
	d.waiting.Push(turn, share.Rank{Bytes: float64(bytes)}, bytes)
	d.waiting.Shed(maxUndecodedBytes, func(last chan error) { last <- errBusy })
	return turn
}

func (d *decoders) release() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.waiting.Len() == 0 {
		d.free++
	} else {
		d.waiting.Pop() <- nil
	}
}
