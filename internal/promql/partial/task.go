package partial

import (
	"cmp"
	"errors"
	"reflect"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/summary"
)

// A Task is a view bound to the series of one producer that feed it.
type Task struct {
	View *plan.View
	*Program

	// The groups whose labels a Result has carried. There are many tasks, and few have many groups.
	named       uint64
	namedBeyond map[int]bool
}

// A Program is the part of a task that hosts of one kind have in common. It never changes.
type Program struct {
	Series []int32 // as in plan.Match
	// Notes are the annotations that follow from the labels alone, if the samples are floats.
	Notes []Annotation

	kernel  kernel      // nil if only the engine can evaluate it
	groupOf []int32     // for each of the kernel's outputs
	items   []uint64    // likewise, in a distinct count
	groups  []taskGroup // by hash
}

type taskGroup struct {
	hash   uint64
	output int32 // one that falls in the group, from which its labels can be worked out again
}

// An Annotation is one of the engine's annotations.
type Annotation string

// Unusual stands for every annotation but the everyday ones, on a counter's name and on buckets out
// of order. The others mean that samples were dropped or misread, which only the exact path can tell in full.
const Unusual Annotation = ""

// Bind settles everything that depends on labels only, so that a step costs just arithmetic. The
// task shares like, which may be nil, if its program turns out to be the same.
func Bind(m plan.Match, series []labels.Labels, like *Program) Task {
	p := newProgram(m, series)
	if reflect.DeepEqual(p, like) {
		p = like
	}
	return Task{View: m.View, Program: p}
}

func newProgram(m plan.Match, series []labels.Labels) *Program {
	t := &Program{Series: m.Series}
	c := compiler{all: series, fed: m.Series}
	k := c.compile(m.View.Def.Expr)
	if k == nil {
		return t
	}
	t.kernel, t.Notes, t.groupOf = k, c.notes, make([]int32, k.width())
	hashes := make([]uint64, k.width())
	for i := range hashes {
		hashes[i] = GroupKey(m.View.Def.Merge.Group(k.labels(i, series)))
		t.groups = append(t.groups, taskGroup{hash: hashes[i], output: int32(i)})
		if merge := m.View.Def.Merge; merge.Kind == summary.Distinct {
			t.items = append(t.items, merge.Item(k.labels(i, series)))
		}
	}
	slices.SortStableFunc(t.groups, func(a, b taskGroup) int { return cmp.Compare(a.hash, b.hash) })
	t.groups = slices.Clone(slices.CompactFunc(t.groups, func(a, b taskGroup) bool { return a.hash == b.hash }))
	for i, hash := range hashes {
		at, _ := t.find(hash)
		t.groupOf[i] = int32(at)
	}
	return t
}

func (p *Program) find(group uint64) (at int, ok bool) {
	return slices.BinarySearchFunc(p.groups, group, func(g taskGroup, hash uint64) int { return cmp.Compare(g.hash, hash) })
}

// KnowsGroups reports whether the groups follow from the labels of the series, whatever their samples.
func (p *Program) KnowsGroups() bool { return p.kernel != nil }

// Yields reports whether every row is of a group that is known to follow from the task's series.
// Such rows need not come with labels: it appends those that the task has not given before.
func (t *Task) Yields(rows Rows, series, unnamed []labels.Labels) (_ []labels.Labels, ok bool) {
	ok = t.KnowsGroups()
	rows.Groups(func(group uint64) {
		if i, found := t.find(group); !found {
			ok = false
		} else if t.name(i) {
			unnamed = append(unnamed, t.labelsOf(i, series))
		}
	})
	return unnamed, ok
}

func (t *Task) labelsOf(group int, series []labels.Labels) labels.Labels {
	return t.View.Def.Merge.Group(t.kernel.labels(int(t.groups[group].output), series))
}

// Rename makes the next results carry the labels of their groups again.
func (t *Task) Rename() { t.named, t.namedBeyond = 0, nil }

