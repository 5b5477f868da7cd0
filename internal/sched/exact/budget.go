// Package exact rations the exact path, so that queries over raw samples cannot take the cores that
// ingest and summary answers need.
//
// A query's cost is the number of samples that it is estimated to read. They are decoded as a
// stream, so they cost time, not memory. Queries that cannot start at once wait in three lanes,
// served in this order: alerts, people's recurring queries, people's first-time queries. The last
// lane is nevertheless owed a quarter of the work. Within a lane cheap queries overtake costly
// ones, but only those that came a few seconds before them. A query that would wait for more than a few
// seconds, at the pace of the last ones, is refused as it arrives. One that waits for other servers has no slot meanwhile.
package exact

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"time"

	"vouch/internal/sched/turns"
	"vouch/internal/wire/refusal"
)

// Class says who is asking.
type Class uint8

// The classes.
const (
	Person Class = iota
	Alert
	Spare // nobody waits for it: it runs in an idle slot, or not at all
)

const (
	sampleTime = 30 * time.Nanosecond // to decode and evaluate one sample, roughly

	leastCost   = 30_000     // any query costs about a millisecond
	cheapCost   = 10_000_000 // up to here, a query gives its slot back within a second
	spareCost   = 50_000_000
	largestCost = 1_000_000_000 // half a minute

	shortQueue = 40 // the panels of two dashboards
	// A longQueue is a crowd by itself. Each read in it keeps some other server's query waiting, and so a client's connection.
	longQueue = 128

	longestRest = 3 * time.Second
	// crowdedWait is the longest wait that a person's query is accepted for in a crowd.
	crowdedWait = 2 * time.Second
)

// Config sizes a Budget. A zero field takes its default.
type Config struct {
	// Slots is how many queries run at once: a quarter of the cores, at least 2. Costly queries
	// leave one slot to cheap ones.
	Slots int
	// IdleSlots, if it is more, is how many run at once while the server has idle cores. The further ones are cheap queries,
	// so that they have soon ended when more urgent work comes.
	IdleSlots int
	// Cores, if not zero, is one less than the server has: Go looks at the network mostly when a core is idle. While no query
	// waits, those that run may borrow so many between them. A flood of cheap first-time queries gets no more slots than that.
	Cores int
	// Reserve is how many more cores queries may borrow, but only while the queue is short: a quarter.
	Reserve int
	// Samples limits the estimates of the costly queries in flight, added up: 250 million a slot,
	// at least a billion. Cheap queries are limited by the slots alone.
	Samples int64
	// Queue is how many queries may wait in each lane: 1024.
	Queue int
	// Wait is how long a query may wait: 10s.
	Wait time.Duration
	// Turns, if not nil, shares the cores between the queries that run and the making of summaries.
	Turns *turns.Queue
	// Busy, if not nil, reports whether the server uses most of its cores, and work has to wait for them. None is lent then.
	Busy func() bool
	// Idle, if not nil, counts the cores that nothing uses.
	Idle func() int
	// Overloaded, if not nil, reports whether more urgent work is short of cores. Costly first-time queries are then refused.
	Overloaded func() bool
	// Crowded, if not nil, reports whether so many queries are in the server that those which wait keep others from connecting.
	Crowded func() bool
}

// A Budget decides when exact queries run. It is safe for concurrent use.
type Budget struct {
	mu        sync.Mutex
	scheduler scheduler // guarded by mu, except for its Config
	lent      int       // of the reserve; guarded by mu

	// When a first-timer was last refused, and how far the turns to be looked at are given out. Guarded by mu.
	floodedAt, screenedUntil time.Time
}

// NewBudget returns a budget with nothing in flight.
func NewBudget(c Config) *Budget {
	c.Slots = cmp.Or(c.Slots, max(2, runtime.GOMAXPROCS(0)/4))
	c.Reserve = cmp.Or(c.Reserve, runtime.GOMAXPROCS(0)/4)
	c.Samples = cmp.Or(c.Samples, max(largestCost, int64(c.Slots)*largestCost/4))
	c.Queue = cmp.Or(c.Queue, 1024)
	c.Wait = cmp.Or(c.Wait, 10*time.Second)
	return &Budget{scheduler: scheduler{Config: c}}
}

// acquire is Acquire, once the work is paid for.
func (b *Budget) acquire(ctx context.Context, class Class, firstTime bool, samples int64) (*Slot, error) {
	s := &b.scheduler
	if limit := min(s.Samples, largestCost); samples > limit {
		return nil, refusal.New(refusal.Overloaded,
			"this query would read about %d raw samples, and the limit is %d; shorten its time range, "+
				"add label matchers, or declare it in a plan set so that summaries answer it", samples, limit).ForGood()
	}
	if class == Spare {
		return b.acquireSpare(samples)
	}
	arrived := time.Now()
	t := s.newWaiter(class, firstTime, samples, arrived)
	if s.isTurnedAway(t) {
		return nil, refusal.New(refusal.Overloaded, "this server is behind, and this new query would read about %d raw samples; retry shortly, or narrow it", samples)
	}

	idle := s.hasIdleCores()
	b.mu.Lock()
	s.idle = idle
	s.arrive(t)
	mustWait, wait := !t.started, s.Wait
	if deadline, ok := ctx.Deadline(); ok { // After a later start, all its work would be thrown away.
		wait = min(wait, deadline.Sub(arrived)-s.timeFor(t.cost))
	}
	b.mu.Unlock()

	if mustWait && class == Alert {
		defer s.Turns.Hurry()()
	}
	timeout := time.NewTimer(wait)
	defer timeout.Stop()
	select {
	case <-t.decided:
	case <-timeout.C:
	case <-ctx.Done():
	}

	b.mu.Lock()
	defer b.mu.Unlock()
	if !t.started && t.lane == firstTimers && ctx.Err() == nil {
		b.floodedAt = time.Now()
	}
	if t.refusedOnArrival {
		return nil, s.noTurnSoon()
	} else if !t.started {
		s.withdraw(t)
		return nil, refusal.New(refusal.Overloaded,
			"too many queries are reading raw samples (%d running, %d waiting), and this one got no turn in %s; "+
				"retry shortly, narrow it, or declare it in a plan set so that summaries answer it",
			s.running, s.waiting(), time.Since(arrived).Round(time.Millisecond))
	}
	began := time.Now()
	return &Slot{budget: b, waiter: t, began: began, since: began}, nil
}

