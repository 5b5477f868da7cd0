package admission

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/sched/ration"
	"vouch/internal/wire/refusal"
)

// A Kind of query has a line of its own.
type Kind int

// The kinds.
const (
	Refresh Kind = iota
	FirstLoad
	kinds
)

const (
	// A line for which no pass has come free for so long takes the holders to be waiting for something.
	stalledAfter = 100 * time.Millisecond
	// lately is how long a refusal, or word that the server is behind, is taken to hold.
	lately = 2 * time.Second
)

// A Gate hands out passes. A nil one lets everybody in. It is safe for concurrent use.
type Gate struct {
	present atomic.Int64 // see Arrive
	chairs  chairs
	rations *ration.Rations
	rested  ration.Alarm

	mu       sync.Mutex // guards the rest
	lines    [kinds]line
	behindAt time.Time
}

type line struct {
	passes, passesIfBehind int
	mostAside              int

	running, aside int
	waiting        []*waiter // by rank

	granted int  // how many passes have gone to waiters
	watched bool // a timer is about to see whether that has changed
	stalls  int  // the passes from before the last are counted as aside

	refusedAt   time.Time
	refusedRank int64 // of the query that was
}

type waiter struct {
	rank    int64
	granted chan struct{}
	pass    Pass // once that is closed
}

// NewGate returns one for a server with so many cores.
func NewGate(cores int) *Gate {
	return &Gate{chairs: chairs{most: int64(min(chairsPerCore*cores, mostChairs))}, lines: [kinds]line{
		// A refresh computes for a tenth of a millisecond, and may hold its pass for a hundred times that while it waits for a core.
		Refresh:   {passes: 4 * cores, passesIfBehind: max(2, cores/2), mostAside: 256 * cores},
		FirstLoad: {passes: max(2, cores/2), passesIfBehind: max(1, cores/8), mostAside: 4 * cores},
	}}
}

// GoBy has passes charged to people's ration, and none given while that is spent. It comes before any other call.
func (g *Gate) GoBy(r *ration.Rations) {
	if g != nil {
		g.rations = r
		g.rested.Ring = func() {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.dispatch()
		}
	}
}

// Enter waits for a pass. The lowest rank goes first: it is usually the time since which the query has been asked.
// The error is a *refusal.Error, or the context's.
func (g *Gate) Enter(ctx context.Context, kind Kind, rank int64) (Pass, error) {
	if g == nil {
		return Pass{}, nil
	}
	return g.enter(ctx, kind, rank, Chair{})
}

func (g *Gate) enter(ctx context.Context, kind Kind, rank int64, chair Chair) (Pass, error) {
	l := &g.lines[kind]
	pass, w, err := g.arrive(l, rank, chair)
	if w == nil {
		return pass, err
	}
	g.await(ctx, l, w, chair)
	if err := g.settle(ctx, l, w); err != nil {
		return Pass{}, err
	}
	return w.pass, nil
}

// arrive returns a pass, a place in the line or a refusal.
func (g *Gate) arrive(l *line, rank int64, chair Chair) (Pass, *waiter, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.dispatch() // The server may have caught up.
	if len(l.waiting) == 0 && g.hasRoom(l) {
		return g.issue(l), nil, nil
	}
	isBehindTheRefused := rank >= l.refusedRank && l.isRefusing()
	if len(l.waiting) > crowd && isBehindTheRefused && !chair.IsTaken() {
		return Pass{}, nil, overloaded()
	}
	w := &waiter{rank: rank, granted: make(chan struct{})}
	place := sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].rank > rank })
	l.waiting = slices.Insert(l.waiting, place, w)
	g.watch(l)
	return Pass{}, w, nil
}

func (g *Gate) issue(l *line) Pass {
	l.running++
	p := Pass{gate: g, line: l, stalls: l.stalls}
	if g.rations.Bounds(ration.People) {
		p.issued = time.Now()
	}
	return p
}

