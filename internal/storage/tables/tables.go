package tables

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
	"vouch/internal/sched/meter"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/roster"
	"vouch/internal/storage/tables/block"
	"vouch/internal/wire/batch"
)

// retryClosed is when a table that was over budget gets another chance.
const retryClosed = 30 * 60_000

// Config gives the tables their shard's raw samples. Any goroutine may call its functions.
type Config struct {
	ProducerLabel string
	Roster        *roster.Roster // for its deletions
	// Samples reads a producer's series as they were at a position. It keeps refs up to date, and need not notice deletions.
	Samples func(position uint64, producer string, names shape.List, refs []storage.SeriesRef) (Samples, error)
	// Series lists those of a producer's that may have samples in a span, and pass any matchers.
	Series func(producer string, span batch.Span, matchers ...*labels.Matcher) ([]labels.Labels, error)
	// CountSeries may be nil.
	CountSeries engine.SeriesCounter
}

// Samples are one producer's, as they were at a position.
type Samples interface {
	partial.RawStore
	// Hide takes what came after the position out of samples that were read as of a later one.
	Hide([]promql.Series) error
}

// Tables are one shard's summaries. The goroutine that applies the log calls Added, Offered, Observe
// and Publish, none of which waits for any work. Any goroutine may call the rest.
type Tables struct {
	stopwatch func() time.Duration // for jobs
	auditDraw func() float64       // the wait for an audit, as a multiple of the mean
	disputes  sync.Map             // a Dispute by producer
	cfg       Config
	opened    int64
	changeLog changeLog
	roster    changedProducers
	index     producerIndex
	binder    partial.Binder

	withColumns sync.Map // its keys are the lineages whose columns take memory
	columnBytes atomic.Int64

	now        atomic.Pointer[publication]
	version    atomic.Uint64 // of the plan
	lineages   atomic.Uint64
	summarized atomic.Int64 // see Status
	copying    atomic.Bool  // another replica is the writer
	tended     atomic.Bool  // somebody is calling NewSteps
	resuming   atomic.Bool  // see Resuming
	help       atomic.Pointer[Help]
	counts     counts

	served      atomic.Uint64
	servedMoved pause.Signal
	woken       [kinds]chan struct{}
	wants       wants
	fed         fedIndex
	doingAll    sync.Mutex

	mu       sync.RWMutex // guards the rest, and each table
	plan     *plan.Plan
	tables   map[plan.ID]*table
	ordered  []*table // nil if it is out of date
	inputs   map[plan.ID]*input
	loaded   map[plan.ID][]extent // loaded before there was a plan
	budget   Budget
	bytes    int64
	schedule schedule
	rounds   rounds
	versions versionQueue
	outbox   outbox
	inUse    []plan.ID // that the writer is yet to be told of
}

// A publication is a published position, and the log's time there.
type publication struct {
	position uint64
	clock    int64
}

// A table is one view's summaries in this shard.
type table struct {
	view    *plan.View
	input   *input
	every   int64                       // its view's step
	rank    uint64                      // a hash of its first selector's metric, and then of its ID
	busy    chan struct{}               // held by a query that supplies it, so that others use the result
	asked   atomic.Pointer[engine.Grid] // by the last read that found steps missing
	used    atomic.Int64                // when it was last read
	reads   atomic.Int32                // since the last review of the budget
	cost    atomic.Int64                // of one step, in nanoseconds
	indexed indexedFeeders

	// The rest is guarded by Tables.mu.
	history    int64
	declared   int64 // the part of that which declared queries need
	shortUntil int64 // it keeps no more than that, as the rest did not fit
	class      class
	extents    []extent  // in order, and apart; appended to or replaced, and never changed
	versions   []version // the oldest first; likewise
	edits      uint64
	bytes      int64
	groups     int   // in its newest extent
	plainCost  int64 // what cost may be before the table counts as costly

	closed   bool
	closedAt int64
	why      string // it is over budget
	tableSchedule
}

// A class says whose work goes first.
type class uint8