// isTurnedAway is true of a costly first-timer in an overload. Once it ran, nothing could make it give way.
func (c *Config) isTurnedAway(t *waiter) bool {
	return t.lane == firstTimers && t.costly() && c.Overloaded != nil && c.Overloaded()
}

func (c *Config) hasIdleCores() bool { return c.Idle != nil && c.Idle() >= 1 }

func (s *scheduler) noTurnSoon() error {
	return refusal.New(refusal.Overloaded,
		"too many queries are reading raw samples (%d running, %d waiting) for this one to get a turn soon; "+
			"retry shortly, narrow it, or declare it in a plan set so that summaries answer it", s.running, s.waiting())
}

// Foresee returns the refusal that Acquire would give even to the cheapest query of a person, if it would.
func (b *Budget) Foresee(firstTime bool) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	s, now := &b.scheduler, time.Now()
	if s.waiting() == 0 || !s.hasNoHope(s.newWaiter(Person, firstTime, 0, now)) {
		return nil
	}
	if firstTime {
		b.floodedAt = now
	}
	return s.noTurnSoon()
}

// IsFreeFor reports whether a person's query would have the budget to itself now, and an idle core.
func (b *Budget) IsFreeFor(firstTime bool, samples int64) bool {
	s := &b.scheduler
	if !s.hasIdleCores() || s.isTurnedAway(s.newWaiter(Person, firstTime, samples, time.Now())) {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return s.running == 0 && s.waiting() == 0 && samples <= min(s.Samples, largestCost)
}

// NoteFlood says that a first-timer was refused for a crowd. Such refusals keep the queue too short for the budget to refuse any itself.
func (b *Budget) NoteFlood() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.floodedAt = time.Now()
}

// Screen comes before a person's query that has never been seen is parsed. It takes a fraction of a millisecond to find
// out that such a query must be refused, and a flood of thousands a second would spend the server's cores on that.
// So while first-timers are being refused, only so many are looked at. Any error is a *refusal.Error.
func (b *Budget) Screen() error {
	const perSlot, burst = 250, time.Second // queries a second
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if now.Sub(b.floodedAt) > burst {
		return nil
	} else if b.screenedUntil.After(now) {
		return refusal.New(refusal.Overloaded, "too many new queries are arriving for this one to be looked at; retry shortly")
	}
	if earliest := now.Add(-burst); b.screenedUntil.Before(earliest) {
		b.screenedUntil = earliest
	}
	b.screenedUntil = b.screenedUntil.Add(time.Second / time.Duration(perSlot*b.scheduler.Slots))
	return nil
}

// rest holds back a lane for a while. The caller holds mu.
func (b *Budget) rest(l lane, d time.Duration) {
	b.scheduler.resting[l]++
	time.AfterFunc(d, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.scheduler.resting[l]--
		b.scheduler.dispatch()
	})
}

func (b *Budget) acquireSpare(samples int64) (*Slot, error) {
	if samples <= spareCost {
		if t := b.takeIdle(); t != nil {
			now := time.Now()
			return &Slot{budget: b, waiter: t, began: now, since: now}, nil
		}
	}
	return nil, refusal.New(refusal.Overloaded, "the exact path has no room to spare for %d samples; retry shortly", samples)
}

// Borrow lends a core to a query that is running, for one piece of its work. It never waits. The
// reserve gets a new dashboard done sooner, and is closed in a flood, which would never give it back.
func (b *Budget) Borrow() (release func(), ok bool) {
	s := &b.scheduler
	if s.Busy != nil && s.Busy() {
		return nil, false
	} else if t := b.takeIdle(); t != nil {
		return (&Slot{budget: b, waiter: t}).Release, true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	isUnused := s.waiting() == 0 && s.running+b.lent < s.Cores
	isInReserve := s.waiting() <= shortQueue && b.lent < s.Reserve
	if !isUnused && !isInReserve {
		return nil, false
	}
	b.lent++
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.lent--
	}, true
}

// IsIdle reports whether no query waits, and the server has more cores to spare than its reserve and one for the network.
func (b *Budget) IsIdle() bool {
	s := &b.scheduler
	if s.Idle == nil || s.Idle()-1 <= s.Reserve {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return s.waiting() == 0
}

// takeIdle never takes a slot that anyone is waiting for. It returns nil if there is no other.
func (b *Budget) takeIdle() *waiter {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := &b.scheduler
	if s.waiting() > 0 || s.running >= s.Slots-1 {
		return nil
	}
	t := &waiter{lane: firstTimers, cost: cheapCost + 1, inIdleSlot: true, decided: make(chan struct{})}
	s.start(t)
	return t
}
