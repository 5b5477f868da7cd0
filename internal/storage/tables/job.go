package tables

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/column"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/summary"
	"vouch/internal/sched/share"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/roster"
	"vouch/internal/storage/tables/block"
	"vouch/internal/wire/batch"
)

const (
	// passWidth keeps steps that lie far apart from sharing a read of everything between.
	passWidth = int64(time.Hour / time.Millisecond)
	// keptPoints bounds the memory that a job leaves for the next.
	keptPoints = 1 << 19
	// leastViewBytes is the memory that evaluating a view may take, however small the shard's budget.
	leastViewBytes = 64 << 20
	// mostStates is what a job is meant to hold. It stops at three times that.
	mostStates, stateBytes = 200_000, 150
)

// A Job meets some needs, as of one position. It goes producer by producer, so that each series is read
// once, and each function of it computed once for each grid, however many views use it.
// It is for one goroutine.
type Job struct {
	*Tables
	*scratch
	position      uint64
	budget        Budget
	pieces        []*piece
	next          int // unit
	results       []extent
	tooWide       []need // have more groups than was thought, and are to be met in shorter pieces
	states, bytes int64  // that the pieces hold, the latter as they would be stored
	claim         share.Claim
	claimed       int64
	err           error
	turns         *turns.Task
	lapAt, shared time.Duration // when the last unit ended, and what each of a producer's owes for its samples
	discard       bool          // they are only for the caller
}

// A piece is a need in hand.
type piece struct {
	need
	fresh, old  block.Builder // old has what is to be taken out of the stale extent
	repairing   bool
	fromColumns bool
	redo        bool // the repair cannot be done after all
	overBudget  string
	err         error
	failure     error // of the expression itself, on some producer's samples
	took        time.Duration
	probe       probe
}

// A unit is one producer's part in a piece.
type unit struct {
	piece    *piece
	feeder   *feeder
	position uint64
	grid     engine.Grid
	claim    *partial.StepStates // its collector's partial, if that is being audited
}

