package tables

import (
	"slices"

	"vouch/internal/promql/plan"
)

// changePlan applies the differences between the tables' plan and another. Every few learned queries make a new plan,
// and readers wait meanwhile. The caller holds the lock.
func (t *Tables) changePlan(p *plan.Plan) {
	clock, ordered := t.clock(), t.inOrder()
	changed, gone := p.Since(t.plan)
	for _, tb := range ordered {
		if tb.closed || tb.shortUntil != 0 { // It may be due another chance.
			if e, planned := p.Find(tb.view.ID); planned {
				changed = append(changed, e)
			}
		}
	}
	t.ordered = nil
	moved := map[*table]bool{}
	var placed []*table
	for _, e := range changed {
		moved[t.tables[e.ID]] = true
		placed = append(placed, t.takeUp(e, clock))
	}
	// These come last, so that an input which a new view shares is kept.
	for _, id := range gone {
		moved[t.tables[id]] = true
		t.remove(t.tables[id])
	}
	slices.SortFunc(placed, inPriority)
	stayed := slices.DeleteFunc(slices.Clone(ordered), func(tb *table) bool { return moved[tb] })
	t.ordered = mergeInPriority(stayed, slices.Compact(placed))
	t.schedule.scanAt = 0
}

// takeUp returns the table of a plan's entry, and has it keep what the entry asks for.
func (t *Tables) takeUp(e plan.Entry, clock int64) *table {
	tb := t.tables[e.ID]
	if tb != nil && tb.closed && (clock > tb.closedAt+retryClosed || tb.class >= learned && classOf(e) < learned) {
		t.remove(tb)
		tb = nil
	}
	if tb == nil {
		tb = t.create(e.View)
	}
	if !e.Learned && clock < tb.shortUntil {
		e.History = e.Declared
	}
	tb.behind = tb.behind || e.History > tb.history && !tb.closed
	if e.Learned && e.History > tb.history || e.Declared > tb.declared || classOf(e) < tb.class {
		t.markUnfilled(tb)
	}
	tb.history, tb.declared, tb.class = e.History, e.Declared, classOf(e)
	t.reachBack(tb, clock)
	return tb
}

func mergeInPriority(many, few []*table) []*table {
	all := make([]*table, 0, len(many)+len(few))
	for _, tb := range few {
		at, _ := slices.BinarySearchFunc(many, tb, inPriority)
		all = append(append(all, many[:at]...), tb)
		many = many[at:]
	}
	return append(all, many...)
}
