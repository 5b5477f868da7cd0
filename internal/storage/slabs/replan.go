package slabs

import (
	"slices"

	"vouch/internal/promql/plan"
)

// changePlan applies the differences between the views' plan and another.
func (all *views) changePlan(p *plan.Plan) {
	all.apply(p.Since(all.plan))
	all.plan = p
	all.loaded = nil
}

func (all *views) apply(changed []plan.Entry, gone []plan.ID) {
	clock := all.feeds.Clock()
	ordered := all.inOrder()
	all.ordered = nil
	moved := map[*view]bool{}
	var placed []*view
	for _, e := range changed {
		moved[all.byID[e.ID]] = true
		placed = append(placed, all.takeUp(e, clock))
	}
	// These come last, so that an input which a new view shares is kept.
	for _, id := range gone {
		moved[all.byID[id]] = true
		all.remove(all.byID[id])
	}
	slices.SortFunc(placed, inPriority)
	stayed := slices.DeleteFunc(slices.Clone(ordered), func(v *view) bool { return moved[v] })
	all.ordered = mergeInPriority(stayed, slices.Compact(placed))
	all.byStep = nil
}

// takeUp returns the view of a plan's entry, and has it keep what the entry asks for.
func (all *views) takeUp(e plan.Entry, clock int64) *view {
	v := all.byID[e.ID]
	if v != nil && v.closed && (clock >= v.retryAt || classOf(e) < min(v.class, learned)) {
		v = all.renew(v, clock)
	} else if v == nil {
		v = all.create(e.View, nil)
		all.inherit(v)
	}
	if clock >= v.shortUntil {
		v.shortUntil = 0
	} else if !e.Learned {
		e.History = e.Declared
	}
	v.behind = v.behind || e.History > v.history && !v.closed
	if e.Learned && e.History > v.history || e.Declared > v.declared || classOf(e) < v.class {
		all.markUnfilled(v, all.plan == nil || !e.Learned)
	}
	v.keep(e.History, classOf(e))
	v.declared = e.Declared
	all.feeds.ReachBack(v.input, v.reach())
	return v
}

func mergeInPriority(many, few []*view) []*view {
	all := make([]*view, 0, len(many)+len(few))
	for _, v := range few {
		at, _ := slices.BinarySearchFunc(many, v, inPriority)
		all = append(append(all, many[:at]...), v)
		many = many[at:]
	}
	return append(all, many...)
}