// watch keeps a few holders that wait for a lock or a disk from shutting a line. The caller holds the lock.
func (g *Gate) watch(l *line) {
	if l.watched || len(l.waiting) == 0 {
		return
	}
	l.watched = true
	granted := l.granted
	time.AfterFunc(stalledAfter, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if l.granted == granted && len(l.waiting) > 0 {
			l.aside += l.running
			l.running = 0
			l.stalls++
			g.dispatch()
		}
		l.watched = false
		g.watch(l)
	})
}

func (g *Gate) await(ctx context.Context, l *line, w *waiter, chair Chair) {
	for waited := crowdedWait; ; waited += crowdedWait {
		select {
		case <-w.granted:
			return
		case <-ctx.Done():
			return
		case <-time.After(crowdedWait):
		}
		if chair.IsTaken() && chair.MayWait() {
			continue
		} else if waited >= longestWait || g.isCrowded(l) {
			return
		}
	}
}

func (g *Gate) isCrowded(l *line) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(l.waiting) > crowd || g.present.Load() > crowd
}

// settle takes a waiter out of its line, unless it has been given a pass.
func (g *Gate) settle(ctx context.Context, l *line, w *waiter) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-w.granted:
		return nil
	default:
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(other *waiter) bool { return other == w })
	if ctx.Err() != nil {
		return ctx.Err()
	}
	l.refusedAt = time.Now()
	l.refusedRank = w.rank
	return overloaded()
}

func overloaded() error {
	return refusal.New(refusal.Overloaded, "this server has too many queries to answer, and those of the dashboards that have been open for longer go first; retry shortly")
}

// dispatch gives out the passes that are free. The caller holds the lock.
func (g *Gate) dispatch() {
	for kind := range kinds {
		for l := &g.lines[kind]; len(l.waiting) > 0 && g.hasRoom(l); {
			l.waiting[0].pass = g.issue(l)
			close(l.waiting[0].granted)
			l.waiting = l.waiting[1:]
			l.granted++
		}
	}
}

func (g *Gate) hasRoom(l *line) bool {
	if refreshes := &g.lines[Refresh]; l != refreshes && len(refreshes.waiting) > 0 {
		return false
	}
	if l.aside >= l.mostAside {
		return false
	}
	hasPass := l.running < l.passesIfBehind || (l.running < l.passes && !g.isBehind())
	return hasPass && !g.rations.MustRest(ration.People, &g.rested)
}

func (g *Gate) isBehind() bool {
	return time.Since(g.behindAt) < lately || g.rations.Bounds(ration.People)
}

func (l *line) isRefusing() bool { return time.Since(l.refusedAt) < lately }

// NoteBehind says that the logs or the summaries are not keeping up. It must be repeated for as long as that lasts.
func (g *Gate) NoteBehind() {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.behindAt = time.Now()
}

// Overloaded reports whether the server has lately been behind, or has refused a refresh. Work that can wait should then.
func (g *Gate) Overloaded() bool {
	if g == nil {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.isBehind() || g.lines[Refresh].isRefusing()
}

// A Pass lets one goroutine compute. The zero value is no pass, and its methods do nothing.
type Pass struct {
	gate   *Gate
	line   *line
	stalls int       // of the line, when it was issued
	issued time.Time // zero unless there was a ration then
}

// Leave gives the pass back.
func (p *Pass) Leave() {
	if p.gate != nil {
		p.giveBack(0)
		*p = Pass{}
	}
}

// Aside lets others compute while the holder waits for another server. Those that wait are bounded too, since each costs that server work.
func (p *Pass) Aside(wait func() error) error {
	if p.gate != nil {
		p.giveBack(1)
		defer p.comeBack()
	}
	return wait()
}

func (p *Pass) giveBack(aside int) {
	if !p.issued.IsZero() {
		p.gate.rations.Charge(ration.People, time.Since(p.issued))
	}
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	if p.stalls == p.line.stalls {
		p.line.running--
	} else {
		p.line.aside--
	}
	p.line.aside += aside
	p.gate.dispatch()
}

func (p *Pass) comeBack() {
	g := p.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	p.line.aside--
	*p = g.issue(p.line)
	g.dispatch()
}
