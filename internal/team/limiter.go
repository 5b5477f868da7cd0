package team

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/wire/refusal"
)

// A request waits among its team's for so long at most, and only so many do.
const longestWait, mostWaiting = 10 * time.Second, 512

// floodAfter is how long a line may have a backlog for its requests still to be taken for a dashboard that is loading.
const floodAfter = 3 * time.Second

// A Limiter keeps each team's queries to their share of one server.
//
// A team has two lines. A request starts in the first, and moves to the second if it is to read raw samples. So a team's flood
// waits in its own lines, and not in the server's, and its slow queries do not hold up its own dashboards. Those of days that
// have moved have a second line of their own, since they may wait for a bucket that hangs.
type Limiter struct {
	Cores  int      // the server's
	shares sync.Map // a *share by name
}

type share struct {
	team              *Team
	any, exact, moved line
	samples           Rate
	foreign           peak
	pushed            peak
}

// A line lets so many requests through at once, in order.
type line struct {
	kind         string
	places       chan struct{}
	waiting      crowd
	backlogSince atomic.Pointer[time.Time] // nil if the last request did not have to wait
}

func (l *Limiter) shareOf(t *Team) *share {
	known, ok := l.shares.Load(t.Name)
	if ok && known.(*share).team == t {
		return known.(*share)
	}
	queries := cmp.Or(t.MaxQueries, max(2, l.Cores/4))
	s := &share{team: t}
	s.any.places = make(chan struct{}, queries)
	s.exact.places = make(chan struct{}, max(1, queries/2))
	s.moved.places = make(chan struct{}, max(1, queries/2))
	s.any.kind, s.exact.kind, s.moved.kind = "queries", "queries of raw samples", "queries of days in the bucket"
	if ok {
		l.shares.CompareAndDelete(t.Name, known)
	}
	first, _ := l.shares.LoadOrStore(t.Name, s) // Requests that come at once must get the same lines.
	return first.(*share)
}

func (l *line) enter(ctx context.Context, t *Team) error {
	earlier := l.backlogSince.Load()
	select {
	case l.places <- struct{}{}:
		l.backlogSince.CompareAndSwap(earlier, nil) // Others may already be waiting behind this one.
		return nil
	default:
	}
	l.backlogSince.CompareAndSwap(nil, new(time.Now()))
	defer l.waiting.leave()
	if l.waiting.join() <= mostWaiting {
		select {
		case l.places <- struct{}{}:
			return nil
		case <-time.After(longestWait):
		case <-ctx.Done():
		}
	}
	return refusal.New(refusal.Overloaded, "team %s may run %d %s at once on a server, and this one got no turn; retry shortly, or raise its --max-queries", t.Name, cap(l.places), l.kind)
}

func (l *line) leave() { <-l.places }

// A Visit is one request's place in its team's lines. It is safe for concurrent use.
type Visit struct {
	*share
	left       atomic.Bool // the first line
	readsMoved atomic.Bool

	mu      sync.Mutex // guards the rest
	readers int        // parts of the request that share its place in the second line
	second  *line      // the one in which it has that
	entered time.Time  // when it got that
}

// Enter waits until one of a team's requests may start. Any error is a *refusal.Error. Otherwise the caller calls Leave.
func (l *Limiter) Enter(ctx context.Context, t *Team) (*Visit, error) {
	s := l.shareOf(t)
	return &Visit{share: s}, s.any.enter(ctx, t)
}

// Leave may be called more than once.
func (v *Visit) Leave() {
	if !v.left.Swap(true) {
		v.any.leave()
	}
}

// Pay comes before the request reads so many raw samples. It implements exact.Payer.
func (v *Visit) Pay(ctx context.Context, samples int64) (settle func(read bool), _ error) {
	v.Leave()
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.readers == 0 {
		v.second = v.nextLine()
		if err := v.second.enter(ctx, v.team); err != nil {
			return nil, err
		}
		if v.samples.Overdrawn(v.team.MaxExact, time.Now()) {
			v.second.leave()
			return nil, refusal.New(refusal.Overloaded, "team %s has read more than its %d raw samples a second; retry later, "+
				"declare the query so that summaries answer it, or raise the team's --max-exact-samples", v.team.Name, v.team.MaxExact)
		}
		v.entered = time.Now()
	}
	v.readers++
	return func(read bool) {
		if read {
			v.samples.Use(samples)
		}
		v.mu.Lock()
		defer v.mu.Unlock()
		v.readers--
		if v.readers == 0 {
			v.leaveSecondLine()
		}
	}, nil
}

// NoteMoved implements exact.Payer.
func (v *Visit) NoteMoved() (hasLine bool) {
	v.readsMoved.Store(true)
	return true
}

func (v *Visit) nextLine() *line {
	if v.readsMoved.Load() {
		return &v.moved
	}
	return &v.exact
}

func (v *Visit) leaveSecondLine() {
	rest := v.second.waiting.restAfter(time.Since(v.entered))
	if rest == 0 || v.team.MaxQueries > 0 { // Places that an admin has granted are the team's to fill.
		v.second.leave()
		return
	}
	time.AfterFunc(rest, v.second.leave)
}

// IsFlooding implements exact.Payer.
func (v *Visit) IsFlooding() bool {
	since := v.nextLine().backlogSince.Load()
	return since != nil && time.Since(*since) > floodAfter
}