// name marks a group as named, and reports whether it was not yet.
func (t *Task) name(group int) (isNew bool) {
	if group < 64 {
		isNew, t.named = t.named>>group&1 == 0, t.named|1<<group
		return isNew
	}
	if t.namedBeyond == nil {
		t.namedBeyond = map[int]bool{}
	}
	isNew, t.namedBeyond[group] = !t.namedBeyond[group], true
	return isNew
}

// A Result is a task's partials for a run of steps. It is valid until the frame's next Evaluate.
type Result struct {
	Groups []labels.Labels // at least those that the task has not named before
	Notes  []Annotation
	Err    error // ErrOverrun, or the expression fails on these samples and only the exact path can say how
	// Fragile means that evaluating again might give other bytes, so these cannot be retracted:
	// a raw histogram's reset hint depends on where storage began its chunk.
	Fragile bool

	rows Rows
	ends []int
}

// Rows returns the partial of the i-th step.
func (r *Result) Rows(i int) Rows {
	if r.Err != nil {
		return nil
	}
	return r.rows[r.ends[i]:r.ends[i+1]]
}

// A Frame is one producer's samples, with the scratch memory to evaluate tasks over them.
type Frame struct {
	names  []labels.Labels
	series []promql.Series
	live   [][]promql.FPoint // each series' floats less its stale markers, once asked for

	functionCaches []functionCache
	shared         []cell

	grid    engine.Grid
	cells   []cell
	call    rangeCall
	buckets promql.Buckets
	states  []summary.State
	merger  Merger
	result  Result
	watch   stopwatch
}

// Load points the frame at samples, which are in time order and include stale markers.
// names are the labels that tasks were bound to, and series has an element for each.
func (f *Frame) Load(names []labels.Labels, series []promql.Series) {
	f.names, f.series, f.functionCaches, f.shared = names, series, f.functionCaches[:0], f.shared[:0]
	f.live = slices.Grow(f.live[:0], len(series))[:len(series)]
	clear(f.live)
}

// An Archive has the samples of a frame's series that it was not loaded with.
type Archive interface {
	// Read sets into[i] to the samples of series i after a time and through another.
	Read(into []promql.Series, after []int64, through int64) error
}

// Want lowers after[i] for each series whose samples the task needs loaded on a grid, if the frame has
// an archive. It returns the time through which it needs them, or batch.Never.
func (t *Task) Want(after []int64, g engine.Grid) (through int64) {
	for _, i := range t.Series {
		after[i] = min(after[i], g.Start-t.View.Def.Reach)
	}
	return g.End - t.View.Def.Lag
}

// LoadFrom is Load of just the samples that the tasks Want.
func (f *Frame) LoadFrom(names []labels.Labels, series []promql.Series, _ Archive) {
	f.Load(names, series)
}

// Evaluate computes the task's partials on g, which is a range grid.
func (f *Frame) Evaluate(t *Task, g engine.Grid) (r *Result) {
	// The view would meet the same samples after a restart, so a bug that it provokes must not end the process.
	defer func() {
		if bug := recover(); bug != nil {
			f.result.Err, r = overrun(bug), &f.result
		}
	}()
	f.resetResult()
	floats := !slices.ContainsFunc(t.Series, func(i int32) bool { return len(f.series[i].Histograms) > 0 })
	if t.kernel == nil || !floats || !f.runKernel(t, g) {
		f.resetResult()
		f.result.Err = f.runEngine(t, g)
	}
	return &f.result
}

func (f *Frame) resetResult() {
	r := &f.result
	*r = Result{Groups: r.Groups[:0], rows: r.rows[:0], ends: append(r.ends[:0], 0)}
}

