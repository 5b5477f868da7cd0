package exact

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

type lane int

const (
	alerts lane = iota
	recurring
	firstTimers
	laneCount
)

// A waiter is one query's place in the budget.
type waiter struct {
	lane lane
	cost int64
	due  time.Time // a lane is served in this order

	arrived     time.Time
	longestWait time.Duration // that it is accepted for
	inIdleSlot  bool          // it has not waited, and its cost is no estimate

	decided          chan struct{} // closed once it is started, or pushed out of a full lane
	started          bool
	refusedOnArrival bool
}

func (c *Config) newWaiter(class Class, firstTime bool, samples int64, now time.Time) *waiter {
	t := &waiter{lane: recurring, cost: max(samples, leastCost), arrived: now, longestWait: c.Wait / 2, decided: make(chan struct{})}
	if class == Person && c.Crowded != nil && c.Crowded() {
		t.longestWait = min(t.longestWait, crowdedWait)
	}
	switch {
	case class == Alert:
		t.lane = alerts
	case firstTime:
		t.lane = firstTimers
	}
	// The handicap grows with the cost, but stays below half the wait, so that nobody starves.
	work, most := 4*(time.Duration(t.cost)*sampleTime).Seconds(), c.Wait.Seconds()/2
	t.due = now.Add(time.Duration(float64(time.Second) * most * work / (most + work)))
	return t
}

func (t *waiter) costly() bool { return t.cost > cheapCost }

func (t *waiter) cheapAndNew() bool { return t.lane == firstTimers && !t.costly() }

// scheduler is the budget's policy, without its lock and clock.
type scheduler struct {
	Config
	lanes [laneCount][]*waiter

	idle          bool // the server had cores to spare when a query last came or went
	running       int
	costlyRunning int
	newRunning    int // cheap first-timers
	costlySamples int64
	owed          int64          // samples that first-timers may read out of turn, for having been passed over
	pace          float64        // how many times its estimate a query has lately taken; 0 until one has
	resting       [laneCount]int // while it is not zero, no query of that lane starts
}

func (s *scheduler) arrive(t *waiter) {
	queue := s.lanes[t.lane]
	at := sort.Search(len(queue), func(i int) bool { return queue[i].due.After(t.due) })
	s.lanes[t.lane] = slices.Insert(queue, at, t)
	s.dispatch()

	t.refusedOnArrival = !t.started && s.waitsTooLong(t)
	if t.refusedOnArrival {
		s.withdraw(t)
		close(t.decided)
	} else if queue = s.lanes[t.lane]; len(queue) > s.Queue {
		last := queue[len(queue)-1]
		s.remove(last)
		close(last.decided)
	}
}

// waitsTooLong goes by the pace of the last queries, and by how late the first in line is. That pace lags when the queries that
// run suddenly get few turns.
func (s *scheduler) waitsTooLong(t *waiter) bool {
	queue, longest := s.lanes[t.lane], t.longestWait
	if t.lane == alerts {
		return s.waitFor(t) > longest
	} else if len(queue) > longQueue {
		longest = min(longest, crowdedWait)
	}
	first := slices.IndexFunc(queue, func(o *waiter) bool { return o.costly() == t.costly() })
	isLate := first >= 0 && t.arrived.Sub(queue[first].due) > longest
	return isLate || s.waitFor(t) > longest
}

// waitFor estimates how long a waiter will wait, at the pace of the last queries.
func (s *scheduler) waitFor(t *waiter) time.Duration {
	var own, above int64 // in its lane, and in those that go first
	for l, queue := range s.lanes[:t.lane+1] {
		for _, o := range queue {
			switch {
			case o.costly() != t.costly():
			case lane(l) < t.lane:
				above += o.cost
			case o != t && !o.due.After(t.due):
				own += o.cost
			}
		}
	}
	if t.lane == firstTimers {
		above = min(above, 3*(own+t.cost))
	}
	slots := s.slotsNow()
	ahead := own + above
	if t.costly() {
		slots = max(1, s.Slots-1)
		ahead += s.costlySamples / 2
	} else if t.cheapAndNew() {
		slots = min(slots, cmp.Or(s.Cores, slots))
	}
	return s.timeFor(ahead) / time.Duration(slots)
}

