package slabs

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/sched/turns"
)

// mostCores is for one job. Each core has sheets of its own, which costs memory, and time to add them up.
const mostCores = 8

// A crew shares some items among cores. It begins with one, and takes on more the longer it runs. So nobody has to know
// beforehand that a step is the first after a takeover, or that a round has a backlog of hours.
type crew struct {
	ctx   context.Context
	help  *Help
	kind  Kind
	items int
	do    func(_ *hand, item int)
	admit func(hand int) bool // if not nil, says whether a further one may begin

	elapsed func() time.Duration
	taken   atomic.Int64 // items
	hands   atomic.Int64
	others  sync.WaitGroup
	bug     atomic.Pointer[error] // that one of those has met
}

// A hand is one of a crew's goroutines.
type hand struct {
	*crew
	number int
	task   *turns.Task
}

// spread returns once do has been called for each item. A panic on another core goes on in the caller, once all have ended.
func (w *Work) spread(ctx context.Context, items int, admit func(hand int) bool, do func(_ *hand, item int)) {
	began := w.s.Stopwatch()
	c := &crew{ctx: ctx, help: w.s.help.Load(), kind: w.kind, items: items, do: do, admit: admit, elapsed: func() time.Duration { return w.s.Stopwatch() - began }}
	c.hands.Store(1)
	defer c.others.Wait()
	c.run(0)
	c.others.Wait()
	if bug := c.bug.Load(); bug != nil {
		panic(*bug)
	}
}

func (c *crew) run(number int) {
	h := &hand{c, number, c.help.taskFor(c.kind).Within(c.ctx)}
	defer h.task.Stop()
	for c.anyLeft() {
		h.task.Yield() // One that gets no turn must not hold an item back.
		if item := int(c.taken.Add(1) - 1); item < c.items {
			c.do(h, item)
		}
	}
}

func (c *crew) anyLeft() bool { return int(c.taken.Load()) < c.items }

// growEvery is how long the crew runs for each core that it takes on. Queries are waiting for repairs and for what is wanted.
func (c *crew) growEvery() time.Duration {
	switch c.kind {
	case Repairs, heldBacklog, Wanted, forMend:
		return 2 * time.Millisecond
	}
	return 25 * time.Millisecond
}

func (c *crew) grow(task *turns.Task) {
	hands := c.hands.Load()
	isDue := c.help.Turns != nil && c.anyLeft() && c.elapsed() > time.Duration(hands)*c.growEvery()
	if isDue && int(hands) < min(mostCores, c.help.Turns.CoresFor(task)) && c.hands.CompareAndSwap(hands, hands+1) {
		if c.admit == nil || c.admit(int(hands)) {
			c.others.Go(func() {
				if bug := Guard(func() error { c.run(int(hands)); return nil }); bug != nil {
					c.bug.Store(&bug)
				}
			})
		}
	}
}

// inTurn does a small piece of work, unless the context has ended.
func (h *hand) inTurn(work func()) {
	h.grow(h.task)
	h.task.Yield()
	if h.ctx.Err() == nil {
		work()
	}
}