const (
	forRule class = iota
	declared
	learned
	unplanned // a query has computed it, in case that comes again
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

// An extent is a view's values at some steps, as of a position.
type extent struct {
	block.Block
	position uint64
}

// New returns empty tables for a shard that stands at a position.
func New(cfg Config, position uint64, clock int64) *Tables {
	t := &Tables{stopwatch: elapsed, auditDraw: rand.ExpFloat64, cfg: cfg, opened: clock, budget: DefaultBudget(),
		tables: map[plan.ID]*table{}, inputs: map[plan.ID]*input{}, loaded: map[plan.ID][]extent{}}
	t.changeLog.start, t.roster.horizon = position, batch.Forever
	t.wants.listed = map[span]bool{}
	t.outbox.incarnation = rand.Uint64()
	for kind := range t.woken {
		t.woken[kind] = make(chan struct{}, 1)
	}
	t.Publish(position, clock)
	return t
}

// Publish lets work begin at a position. The raw samples and the roster must be readable there.
func (t *Tables) Publish(position uint64, clock int64) { t.now.Store(&publication{position, clock}) }

// clock is the log's time at the published position.
func (t *Tables) clock() int64 { return t.now.Load().clock }

// Version is that of the plan, or 0.
func (t *Tables) Version() uint64 { return t.version.Load() }

// SetPlan starts to keep the plan's views, and drops all others. Those that it already keeps are not disturbed.
func (t *Tables) SetPlan(p *plan.Plan) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.changePlan(p)
	t.plan, t.loaded = p, nil
	t.version.Store(p.Version)
	t.wake(History)
}

// horizonMargin lets jobs that are under way read from a little before what the tables need now.
// Under churn, the labels of every series that has ended in that time stay in memory.
const horizonMargin = 15 * 60_000

// sharedReach is how far back the lists of series go that all tables share. A table that reads older samples has its own, or else one
// look at last month would have every table bind and evaluate a month of ended series.
const sharedReach = 26 * 3600_000

func (tb *table) reach() int64 { return tb.history + tb.step() + tb.view.Def.Reach }

// reachBack has the series listed that a table reads. The caller holds the lock.
func (t *Tables) reachBack(tb *table, clock int64) {
	if tb.reach() > sharedReach {
		tb.input.reach.Store(max(tb.input.reach.Load(), tb.reach()))
	} else if clock-tb.reach() < t.roster.horizon {
		t.roster.reachBack(clock - tb.reach() - horizonMargin)
	}
}

func (t *Tables) create(view *plan.View) *table {
	in := t.inputs[view.Input]
	if in == nil {
		in = &input{view: view, count: t.cfg.CountSeries, slow: slices.ContainsFunc(view.Def.Selectors, meter.MayBeSlow), seen: -1}
		t.inputs[view.Input] = in
	}
	in.tables++
	tb := &table{view: view, every: view.Def.Step, input: in, class: unplanned, busy: make(chan struct{}, 1)}
	tb.rank = xxhash.Sum64String(engine.MetricName(view.Def.Selectors[0]))<<48 | binary.BigEndian.Uint64(view.ID[:])>>16
	tb.used.Store(t.clock())
	tb.due, tb.tidyAt = batch.Never, t.clock()+tidyEvery*int64(view.ID[0])/256
	t.tables[view.ID] = tb
	if t.ordered != nil {
		at, _ := slices.BinarySearchFunc(t.ordered, tb, inPriority)
		t.ordered = slices.Concat(t.ordered[:at], []*table{tb}, t.ordered[at:])
	}
	t.setExtents(tb, slices.DeleteFunc(t.loaded[view.ID], func(r extent) bool { return !tb.onGrid(r.Grid) }))
	t.rounds.newestStep = max(t.rounds.newestStep, tb.newest())
	return tb
}

func (t *Tables) remove(tb *table) {
	t.close(tb, "")
	delete(t.tables, tb.view.ID)
	t.ordered = nil
	if tb.input.tables--; tb.input.tables == 0 {
		delete(t.inputs, tb.view.Input)
		t.leave(tb.input, true)
	}
}

// close frees a table that has left the plan or, with a reason, gone over budget.
func (t *Tables) close(tb *table, why string) {
	if !tb.closed {
		t.setExtents(tb, nil)
		t.markFilled(tb)
		t.fed.remove(tb)
		tb.closed, tb.closedAt, tb.why = true, t.clock(), why
	}
}

