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

// LongestBuild is the deadline of a first load, from its first viewer to the writers' work. It ends a build that is far slower than its series explain.
const LongestBuild = time.Minute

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
	busy    int   // of those, with a job
	work    int64 // of those that are waiting or under way
}

// builds are what readers are waiting for, of the held views.
type builds struct {
	mu                  sync.Mutex // guards the rest
	steps, graphs, dear lane
	ofView              map[*view][]*build // waiting or under way
}

func (all *builds) init() {
	all.ofView = map[*view][]*build{}
	all.steps = lane{kind: stepBuild, gatherFor: 2 * time.Millisecond, mostWorkers: 2, mostWork: 10 * DearBuild}
	all.graphs = lane{kind: graphBuild, gatherFor: 10 * time.Millisecond, mostWorkers: 3, mostWork: 25 * DearBuild}
	all.dear = lane{kind: dearBuild, gatherFor: 10 * time.Millisecond, mostWorkers: 1, mostWork: 25 * DearBuild}
}

// A build is some steps of a view, as of one position.
type build struct {
	reader   context.Context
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
// channel that is closed when that has ended, or nil if nothing is to be done. If the context ends before the work has begun,
// that is dropped. Otherwise it goes on, so a retry finds it done.
func (s *Summaries) Build(ctx context.Context, req *ReadRequest, position uint64) (done <-chan struct{}, _ error) {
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
	b := &build{reader: ctx, view: v, req: *req, position: position, work: workOf(s.Feeds, needs), asked: time.Now(), done: make(chan struct{})}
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
	b.work = b.workBeside(all.ofView[b.view])
	const mostWaiting = 16_384
	if l.work+b.work > l.mostWork || len(l.waiting) >= mostWaiting {
		return ErrBusy
	}
	l.waiting = append(l.waiting, b)
	l.work += b.work
	all.ofView[b.view] = append(all.ofView[b.view], b)
	s.staff(l)
	return nil
}

// workBeside is the part of a build's work that is left once some other of its view has ended.
func (b *build) workBeside(others []*build) int64 {
	g := b.req.Grid
	step, shared := max(g.Step, 1), int64(0)
	for _, other := range others {
		o := other.req.Grid
		shared = max(shared, min(g.End, o.End)-max(g.Start, o.Start)+step)
	}
	return int64(float64(b.work) * (1 - float64(shared)/float64(g.End-g.Start+step)))
}

// end needs the lock.
func (all *builds) end(l *lane, b *build) {
	l.work -= b.work
	close(b.done)
	if all.ofView[b.view] = slices.DeleteFunc(all.ofView[b.view], func(other *build) bool { return other == b }); len(all.ofView[b.view]) == 0 {
		delete(all.ofView, b.view)
	}
}

// dropUnwanted ends the waiting builds of the views that nobody waits for any more. The caller holds the lock.
func (all *builds) dropUnwanted(l *lane) {
	isWanted := func(b *build) bool { return b.reader.Err() == nil }
	l.waiting = slices.DeleteFunc(l.waiting, func(b *build) bool {
		if isWanted(b) || slices.ContainsFunc(all.ofView[b.view], isWanted) { // Others may count on its work.
			return false
		}
		all.end(l, b)
		return true
	})
}

// staff starts a worker, which ends when nothing is left that it can take. The caller holds the lock of the builds.
func (s *Summaries) staff(l *lane) {
	if l.workers < min(l.mostWorkers, l.busy+len(l.waiting)) {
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
			if bug := Guard(func() error { s.runBuilds(l.kind, taken); return nil }); bug != nil {
				s.findBug(l.kind, taken)
			}
			s.endBuilds(l, taken)
		}
	}
}

// findBug follows a job that has panicked. It runs each build alone, and closes the views of those that panic again.
func (s *Summaries) findBug(kind Kind, all []*build) {
	for _, b := range all {
		if bug := Guard(func() error { s.runBuilds(kind, []*build{b}); return nil }); bug != nil {
			s.mu.Lock()
			s.views.close(b.view, bug.Error())
			s.mu.Unlock()
		}
	}
}

// takeBuilds returns the oldest build whose view is in no job, with those that should share its job, or else how long to wait for them.
// With neither, the worker has ended.
func (s *Summaries) takeBuilds(l *lane) (taken []*build, wait time.Duration) {
	s.builds.mu.Lock()
	defer s.builds.mu.Unlock()
	s.builds.dropUnwanted(l)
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
		l.busy++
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
	l.busy--
	for _, b := range ended {
		b.view.held.building = false
		all.end(l, b)
	}
	for _, other := range []*lane{&all.steps, &all.graphs, &all.dear} { // They may have builds of the same views.
		s.staff(other)
	}
}

// runBuilds computes them together, as of the latest of their positions. The readers at the others mend what
// has changed between, unless that is too much.
func (s *Summaries) runBuilds(kind Kind, all []*build) {
	ctx, cancel := context.WithTimeout(context.Background(), LongestBuild)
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
