package control

import (
	"maps"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/promql/plan"
)

const (
	// A key recurs if it is seen again after minGap, since panels of one refresh may repeat it, and
	// within a window that grows with its step.
	minGap    = 2 * time.Second
	minWindow = 3 * time.Minute
	maxWindow = 10 * time.Minute

	// minDailyGap is the pause after which a single use recurs too: a dashboard that is opened each morning.
	minDailyGap = 12 * time.Hour

	offerEvery = time.Minute // how often a key that keeps coming is offered again

	stripeCount    = 64
	generationSize = 4096    // keys in a stripe; 262,144 others must come before a key is forgotten
	offerBytes     = 1 << 17 // of expressions in a stripe between two drains: 8 MiB in all
)

// A keyID is the hash of a query's key. Should two collide, one of them is not learned.
type keyID uint64

// A watcher finds the keys that recur on one node. It is safe for concurrent use, and its times are
// durations since any fixed moment.
type watcher struct {
	stripes [stripeCount]stripe
	known   atomic.Pointer[map[keyID]bool] // learned keys, which one use keeps alive
	round   atomic.Uint32                  // raised to have every key offered again at its next use
}

type stripe struct {
	mu sync.Mutex // guards the rest
	// When young is full, it replaces old. So a flood costs a fixed amount of memory, and pushes out
	// only keys that it outruns.
	young, old   map[keyID]occurrences
	offered      map[keyID]plan.Query
	offeredBytes int
}

type occurrences struct {
	first   time.Duration
	last    time.Duration
	due     time.Duration // when it is next offered
	longest time.Duration // Range
	round   uint32        // of its last offer
	recurs  bool
}

// saw offers a key once it has kept coming for a time.
func (w *watcher) saw(id keyID, q plan.Query, now, lasting time.Duration) {
	st, round := &w.stripes[id%stripeCount], w.round.Load()
	st.mu.Lock()
	defer st.mu.Unlock()

	s, ok := st.young[id]
	if !ok {
		s, ok = st.old[id]
	}
	if !ok || now-s.last > min(max(2*q.Step, minWindow), maxWindow) {
		daily := ok && now-s.last > minDailyGap
		known := w.known.Load()
		s = occurrences{first: now, due: now, recurs: daily || known != nil && (*known)[id]}
	}
	if s.recurs && (s.round != round || roundUp(q.Range) > roundUp(s.longest)) {
		s.due = now
	}
	s.last = now
	s.longest = max(s.longest, q.Range)

	q.Range = s.longest
	s.recurs = s.recurs || now-s.first >= lasting
	if s.recurs && now >= s.due && st.offer(id, q) {
		s.due = now + offerEvery
		s.round = round
	}
	if len(st.young) >= generationSize {
		clear(st.old)
		st.young, st.old = st.old, st.young
	}
	if st.young == nil {
		st.young = map[keyID]occurrences{}
	}
	st.young[id] = s
}

func (st *stripe) offer(id keyID, q plan.Query) bool {
	const overhead = 64 // bytes of a query besides its expression
	size := len(q.Expr) + overhead
	if st.offeredBytes+4*size > offerBytes { // Long ones leave room for the others.
		return false
	}
	if st.offered == nil {
		st.offered = map[keyID]plan.Query{}
	}
	st.offered[id] = q
	st.offeredBytes += size
	return true
}

// drain returns what was offered since the last call.
func (w *watcher) drain() map[keyID]plan.Query {
	all := map[keyID]plan.Query{}
	for i := range w.stripes {
		st := &w.stripes[i]
		st.mu.Lock()
		offered := st.offered
		st.offered = nil
		st.offeredBytes = 0
		st.mu.Unlock()
		maps.Copy(all, offered)
	}
	return all
}

// reconsider has every recurring key offered again at its next use.
func (w *watcher) reconsider() { w.round.Add(1) }

// roundUp lengthens a range to whole minutes, and by up to an eighth, so that one which wobbles
// from request to request does not keep changing the plan.
func roundUp(d time.Duration) time.Duration {
	if d <= 0 {
		return 0
	}
	unit := time.Minute << max(0, bits.Len64(uint64(d/time.Minute))-4)
	return max(d, ((d-1)/unit+1)*unit) // The rounded value is less only if it overflowed.
}