// shorten takes from a declared table the history that only learned queries want, and reports whether it had any.
// That goes first when something is over budget, so that no reader can have a declared table closed. The caller holds the lock.
func (t *Tables) shorten(tb *table) bool {
	if tb.class >= learned || tb.history <= tb.declared {
		return false
	}
	tb.history, tb.shortUntil = tb.declared, t.clock()+retryClosed
	t.setExtents(tb, appendWithin(nil, tb.extents, tb.oldest(t.clock()), batch.Forever))
	return true
}

// cutOff reports whether some steps have been shortened away, while a job was computing them.
func (t *Tables) cutOff(tb *table, g engine.Grid) bool {
	return t.clock() < tb.shortUntil && g.Start < tb.oldest(t.clock())
}

func (t *Tables) setExtents(tb *table, extents []extent) {
	bytes := sizeOf(extents)
	t.bytes += bytes - tb.bytes
	tb.extents, tb.bytes = extents, bytes
	tb.edits++
}

func sizeOf(extents []extent) (bytes int64) {
	const extentBytes = 64
	for _, r := range extents {
		bytes += extentBytes + int64(r.Size())
	}
	return bytes
}

// store puts an extent in the place of whatever the table has for its steps from an earlier position. The caller holds the lock.
func (t *Tables) store(tb *table, r extent) {
	if t.cutOff(tb, r.Grid) {
		r.Block = r.Within(tb.oldest(t.clock()), batch.Forever)
	}
	if tb.closed || r.Grid.Start > r.Grid.End {
		return
	}
	if n := len(tb.extents); n > 0 && tb.extents[n-1].Grid.End < r.Grid.Start {
		t.setExtents(tb, append(tb.extents, r)) // Those who hold the old list do not look beyond its end.
	} else {
		t.overwrite(tb, r)
	}
	t.rounds.newestStep = max(t.rounds.newestStep, r.Grid.End)
	t.enforceBudget(tb)
}

func replace(extents []extent, r extent) []extent {
	kept := appendWithin(make([]extent, 0, len(extents)+2), extents, batch.Never, r.Grid.Start-1)
	return appendWithin(append(kept, r), extents, r.Grid.End+1, batch.Forever)
}

// appendWithin appends the extents' steps from one time to another.
func appendWithin(dst, extents []extent, from, to int64) []extent {
	for _, r := range extents {
		if r.Grid.End < from || r.Grid.Start > to {
			continue
		} else if r.Grid.Start < from || r.Grid.End > to {
			r.Block = r.Within(from, to)
		}
		if r.Grid.Start <= r.Grid.End {
			dst = append(dst, r)
		}
	}
	return dst
}

// overlapping returns the extents that have steps between two times.
func overlapping(extents []extent, from, to int64) []extent {
	first, _ := slices.BinarySearchFunc(extents, from, func(r extent, t int64) int { return cmp.Compare(r.Grid.End, t) })
	end, _ := slices.BinarySearchFunc(extents, to+1, func(r extent, t int64) int { return cmp.Compare(r.Grid.Start, t) })
	return extents[first:max(first, end)]
}

func (tb *table) step() int64 { return tb.every }

// oldest is the first step that the table should have at a time.
func (tb *table) oldest(clock int64) int64 { return partial.Floor(clock-tb.history, tb.step()) }

// newest is the last step that it has, or batch.Never.
func (tb *table) newest() int64 {
	if len(tb.extents) == 0 {
		return batch.Never
	}
	return tb.extents[len(tb.extents)-1].Grid.End
}

// steps returns the table's from one time to another.
func (tb *table) steps(from, to int64) engine.Grid { return partial.Steps(from-1, to, tb.step()) }

func (tb *table) onGrid(g engine.Grid) bool { return g.Step == tb.step() && g.Start%g.Step == 0 }

// elapsed reads a monotonic clock, for measuring what work costs. No result depends on it.
var elapsed = func(began time.Time) func() time.Duration {
	return func() time.Duration { return time.Since(began) }
}(time.Now())
