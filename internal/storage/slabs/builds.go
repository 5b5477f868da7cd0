package slabs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// The panels of a dashboard come to a writer within milliseconds of each other, each from the server that is its home. So builds wait
// a moment, and those of the same producers share a job, which reads each host once.

// These are in samples, as a need's work is.
const (
	// DearBuild is about half a second of one core. A build of more goes last, and is the first to be refused.
	DearBuild = 20_000_000
	// smallJob takes a few milliseconds. Up to that, builds of different producers share one too.
	smallJob = 500_000
)

// FewHosts is the most that a panel of single hosts has. Its graph costs less than a larger panel's step, and goes with those.
const FewHosts = 2

// longestBuild ends one that is far slower than its series explain.
const longestBuild = time.Minute

var (
	// ErrBusy means that too many builds are waiting.
	ErrBusy = errors.New("too many new queries are being summarized")
	// ErrTooDear means that a build would not be taken even if none was waiting.
	ErrTooDear = errors.New("computing its summaries would take too long for a query that nobody has declared")
)

// A lane has the builds of one kind. So a refresh waits for no graph, and no graph for one that is ruinous.
type lane struct {
	kind        Kind
	gatherFor   time.Duration
	mostWorkers int
	mostWork    int64

	waiting []*build // the oldest first
	workers int
	work    int64 // of those that are waiting or under way
}

// builds are what readers are waiting for, of the held views.
type builds struct {
	mu                  sync.Mutex // guards the rest
	steps, graphs, dear lane
}

func (all *builds) init() {
	all.steps = lane{kind: stepBuild, gatherFor: 2 * time.Millisecond, mostWorkers: 2, mostWork: 10 * DearBuild}
	all.graphs = lane{kind: graphBuild, gatherFor: 10 * time.Millisecond, mostWorkers: 3, mostWork: 25 * DearBuild}
	all.dear = lane{kind: dearBuild, gatherFor: 10 * time.Millisecond, mostWorkers: 1, mostWork: 25 * DearBuild}
}

// A build is some steps of a view, as of one position.
type build struct {
	view     *view
	req      ReadRequest
	position uint64
	work     int64
	hosts    hostsKey
	asked    time.Time
	done     chan struct{}
}

// A hostsKey is equal for views that have the same feeders, and seldom for others.
type hostsKey struct{ count, first, last int32 }

// Build holds the view of a read that has a Hold, and has what a Read at a published position would lack of it computed. It returns a
// channel that is closed when that has ended, or nil if nothing is to be done. The work goes on if nobody waits, so a retry finds it done.
func (s *Summaries) Build(req *ReadRequest, position uint64) (done <-chan struct{}, _ error) {
	v := s.hold(req)
	if v == nil || v.held == nil || s.open(req.View) == nil {
		return nil, nil // The Read says why.
	}
	v.use(s.Clock())
	x := validator{s: s, position: position}
	needs := x.needsOfReader(v, req)
	if mends := len(x.needs) > 0; len(needs) == 0 && mends {
		return nil, s.checkHeldLine(req)
	} else if len(needs) == 0 {
		return nil, nil
	}
	feeders := needs[0].feeders
	b := &build{view: v, req: *req, position: position, work: workOf(s.Feeds, needs), asked: time.Now(), done: make(chan struct{})}
	if len(feeders) > 0 {
		b.hosts = hostsKey{int32(len(feeders)), feeders[0].Producer, feeders[len(feeders)-1].Producer}
	}
	return b.done, s.enqueue(b)
}

