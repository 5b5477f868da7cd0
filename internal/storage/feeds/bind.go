package feeds

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
)

// A bound is a binding, with the list that it was made for.
type bound struct {
	*partial.Binding
	names shape.List
}

// A lineageBinding is that of one input.
type lineageBinding struct {
	number, series int32
	input          *Input // another may have its number by now
	binding        *partial.Binding
}

// bind gives the units their bindings. They are in the order of their inputs.
func (e *Evaluator) bind(units []unit) {
	l, at := e.lineage, 0
	for i := range units {
		u := &units[i]
		in := u.target.Input
		for at < len(l.bindings) && l.bindings[at].number < in.Number {
			at++
		}
		if at == len(l.bindings) || l.bindings[at].number != in.Number {
			l.bindings = slices.Insert(l.bindings, at, lineageBinding{})
		}
		if known := l.bindings[at]; known.input != in || known.series < u.series {
			binding := e.compile(in)
			l.bindings[at] = lineageBinding{in.Number, int32(len(binding.Series)), in, binding}
		}
		u.binding = l.bindings[at].binding
	}
	if closed := e.inputs.closed.Load(); closed != l.closedSeen {
		l.closedSeen = closed
		l.bindings = slices.DeleteFunc(l.bindings, func(b lineageBinding) bool { return b.input.closed.Load() })
	}
}

func (e *Evaluator) compile(in *Input) *partial.Binding {
	list := e.lineage.latest.Load()
	series := slices.Clone(in.match(make([]int32, 0, 64), list, nil))
	last := in.bound.Load()
	if last == nil || !last.Fits(in.view.Def, last.names, list.names, series) {
		last = &bound{new(e.binder.Bind(plan.Match{View: in.view, Series: series}, e.labelCache.expand(list, series))), list.names}
		in.bound.Store(last)
	}
	return last.Binding
}

func (u *unit) task() partial.Task {
	return partial.Task{View: u.target.View.View, Binding: *u.binding}
}

// A labelCache keeps the whole labels of one list's series, as far as bindings have needed them. A job goes
// producer by producer, so each series is spelled once for all of its views.
type labelCache struct {
	list     *seriesList
	expanded []labels.Labels
}

// expand returns at least some of a list's series, by their places.
func (s *labelCache) expand(list *seriesList, series []int32) []labels.Labels {
	if s.list != list {
		clear(s.expanded)
		s.list, s.expanded = list, slices.Grow(s.expanded[:0], list.names.Len())[:list.names.Len()]
	}
	for _, i := range series {
		if s.expanded[i].IsEmpty() {
			s.expanded[i] = list.names.At(int(i))
		}
	}
	return s.expanded
}
