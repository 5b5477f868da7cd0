package tables

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"vouch/internal/promql/partial"
	"vouch/internal/promql/shape"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/tables/block"
	"vouch/internal/wire/batch"
)

func (j *Job) task(u unit) partial.Task {
	binding := u.feeder.binding.Load()
	if binding == nil {
		binding = j.bind(u.piece.table.input, u.feeder, &j.labelCache)
	}
	return partial.Task{View: u.piece.view, Binding: *binding}
}

// evaluate computes one producer's units from its samples.
func (j *Job) evaluate(units []unit) {
	units = slices.DeleteFunc(units, func(u unit) bool { return !j.worthDoing(u) })
	j.counts.evaluated.Add(uint64(len(units)))
	j.evaluateFromRawStore(j.evaluateFromColumns(units))
}

func (j *Job) evaluateFromRawStore(units []unit) {
	pass := func(u unit) int64 { return (j.opened - u.grid.End + u.piece.table.view.Def.Lag) / passWidth }
	// Long windows load nothing, and their caches only go forward. So their repairs come first, and the oldest of those.
	turn := func(u unit) uint64 {
		if u.piece.repairing && u.piece.table.view.Def.Long() {
			return u.position
		}
		return math.MaxUint64
	}
	order := func(a, b unit) int {
		return cmp.Or(cmp.Compare(a.feeder.lineage.number, b.feeder.lineage.number), cmp.Compare(turn(a), turn(b)), cmp.Compare(pass(a), pass(b)))
	}
	newestFirst := func(a, b unit) int { return cmp.Or(order(a, b), cmp.Compare(b.position, a.position)) }
	if !slices.IsSortedFunc(units, newestFirst) {
		slices.SortStableFunc(units, newestFirst)
	}
	for len(units) > 0 {
		n := 1
		for n < len(units) && order(units[0], units[n]) == 0 {
			n++
		}
		j.evaluateTogether(units[:n])
		units = units[n:]
	}
}

// evaluateTogether reads the samples once, as of the first unit's position. Those of an earlier position are among them.
func (j *Job) evaluateTogether(units []unit) {
	lineage := units[0].feeder.lineage
	lineage.mu.Lock()
	defer lineage.mu.Unlock()
	j.startLaps()
	names, err := j.load(units)
	if err != nil {
		for _, u := range units {
			j.fail(u, err)
		}
		return
	}
	j.spread(len(units))
	for i, u := range units {
		if i > 0 && u.position != units[i-1].position {
			if err := j.goBack(u, names); err != nil {
				for _, u := range units[i:] {
					j.fail(u, err)
				}
				return
			}
		}
		j.current = j.task(u)
		j.take(u, j.frame.Evaluate(&j.current, u.grid))
		j.lap(&u)
	}
}

func (j *Job) startLaps() { j.lapAt, j.shared = j.stopwatch(), 0 }

// spread has the time since the last lap shared by so many units.
func (j *Job) spread(units int) {
	now := j.stopwatch()
	j.shared += (now - j.lapAt) / time.Duration(units)
	j.lapAt = now
}

// lap charges a unit with the time since the last.
func (j *Job) lap(u *unit) {
	now := j.stopwatch()
	u.piece.took += j.shared + now - j.lapAt
	if now-j.lapAt >= leastSlow {
		u.piece.probe.note(*u, now-j.lapAt)
	}
	j.lapAt = now
}

// fail gives a piece up, unless it is only the past that cannot be read. The others go on.
func (j *Job) fail(u unit, err error) {
	switch {
	case u.position != j.position:
		u.piece.redo = true
	case errors.Is(err, rawstore.ErrLost): // No later try would do better, so these steps are left to the exact path, and the backfill can end.
		u.piece.fresh.Note(block.Failed, u.grid)
	default:
		u.piece.err, j.err = err, err
	}
}

func (j *Job) worthDoing(u unit) bool {
	p := u.piece
	if p.overBudget == "" && u.feeder.count > p.fewSeries {
		p.overBudget = j.budget.CheckProducer(u.feeder.id, p.table.view.Def, int(u.feeder.count))
	}
	if p.overBudget == "" {
		p.overBudget = j.budget.CheckView(p.fresh.LeastSize())
	}
	return p.overBudget == "" && p.err == nil && !p.redo
}

// load gives the frame the samples that the units need.
func (j *Job) load(units []unit) (shape.List, error) {
	names, rawStore, err := j.samplesOf(units[0].feeder, units[0].position)
	if err != nil {
		return names, err
	}
	n, through := names.Len(), batch.Never
	j.after, j.samples = slices.Grow(j.after[:0], n)[:n], slices.Grow(j.samples[:0], n)[:n]
	for i := range j.after {
		j.after[i] = batch.Forever
	}
	for _, u := range units {
		task := j.task(u)
		through = max(through, task.Want(j.after, u.grid))
	}
	err = rawStore.Read(j.samples, j.after, through)
	j.frame.LoadFrom(names, j.samples, rawStore)
	return names, err
}

// goBack leaves in the frame only the samples that had come by a unit's position.
func (j *Job) goBack(u unit, names shape.List) error {
	samples, err := j.cfg.Samples(u.position, u.feeder.id, names, u.feeder.lineage.refs)
	if err != nil {
		return err
	}
	err = samples.Hide(j.samples)
	j.frame.LoadFrom(names, j.samples, samples)
	return err
}

// take puts a unit's result into its piece.
func (j *Job) take(u unit, r *partial.Result) {
	p := u.piece
	switch {
	case errors.Is(r.Err, partial.ErrOverrun):
		p.overBudget = r.Err.Error()
	case errors.Is(r.Err, partial.ErrRawStore):
		j.fail(u, r.Err)
	case u.position != j.position:
		p.redo = p.redo || r.Fragile || r.Err != nil
		r.AddTo(&p.old, u.grid.Start)
	case r.Err != nil:
		p.failure = r.Err
		p.fresh.Note(block.Failed, u.grid)
	case j.outgrows(p, r):
		p.err = errTooWide
	default:
		if u.claim != nil {
			j.verify(u, r)
		}
		for _, note := range r.Annotations {
			p.fresh.Note(note, u.grid)
		}
		j.add(p, r, u.grid.Start)
	}
}