// timeFor estimates how long one slot takes for some samples.
func (s *scheduler) timeFor(samples int64) time.Duration {
	return time.Duration(s.pace * float64(samples) * float64(sampleTime))
}

// hasNoHope reports whether arrive would turn a waiter away.
func (s *scheduler) hasNoHope(t *waiter) bool {
	queue := s.lanes[t.lane]
	isLastOfFullLane := len(queue) >= s.Queue && !queue[len(queue)-1].due.After(t.due) && s.running >= s.Slots
	return isLastOfFullLane || s.waitsTooLong(t)
}

// measured takes the time that a query has run. Each counts by its cost.
func (s *scheduler) measured(t *waiter, took time.Duration) {
	const memory = 10 * cheapCost
	share := float64(t.cost) / float64(t.cost+memory)
	s.pace += share * (min(10, float64(took)/float64(t.cost)/float64(sampleTime)) - s.pace)
}

// withdraw gives up the place of a waiter that has not started, which may have held others back.
func (s *scheduler) withdraw(t *waiter) {
	s.remove(t)
	s.dispatch()
}

func (s *scheduler) finish(t *waiter) {
	if t.costly() {
		s.costlySamples -= t.cost
	}
	s.pause(t)
}

// pause frees the slot of a query that has started. Its samples are still in flight.
func (s *scheduler) pause(t *waiter) {
	s.count(t, -1)
	s.dispatch()
}

func (s *scheduler) resume(t *waiter) { s.count(t, 1) }

func (s *scheduler) count(t *waiter, change int) {
	s.running += change
	if t.cheapAndNew() {
		s.newRunning += change
	}
	if t.costly() {
		s.costlyRunning += change
	}
}

func (s *scheduler) waiting() (n int) {
	for _, queue := range s.lanes {
		n += len(queue)
	}
	return n
}

func (s *scheduler) remove(t *waiter) {
	if i := slices.Index(s.lanes[t.lane], t); i >= 0 {
		s.lanes[t.lane] = slices.Delete(s.lanes[t.lane], i, i+1)
	}
	if len(s.lanes[firstTimers]) == 0 {
		s.owed = 0 // A share that nobody wants is not saved up.
	}
}

func (s *scheduler) dispatch() {
	for s.running < s.slotsNow() {
		t := s.next()
		if t == nil {
			return
		}
		s.start(t)
	}
}

// slotsNow is how many cheap queries may run at once.
func (s *scheduler) slotsNow() int {
	if s.IdleSlots > s.Slots && s.idle {
		return s.IdleSlots
	}
	return s.Slots
}

// next chooses who gets a free slot, if anyone.
func (s *scheduler) next() *waiter {
	order := [...]lane{alerts, recurring, firstTimers}
	if first := s.lanes[firstTimers]; len(first) > 0 && s.owed >= first[0].cost {
		order = [...]lane{firstTimers, alerts, recurring}
	}
	// Once a costly query does not fit, no later costly one may take the room that it waits for.
	reserved := s.costlyRunning >= max(1, s.Slots-1)
	for _, l := range order {
		if s.resting[l] > 0 {
			continue
		}
		for _, t := range s.lanes[l] {
			if t.cheapAndNew() && s.Cores > 0 && s.newRunning >= s.Cores {
				break
			} else if !t.costly() || !reserved && s.costlySamples+t.cost <= s.Samples {
				return t
			}
			reserved = true
		}
	}
	return nil
}

func (s *scheduler) start(t *waiter) {
	if t.lane == firstTimers {
		s.owed = max(0, s.owed-t.cost)
	} else {
		// Capped, so that a few huge queries do not put alerts behind a flood of first-timers.
		s.owed = min(s.owed+t.cost/3, s.firstTimersNeed())
	}
	s.remove(t)

	s.resume(t)
	if t.costly() {
		s.costlySamples += t.cost
	}
	t.started = true
	close(t.decided)
}

// firstTimersNeed is the most that they can be owed: a few seconds, or enough for the next of them.
func (s *scheduler) firstTimersNeed() int64 {
	if first := s.lanes[firstTimers]; len(first) > 0 {
		return max(first[0].cost, 10*cheapCost)
	}
	return 0
}
