package program

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
)

// fragmentSeries is the most in one binding of a view that treats each series by itself.
const fragmentSeries = 512

var versions atomic.Uint64

// A Match is a view with the series that feed it, as ascending places in a producer's list.
type Match struct {
	View   *cells.View
	Series []int32
}

// A draft is a binding that has no place in a program's arrays yet.
type draft struct {
	binding
	own      []int32        // its series, in the order of their shapes
	numbered []atomic.Int32 // its groups, if it has been bound before
	metric   uint64         // a hash of the name of its first series
}

// binder is the memory of Bind.
type binder struct {
	drafts   []draft
	replaced map[*cells.View][]draft
	sorted   []int32
	series   []int32
	placeOf  map[uint64]int // of a list of series, by its hash
	input    []byte
	order    []*draft
	once     Program
}

// Bind gives some views of a program new series. A match without any takes its view out. The other views cost only a copy.
// Once the frame's Deadline has passed, the remaining matches are taken out too.
func (f *Frame) Bind(p *Program, names shape.List, matches []Match) {
	if len(matches) > 0 {
		f.bind(p, names, matches, Program{})
	}
}

// BindOnce returns a program of only some views. It lasts until the next call, which takes its memory.
func (f *Frame) BindOnce(names shape.List, matches []Match) *Program {
	p := &f.binder.once
	spare := *p
	clear(spare.bindings)
	clear(spare.groups)
	*p = Program{}
	f.bind(p, names, matches, spare)
	return p
}

// bind may use the memory of a spare program, which has been cleared.
func (f *Frame) bind(p *Program, names shape.List, matches []Match, spare Program) {
	b := &f.binder
	b.sorted = b.sorted[:0]
	b.setAside(p, matches)
	described := func(i int32) bool { return isDescribed(names.Shapes()[i]) }
	for _, m := range matches {
		size := max(1, len(m.Series))
		if size > fragmentSeries && treatsEachSeriesAlone(m.View.Def) && !slices.ContainsFunc(m.Series, described) {
			size = fragmentSeries
		}
		if f.isPastDeadline() {
			break
		}
		for series := range slices.Chunk(m.Series, size) {
			b.drafts = append(b.drafts, b.draft(m.View, names, series))
		}
	}
	*p = b.layOut(names, spare)
	clear(b.drafts)
	b.drafts = b.drafts[:0]
	b.replaced = nil
}

func (f *Frame) isPastDeadline() bool { return !f.Deadline.IsZero() && time.Now().After(f.Deadline) }

// setAside keeps the bindings of the views that have no match. The others may still have fragments that are as they were.
func (b *binder) setAside(p *Program, matches []Match) {
	if p.Empty() {
		return
	}
	b.replaced = make(map[*cells.View][]draft, len(matches))
	for _, m := range matches {
		b.replaced[m.View] = nil
	}
	for i := range p.bindings {
		old := &p.bindings[i]
		d := draft{binding: *old, own: p.seriesOf(old), numbered: p.groupsOf(old)}
		if fragments, changes := b.replaced[old.view]; changes {
			b.replaced[old.view] = append(fragments, d)
		} else {
			b.drafts = append(b.drafts, d)
		}
	}
}

func (b *binder) draft(view *cells.View, names shape.List, series []int32) draft {
	isNew := func(i int32) bool {
		_, found := slices.BinarySearch(series, i)
		return !found
	}
	for _, old := range b.replaced[view] {
		if len(old.own) == len(series) && !slices.ContainsFunc(old.own, isNew) {
			return old
		}
	}
	// Alike hosts list their series in the order in which those first came, which differs if they come through several queues.
	b.sorted = append(b.sorted, series...)
	own, shapes := b.sorted[len(b.sorted)-len(series):], names.Shapes()
	slices.SortFunc(own, func(i, j int32) int { return labels.Compare(shapes[i], shapes[j]) })
	routine := b.routineFor(view.Def, names, own)
	return draft{binding: binding{view: view, def: view.Def, routine: routine, number: view.Number, filtered: view.Filter.Op != 0}, own: own}
}

// layOut makes a program of the drafts. Those that read one metric are side by side, and so are those that can share their partials.
func (b *binder) layOut(names shape.List, spare Program) Program {
	const fewLists = 64
	b.series = b.series[:0]
	if b.placeOf == nil || len(b.placeOf) > fewLists { // Clearing a map costs its largest size ever.
		b.placeOf = make(map[uint64]int, len(b.drafts)/2)
	}
	clear(b.placeOf)
	groups := 0
	b.order = sized(b.order, len(b.drafts))
	order := b.order
	for i := range b.drafts {
		d := &b.drafts[i]
		order[i] = d
		d.metric = xxhash.Sum64String(names.Shapes()[d.own[0]].Get(model.MetricNameLabel))
		d.series = b.place(d.own)
		groups += len(d.routine.ends)
	}
	slices.SortFunc(order, func(x, y *draft) int {
		if x.metric != y.metric {
			return cmp.Compare(x.metric, y.metric)
		}
		return cmp.Or(cmp.Compare(x.own[0], y.own[0]), cmp.Compare(x.series, y.series), cmp.Compare(x.routine.rank, y.routine.rank), cmp.Compare(x.number, y.number))
	})
	p := Program{bindings: sized(spare.bindings, len(b.drafts)), series: append(spare.series[:0], b.series...), groups: sized(spare.groups, groups), version: versions.Add(1)}
	groups = 0
	for i, d := range order {
		d.groups = uint32(groups)
		p.bindings[i] = d.binding
		for n := range d.numbered {
			p.groups[groups+n].Store(d.numbered[n].Load())
		}
		groups += len(d.routine.ends)
	}
	return p
}

// sized returns a list of a length, in the memory of another if that has room.
func sized[T any](spare []T, n int) []T {
	if cap(spare) < n {
		return make([]T, n)
	}
	return spare[:n]
}

// place returns where a list of series is in the new program.
func (b *binder) place(series []int32) uint32 {
	hash := uint64(len(series))
	for _, i := range series {
		hash = hash*0x9e3779b97f4a7c15 + uint64(i)
	}
	at, known := b.placeOf[hash]
	if !known || !slices.Equal(b.series[at:min(at+len(series), len(b.series))], series) {
		at = len(b.series)
		b.placeOf[hash] = at
		b.series = append(b.series, series...)
	}
	return uint32(at)
}

// treatsEachSeriesAlone reports whether each of a definition's results follows from one series, and has labels that no other can have.
func treatsEachSeriesAlone(def *plan.Definition) bool {
	alone := len(def.Selectors) == 1 && engine.MetricName(def.Selectors[0]) != ""
	parser.Inspect(def.Expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.AggregateExpr:
			alone = false
		case *parser.BinaryExpr:
			alone = alone && n.VectorMatching == nil
		case *parser.Call:
			alone = alone && (function.Pointwise | function.OfWindow).In(n)
		}
		return nil
	})
	return alone
}
