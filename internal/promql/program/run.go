package program

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/recent"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/summary"
	"vouch/internal/wire/batch"
)

// A Frame is the memory to bind and run programs in, one after another. The zero value is ready.
type Frame struct {
	// MaxBytes and MaxTime, if not zero, lower what one view may take for one producer.
	MaxBytes int64
	MaxTime  time.Duration
	// Deadline, if not zero, is when no more views are begun. Their patches are given up.
	Deadline time.Time
	// Stopwatch, if not nil, has each patch charged with its share of a run.
	Stopwatch func() time.Duration

	binder  binder
	machine machine
	wants   recent.Wants

	program  *Program
	passes   []Pass
	tasks    []task
	chosen   []*task
	waiting  []*task
	owned    []promql.Series
	partials []summary.State
	passing  []float64
	touched  int // keeps the compiler from dropping the loads of preload
}

// A Pass adds a producer's values, as of one position, to a sheet.
type Pass struct {
	Source Source
	Sheet  *cells.Sheet
	// Span keeps it to the steps that read some of those times.
	Span batch.Span

	// The rest is optional.

	// Narrow returns those of a patch's steps that are to be evaluated after all. It may be asked more than once.
	Narrow func(*cells.Patch, engine.Grid) engine.Grid
	// Unreadable is told of the steps for which the source has failed. Without it, their patch is given up. The error has ErrUnreadable.
	Unreadable func(*cells.Patch, engine.Grid, error)
	// Recent is for steps that follow those of its last pass. It may take up to Room bytes, and is left empty if it would take more.
	Recent *recent.Store
	Room   int
	// Part, in the first pass, keeps the run to some of the program. It does not go with Recent.
	Part Part
}

// A Part is one of several that together are a program, so that each can run on a core of its own. The zero value is the whole.
type Part struct{ Index, Of int }

func (p Part) of(all []binding) []binding {
	if p.Of == 0 {
		return all
	}
	return all[p.Index*len(all)/p.Of : (p.Index+1)*len(all)/p.Of]
}

// A task is a binding, with the steps that it has yet to add to a patch.
type task struct {
	*binding
	patch *cells.Patch
	grid  engine.Grid
	pass  int32
	spent int // values that it has handled
}

func (t *task) done() bool { return t.grid.Start > t.grid.End }

// Run adds a producer's values to every patch that it feeds. Further passes must be of earlier positions, each before the last.
// They share the first one's read of the samples. It counts the bindings that had steps to add, in each pass.
func (f *Frame) Run(p *Program, names shape.List, passes ...Pass) (evaluated int) {
	began := f.now()
	f.begin(p, names, passes...)
	defer f.end()
	if len(f.tasks) == 0 {
		return 0
	}
	if passes[0].Recent != nil {
		f.runFromRecent()
	}
	if len(f.choose(anyTask)) > 0 {
		f.owned = slices.Grow(f.owned[:0], names.Len())[:names.Len()]
		f.machine.samples = f.owned
		f.runFromAggregates()
		f.runFromSamples()
	}
	f.charge(f.now() - began)
	return len(f.tasks)
}

func (f *Frame) now() time.Duration {
	if f.Stopwatch == nil {
		return 0
	}
	return f.Stopwatch()
}

// RunOver is Run for samples that are all in memory, in time order and with their stale markers.
func (f *Frame) RunOver(p *Program, names shape.List, samples []promql.Series, sheet *cells.Sheet) {
	f.begin(p, names, Pass{Sheet: sheet, Span: batch.Span{From: batch.Never, To: batch.Forever}})
	f.machine.samples = samples
	f.machine.turnTo(fromSamples)
	f.runTasks(f.choose(anyTask), math.MaxInt64)
	f.end()
}

// Heavy reports whether the frame holds more memory than is worth keeping for the next piece of work.
func (f *Frame) Heavy() bool {
	const mostBytes = 16 << 20
	const pieceBytes = 72
	bytes := 8*cap(f.machine.values) + pieceBytes*cap(f.machine.piece)
	for _, s := range f.owned[:cap(f.owned)] {
		bytes += 16 * cap(s.Floats)
	}
	return bytes > mostBytes
}

// begin lists the tasks.
func (f *Frame) begin(p *Program, names shape.List, passes ...Pass) {
	f.program = p
	f.passes = append(f.passes[:0], passes...)
	f.machine.names = names
	f.tasks = f.tasks[:0]
	bindings := passes[0].Part.of(p.bindings)
	for i := range bindings {
		b := &bindings[i]
		var patch *cells.Patch
		for n := range f.passes {
			if sheet := f.passes[n].Sheet; n == 0 || sheet != f.passes[n-1].Sheet {
				patch = sheet.Numbered(b.number)
			}
			if patch != nil && patch.View == b.view && !patch.Failed() {
				f.tasks = append(f.tasks, task{binding: b, patch: patch, grid: patch.Grid, pass: int32(n)})
			}
		}
	}
	anyDone := false
	for i := range f.tasks {
		t := &f.tasks[i]
		pass := &f.passes[t.pass]
		t.grid = StepsReading(t.def, t.grid, pass.Span)
		if pass.Narrow != nil && !t.done() {
			t.grid = pass.Narrow(t.patch, t.grid)
		}
		anyDone = anyDone || t.done()
	}
	if anyDone {
		f.tasks = slices.DeleteFunc(f.tasks, func(t task) bool { return t.done() })
	}
}

