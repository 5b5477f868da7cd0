package partial

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/summary"
	"vouch/internal/wire/batch"
)

const (
	// maxCatchUp bounds the work after a collector has stalled. The shard repairs older steps.
	maxCatchUp = 60_000
	// maxRowBytes keeps one view from filling a batch.
	maxRowBytes = 64 << 10
	// A batch's samples wait for its partials, and any reader can have views planned. So a collector begins no view
	// after collectorTime, and gives none longer than that or more than collectorBytes. The shard computes the rest.
	collectorTime, collectorBytes = 500 * time.Millisecond, 16 << 20
)

// An Evaluator computes the partials that a collector sends for one producer.
type Evaluator struct {
	// Trimmed, unless it is nil, has for each series the newest sample that it lacks. Views that would read one are left out.
	Trimmed []int64

	index *plan.Index

	generation uint64
	names      []labels.Labels
	tasks      []Task  // in the order of their views' IDs
	reaches    []int64 // for each series, how far back the tasks read it
	viewList   []byte
	digest     uint64
	frame      Frame
	groups     groupStates
	rows       []byte
	overrun    map[plan.ID]bool // views that are left to the shard, which drops them if it fares no better
}

// NewEvaluator returns an evaluator of the views.
func NewEvaluator(slices []*plan.View) *Evaluator {
	e := &Evaluator{index: plan.NewIndex(), overrun: map[plan.ID]bool{}, frame: Frame{MaxBytes: collectorBytes, maxTime: collectorTime}}
	for _, s := range slices {
		e.index.Add(s)
	}
	return e
}

// Partials evaluates the steps in (after, through] whose windows lie wholly after since. series is
// all that the producer has, in the same order for as long as generation stays the same.
func (e *Evaluator) Partials(series []promql.Series, generation uint64, since, after, through int64) []batch.Partials {
	if e.names == nil || generation != e.generation {
		e.bind(series, generation)
	}
	e.frame.Load(shape.Of(e.names...), series)
	steps, began := map[int64]*stepWriter{}, time.Now()
	for i := 0; i < len(e.tasks) && time.Since(began) < collectorTime; i++ {
		t := &e.tasks[i]
		def, since := t.View.Def, since
		for i := 0; e.Trimmed != nil && i < len(t.Series); i++ {
			since = max(since, e.Trimmed[t.Series[i]])
		}
		g := Steps(max(after, since+def.Reach-1, through-maxCatchUp), through, def.Step)
		if g.End < g.Start || e.overrun[t.View.ID] {
			continue
		}
		r := e.frame.Evaluate(t, g)
		if errors.Is(r.Err, ErrOverrun) {
			e.overrun[t.View.ID] = true
		}
		if r.Err != nil || slices.Contains(r.Annotations, Unusual) {
			continue // The shard meets the same trouble when it repairs, and can record it.
		}
		e.groups.reset(t, g.Len())
		r.AddTo(&e.groups, g.Start)
		e.write(steps, i, g)
	}
	var partials []batch.Partials
	for _, step := range slices.Sorted(maps.Keys(steps)) {
		partials = append(partials, batch.Partials{Step: step, ViewList: e.viewList, Digest: e.digest, Rows: steps[step].data})
	}
	return partials
}

// Reaches returns how far back the views read each series, or nil if Partials has not seen that generation.
func (e *Evaluator) Reaches(generation uint64) []int64 {
	if e == nil || generation != e.generation {
		return nil
	}
	return e.reaches
}

// write adds a task's partial to each of its steps, unless that is too large.
func (e *Evaluator) write(steps map[int64]*stepWriter, task int, g engine.Grid) {
	for i := range g.Len() {
		e.rows = e.groups.appendRows(e.rows[:0], i)
		if len(e.rows) > maxRowBytes/g.Len() {
			continue
		}
		if steps[g.At(i)] == nil {
			steps[g.At(i)] = &stepWriter{written: map[string]int{}}
		}
		steps[g.At(i)].add(task, e.rows)
	}
}

func (e *Evaluator) bind(series []promql.Series, generation uint64) {
	e.generation, e.names, e.tasks = generation, make([]labels.Labels, len(series)), nil
	for i, s := range series {
		e.names[i] = s.Metric
	}
	var binder Binder
	e.reaches = make([]int64, len(series))
	began := time.Now()
	for _, m := range e.index.Match(e.names) {
		if time.Since(began) > 2*collectorTime { // This comes only when the plan or the series change.
			break
		}
		for _, i := range m.Series {
			e.reaches[i] = max(e.reaches[i], m.View.Def.Reach)
		}
		e.tasks = append(e.tasks, Task{m.View, binder.Bind(m, e.names)})
	}
	slices.SortFunc(e.tasks, func(a, b Task) int { return slices.Compare(a.View.ID[:], b.View.ID[:]) })
	e.viewList = encodeViewList(e.tasks)
	e.digest = xxhash.Sum64(e.viewList)
}

// relistEvery is how long a replica that has restarted may be without a view list, in milliseconds.
const relistEvery = 10 * 60_000

// A ViewListFilter takes the view list out of one stream's partials, if it has lately been sent. The zero value is ready.
type ViewListFilter struct {
	digest uint64
	step   int64
}

// Abridge takes partials in the order in which they are sent.
func (a *ViewListFilter) Abridge(partials []batch.Partials) {
	for i, p := range partials {
		if p.Digest == a.digest && p.Step < a.step+relistEvery {
			partials[i].ViewList = nil
		} else {
			a.digest, a.step = p.Digest, p.Step
		}
	}
}

// groupStates is the Sink of one task.
type groupStates struct {
	kind      summary.Kind
	steps     int
	keys      []string
	listed    int // the first so many keys are in the view list
	positions map[string]int
	states    []summary.State // by group, then step
	writer    rowWriter
}

func (s *groupStates) reset(t *Task, steps int) {
	if s.positions == nil || len(s.keys) > 256 { // Clearing a map costs its largest size ever.
		s.positions = map[string]int{}
	}
	clear(s.positions)
	s.kind, s.steps, s.keys, s.states = t.View.Def.Merge.Kind, steps, s.keys[:0], s.states[:0]
	for i := 0; t.Groups != nil && i < len(t.Groups.keys); i++ {
		s.States(t.Groups.keys[i], 0)
	}
	s.listed = len(s.keys)
}

func (s *groupStates) States(key string, _ int64) []summary.State {
	group, known := s.positions[key]
	if !known {
		group = len(s.keys)
		s.positions[key], s.keys = group, append(s.keys, key)
		s.states = slices.Grow(s.states, s.steps)[:len(s.states)+s.steps]
		for i := group * s.steps; i < len(s.states); i++ {
			s.states[i].Reset(s.kind)
		}
	}
	return s.states[group*s.steps:][:s.steps]
}

func (s *groupStates) appendRows(rows []byte, step int) []byte {
	s.writer.reset(rows)
	for group, key := range s.keys {
		switch state := &s.states[group*s.steps+step]; {
		case state.Empty():
		case group < s.listed:
			s.writer.listed(group, state)
		default:
			s.writer.named(key, state)
		}
	}
	return s.writer.rows
}
