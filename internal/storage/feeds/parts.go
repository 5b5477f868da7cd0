package feeds

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/program"
	"vouch/internal/promql/shape"
)

// An hour's history of a producer with 500,000 series takes seconds. On one core that would outlast the rest of its task, and keep the
// producer's new steps waiting meanwhile. So it is listed several times, and each call of Evaluate takes another part of its program.
const (
	leastDivided = 4096    // series
	partValues   = 1 << 19 // series times steps, which take some 20 ms
	mostParts    = 64
)

// A division hands out the parts of one producer.
type division struct {
	parts int
	taken atomic.Int32

	// All must be parts of the same program, though another task may bind the producer anew meanwhile.
	bound   sync.Once
	program program.Program
	names   shape.List
	refs    []storage.SeriesRef
}

// divide lists the large producers once for each of their parts, and those far apart. New steps are not divided: they slide one store.
func (f *Feeds) divide(t *Task, producers []int32) []int32 {
	if t.Follows || t.anyPrivate {
		return producers
	}
	t.divided = map[int32]*division{}
	for _, p := range f.roster.at(producers) {
		if p.catalog.Load().names.Len() < leastDivided {
			continue
		}
		parts := min(mostParts, f.valuesOf(t, p.index)/partValues)
		if parts < 2 {
			continue
		}
		t.divided[p.index] = &division{parts: parts}
		for n := range parts - 1 {
			producers = slices.Insert(producers, n*len(producers)/parts, p.index)
		}
	}
	return producers
}

// valuesOf adds up a producer's series times steps, over a task's targets.
func (f *Feeds) valuesOf(t *Task, producer int32) (values int) {
	f.fed.mu.RLock()
	defer f.fed.mu.RUnlock()
	for u := range t.unitsOf(f.fed.of(producer)) {
		values += int(u.series) * t.Targets[u.target].Grid.Len()
	}
	return values
}

func (e *Evaluator) evaluatePart(d *division, units []unit, l *lineage) (evaluated int) {
	d.bound.Do(func() {
		at := &l.desks[e.task.Desk]
		at.mu.Lock()
		defer at.mu.Unlock()
		d.names = e.prepare(units, l).names
		d.program = at.kept.program
		d.refs = slices.Clone(at.refs)
	})
	e.refs = slices.Clone(d.refs)
	fresh := e.passAt(e.task.Position, d.names, &e.Fresh)
	fresh.Part = program.Part{Index: int(d.taken.Add(1)) - 1, Of: d.parts}
	return e.run(&d.program, d.names, fresh)
}
