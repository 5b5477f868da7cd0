package query

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/certificate"
	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/forms"
	"vouch/internal/query/recording/tile"
	"vouch/internal/query/results"
	"vouch/internal/wire/batch"
)

// maxResultsCaches is the number of grids and variants in which one expression's points are kept.
const maxResultsCaches = 8

// resultsShare of the cache is the most for one panel, which must not take the room of thousands.
const resultsShare = 16

// A resultsCache keeps a range query's finished points as JSON, so that a refresh computes one new step
// and copies the rest. It holds the answer over all saved samples: what is withheld depends on the
// request, and is left out while copying. Of an instant query it keeps the newest value.
type resultsCache struct {
	failures atomic.Int64 // of requests that held the lock
	open     openness
	isHeld   atomic.Bool          // its last steps came from held views
	load     atomic.Pointer[load] // nil unless one is under way

	turn      chan struct{}              // a lock for the rest, that a request can cease to wait for
	positions []uint64                   // the cut at which its points were last known to hold; nil if they are not to be kept
	taken     int64                      // when that cut was
	spared    int64                      // the first step at which it has a withheld group that is out of date, or batch.Forever
	outdated  tails                      // further such groups, which do no harm while they are withheld
	annos     map[cells.Annotation]int64 // on the views that they came from, with the last step that had each

	results.Points
	bytes int64 // of those, as the cache counts them

	basis      tile.Basis // of its steps, if it reads rules,
	sameBefore int64      // and the first at which that has just changed

	putOff    putOff
	usedAt    int64      // see keepInUse
	askedAt   int64      // by a client
	recurring *recurring // nil unless it has been prefetched
}

type cacheKey struct {
	variant            *forms.Variant
	step, phase, steps int64
}

// resultsCache returns the request's, or nil if it is not of the kind that recurs.
func (a *attempt) resultsCache(of *forms.Variant) *resultsCache {
	q, g := a.query, a.req.Grid
	if a.req.Encode == nil || a.req.Cut != "" || a.doubt.Reason() != "" || a.req.Limit > 0 || a.inReading() {
		return nil
	} else if g.Step == 0 && (a.firstTime() || q.Expr.Type() != parser.ValueTypeVector || g.End < a.now-recursWithin) {
		return nil
	}
	key := cacheKey{of, g.Step, g.Start % max(g.Step, 1), int64(g.Len())}
	if isZoomedInstant(g) { // It may have to wait for its value, and the viewers of the declared panel would wait for its lock.
		key.phase = finest.Milliseconds()
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for other, m := range q.caches {
		// A range that is no multiple of the step has now one step more, now one less.
		if other.variant == key.variant && other.step == key.step && other.phase == key.phase && max(other.steps-key.steps, key.steps-other.steps) <= 1 {
			return m
		}
	}
	if q.caches == nil || len(q.caches) == maxResultsCaches {
		q.caches = map[cacheKey]*resultsCache{}
		q.own().countWithoutResults()
	}
	q.caches[key] = &resultsCache{turn: make(chan struct{}, 1), spared: batch.Forever}
	return q.caches[key]
}

// isZoomedInstant reports whether a grid is an instant that has been rounded to a finer step than the usual one.
func isZoomedInstant(g engine.Grid) bool {
	return g.Step == 0 && g.End%finest.Milliseconds() == 0 && g.End%plan.BaseStep.Milliseconds() != 0
}

func (q *Prepared) dropResults() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.caches = nil
	q.countWithoutResults()
}

func (q *Prepared) countWithoutResults() {
	q.bytes.Store(q.Bytes + q.scopeBytes.Load() + q.slices.Bytes())
}

