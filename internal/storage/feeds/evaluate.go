package feeds

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
)

// passWidth keeps steps that lie far apart from sharing a read of everything between.
const passWidth = int64(time.Hour / time.Millisecond)

func (e *Evaluator) evaluateFromRawStore(units []unit) {
	pass := func(u unit) int64 { return (e.opened - u.grid.End + u.target.View.Def.Lag) / passWidth }
	// Long windows load nothing, and their caches only go forward. So their repairs come first, and the oldest of those.
	turn := func(u unit) uint64 {
		if u.target.Repair && u.target.View.Def.Long() {
			return u.position
		}
		return math.MaxUint64
	}
	order := func(a, b unit) int {
		return cmp.Or(cmp.Compare(turn(a), turn(b)), cmp.Compare(pass(a), pass(b)))
	}
	newestFirst := func(a, b unit) int { return cmp.Or(order(a, b), cmp.Compare(b.position, a.position)) }
	if !slices.IsSortedFunc(units, newestFirst) {
		slices.SortStableFunc(units, newestFirst)
	}
	for together := range runs(units, order) {
		e.evaluateTogether(together)
	}
}

// runs yields the stretches of units that compare equal.
func runs(units []unit, compare func(a, b unit) int) iter.Seq[[]unit] {
	return func(yield func([]unit) bool) {
		for len(units) > 0 {
			n := 1
			for n < len(units) && compare(units[0], units[n]) == 0 {
				n++
			}
			if !yield(units[:n]) {
				return
			}
			units = units[n:]
		}
	}
}

// evaluateTogether reads the samples once, as of the first unit's position. Those of an earlier position are among them.
func (e *Evaluator) evaluateTogether(units []unit) {
	e.startLaps()
	names, err := e.load(units)
	if err != nil {
		e.fail(err, units...)
		return
	}
	e.spread(len(units))
	for i, u := range units {
		if i > 0 && u.position != units[i-1].position {
			if err := e.goBack(u, names); err != nil {
				e.fail(err, units[i:]...)
				return
			}
		}
		e.current = u.task()
		e.take(u, e.frame.Evaluate(&e.current, u.grid))
		e.lap(&u)
	}
}

func (e *Evaluator) startLaps() { e.lapAt, e.shared = e.Stopwatch(), 0 }

// spread has the time since the last lap shared by so many units.
func (e *Evaluator) spread(units int) {
	now := e.Stopwatch()
	e.shared += (now - e.lapAt) / time.Duration(units)
	e.lapAt = now
}

// lap charges a unit with the time since the last.
func (e *Evaluator) lap(u *unit) {
	now := e.Stopwatch()
	u.patch.Charge(e.shared + now - e.lapAt)
	if now-e.lapAt >= leastSlow {
		u.probe.note(*u, now-e.lapAt)
	}
	e.lapAt = now
}

// load gives the frame the samples that the units need.
func (e *Evaluator) load(units []unit) (shape.List, error) {
	names, rawStore, err := e.samplesOf(e.producer, e.lineage, units[0].position)
	if err != nil {
		return names, err
	}
	n, through := names.Len(), batch.Never
	e.after, e.samples = slices.Grow(e.after[:0], n)[:n], slices.Grow(e.samples[:0], n)[:n]
	for i := range e.after {
		e.after[i] = batch.Forever
	}
	for _, u := range units {
		task := u.task()
		through = max(through, task.Want(e.after, u.grid))
	}
	err = rawStore.Read(e.samples, e.after, through)
	e.frame.LoadFrom(names, e.samples, rawStore)
	return names, err
}

// goBack leaves in the frame only the samples that had come by a unit's position.
func (e *Evaluator) goBack(u unit, names shape.List) error {
	samples, err := e.cfg.Samples(u.position, e.producer.id, names, e.lineage.refs)
	if err != nil {
		return err
	}
	err = samples.Hide(e.samples)
	e.frame.LoadFrom(names, e.samples, samples)
	return err
}

// take puts a unit's result into its patch.
func (e *Evaluator) take(u unit, r *partial.Result) {
	switch {
	case errors.Is(r.Err, partial.ErrRawStore) && !errors.Is(r.Err, partial.ErrOverrun):
		e.fail(r.Err, u)
	case r.Err != nil:
		u.patch.Fail(r.Err, u.grid)
	default:
		if u.claim != nil {
			e.verify(u, r)
		}
		if r.Fragile {
			u.patch.MarkFragile()
		}
		for _, note := range r.Annotations {
			u.patch.Note(note, u.grid)
		}
		r.AddTo(cells.ByKey{Patch: u.patch}, u.grid.Start)
	}
}
