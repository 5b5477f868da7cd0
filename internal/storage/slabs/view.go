package slabs

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/storage/feeds"
	"vouch/internal/wire/batch"
)

// A view that nobody has declared is idle once it has not been read for so many milliseconds. It then catches up only now and then.
const idleAfter, idleCatchUp = 3 * 60_000, 30 * 60_000

// A view is what the shard keeps of a plan's view, or of one that it holds.
type view struct {
	*plan.View
	input  *feeds.Input
	step   int64
	rank   uint64                      // see rankOf
	used   atomic.Int64                // when it was last read
	asked  atomic.Pointer[engine.Grid] // by the last read that found steps missing
	reads  atomic.Int32                // lately
	held   *holding                    // nil if it is a plan's
	number int32                       // as in cells.View

	feeders  atomic.Int32             // for so many its bytes count; changed under Summaries.mu
	lastMend atomic.Pointer[lastMend] // or nil

	// A Read takes only this lock, since Summaries.mu is taken for each of a step's many thousand views.
	// The next fields are changed with both locks held, and may be read with either.
	mu        sync.Mutex
	class     class
	closed    bool
	pending   bool      // it is in schedule.pending
	shed      bool      // there is no time to keep it up to date
	extents   []extent  // in order, and apart
	versions  []version // the oldest first
	history   int64
	restUntil int64

	// The rest is guarded by Summaries.mu.
	stale     bool // it is in Summaries.stale
	behind    bool // it lacks history, or some is out of date
	missed    bool // the writer may have repaired it while this replica was not listening
	unfilled  bool // it has never had all the history that the plan asks for
	warming   bool // it is unfilled, and counts for Status.Warming
	tooCostly bool // the writer has said so
	hasTeam   bool // it is known
	team      string

	bytes   int64
	unsaved batch.Span // has every step that was stored since the last save
	sibling *view      // the next with the same input

	declared   int64 // the part of its history which declared queries need
	shortUntil int64 // it keeps no more than that, as the rest did not fit
	due        int64 // its newest step that has been found worth computing
	unfedAt    int64 // the last step at which no producer fed it
	askAfter   int64 // for its history
	stall      stall
	closure

	cells     *cells.View   // nil until this replica computes it
	weight    weight        // when it was last computed
	cost      time.Duration // of one step
	plainCost time.Duration // what that may be before the view counts as costly

	doubtedCost time.Duration // see confirm
}

// A class says whose work goes first.
type class uint8

const (
	forRule class = iota
	declared
	learned
	unplanned // it is held
)

func classOf(e plan.Entry) class {
	switch {
	case e.Urgent:
		return forRule
	case e.Learned:
		return learned
	}
	return declared
}

func inPriority(a, b *view) int {
	if a.class != b.class {
		return cmp.Compare(a.class, b.class)
	}
	return cmp.Compare(a.rank, b.rank)
}

// reach is how far back it reads samples.
func (v *view) reach() int64 { return v.history + v.step + v.Def.Reach }

// oldest is the first step that it should have at a time.
func (v *view) oldest(clock int64) int64 { return cells.Floor(clock-v.history, v.step) }

// newest is the last step that it has, or batch.Never.
func (v *view) newest() int64 {
	if len(v.extents) == 0 {
		return batch.Never
	}
	return v.extents[len(v.extents)-1].Grid.End
}

// steps returns its own from one time to another.
func (v *view) steps(from, to int64) engine.Grid { return cells.Steps(from-1, to, v.step) }

func (v *view) onGrid(g engine.Grid) bool { return g.Step == v.step && g.Start%g.Step == 0 }

// cutOff reports whether a step has been shortened away, perhaps while a job was computing it.
func (v *view) cutOff(step, clock int64) bool { return clock < v.shortUntil && step < v.oldest(clock) }

func (v *view) use(clock int64) {
	v.used.Store(clock)
	v.reads.Add(1)
}

// popular reports whether it is read every second or so. If it lacks history, each of those reads goes to raw samples.
func (v *view) popular() bool { return v.reads.Load() >= 32 }

func (v *view) idle(clock int64) bool {
	return v.class >= learned && clock-v.used.Load() > max(idleAfter, 4*v.step)
}

// eager reports whether its new steps are computed before anybody asks.
func (v *view) eager(clock int64) bool {
	return !v.closed && !v.shed && v.class != unplanned && !v.idle(clock)
}

// newborn reports whether it is waiting for its first steps. History finds its feeders and binds them, so that no other view waits for that.
func (v *view) newborn() bool { return v.unfilled && len(v.extents) == 0 }

// costly reports whether it takes far longer than its series explain, as deep subqueries and huge labels do.
// Each evaluation is within its limits, but anybody can add such views until they fill whatever room there is.
func (v *view) costly() bool { return v.cost > v.plainCost }

// goesWithoutHistory reports whether filling that would take hours, and leave it out of date at once.
func (v *view) goesWithoutHistory() bool { return v.shed && (v.costly() || v.tooCostly) }

// rest keeps work from it for a while after an error.
func (v *view) rest(clock int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.restUntil = clock + restAfterError
}

func (v *view) setPending(so bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.pending = so
}

// keep sets how much history it has, and for whom.
func (v *view) keep(history int64, c class) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.history = history
	v.class = c
}

// fallBehind has History look at it.
func (v *view) fallBehind() { v.behind = v.class != unplanned && !v.closed }

// forgetGroups has the next job number them anew.
func (v *view) forgetGroups() {
	if v.cells != nil {
		v.cells.Retire()
		v.cells = nil
	}
}
