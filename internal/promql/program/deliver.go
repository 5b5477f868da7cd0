package program

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
	"vouch/internal/promql/window"
)

// mostValues is about what a routine may make at once. It takes its steps in parts to stay within that.
const mostValues = 1 << 21

var (
	bucketsOutOfOrder = cells.Annotation(annotations.HistogramQuantileForcedMonotonicityInfo.Error())

	errNoTime = errors.New("there was no time left to begin it")
)

// runTasks does the tasks' steps up to a time.
func (f *Frame) runTasks(tasks []*task, through int64) {
	for len(tasks) > 0 {
		tasks = f.runUntilBug(tasks, through)
	}
}

// runUntilBug returns the tasks after one that has met a bug. Its view would meet the same samples after a restart, so that must not end the process.
func (f *Frame) runUntilBug(tasks []*task, through int64) (rest []*task) {
	var twins []*task
	defer func() {
		if bug := recover(); bug != nil {
			Panics.Add(1)
			f.machine.forget()
			for _, t := range twins {
				t.patch.GiveUp(overrun(bug))
				t.grid.Start = t.grid.End + t.grid.Step
			}
		}
	}()
	for rest = tasks; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].isTwinOf(rest[0]) {
			n++
		}
		twins = rest[:n]
		rest = rest[n:]
		f.runTwins(twins, through)
	}
	return nil
}

// isTwinOf reports whether two tasks have the same partials, but for their thresholds.
func (t *task) isTwinOf(o *task) bool {
	return t.routine == o.routine && t.series == o.series && t.grid == o.grid && t.routine.code != nil
}

func (f *Frame) runTwins(twins []*task, through int64) {
	m := &f.machine
	first := twins[0]
	for !first.done() && first.grid.Start <= through {
		g := first.grid
		g.End = min(g.End, through)
		if g.End > g.Start && first.routine.code != nil {
			g.End = min(g.End, g.Start+mostValues/int64(first.routine.values+1)*g.Step)
		}
		m.watch.start(f, first)
		m.err = nil
		f.runSteps(twins, g)
		for _, t := range twins {
			t.spent += m.watch.spent
			t.grid.Start = g.End + g.Step
			if m.err != nil && t.patch.Failed() {
				t.grid.Start = t.grid.End + g.Step
			}
		}
	}
}

func (f *Frame) runSteps(twins []*task, g engine.Grid) {
	m := &f.machine
	r := twins[0].routine
	var outputs vector
	if f.isPastDeadline() {
		m.err = errNoTime
	} else if r.code != nil {
		outputs = m.execute(r, f.program.seriesOf(twins[0].binding), g)
	}
	for _, t := range twins {
		switch {
		case m.err == errNoTime:
			t.patch.GiveUp(m.err)
		case m.err != nil:
			f.fail(t, g, m.err)
		case r.code == nil || m.unsure:
			f.runEngine(t, g)
		default:
			t.annotate(m, g)
		}
	}
	if r.code != nil && m.goesOn() {
		f.deliver(twins, outputs)
	}
}

func (t *task) annotate(m *machine, g engine.Grid) {
	for i := 0; m.rated && i < len(t.routine.notes); i++ {
		t.patch.Note(t.routine.notes[i], g)
	}
	if m.forced {
		t.patch.Note(bucketsOutOfOrder, g)
	}
}

// deliver adds a routine's outputs to the cells of each of its tasks.
func (f *Frame) deliver(twins []*task, outputs vector) {
	r := twins[0].routine
	from := int32(0)
	for group, to := range r.ends {
		members := r.members[from:to]
		from = to
		if len(twins) > 1 && len(members) > 2 && r.items == nil { // A view with a threshold has one member in each group.
			f.deliverPartial(twins, group, outputs, members)
			continue
		}
		for _, t := range twins {
			f.deliverGroup(t, group, outputs, members)
		}
	}
}

// deliverGroup does not ask for the cells of a group that has no value.
func (f *Frame) deliverGroup(t *task, group int, outputs vector, members []int32) {
	number, first := int32(-1), 0
	for _, i := range members {
		if outputs[i] == nothing {
			continue
		}
		values := f.machine.at(outputs[i])
		if t.filtered {
			values = f.filter(t, values)
		}
		if number < 0 {
			if !slices.ContainsFunc(values, isValue) {
				continue
			}
			number, first = f.placeOf(t, group)
		}
		if t.routine.kind != summary.Distinct {
			t.patch.AddEach(number, first, values)
			continue
		}
		states := t.patch.States(number)[first:]
		for step, v := range values {
			if isValue(v) {
				states[step].AddItem(t.routine.items[i])
			}
		}
	}
}

// deliverPartial adds a group's members up once for several tasks.
func (f *Frame) deliverPartial(twins []*task, group int, outputs vector, members []int32) {
	m := &f.machine
	if !slices.ContainsFunc(members, func(i int32) bool { return m.hasValue(outputs[i]) }) {
		return
	}
	f.partials = slices.Grow(f.partials[:0], m.steps)[:m.steps]
	for step := range f.partials {
		f.partials[step].Reset(m.routine.kind)
	}
	for _, i := range members {
		if outputs[i] != nothing {
			summary.AddEach(f.partials, m.at(outputs[i]))
		}
	}
	for _, t := range twins {
		number, first := f.placeOf(t, group)
		states := t.patch.States(number)[first:]
		for step := range f.partials {
			states[step].Include(&f.partials[step])
		}
	}
}

// filter returns the values that pass a view's threshold. They last until the next call.
func (f *Frame) filter(t *task, values []float64) []float64 {
	filter := t.view.Filter
	f.passing = append(f.passing[:0], values...)
	for step, v := range values {
		if !compare(filter.Op, v, filter.Threshold) {
			f.passing[step] = window.None()
		}
	}
	return f.passing
}

// placeOf returns the number that a routine's group has in the task's view, and that of the machine's first step in its patch.
func (f *Frame) placeOf(t *task, group int) (number int32, first int) {
	known := &f.program.groups[int(t.groups)+group]
	number = known.Load()
	if number == 0 {
		number = 1 + t.view.Group(t.routine.groups[group].keyIn(f.machine.names))
		known.Store(number)
	}
	if all, start := &t.patch.Grid, f.machine.grid.Start; start != all.Start {
		first = int((start - all.Start) / all.Step)
	}
	return number - 1, first
}