// StepsReading returns the steps of g at which a definition reads a time in a span.
func StepsReading(def *plan.Definition, g engine.Grid, s batch.Span) engine.Grid {
	after := s.From + def.Lag
	through := s.To + def.Reach - 1
	if after < g.Start && g.End <= through {
		return g
	}
	return cells.Steps(max(g.Start-1, after), min(g.End, through), def.Step)
}

func (f *Frame) end() {
	clear(f.passes)
	f.program = nil
	f.machine.source = nil
	f.machine.samples = nil
	f.machine.recent.Close()
}

// choose returns some of the tasks that have steps left. The list lasts until the next call.
func (f *Frame) choose(wanted func(*task) bool) []*task {
	f.chosen = f.chosen[:0]
	for i := range f.tasks {
		if t := &f.tasks[i]; !t.done() && wanted(t) {
			f.chosen = append(f.chosen, t)
		}
	}
	return f.chosen
}

func anyTask(*task) bool { return true }

// charge shares some time out among the tasks.
func (f *Frame) charge(took time.Duration) {
	total := 1
	for i := range f.tasks {
		total += f.tasks[i].spent
	}
	each := float64(took) / float64(total)
	for i := range f.tasks {
		f.tasks[i].patch.Charge(time.Duration(each * float64(f.tasks[i].spent)))
	}
}

// runFromAggregates does the views that reach far back. The source's caches only go forward, so the earliest pass comes first.
func (f *Frame) runFromAggregates() {
	for n := len(f.passes) - 1; n >= 0; n-- {
		f.machine.source = f.passes[n].Source
		f.machine.turnTo(fromAggregates)
		f.runTasks(f.choose(func(t *task) bool { return int(t.pass) == n && t.suitsAggregates() }), math.MaxInt64)
	}
}

// suitsAggregates is false for windows that overlap so much that most of their aggregates would be of a sample or two.
func (t *task) suitsAggregates() bool {
	isDense := suitsRecent(t.def) && 16*(t.grid.End-t.grid.Start) >= t.def.Reach-t.def.Lag
	return t.def.Long() && !isDense
}

// runFromSamples does all that is left, with as few reads as memory allows.
func (f *Frame) runFromSamples() {
	f.waiting = append(f.waiting[:0], f.choose(anyTask)...)
	newest := int64(math.MinInt64)
	for _, t := range f.waiting {
		newest = max(newest, t.grid.End-t.def.Lag)
	}
	// Steps that lie far apart must not share a read of everything between.
	age := func(t *task) int64 { return (newest - t.grid.End + t.def.Lag) / time.Hour.Milliseconds() }
	slices.SortStableFunc(f.waiting, func(a, b *task) int { return cmp.Compare(age(a), age(b)) })
	for rest := f.waiting; len(rest) > 0; {
		f.machine.askNothing()
		n := 0
		asked := int64(0)
		through := int64(math.MinInt64)
		for ; n < len(rest) && age(rest[n]) == age(rest[0]) && asked < mostRead*usualInterval; n++ {
			asked += f.ask(rest[n])
			through = max(through, rest[n].grid.End-rest[n].def.Lag)
		}
		f.readAndRun(rest[:n], through)
		rest = rest[n:]
	}
}

// mostRead is about how many samples are read at once, unless one binding needs more.
const mostRead = 1 << 19

// ask has the next read take what a task needs, and returns how many milliseconds of series that adds.
func (f *Frame) ask(t *task) (more int64) {
	after := t.grid.Start - t.def.Reach
	through := t.grid.End - t.def.Lag
	for _, i := range f.program.seriesOf(t.binding) {
		if had := min(f.machine.after[i], through); after < had {
			f.machine.after[i] = after
			more += had - after
		}
	}
	return more
}

func (f *Frame) readAndRun(tasks []*task, through int64) {
	m := &f.machine
	var err error
	for n := range f.passes {
		m.source = f.passes[n].Source
		if n == 0 {
			err = f.readWithin(tasks, through)
		} else if err == nil {
			err = unread(m.source.Hide(m.samples))
		}
		f.chosen = slices.DeleteFunc(append(f.chosen[:0], tasks...), func(t *task) bool { return int(t.pass) != n })
		for i := 0; err != nil && i < len(f.chosen); i++ {
			f.fail(f.chosen[i], f.chosen[i].grid, err)
		}
		if err == nil {
			m.turnTo(fromSamples)
			f.runTasks(f.chosen, math.MaxInt64)
		}
	}
	if len(m.samples) > 8*fragmentSeries { // Or the frame would come to hold all of a large producer's.
		clear(m.samples)
		return
	}
	for i := range m.samples { // No later read can use their memory.
		m.samples[i].Histograms = nil
	}
}

func (f *Frame) fail(t *task, g engine.Grid, err error) {
	switch tell := f.passes[t.pass].Unreadable; {
	case !errors.Is(err, ErrUnreadable):
		t.patch.Fail(err, g)
	case tell != nil:
		tell(t.patch, g, err)
	default:
		t.patch.GiveUp(err)
	}
}
