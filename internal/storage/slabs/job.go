package slabs

import (
	"context"
	"math"
	"slices"

	"vouch/internal/promql/cells"
	"vouch/internal/storage/feeds"
)

// slabViews bounds the views of one slab, which is what one core encodes at a time.
const slabViews = 256

// A Job meets some needs, as of one position. It goes producer by producer, so that each series is read
// once, however many views use it. It then turns the cells into slabs.
type Job struct {
	work       *Work // that it is a part of
	task       feeds.Task
	needs      []need // one for each of the task's targets
	budget     Budget
	expected   int64 // bytes, for each core
	reserved   [mostCores]reservation
	producers  []int32
	evaluators []*feeds.Evaluator
	err        error // guarded by Summaries.mu while the job runs, like the work's needs
}

// Start returns a job for as much of the work as one should take. The rest stays in the work.
func (w *Work) Start() *Job {
	isFirst := !w.started
	w.started = true
	j := &Job{work: w, budget: w.s.Budget()}
	j.task = feeds.Task{Position: w.now.Position, Limits: j.budget.limits(), Follows: w.kind.follows(), Desk: w.kind.desk()}
	j.takeNeeds()
	j.task.Once = w.kind == graphBuild && isFirst && w.Empty()
	j.task.Again = !slices.ContainsFunc(j.needs, need.missing)
	j.findChanges()
	j.producers = w.s.Prepare(&j.task)
	return j
}

// takeNeeds takes one need of each view at most. The newest steps of each go first.
func (j *Job) takeNeeds() {
	w, s := j.work, j.work.s
	s.mu.Lock()
	defer s.mu.Unlock()
	all, first, end := w.needs, int32(math.MaxInt32), int32(0)
	for i := range all {
		first, end = min(first, all[i].view.number), max(end, all[i].view.number+1)
	}
	taken := make([]bool, max(0, end-first)) // by number, from the first on
	unasked := w.kind == NewSteps || w.kind == History
	mayProbe := !w.kind.isOfHeld() && s.schedule.cores > 0
	j.needs, w.needs = all[:0], nil
	j.task.Targets = make([]feeds.Target, 0, len(all))
	for i, n := range all {
		if j.expected >= j.budget.jobBytes() {
			w.needs = append(w.needs, all[i:]...)
			break
		}
		v := n.view
		if v.closed || unasked && v.shed && v.costly() { // A probe may just have found that.
			continue
		}
		if taken[v.number-first] {
			w.needs = append(w.needs, n)
			continue
		}
		var repair feeds.Stretches
		if n.repairable() && n.retractable(s.Feeds, w.now.Position) {
			repair = n.stretches()
		}
		steps, bytes := n.jobSize(s.Feeds, j.budget.jobBytes())
		if start := n.grid.End - int64(steps-1)*v.step; start > n.grid.Start {
			earlier := n
			earlier.grid.End = start - v.step
			n.grid.Start = start
			w.needs = append(w.needs, earlier)
		}
		if v.cells == nil {
			v.cells = &cells.View{View: v.View, Number: v.number}
		}
		probe := mayProbe && v.class != forRule && v.cost == 0 && repair == nil
		j.task.Targets = append(j.task.Targets, feeds.Target{View: v.cells, Input: v.input, Feeders: n.feeders, Grid: n.grid, Repair: repair, Probe: probe, Bytes: bytes})
		j.needs = append(j.needs, n)
		taken[v.number-first] = true
		j.expected += bytes
		if repair != nil { // It also has the steps as they were.
			j.expected += bytes
		}
	}
}

func (j *Job) findChanges() {
	x := j.work.s.validatorForMany(j.task.Position)
	for i := range j.task.Targets {
		x.view = j.needs[i].view
		if target := &j.task.Targets[i]; !x.findChanges(target.Repair, target.Grid) {
			target.Repair = nil
		}
	}
}

func (j *Job) newEvaluator(core int) *feeds.Evaluator {
	return j.work.s.NewEvaluator(&j.task, j.budget.cellLimits(&j.reserved[core]))
}

// Step does one producer's work, or stores the results and reports that there is no more. It is Run in pieces, on one goroutine.
func (j *Job) Step(ctx context.Context) (more bool) {
	if j.evaluators == nil {
		if j.err = j.await(ctx); j.err != nil {
			return false
		}
		j.evaluators = append(j.evaluators, j.newEvaluator(0))
	}
	if len(j.producers) > 0 {
		j.evaluators[0].Evaluate(j.producers[0])
		j.producers = j.producers[1:]
		return true
	}
	for n := range j.slabs() {
		j.finishSlab(n)
	}
	j.Abandon()
	return false
}

func (j *Job) slabs() int { return (len(j.needs) + slabViews - 1) / slabViews }

// Run does the whole job on as many cores as are worth it, and returns Err.
func (j *Job) Run(ctx context.Context) error {
	if j.await(ctx) != nil {
		return j.err
	}
	defer j.Abandon()
	j.evaluators = make([]*feeds.Evaluator, mostCores)
	j.evaluators[0] = j.newEvaluator(0)
	givenUp := j.probe(ctx)
	// Producers that are next to each other feed the same cells, so each core takes some at a time.
	together := min(max(1, len(j.producers)/(8*mostCores)), 32)
	batches := slices.Collect(slices.Chunk(j.producers, together))
	j.work.spread(ctx, len(batches), j.admit, func(h *hand, n int) {
		if j.evaluators[h.number] == nil {
			j.evaluators[h.number] = j.newEvaluator(h.number)
			for i, why := range givenUp {
				j.evaluators[h.number].Fresh.Patches()[i].GiveUp(why)
			}
		}
		for _, producer := range batches[n] {
			h.inTurn(func() { j.evaluators[h.number].Evaluate(producer) })
		}
	})
	j.evaluators = slices.DeleteFunc(j.evaluators, func(e *feeds.Evaluator) bool { return e == nil })
	j.work.spread(ctx, j.slabs(), nil, func(h *hand, n int) {
		h.inTurn(func() { j.finishSlab(n) })
	})
	return j.err
}

// probe gives the first producers to one core, if the job has views whose cost is unknown, and returns the patches that they have ended.
// Otherwise each core would have to find that out from its own first producers, which in a small shard are all.
func (j *Job) probe(ctx context.Context) map[int]error {
	if !slices.ContainsFunc(j.task.Targets, func(t feeds.Target) bool { return t.Probe }) {
		return nil
	}
	first := j.producers[:min(len(j.producers), feeds.Probed)]
	j.producers = j.producers[len(first):]
	j.work.spread(ctx, 1, nil, func(h *hand, _ int) {
		for _, producer := range first {
			h.inTurn(func() { j.evaluators[0].Evaluate(producer) })
		}
	})
	givenUp := map[int]error{}
	for i, p := range j.evaluators[0].Fresh.Patches() {
		if p.Failed() {
			givenUp[i] = p.Err()
		}
	}
	return givenUp
}

// Err says why some view has not got its steps, if its raw samples could not be read.
func (j *Job) Err() error { return j.err }

// Abandon ends a job that has more to do.
func (j *Job) Abandon() {
	for _, e := range j.evaluators {
		if e != nil { // After a panic, there may be gaps.
			e.Release()
		}
	}
	j.evaluators = nil
	for i := range j.reserved {
		j.reserved[i].release()
	}
}
