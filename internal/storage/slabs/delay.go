package slabs

import (
	"slices"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// overdueAfter is how long a replica that copies waits for a step, in milliseconds, before it suspects that it has missed it.
const overdueAfter = 20_000

// fallShort tells a reader what to expect of the steps that it needs, and tells the writer that they are wanted.
func (s *Summaries) fallShort(v *view, req *ReadRequest, position uint64, needs []need, x *ReadResponse) {
	clock := s.Clock()
	first := needs[0].grid.Start
	if v.held != nil {
		v.fallShortOfHeld(req, needs[0], clock, x)
		return
	}
	v.mu.Lock()
	class := v.class
	shed := v.shed
	resting := v.restUntil > clock
	extras := slices.DeleteFunc(slices.Clone(needs), func(n need) bool { return v.owes(n, clock) })
	unscheduled := !v.pending && !s.Copying() && v.newest()+v.step <= s.schedule.limit.Load()
	v.mu.Unlock()
	missing := slices.ContainsFunc(needs, need.missing)
	awaitsRound := !missing && len(extras) == 0 && position > s.Served()
	if awaitsRound {
		s.roundAwaited.Store(true)
		s.wake(Repairs)
	}

	resumes := missing && s.resuming.Load() && class < learned && req.MayDefer != batch.Forever
	imminent := len(extras) == 0 && first >= max(req.MayDefer, clock-newFor)
	if missing && unscheduled { // It has been idle.
		s.mu.Lock()
		s.schedule.lookAt(v)
		s.mu.Unlock()
	}
	isPutOff := len(extras) == 0 && isOfBacklog(first, clock) && s.givesWay() // It comes with the others, and must not be computed alone.
	isComing := awaitsRound || isPutOff
	if resumes || imminent {
		x.Deferred = min(x.Deferred, first)
		if !resumes && !isComing && first < clock-overdueAfter {
			s.want(v, needs)
		}
		return
	}

	delay := Late
	switch {
	case resting || s.tooSlowToWaitFor(v, extras) || workOf(s.Feeds, extras) > mostWanted:
		delay = Distant
		s.askFor(v, req.Grid)
	case slices.ContainsFunc(needs, func(n need) bool { return n.after(position) }):
		delay = Superseded
	case len(extras) > 0:
		delay = Coming
	}
	if delay <= Late && !isComing {
		s.want(v, needs)
	}
	x.Delay = max(x.Delay, delay)
	x.Shed = x.Shed || shed
	if missing || len(extras) > 0 && delay != Superseded {
		x.Lacking = min(x.Lacking, first)
	} else {
		x.Stale = min(x.Stale, first)
	}
}

// fallShortOfHeld has the reader stop short of a step that HeldSteps will bring, even if those are a little late. Building each
// view's step by itself would take their cores. Anything else takes a Build.
func (v *view) fallShortOfHeld(req *ReadRequest, first need, clock int64, x *ReadResponse) {
	v.mu.Lock()
	defer v.mu.Unlock()
	step := first.grid.Start
	isNext := first.missing() && len(v.extents) > 0 && step == v.newest()+v.step
	if isNext && step >= max(req.MayDefer, clock-overdueAfter) && v.followed(clock) {
		x.Deferred = min(x.Deferred, step)
	} else {
		x.Lacking = min(x.Lacking, step)
		x.Delay = Distant
	}
}

// owes reports whether a need is among the writer's new steps and rounds. The caller holds the view's lock, or the shard's.
func (v *view) owes(n need, clock int64) bool {
	switch {
	case !v.eager(clock) || v.restUntil > clock || len(v.extents) == 0:
		return false
	case n.stale != nil:
		return n.grid.Start >= clock-repairedFor
	}
	return n.grid.Start >= clock-newFor && n.grid.Start > v.extents[0].Grid.Start
}

func (s *Summaries) tooSlowToWaitFor(v *view, needs []need) bool {
	const longest = 200 * time.Millisecond
	if len(needs) == 0 {
		return false
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	var measured time.Duration
	for _, n := range needs {
		measured += time.Duration(n.grid.Len()) * v.cost
	}
	return v.costly() && measured > longest
}

// askFor has History see to steps that it would otherwise leave alone.
func (s *Summaries) askFor(v *view, g engine.Grid) {
	if last := v.asked.Swap(&g); last != nil && *last == g {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	v.fallBehind()
}