// runKernel reports false if it met something that the engine would annotate.
func (f *Frame) runKernel(t *Task, g engine.Grid) bool {
	r, merge := &f.result, t.View.Def.Merge
	if n := len(t.groups) - len(f.states); n > 0 {
		f.states = append(f.states, make([]summary.State, n)...)
	}
	f.grid, f.call.annotated, f.watch = g, false, stopwatch{task: t}
	for at := g.Start; at <= g.End; at += g.Step {
		for i := range t.groups {
			f.states[i].Reset(merge.Kind)
		}
		f.cells = f.cells[:0]
		for i, c := range t.kernel.eval(f, at) {
			if c.ok && t.items != nil {
				f.states[t.groupOf[i]].AddItem(t.items[i])
			} else if c.ok && keeps(t.View.Filter, c.v) {
				f.states[t.groupOf[i]].Add(c.v)
			}
		}
		if !f.spend(len(f.cells)) {
			return true
		}
		if f.call.annotated {
			t.Rename()
			return false
		}
		for i := range t.groups {
			group := &t.groups[i]
			if !f.states[i].Empty() {
				r.rows = r.rows.append(group.hash, &f.states[i])
				if t.name(i) {
					r.Groups = append(r.Groups, t.labelsOf(i, f.names))
				}
			}
		}
		r.ends = append(r.ends, len(r.rows))
	}
	if len(t.Notes) > 0 && slices.ContainsFunc(t.Series, func(i int32) bool { return len(f.series[i].Floats) > 1 }) {
		r.Notes = t.Notes
	}
	return true
}

func keeps(f plan.Filter, v float64) bool { return f.Op == 0 || compare(f.Op, v, f.Threshold) }

func (f *Frame) runEngine(t *Task, g engine.Grid) error {
	r, def := &f.result, t.View.Def
	fed := make([]promql.Series, len(t.Series))
	for i, at := range t.Series {
		fed[i] = f.series[at]
		fed[i].Metric = f.names[at]
	}
	value, notes, err := f.evalWithin(t, g, fed)
	if err != nil {
		return err
	}
	for _, note := range notes {
		if errors.Is(note, annotations.PossibleNonCounterInfo) || errors.Is(note, annotations.HistogramQuantileForcedMonotonicityInfo) {
			r.Notes = append(r.Notes, Annotation(note.Error()))
		} else {
			r.Notes = append(r.Notes, Unusual)
		}
	}
	matrix := value.(promql.Matrix)
	groups, distinct := make([]uint64, len(matrix)), def.Merge.Kind == summary.Distinct
	f.merger.Reset(def.Merge.Kind)
	for at := g.Start; at <= g.End; at += g.Step {
		f.merger.Clear()
		for i := range matrix {
			s := &matrix[i]
			state := func() *summary.State {
				if groups[i] == 0 {
					group := def.Merge.Group(s.Metric)
					groups[i] = GroupKey(group)
					if _, named := f.merger.positions[groups[i]]; !named {
						r.Groups = append(r.Groups, group)
					}
				}
				return f.merger.state(groups[i])
			}
			if len(s.Floats) > 0 && s.Floats[0].T == at {
				if distinct {
					state().AddItem(def.Merge.Item(s.Metric))
				} else if keeps(t.View.Filter, s.Floats[0].F) {
					state().Add(s.Floats[0].F)
				}
				s.Floats = s.Floats[1:]
			} else if len(s.Histograms) > 0 && s.Histograms[0].T == at {
				if distinct {
					state().AddItem(def.Merge.Item(s.Metric))
				} else {
					state().AddHistogram(s.Histograms[0].H)
				}
				r.Fragile = r.Fragile || s.Histograms[0].H.CounterResetHint != histogram.GaugeType
				s.Histograms = s.Histograms[1:]
			}
		}
		r.rows = f.merger.AppendTo(r.rows)
		r.ends = append(r.ends, len(r.rows))
	}
	return nil
}

// Steps returns the multiples of step in (after, through].
func Steps(after, through, step int64) engine.Grid {
	return engine.Grid{Start: Floor(after, step) + step, End: Floor(through, step), Step: step}
}

// Floor rounds t down to a multiple of step.
func Floor(t, step int64) int64 { return t - (t%step+step)%step }