func (s *Summaries) enqueue(b *build) error {
	all := &s.builds
	l := &all.steps
	if b.work > DearBuild {
		l = &all.dear
	} else if isLarge := b.req.IsGraph() && b.hosts.count > FewHosts; isLarge || b.work > mostWanted {
		l = &all.graphs
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if b.work > l.mostWork {
		return ErrTooDear
	}
	isShared := func(other *build) bool { return other.view == b.view && other.req.Grid.Start <= b.req.Grid.Start }
	if slices.ContainsFunc(l.waiting, isShared) || b.view.held.building {
		b.work = 0 // That of the other build is most likely all that it needs.
	}
	const mostWaiting = 16_384
	if l.work+b.work > l.mostWork || len(l.waiting) >= mostWaiting {
		return ErrBusy
	}
	l.waiting = append(l.waiting, b)
	l.work += b.work
	s.staff(l)
	return nil
}

// staff starts a worker, which ends when nothing is left that it can take. The caller holds the lock of the builds.
func (s *Summaries) staff(l *lane) {
	if l.workers < min(l.mostWorkers, len(l.waiting)) {
		l.workers++
		go s.workOn(l)
	}
}

func (s *Summaries) workOn(l *lane) {
	for {
		taken, wait := s.takeBuilds(l)
		if taken == nil && wait == 0 {
			return
		}
		time.Sleep(wait)
		if taken != nil {
			s.runBuilds(l.kind, taken)
			s.endBuilds(l, taken)
		}
	}
}

// takeBuilds returns the oldest build whose view is in no job, with those that should share its job, or else how long to wait for them.
// With neither, the worker has ended.
func (s *Summaries) takeBuilds(l *lane) (taken []*build, wait time.Duration) {
	s.builds.mu.Lock()
	defer s.builds.mu.Unlock()
	hosts := map[hostsKey]bool{}
	var work int64
	for _, b := range l.waiting {
		wait = l.gatherFor - time.Since(b.asked)
		if wait > 0 && s.tended.Load() || work > smallJob {
			break
		}
		if !b.view.held.building {
			hosts[b.hosts] = true
			work += b.work
		}
		wait = 0
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(b *build) bool {
		shares := hosts[b.hosts] && !b.view.held.building
		if shares {
			taken = append(taken, b)
		}
		return shares
	})
	for _, b := range taken {
		b.view.held.building = true
	}
	if taken != nil {
		return taken, 0
	} else if wait <= 0 {
		l.workers--
	}
	return nil, max(0, wait)
}

func (s *Summaries) endBuilds(l *lane, ended []*build) {
	all := &s.builds
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, b := range ended {
		b.view.held.building = false
		l.work -= b.work
		close(b.done)
	}
	for _, other := range []*lane{&all.steps, &all.graphs, &all.dear} { // They may have builds of the same views.
		s.staff(other)
	}
}

// runBuilds computes them together, as of the latest of their positions. The readers at the others mend what
// has changed between, unless that is too much.
func (s *Summaries) runBuilds(kind Kind, all []*build) {
	ctx, cancel := context.WithTimeout(context.Background(), longestBuild)
	defer cancel()
	var latest uint64
	for _, b := range all {
		latest = max(latest, b.position)
	}
	position, left := latest, slices.Clone(all)
	for isFirst := true; len(left) > 0; isFirst = false {
		var together []*build
		if !isFirst {
			position = left[0].position
		}
		left = slices.DeleteFunc(left, func(b *build) bool {
			isTaken := slices.ContainsFunc(together, func(other *build) bool { return other.view == b.view })
			if isTaken || !isFirst && b.position != position {
				return false
			}
			together = append(together, b)
			return b.position == position
		})
		_ = s.workAt(kind, position, together).Run(ctx) // The reads that follow say what is lacking.
	}
	s.counts.onDemand.Add(uint64(len(all)))
}

// workAt returns what some builds of different views need, as of a position that is not before their own.
func (s *Summaries) workAt(kind Kind, position uint64, all []*build) *Work {
	return s.newWork(kind, func(w *Work, x *validator) {
		w.now.Position = position
		x.position = position
		for _, b := range all {
			w.needs = append(w.needs, x.needsOfReader(b.view, &b.req)...)
		}
	})
}

// needsOfReader returns what a Read would lack, and could not mend. After an error, which the Read meets too, that is nothing.
func (x *validator) needsOfReader(v *view, req *ReadRequest) []need {
	g := req.Grid
	v.mu.Lock()
	x.take(v, g.Start, g.End)
	isKept := !v.closed && g.Start >= v.oldest(x.s.Clock())
	v.mu.Unlock()
	if !isKept {
		return nil
	}
	x.sortForReader(g)
	defer x.trail.Drop()
	if x.err != nil || len(x.needs) == 0 {
		return nil
	}
	needs := x.unmendable(req)
	if slices.ContainsFunc(needs, func(n need) bool { return n.after(x.position) }) {
		return needs
	}
	return joinRepairs(x.s.Feeds, needs)
}
