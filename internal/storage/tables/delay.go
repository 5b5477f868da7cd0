package tables

import (
	"slices"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// overdueAfter is how long a replica that copies waits for a step, in milliseconds, before it suspects that it has missed it.
const overdueAfter = 20_000

// fallShort tells a reader what to expect of the steps that it needs, and tells the writer that they are wanted.
func (t *Tables) fallShort(tb *table, req *ReadRequest, position uint64, needs []need, x *ReadResponse) {
	clock, first := t.clock(), needs[0].grid.Start
	t.mu.RLock()
	class, shed, costly, resting := tb.class, tb.shed, tb.costly(), tb.restUntil > clock
	extras := slices.DeleteFunc(slices.Clone(needs), func(n need) bool { return tb.owes(n, clock) })
	t.mu.RUnlock()
	missing := slices.ContainsFunc(needs, func(n need) bool { return n.stale == nil })
	awaitsRound := !missing && len(extras) == 0 && position > t.Served()
	if awaitsRound {
		t.wake(Repairs)
	}

	resumes := missing && t.resuming.Load() && class < learned && req.MayDefer != batch.Forever
	imminent := len(extras) == 0 && first >= max(req.MayDefer, clock-newFor)
	if resumes || imminent {
		x.Deferred = min(x.Deferred, first)
		if !resumes && !awaitsRound && first < clock-overdueAfter {
			t.want(tb, needs)
		}
		return
	}

	delay := Late
	switch {
	case class == unplanned:
		delay = Distant
		x.Work += max(1, workOf(needs))
	case resting || tooMuchToWaitFor(extras, costly):
		delay = Distant
		t.askFor(tb, req.Grid)
	case slices.ContainsFunc(needs, func(n need) bool { return n.after(position) }):
		delay = Superseded
	case len(extras) > 0:
		delay = Coming
	}
	if delay <= Late && !awaitsRound {
		t.want(tb, needs)
	}
	x.Delay = max(x.Delay, delay)
	x.Shed = x.Shed || shed
	if missing || len(extras) > 0 && delay != Superseded {
		x.Lacking = min(x.Lacking, first)
	} else {
		x.Stale = min(x.Stale, first)
	}
}

// owes reports whether a need is among the writer's new steps and rounds. The caller holds the lock.
func (tb *table) owes(n need, clock int64) bool {
	switch {
	case !tb.eager(clock) || tb.restUntil > clock || len(tb.extents) == 0:
		return false
	case n.stale != nil:
		return n.grid.Start >= clock-repairedFor
	}
	return n.grid.Start >= clock-newFor && n.grid.Start > tb.extents[0].Grid.Start
}

func tooMuchToWaitFor(needs []need, costly bool) bool {
	const longest = 200 * time.Millisecond
	var measured int64
	for _, n := range needs {
		measured += int64(n.grid.Len()) * n.table.cost.Load()
	}
	return costly && measured > int64(longest) || workOf(needs) > mostWanted
}

// askFor has History see to steps that it would otherwise leave alone.
func (t *Tables) askFor(tb *table, g engine.Grid) {
	if last := tb.asked.Swap(&g); last != nil && *last == g {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	tb.fallBehind()
}
