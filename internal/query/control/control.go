// Package control decides what the plan holds: the queries of declared sets, and queries that are
// seen to recur. It also keeps the cluster's teams and drops.
//
// Every change is a record in one stream of the log. Each node follows that stream through the same
// state machine, so all of them give the same version to the same content, and none is in charge.
package control

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/log/statelog"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/memory"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/turns"
	"vouch/internal/team"
	"vouch/internal/wire/format"
)

// Stream is the name of the log's stream that this package keeps to itself.
const Stream = "control"

// DefaultLearnAfter outlasts the rush to look at an incident. Until then the writers hold the views, which costs no other server or collector anything.
const DefaultLearnAfter = 10 * time.Minute

// Config is what a Control needs. All of it is required, unless it says otherwise.
type Config struct {
	Log           statelog.Log
	ProducerLabel string
	// OnPlan is called from Run with each plan that Plan returns from then on. Versions rise, and may
	// skip. The first call, with the plan as found, comes before Ready.
	OnPlan func(*plan.Plan)
	// OverBudget, if not nil, returns a function that says why some shard has given a view up, or "".
	OverBudget func(context.Context) (func(view plan.ID) string, error)
	// LearnAfter is how long a query has to keep coming. It may be 0.
	LearnAfter time.Duration
	Turns      *turns.Queue  // for parsing many queries; may be nil
	InUse      *format.InUse // may be nil
	Memory     memory.Size   // the server's, or 0 if it has no bound
	ShardsHeld func() int    // by the server; it goes with Memory
	Clock      *clock.Clock
	Logger     *slog.Logger
}

// Control is one node's view of the plan. It is safe for concurrent use.
type Control struct {
	cfg       Config
	stream    statelog.Stream
	opened    time.Time
	barrier   atomic.Uint64 // the node is ready once it has applied this position
	ready     chan struct{}
	plan      atomic.Pointer[plan.Plan]
	usage     atomic.Pointer[usage]       // the plan's
	policy    atomic.Pointer[team.Policy] // the state's
	watcher   watcher
	dropped   atomic.Pointer[map[keyID]string] // why
	applied   atomic.Uint64                    // the position up to which plan has all edits
	blamed    chan string                      // expressions that have panicked since the last audit
	published atomic.Uint64                    // the position that plan and dropped reflect

	confirming sync.Mutex // guards the next
	confirmed  time.Time  // when the last record of Confirm was sent

	publishing sync.Mutex // guards the next three, and is taken before mu
	waiting    int        // learned queries that are not in the plan yet
	builtAt    time.Time
	fitter     plan.Fitter

	mu      sync.Mutex // guards the rest; only the follower changes state
	state   *state
	backlog backlog
	waiters map[uint64]chan<- outcome // by edit ID
}

// New returns a node that knows nothing until Run.
func New(cfg Config) *Control {
	c := &Control{blamed: make(chan string, maxBlamed),
		cfg: cfg, stream: statelog.Stream{Log: cfg.Log, Name: Stream}, opened: time.Now(), ready: make(chan struct{}),
		state: newState(), waiters: map[uint64]chan<- outcome{},
	}
	c.plan.Store(plan.Build(0, nil, cfg.ProducerLabel, nil))
	c.usage.Store(new(usage))
	c.policy.Store(c.state.Policy)
	c.barrier.Store(math.MaxUint64)
	return c
}

// Run follows the stream and learns queries until ctx ends. It fails as statelog's Follow does, and the plan is then of no further use.
func (c *Control) Run(ctx context.Context) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	wg.Go(func() {
		statelog.Barrier(ctx, func() (uint64, error) { return c.append(ctx, record{}) }, c.barrier.Store)
	})
	wg.Go(func() { c.upkeep(ctx) })
	return c.follow(ctx)
}

// Ready reports whether Plan and Sets reflect everything that was done before Run.
func (c *Control) Ready() bool {
	select {
	case <-c.ready:
		return true
	default:
		return false
	}
}

// Confirm returns once Plan and Sets have every edit that any node acknowledged before the call.
// Callers share a record that was sent after they came, and records keep a distance, so that readers cannot fill the log.
func (c *Control) Confirm(ctx context.Context) error {
	const distance, longest = 25 * time.Millisecond, 3 * time.Second
	came := time.Now()
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	c.confirming.Lock()
	defer c.confirming.Unlock()
	if c.confirmed.After(came) {
		return nil
	}
	pause.For(ctx, distance-time.Since(c.confirmed))
	sent := time.Now()
	position, err := c.append(ctx, record{})
	for err == nil && (c.applied.Load() < position || !c.Ready()) {
		if !pause.For(ctx, time.Millisecond) {
			err = ctx.Err()
		}
	}
	if err == nil {
		c.confirmed = sent
	}
	return err
}

// Plan returns the newest plan that this node has. Until Ready, that is the empty version 0.
func (c *Control) Plan() *plan.Plan { return c.plan.Load() }

// Sets returns the declared queries by the name of their set. The views are not to be modified.
func (c *Control) Sets() map[string][]plan.Query {
	c.mu.Lock()
	defer c.mu.Unlock()
	sets := make(map[string][]plan.Query, len(c.state.Sets))
	for name, set := range c.state.Sets {
		sets[name] = set.Queries
	}
	return sets
}

// SetsEdited returns the position of the last edit of a set.
func (c *Control) SetsEdited() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.state.Deleted
	for _, set := range c.state.Sets {
		last = max(last, set.Written)
	}
	return last
}

// Doubt says until when edits may have been lost with a disk.
func (c *Control) Doubt() statelog.Doubt {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state.Doubt
}

// Saw notes that q was asked, so that it is planned if it keeps coming for LearnAfter, or soon, if it comes again. Queries with
// the same key need the same views on the same grid. Saw never waits for the log.
func (c *Control) Saw(key string, q plan.Query, soon bool) {
	lasting := max(minGap, c.cfg.LearnAfter)
	if soon {
		lasting = minGap
	}
	c.watcher.saw(idOf(key), q, time.Since(c.opened), lasting)
}

func (c *Control) append(ctx context.Context, r record) (uint64, error) {
	r.Format, r.Time = format.Stamp(c.cfg.InUse.Format()), c.cfg.Clock.Now().UnixMilli()
	return c.stream.Append(ctx, statelog.Encode(&r))
}