// lock waits for the other viewers of a panel. If one of them has meanwhile fixed a cut that has all that this
// request must see, the request takes that cut too. So late samples cost a crowd one reading of the revised steps, not one each.
//
// If one of them has failed, it returns nil. The request will most likely fail too, and
// viewers who did so one after another would come faster than they left. m may be nil.
func (a *attempt) lock(ctx context.Context, m *resultsCache) (*resultsCache, error) {
	if m == nil {
		return nil, nil
	}
	select {
	case m.turn <- struct{}{}:
		a.keepUpWith(m)
		return m, nil
	default:
	}
	if a.wait.arrived == nil {
		a.wait.arrived = a.positions()
	}
	failures := m.failures.Load()
	limit := a.limitWait
	if m.isHeld.Load() {
		limit = a.limitHeldWait
	}
	ctx, done := limit(ctx)
	defer done()
	select {
	case m.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if m.failures.Load() != failures {
		m.unlock(false)
		return nil, nil
	}
	a.keepUpWith(m)
	return m, nil
}

// keepUpWith keeps the cut from being older than that of a results cache, whose points would then be lost. Where neither that nor
// a round has all that the request must see, it takes the newest position. That has all that the viewers behind it must see, too.
func (a *attempt) keepUpWith(m *resultsCache) {
	if a.wait.arrived == nil || m.positions == nil {
		return
	}
	a.wait.arrived = slices.Clone(a.wait.arrived)
	for i, position := range m.positions {
		least, newest := a.wait.arrived[i], a.shards[i].Position()
		isCovered := position >= least || (!a.wait.sameCut && a.shards[i].Served() >= least)
		if !isCovered && a.wait.retries == 0 && a.req.isClients() {
			position = newest
		}
		a.wait.arrived[i] = max(least, min(position, newest))
	}
}

func (m *resultsCache) unlock(failed bool) {
	if failed {
		m.failures.Add(1)
	}
	<-m.turn
}

// trim brings a results cache to the attempt's cut, and returns the steps of the request that it lacks. The answer must withhold the tails.
func (a *cutState) trim(m *resultsCache, withheld tails) (fresh engine.Grid) {
	g := a.grid
	if g.Step == 0 {
		return a.trimInstant(m)
	}
	// Some steps before the start stay, for a viewer whose clock is behind or whose request has stood in a queue. It would otherwise load the whole graph.
	const keptBefore = 30_000
	spare := int(max(1, min(keptBefore/g.Step, 6)))
	proof := &a.evidence.Cached
	first, end := max(0, int((g.Start-m.Grid().Start)/g.Step)-spare), a.validSteps(m, withheld, proof)
	if g.Start < m.Grid().Start || end <= first || m.Grid().At(end) < g.Start {
		m.Restart(g.Start, g.Step)
		m.annos = nil
	} else {
		m.Keep(first, end)
	}
	m.outdated = slices.DeleteFunc(m.outdated, func(t tail) bool { return t.from > m.Grid().End || m.Grid().Len() == 0 })
	m.positions, m.taken = a.cut.Positions, a.cut.Taken
	proof.Last = min(m.Grid().End, g.End)
	proof.Steps = engine.Grid{Start: g.Start, End: proof.Last, Step: g.Step}.Len()
	return engine.Grid{Start: m.Grid().End + g.Step, End: g.End, Step: g.Step}
}

// trimInstant keeps an earlier value until there is a newer one, as the request may yet move back to it.
func (a *cutState) trimInstant(m *resultsCache) (fresh engine.Grid) {
	t, proof := a.grid.End, &a.evidence.Cached
	if a.validSteps(m, nil, proof) == 0 || t < m.Grid().End {
		m.Restart(t, 1)
		m.annos = nil
	}
	m.positions, m.taken = a.cut.Positions, a.cut.Taken
	if t != m.Grid().End {
		return a.grid
	}
	proof.Last, proof.Steps = t, 1
	return engine.Grid{Start: t + 1, End: t}
}

// remember takes the notes on the steps up to last, and returns all those on the steps from first on.
func (m *resultsCache) remember(annos []cells.Annotation, last, first int64) []cells.Annotation {
	if m.annos == nil && len(annos) > 0 {
		m.annos = map[cells.Annotation]int64{}
	}
	for _, n := range annos {
		m.annos[n] = last
	}
	if len(m.annos) == 0 {
		return nil
	}
	maps.DeleteFunc(m.annos, func(_ cells.Annotation, seen int64) bool { return seen < first })
	return slices.Sorted(maps.Keys(m.annos))
}

// refresh adds the fresh steps to a results cache, and answers from it.
func (a *attempt) refresh(ctx context.Context, m *resultsCache) (err error) {
	var r results.Result
	if a.fresh.Len() > 0 {
		r, err = a.evaluate(ctx, true, nil)
	}
	if err == nil {
		a.answerWith(m, r)
	}
	return err
}

// answerWith is refresh, given the result of those steps.
func (a *attempt) answerWith(m *resultsCache, r results.Result) {
	g := a.valued()
	var unkept annotations.Annotations
	if a.fresh.Len() > 0 {
		m.Extend(a.fresh, r)
		a.noteSpared(m)
		if len(r.Annotations) > 0 && r.ByStep == nil {
			m.positions, unkept = nil, r.Annotations
		}
		bytes := m.Bytes()
		// In a full cache, those that only slide along keep their points, and newcomers wait for the sweep.
		fits := a.cache.grow(a.query.own(), bytes-m.bytes)
		if (a.req.isClients() || a.req.isLoad) && a.firstTime() {
			fits = fits && a.cache.oneOffBytes.Add(bytes) <= a.cache.limit/oneOffShare
		}
		if bytes > a.cache.limit/resultsShare || !fits && bytes > 2*m.bytes {
			defer a.empty(m)
		}
		m.bytes = bytes
	}
	results.NoteValued(&a.evidence.Delivery, g, m.Grid())
	if a.req.isLoad {
		return
	} else if a.req.prefetch {
		a.decideCoverage() // Its counts are then up to date too.
		return
	}
	a.annotate(unkept.Merge(m.AnnotationsOn(g)))
	a.evidence.Bound = results.Widest(m.BoundsOn(g), a.req.ErrorKind)
	if g.Step == 0 {
		a.finish(m.Instant())
		return
	}
	blank := a.decideCoverage()
	dst, ok := a.replyBuffer(m.DataBytes())
	if !ok {
		return
	}
	data, rest := m.AppendData(dst, g, &a.withheld)
	a.answer.Data, a.evidence.Delivery.LeftOut = data, a.withheld.Steps()
	a.judgeRest(rest, blank)
}

func (a *attempt) empty(m *resultsCache) {
	a.cache.grow(a.query.own(), -m.bytes)
	m.Restart(0, 1)
	m.positions, m.bytes = nil, 0
}

// validSteps counts the results cache's steps up to the first that a revision has touched since.
func (a *cutState) validSteps(m *resultsCache, withheld tails, proof *certificate.Cached) int {
	// A revision is found by its producer's series, which the roster may forget a CutLife later.
	if m.positions == nil || a.cut.Taken-m.taken > idleFor {
		return 0
	}
	readsAfter := func() int64 { return a.reads(m.Grid()).From }
	stable, added := min(m.spared, m.outdated.firstShown(withheld, a.grid.Start)), batch.Forever
	if a.query.rules != nil {
		stable = m.sameBefore
	}
	for i, scope := range a.query.Scopes(len(a.shards)) {
		if m.positions[i] > a.cut.Positions[i] { // The shard has gone from a copy to a mirror, or back.
			return 0
		}
		r := a.shards[i].Roster()
		if m.positions[i] < a.cut.Positions[i] {
			added = min(added, r.FirstAdded(scope, m.positions[i]))
		}
		stable = min(stable, r.FirstDeleted(scope, m.positions[i], readsAfter))
		proof.Revisions.Consulted++
	}
	if added < stable {
		stable = min(stable, a.firstAddedAndShown(m, withheld, added))
	}
	proof.Revisions.Needed, proof.FirstRevised = len(a.shards), stable
	if stable <= m.Grid().Start {
		return 0
	}
	return int(min(int64(m.Grid().Len()), (stable-m.Grid().Start-1)/m.Grid().Step+1))
}
