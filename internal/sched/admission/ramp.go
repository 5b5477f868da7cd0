package admission

import (
	"context"
	"sync"
	"time"
)

const (
	// rampHold is how long a query keeps its place on the ramp. One that takes longer is waiting, or is in some other budget.
	rampHold = 20 * time.Millisecond
	// rampWait is how long a query waits for a place before it goes on without one.
	rampWait = 2 * time.Second
)

// A Ramp takes in the first queries of new connections a few at a time. When thousands of viewers open the same panels at once,
// each query is cheap, and the [Gate] cannot tell them from the viewers that were there. But those have their connections already.
//
// It only delays, and refuses nobody. It is safe for concurrent use.
type Ramp struct{ places chan struct{} }

// NewRamp returns one for a server with so many cores.
func NewRamp(cores int) *Ramp { return &Ramp{make(chan struct{}, 8*cores)} }

// Enter waits for a place. The caller calls leave once it has replied.
func (r *Ramp) Enter(ctx context.Context) (leave func()) {
	select {
	case r.places <- struct{}{}:
	case <-time.After(rampWait):
		return func() {}
	case <-ctx.Done():
		return func() {}
	}
	leave = sync.OnceFunc(func() { <-r.places })
	time.AfterFunc(rampHold, leave)
	return leave
}
