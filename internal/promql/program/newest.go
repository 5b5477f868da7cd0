package program

import (
	"math"
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/recent"
	"vouch/internal/promql/window"
)

// mostRecentSteps is from where one read of whole windows costs less than sliding them step by step.
const mostRecentSteps = 24

// suitsRecent reports whether a definition's windows are near enough, and its steps frequent enough, to be worth keeping in memory.
func suitsRecent(def *plan.Definition) bool {
	return def.Reach <= recent.LongestReach && def.Lag >= 0 && def.Step < engine.LongStep
}

// hasFewSteps reports whether a task is worth doing step by step. The engine's steps share their subqueries, and one limit on their time.
func (t *task) hasFewSteps() bool {
	return t.grid.Start == t.grid.End || t.routine.code != nil && t.grid.Len() <= mostRecentSteps
}

// runFromRecent does the steps that the first pass's store can serve, in order of time.
func (f *Frame) runFromRecent() {
	m := &f.machine
	pass := &f.passes[0]
	earliest := pass.Recent.Earliest()
	for i := range f.tasks {
		t := &f.tasks[i]
		t.nextStep = briefTime(t.grid.End + t.grid.Step)
	}
	f.waiting = append(f.waiting[:0], f.choose(func(t *task) bool {
		return t.pass == 0 && t.hasFewSteps() && t.grid.Start >= earliest && suitsRecent(t.def)
	})...)
	f.preload(f.waiting)
	m.source = pass.Source
	m.recent.Open(pass.Recent, pass.Source, m.names.Len())
	for len(f.waiting) > 0 {
		step := int64(math.MaxInt64)
		for _, t := range f.waiting {
			step = min(step, t.grid.Start)
		}
		if f.isTooSoon(pass.Recent, step) || f.advance(pass, step) != nil { // The source has the last word on what can be read.
			return
		}
		if pass.Recent.AnyHistograms() {
			f.waiting = slices.DeleteFunc(f.waiting, func(t *task) bool { return pass.Recent.HasHistograms(f.program.seriesOf(t.binding)) })
		}
		m.turnTo(fromRecent)
		f.runTasks(f.waiting, step)
		f.waiting = slices.DeleteFunc(f.waiting, (*task).done)
	}
}

// briefTime tells times apart, to the second, that are within hours of each other.
func briefTime(t int64) uint16 { return uint16(t / 1000) }

// isTooSoon reports whether the waiting tasks had better read the source than take the store on to a step. A view is due once
// all its producers are complete, so that of a single host, or one on a fine grid, can be ahead of the rest. Those could not use the store after it.
func (f *Frame) isTooSoon(store *recent.Store, step int64) bool {
	const longestWait = 60_000
	if store.Earliest() == step || store.Earliest() < step-longestWait {
		return false
	}
	from := briefTime(store.Earliest())
	gain := int64(0)
	for _, t := range f.waiting {
		gain += t.costOfReading()
	}
	for i := range f.program.bindings {
		if b := &f.program.bindings[i]; b.nextStep-from < briefTime(step)-from && suitsRecent(b.def) {
			gain -= b.costOfReading()
		}
	}
	return gain < 0
}

// costOfReading is in milliseconds of one series' samples.
func (b *binding) costOfReading() int64 {
	const finding = 10 * 60_000
	return int64(b.routine.inputs) * (finding + b.def.Reach - b.def.Lag)
}

func (f *Frame) advance(pass *Pass, step int64) error {
	pass.Recent.Tidy(step)
	if pass.Recent.Version() != f.program.version {
		f.wantAll()
		f.machine.recent.Want(&f.wants, f.program.version)
	}
	return f.machine.recent.Advance(step, pass.Room)
}

// wantAll lists what every view reads, whether or not it has a step now.
func (f *Frame) wantAll() {
	f.wants.Reset()
	for i := range f.program.bindings {
		b := &f.program.bindings[i]
		if !suitsRecent(b.def) {
			continue
		}
		series := f.program.seriesOf(b)
		if b.routine.code == nil {
			f.wants.Add(allOf(b.def), series, b.def.Step)
		}
		for _, in := range b.routine.code {
			if in, isLoad := in.(*load); isLoad {
				f.wants.Add(b.routine.calls[in.call].use, in.pick(series), b.def.Step)
			}
		}
	}
}

// allOf is what the engine reads for a definition.
func allOf(def *plan.Definition) window.Use {
	return window.Use{Kind: window.Whole, Span: def.Reach - def.Lag, Offset: def.Lag}
}

// pick returns those that it reads of its routine's series.
func (in *load) pick(series []int32) []int32 {
	if len(in.inputs) == len(series) {
		return series
	}
	picked := make([]int32, len(in.inputs))
	for n, i := range in.inputs {
		picked[n] = series[i]
	}
	return picked
}

// preload brings the tasks' cells into the processor's cache. These loads wait for memory side by side.
func (f *Frame) preload(tasks []*task) {
	sum := 0
	for _, t := range tasks {
		if rows := t.patch.Rows(); len(rows) > 0 {
			sum += len(rows[0])
		}
	}
	for _, t := range tasks {
		rows := t.patch.Rows()
		groups := f.program.groupsOf(t.binding)
		for i := range groups {
			if row := uint(groups[i].Load() - 1); row < uint(len(rows)) && rows[row] != nil {
				sum += int(rows[row][0].Floats())
			}
		}
	}
	f.touched = sum
}
