package partial

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/program"
	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
)

const (
	// maxCatchUp bounds the work after a collector has stalled. The shard repairs older steps.
	maxCatchUp = 60_000
	// maxRowBytes keeps one view from filling a batch.
	maxRowBytes = 64 << 10
	// spareGroups is how many that have gone a view may keep numbers for. Those of count_values can change at every step.
	spareGroups = 1024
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
	names      shape.List
	program    program.Program
	views      []sentView // in the order of their IDs; nil until it has been bound
	reaches    []int64    // for each series, how far back they read it
	viewList   []byte
	digest     uint64
	overrun    map[plan.ID]error // views that are left to the shard, which drops them if it fares no better
}

// A sentView has its Keys numbered first, and in order.
type sentView struct {
	*cells.View
	series []int32
	listed int // the groups that are in the view list
}

// A workspace is the memory of one call, so that a collector of many targets needs few.
type workspace struct {
	frame  program.Frame
	sheet  cells.Sheet
	shapes shape.Pool
	writer rowWriter
	rows   []byte
}

var workspaces = sync.Pool{New: func() any {
	return &workspace{frame: program.Frame{MaxBytes: collectorBytes, MaxTime: collectorTime}}
}}

// NewEvaluator returns an evaluator of the views.
func NewEvaluator(views []*plan.View) *Evaluator {
	e := &Evaluator{index: plan.NewIndex(), overrun: map[plan.ID]error{}}
	for _, v := range views {
		e.index.Add(v)
	}
	return e
}

// Partials evaluates the steps in (after, through] whose windows lie wholly after since. series is
// all that the producer has, in the same order for as long as generation stays the same.
func (e *Evaluator) Partials(series []promql.Series, generation uint64, since, after, through int64) []batch.Partials {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	defer w.sheet.Reset()
	if e.views == nil || generation != e.generation {
		e.bind(w, series, generation)
	}
	var due []int
	for i, v := range e.views {
		if g := e.stepsOf(v, since, after, through); g.Start <= g.End && e.overrun[v.ID] == nil {
			w.sheet.Add(v.View, g)
			due = append(due, i)
		}
	}
	w.frame.Deadline = time.Now().Add(collectorTime)
	w.frame.RunOver(&e.program, e.names, series, &w.sheet)

	steps := map[int64]*stepWriter{}
	cluttered := false
	for n, patch := range w.sheet.Patches() {
		if errors.Is(patch.Err(), cells.ErrOverrun) {
			e.overrun[patch.View.ID] = patch.Err()
		}
		// The shard meets the same trouble when it evaluates the view, and can record it.
		if !patch.Failed() && !slices.ContainsFunc(patch.Notes, func(n cells.Note) bool { return n.Text.Disqualifies() }) {
			w.write(steps, due[n], e.views[due[n]].listed, patch)
		}
		cluttered = cluttered || len(patch.View.Keys()) > e.views[due[n]].listed+2*patch.Groups()+spareGroups
	}
	var partials []batch.Partials
	for _, step := range slices.Sorted(maps.Keys(steps)) {
		partials = append(partials, batch.Partials{Step: step, ViewList: e.viewList, Digest: e.digest, Rows: steps[step].data})
	}
	if cluttered {
		e.views = nil
	}
	return partials
}

func (e *Evaluator) stepsOf(v sentView, since, after, through int64) engine.Grid {
	for i := 0; e.Trimmed != nil && i < len(v.series); i++ {
		since = max(since, e.Trimmed[v.series[i]])
	}
	return cells.Steps(max(after, since+v.Def.Reach-1, through-maxCatchUp), through, v.Def.Step)
}

// Reaches returns how far back the views read each series, or nil if Partials has not seen that generation.
func (e *Evaluator) Reaches(generation uint64) []int64 {
	if e == nil || generation != e.generation {
		return nil
	}
	return e.reaches
}

func (e *Evaluator) bind(w *workspace, series []promql.Series, generation uint64) {
	names := shape.NewSet(&w.shapes)
	whole := make([]labels.Labels, len(series))
	for i, s := range series {
		names.Add(s.Metric)
		whole[i] = s.Metric
	}
	var matches []program.Match
	for i, m := range e.index.Match(whole) {
		matches = append(matches, program.Match{View: &cells.View{View: m.View, Number: int32(i)}, Series: m.Series})
	}
	e.generation = generation
	e.names = names.List
	e.program = program.Program{}
	w.frame.Deadline = time.Now().Add(2 * collectorTime) // This comes only when the plan or the series change.
	w.frame.Bind(&e.program, e.names, matches)

	feeds := e.program.Feeds(e.names)
	slices.SortFunc(feeds, func(a, b program.Feed) int { return slices.Compare(a.View.ID[:], b.View.ID[:]) })
	e.views = make([]sentView, len(feeds))
	e.reaches = make([]int64, len(series))
	for n, feed := range feeds {
		e.views[n] = sentView{feed.View, feed.Series, len(feed.Keys)}
		for _, key := range feed.Keys {
			feed.View.Group(key)
		}
		for _, i := range feed.Series {
			e.reaches[i] = max(e.reaches[i], feed.View.Def.Reach)
		}
	}
	e.viewList = encodeViewList(feeds)
	e.digest = xxhash.Sum64(e.viewList)
}

// write adds a view's partial to each of its steps, unless that is too large.
func (w *workspace) write(steps map[int64]*stepWriter, view, listed int, p *cells.Patch) {
	g := p.Grid
	for i := range g.Len() {
		w.writer.reset(w.rows[:0])
		for group, states := range p.Rows() {
			switch {
			case states == nil || states[i].Empty():
			case group < listed:
				w.writer.listed(group, &states[i])
			default:
				w.writer.named(p.View.Key(int32(group)), &states[i])
			}
		}
		w.rows = w.writer.rows
		if len(w.rows) > maxRowBytes/g.Len() {
			continue
		}
		if steps[g.At(i)] == nil {
			steps[g.At(i)] = &stepWriter{written: map[string]int{}}
		}
		steps[g.At(i)].add(view, w.rows)
	}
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
			a.digest = p.Digest
			a.step = p.Step
		}
	}
}