// scratch is the memory that jobs pass on to one another.
type scratch struct {
	arena      block.Arena
	units      []unit
	frame      partial.Frame
	current    partial.Task
	columns    column.Reader
	after      []int64
	samples    []promql.Series
	offers     offerReader
	labelCache labelCache
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (t *Tables) newJob(position uint64, needs []need, task *turns.Task) *Job {
	j := &Job{Tables: t, scratch: scratches.Get().(*scratch), position: position, budget: t.Budget(), turns: task}
	j.frame.MaxBytes, j.claim = max(leastViewBytes, 2*j.budget.ShardBytes), partial.Working.Claim()
	pieces := make([]piece, len(needs))
	for i, n := range needs {
		pieces[i] = piece{need: n, repairing: n.repairable() && retractable(n, position)}
		j.pieces = append(j.pieces, &pieces[i])
	}
	j.plan()
	return j
}

// retractable reports whether evaluating the changed producers at the stale extent's position gives the very
// values that went into it. A collector on another kind of processor may have rounded differently.
func retractable(n need, position uint64) bool {
	clean := n.table.view.Def.Merge.Kind != summary.Ranks
	for _, r := range n.stale {
		r.Annotations(n.grid.Start, n.grid.End, func(note block.Annotation) {
			clean = clean && note.Text != block.Failed && note.Text != partial.Unusual
		})
	}
	return clean && !slices.ContainsFunc(n.changes, func(c change) bool {
		at, _ := find(n.feeders, c.producer)
		return c.underPartials || n.stale[0].position > position && n.feeders[at].offered.Load() >= n.grid.Start
	})
}

// plan lists the units of the pieces, with those that can share a read side by side.
func (j *Job) plan() {
	most := 0
	for _, p := range j.pieces {
		most += 2 * len(p.changes)
		if !p.repairing {
			most += len(p.feeders)
		}
	}
	j.units, j.next = slices.Grow(j.units[:0], most), 0
	add := func(p *piece, f *feeder, position uint64, first, last int64) {
		if g := stepsReading(p.table, p.grid, first, last); g.Start <= g.End {
			j.units = append(j.units, unit{piece: p, feeder: f, position: position, grid: g})
		}
	}
	for _, p := range j.pieces {
		p.fromColumns = j.isNewStep(p)
		kind := p.table.view.Def.Merge.Kind
		p.fresh, p.old = j.arena.NewBuilder(kind, p.grid), j.arena.NewBuilder(kind, p.grid)
		for i := 0; p.repairing && i < len(p.changes); i++ {
			c := p.changes[i]
			at, _ := find(p.feeders, c.producer)
			add(p, p.feeders[at], p.stale[0].position, c.first, c.last)
			add(p, p.feeders[at], j.position, c.first, c.last)
		}
		for i := 0; !p.repairing && i < len(p.feeders); i++ {
			f := p.feeders[i]
			add(p, f, j.position, f.first.Load(), f.last.Load())
		}
	}
	if len(j.pieces) > 1 {
		sortByProducer(j.units)
	}
}

// sortByProducer is a counting sort, as a step has a hundred units for each producer.
func sortByProducer(units []unit) {
	var starts []int
	for _, u := range units {
		starts = append(starts, make([]int, max(0, int(u.feeder.index)+2-len(starts)))...)
		starts[u.feeder.index+1]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	places := make([]int32, len(units))
	for i, u := range units {
		places[i] = int32(starts[u.feeder.index])
		starts[u.feeder.index]++
	}
	for i := range units {
		for to := places[i]; int(to) != i; to = places[i] {
			units[i], units[to], places[i], places[to] = units[to], units[i], places[to], to
		}
	}
}

// Step does one producer's work, or stores the results and reports that there is no more.
func (j *Job) Step() (more bool) {
	j.turns.Yield()
	if j.next == len(j.units) {
		if j.finish() {
			return true
		}
		j.Abandon()
		return false
	}
	units, n := j.units[j.next:], 1
	for n < len(units) && units[n].feeder.producer == units[0].feeder.producer {
		n++
	}
	j.next += n
	p, isNew := units[0].feeder.producer, func(u unit) bool { return u.piece.stale == nil && u.claim == nil }
	anyNew := slices.ContainsFunc(units[:n], isNew)
	for _, u := range units[:n] {
		u.piece.probe.left--
	}
	left := j.takeOffers(units[:n])
	if anyNew {
		p.helped.Store(!slices.ContainsFunc(left, isNew))
	}
	j.evaluate(left)
	return true
}

// Err says why some table has not got its steps, if its raw samples could not be read.
func (j *Job) Err() error { return j.err }

// Abandon ends a job that has more to do.
func (j *Job) Abandon() {
	j.turns.Stop()
	j.claim.Release()
	j.arena.Release()
	clear(j.units)
	j.columns.Open(nil, nil, 0)
	points := 0
	for _, s := range j.samples[:cap(j.samples)] {
		points += cap(s.Floats)
	}
	if points <= keptPoints {
		scratches.Put(j.scratch)
	}
	j.scratch = nil
}

func (j *Job) task(u unit) partial.Task {
	return partial.Task{View: u.piece.table.view, Binding: j.bind(u.piece.table.input, u.feeder, &j.labelCache)}
}

// evaluate computes one producer's units from its raw samples.
func (j *Job) evaluate(units []unit) {
	pass := func(u unit) int64 { return (j.opened - u.grid.End + u.piece.table.view.Def.Lag) / passWidth }
	// Long windows load nothing, and their caches only go forward. So their repairs come first, and the oldest of those.
	turn := func(u unit) uint64 {
		if u.piece.repairing && u.piece.table.view.Def.Long() {
			return u.position
		}
		return math.MaxUint64
	}
	order := func(a, b unit) int {
		return cmp.Or(cmp.Compare(a.feeder.list.lineage, b.feeder.list.lineage), cmp.Compare(turn(a), turn(b)), cmp.Compare(pass(a), pass(b)))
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
	list := units[0].feeder.list
	for _, u := range units { // In one lineage, the longest list has all the others.
		if u.feeder.list.names.Len() > list.names.Len() {
			list = u.feeder.list
		}
	}
	units = slices.DeleteFunc(units, func(u unit) bool { return !j.worthDoing(u) })
	if len(units) == 0 {
		return
	}
	list.mu.Lock()
	defer list.mu.Unlock()
	j.counts.evaluated.Add(uint64(len(units)))
	if units = j.evaluateFromColumns(units, list); len(units) == 0 {
		return
	}
	j.startLaps()
	if err := j.load(units, list); err != nil {
		for _, u := range units {
			j.fail(u, err)
		}
		return
	}
	j.spread(len(units))
	for i, u := range units {
		if i > 0 && u.position != units[i-1].position {
			if err := j.goBack(u, list); err != nil {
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
	u.piece.probe.note(*u, now-j.lapAt)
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
	if p.overBudget == "" {
		p.overBudget = j.budget.CheckProducer(u.feeder.id, p.table.view.Def, int(u.feeder.count))
	}
	if p.overBudget == "" {
		p.overBudget = j.budget.CheckView(p.fresh.LeastSize())
	}
	return p.overBudget == "" && p.err == nil && !p.redo
}

// load gives the frame the samples that the units need.
func (j *Job) load(units []unit, list *seriesList) error {
	rawStore, err := j.cfg.Samples(units[0].position, units[0].feeder.id, list.names, list.refs)
	if err != nil {
		return err
	}
	n, through := list.names.Len(), batch.Never
	j.after, j.samples = slices.Grow(j.after[:0], n)[:n], slices.Grow(j.samples[:0], n)[:n]
	for i := range j.after {
		j.after[i] = batch.Forever
	}
	for _, u := range units {
		task := j.task(u)
		through = max(through, task.Want(j.after, u.grid))
	}
	err = rawStore.Read(j.samples, j.after, through)
	j.frame.LoadFrom(list.names, j.samples, rawStore)
	return err
}

// goBack leaves in the frame only the samples that had come by a unit's position.
func (j *Job) goBack(u unit, list *seriesList) error {
	samples, err := j.cfg.Samples(u.position, u.feeder.id, list.names, list.refs)
	if err != nil {
		return err
	}
	err = samples.Hide(j.samples)
	j.frame.LoadFrom(list.names, j.samples, samples)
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

var errTooWide = errors.New("the piece has too many groups for its steps")

// outgrows reports whether a result might take the job's states past their bound. How many groups a view has
// cannot be told from its text: count_values may make new ones at every step.
func (j *Job) outgrows(p *piece, r *partial.Result) bool {
	steps := int64(p.grid.Len())
	own, more := int64(p.fresh.Groups())*steps, int64(r.Groups())*steps
	return steps > 1 && j.states+more > 3*mostStates && own+more > mostStates/32
}

// add gives up a large piece once the job holds more than the shard could store.
func (j *Job) add(p *piece, r *partial.Result, first int64) {
	groups, bytes := p.fresh.Groups(), p.fresh.LeastSize()
	r.AddTo(&p.fresh, first)
	j.states, j.bytes = j.states+int64((p.fresh.Groups()-groups)*p.grid.Len()), j.bytes+p.fresh.LeastSize()-bytes
	if held := stateBytes*j.states + 2*j.bytes; held > j.claimed+1<<20 { // A group's key is in the builder, and then in its block.
		j.claim.Grow(int(held - j.claimed))
		j.claimed = held
	}
	if j.bytes/2 > j.budget.ShardBytes && p.fresh.LeastSize() > j.budget.ViewBytes/16 {
		p.overBudget = j.budget.full()
	}
}

// finish stores the pieces' extents. It reports whether some repair has failed, and is to be computed afresh.
func (j *Job) finish() (again bool) {
	const together = 64 // Readers wait while the lock is held.
	var redo []*piece
	for pieces := range slices.Chunk(j.pieces, together) {
		var extents [together]extent
		for i, p := range pieces {
			j.turns.Yield()
			j.heedDeletions(p)
			if b, ok := j.blockOf(p); ok {
				extents[i] = extent{b, j.position}
			} else if p.overBudget == "" && p.err == nil {
				p.repairing, p.redo, redo = false, false, append(redo, p)
			}
		}
		j.mu.Lock()
		for i, p := range pieces {
			j.keep(p, extents[i])
		}
		if j.schedule.unshared {
			j.shareCores(j.clock())
		}
		j.mu.Unlock()
	}
	j.counts.rebuilds.Add(uint64(len(redo)))
	j.pieces = redo
	j.plan()
	return redo != nil
}

// heedDeletions comes after a piece's last read, since a deletion is announced before any sample goes.
func (j *Job) heedDeletions(p *piece) {
	if j.deleted(p.table, p.grid, j.position) {
		p.err, j.err = roster.ErrExpired, roster.ErrExpired
	} else if p.repairing && j.deleted(p.table, p.grid, p.stale[0].position) {
		p.redo = true
	}
}

func (j *Job) blockOf(p *piece) (_ block.Block, ok bool) {
	if p.overBudget != "" || p.err != nil || p.redo {
		return block.Block{}, false
	}
	fresh := p.fresh.Block()
	if !p.repairing {
		return fresh, true
	}
	j.counts.repairs.Add(1)
	kind := p.table.view.Def.Merge.Kind
	b := j.arena.NewBuilder(kind, p.grid)
	ok = !slices.ContainsFunc(overlapping(p.stale, p.grid.Start, p.grid.End), func(r extent) bool { return b.Add(r.Block) != nil })
	// A maximum can be taken back once a larger one is in, and a lone value only before another is.
	if kind == summary.Min || kind == summary.Max {
		ok = ok && b.Add(fresh) == nil && b.Retract(&p.old)
	} else {
		ok = ok && b.Retract(&p.old) && b.Add(fresh) == nil
	}
	return b.Block(), ok
}

// keep takes a piece's extent, which may be empty. The caller holds the lock.
func (j *Job) keep(p *piece, r extent) {
	tb := p.table
	switch {
	case p.overBudget != "":
		if !j.shorten(tb) && !j.cutOff(tb, p.grid) {
			j.close(tb, p.overBudget)
		}
	case p.failure != nil && tb.class == learned:
		j.close(tb, fmt.Sprintf("evaluating it fails: %.200s", p.failure))
	case p.err == errTooWide:
		tb.groups, j.tooWide = max(4*tb.groups, 4*p.fresh.Groups(), 4*mostStates/p.grid.Len()), append(j.tooWide, p.need)
	case p.err == errCostly:
		tb.plainCost, j.schedule.unshared = plainCost(&p.need), true
		tb.cost.Store(int64(p.probe.least * float64(tb.plainCost)))
	case p.err != nil:
		tb.restUntil = j.clock() + restAfterError
	case r.Data == nil:
	case !j.discard && (p.stale == nil || improves(tb.extents, r)): // A read may have repaired them further meanwhile.
		j.store(tb, r)
		fallthrough
	default:
		j.results = append(j.results, r)
	}
	if r.Data != nil && !p.repairing {
		tb.groups, tb.plainCost = p.fresh.Groups(), plainCost(&p.need)
		// It is single steps that the budget is about. Several cost less each, but a view that is too slow to keep up has no others.
		if each := int64(p.took) / int64(p.grid.Len()); p.grid.Len() == 1 || each > tb.cost.Load() {
			old := cmp.Or(tb.cost.Load(), each)
			tb.cost.Store((3*old + min(each, 4*old+1000)) / 4)
		}
	}
}
