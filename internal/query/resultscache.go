package query

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/query/coverage"
	"vouch/internal/query/recording/tile"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/promjson"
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

	mu        sync.Mutex
	positions []uint64                     // the cut at which its points were last known to hold; nil if they are not to be kept
	taken     int64                        // when that cut was
	annos     map[partial.Annotation]int64 // on the views that they came from, with the last step that had each

	grid      engine.Grid
	series    []*cachedSeries // sorted by labels
	value     promql.Vector   // in their place, for an instant
	bounds    []stepBound     // by step, if there is a sketch
	annotated []stepAnnotations
	bytes     int64
	edits     int // counts the changes of its last step

	basis      tile.Basis // of its steps, if it reads rules,
	sameBefore int64      // and the first at which that has just changed

	askedAt   int64      // by a client
	recurring *recurring // nil unless it has been prefetched
}

type cacheKey struct {
	variant            *variant
	step, phase, steps int64
}

type cachedSeries struct {
	labels labels.Labels
	head   []byte // its JSON, up to the points
	// The API lists floats and histograms apart.
	floats, histograms track
}

// A track is points, each followed by a comma.
type track struct {
	text []byte
	ends []uint32 // of each step's text; it may stop short where no point follows
}

// end returns the length of the first steps.
func (t *track) end(steps int) uint32 {
	if steps = min(steps, len(t.ends)); steps == 0 {
		return 0
	}
	return t.ends[steps-1]
}

// add appends a step's point.
func (t *track) add(step int, point []byte) {
	for len(t.ends) < step {
		t.ends = append(t.ends, uint32(len(t.text)))
	}
	if need := len(t.text) + len(point) + 1; need > cap(t.text) { // It slides more than it grows.
		t.text = append(make([]byte, 0, need+need/8+len(point)), t.text...)
	}
	t.text = append(append(t.text, point...), ',')
	t.ends = append(t.ends, uint32(len(t.text)))
}

var tracks = sync.Pool{New: func() any { return new(track) }}

// clone leaves room for the few points by which a track grows before it slides.
func (t *track) clone() track {
	const points, pointBytes = 3, 40
	return track{append(make([]byte, 0, len(t.text)+points*pointBytes), t.text...), append(make([]uint32, 0, len(t.ends)+points), t.ends...)}
}

// keep drops all but the steps from first up to end.
func (t *track) keep(first, end int) {
	from, to := t.end(first), t.end(end)
	t.text, t.ends = t.text[:to], t.ends[:min(end, len(t.ends))]
	if first > 0 {
		t.text, t.ends = slices.Delete(t.text, 0, int(from)), slices.Delete(t.ends, 0, min(first, len(t.ends)))
		for i := range t.ends {
			t.ends[i] -= from
		}
	}
}

// resultsCache returns the request's, or nil if it is not of the kind that recurs.
func (a *attempt) resultsCache() *resultsCache {
	q, g := a.query, a.req.Grid
	if a.req.Encode == nil || a.req.Cut != "" || a.doubt.reason() != "" || a.req.Limit > 0 || q.split == nil && !a.keepsResults() || a.inReading() {
		return nil
	} else if g.Step == 0 && (a.firstTime() || q.expr.Type() != parser.ValueTypeVector || g.End < a.now-recursWithin) {
		return nil
	}
	key := cacheKey{a.variant, g.Step, g.Start % max(g.Step, 1), int64(g.Len())}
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
	q.caches[key] = new(resultsCache)
	return q.caches[key]
}

func (q *prepared) countWithoutResults() {
	q.bytes.Store(q.ownBytes + q.scopeBytes.Load() + q.slices.size())
}

// lock waits for the other viewers of a panel. If one of them has meanwhile fixed a cut that has all that this
// request must see, the request takes that cut too. So late samples cost a crowd one reading of the revised steps, not one each.
//
// If one of them has failed, it reports false and holds no lock. The request will most likely fail too, and
// viewers who did so one after another would come faster than they left.
func (a *attempt) lock(m *resultsCache) bool {
	if m.mu.TryLock() {
		a.keepUpWith(m)
		return true
	}
	if a.wait.arrived == nil {
		a.wait.arrived = a.positions()
	}
	failures := m.failures.Load()
	m.mu.Lock()
	if m.failures.Load() != failures {
		m.mu.Unlock()
		return false
	}
	a.keepUpWith(m)
	return true
}

// keepUpWith keeps the cut from being older than that of a results cache, whose points would then be lost.
func (a *attempt) keepUpWith(m *resultsCache) {
	if a.wait.arrived == nil || m.positions == nil {
		return
	}
	a.wait.arrived = slices.Clone(a.wait.arrived)
	for i, position := range m.positions {
		a.wait.arrived[i] = max(a.wait.arrived[i], min(position, a.shards[i].Position()))
	}
}

func (m *resultsCache) unlock(failed bool) {
	if failed {
		m.failures.Add(1)
	}
	m.mu.Unlock()
}

// trim brings a results cache to the attempt's cut, and returns the steps of the request that it lacks.
func (a *attempt) trim(m *resultsCache) (fresh engine.Grid) {
	g := a.grid
	if g.Step == 0 {
		return a.trimInstant(m)
	}
	// One step before the start stays, for a viewer whose clock is a little behind.
	proof := &a.evidence.Cached
	first, end := max(0, int((g.Start-m.grid.Start)/g.Step)-1), a.validSteps(m, proof)
	if g.Start < m.grid.Start || end <= first || m.grid.At(end) < g.Start {
		m.restart(g.Start, g.Step)
		m.annos = nil
	} else {
		m.keep(first, end)
	}
	m.positions, m.taken = a.cut.positions, a.cut.taken
	proof.Last = min(m.grid.End, g.End)
	proof.Steps = engine.Grid{Start: g.Start, End: proof.Last, Step: g.Step}.Len()
	return engine.Grid{Start: m.grid.End + g.Step, End: g.End, Step: g.Step}
}

// trimInstant keeps an earlier value until there is a newer one, as the request may yet move back to it.
func (a *attempt) trimInstant(m *resultsCache) (fresh engine.Grid) {
	t, proof := a.grid.End, &a.evidence.Cached
	if a.validSteps(m, proof) == 0 || t < m.grid.End {
		m.restart(t, 1)
		m.annos = nil
	}
	m.positions, m.taken = a.cut.positions, a.cut.taken
	if t != m.grid.End {
		return a.grid
	}
	proof.Last, proof.Steps = t, 1
	return engine.Grid{Start: t + 1, End: t}
}

// restart drops all points.
func (m *resultsCache) restart(start, step int64) {
	m.grid, m.series, m.value, m.bounds, m.annotated = engine.Grid{Start: start, End: start - step, Step: step}, nil, nil, nil, nil
	m.edits++
}

// remember takes the notes on the steps up to last, and returns all those on the steps from first on.
func (m *resultsCache) remember(annos []partial.Annotation, last, first int64) []partial.Annotation {
	if m.annos == nil && len(annos) > 0 {
		m.annos = map[partial.Annotation]int64{}
	}
	for _, n := range annos {
		m.annos[n] = last
	}
	if len(m.annos) == 0 {
		return nil
	}
	maps.DeleteFunc(m.annos, func(_ partial.Annotation, seen int64) bool { return seen < first })
	return slices.Sorted(maps.Keys(m.annos))
}

// refresh adds the fresh steps to a results cache, and answers from it.
func (a *attempt) refresh(ctx context.Context, m *resultsCache) (err error) {
	var r result
	if a.fresh.Len() > 0 {
		r, err = a.evaluate(ctx, true, nil)
	}
	if err == nil {
		a.answerWith(m, r)
	}
	return err
}

// answerWith is refresh, given the result of those steps.
func (a *attempt) answerWith(m *resultsCache, r result) {
	g := a.grid
	var unkept annotations.Annotations
	if a.fresh.Len() > 0 {
		m.extend(a.fresh, r)
		if len(r.annos) > 0 && r.annotated == nil {
			m.positions, unkept = nil, r.annos
		}
		bytes := m.size()
		// In a full cache, those that only slide along keep their points, and newcomers wait for the sweep.
		if fits := a.cache.grow(a.query.own(), bytes-m.bytes); bytes > a.cache.limit/resultsShare || !fits && bytes > 2*m.bytes {
			defer a.empty(m)
		}
		m.bytes = bytes
	}
	if a.req.prefetch {
		a.decideCoverage() // Its counts are then up to date too.
		return
	}
	a.annotate(unkept.Merge(annotationsOn(m.annotated, g)))
	if g.Step == 0 {
		a.bound(m.bounds)
		a.finish(slices.Clone(m.value))
		return
	}
	first := int((g.Start - m.grid.Start) / g.Step)
	if m.bounds != nil {
		a.bound(m.bounds[first : first+g.Len()])
	}
	blank := a.decideCoverage()
	data, empty := m.appendData(a.req.Encode, first, first+g.Len(), &a.withheld)
	a.answer.Data, a.evidence.Blank = data, empty && blank
}

func (a *attempt) empty(m *resultsCache) {
	a.cache.grow(a.query.own(), -m.bytes)
	m.restart(0, 1)
	m.positions, m.bytes = nil, 0
}

// validSteps counts the results cache's steps up to the first that a revision has touched since.
func (a *attempt) validSteps(m *resultsCache, proof *certificate.Cached) int {
	// A revision is found by its producer's series, which the roster may forget a CutLife later.
	if m.positions == nil || a.cut.taken-m.taken > idleFor {
		return 0
	}
	readsAfter := func() int64 { return a.reads(m.grid).From }
	stable := batch.Forever
	if a.query.rules != nil {
		stable = m.sameBefore
	}
	for i, scope := range a.query.scopesFor(len(a.shards)) {
		if m.positions[i] > a.cut.positions[i] { // The shard has gone from a copy to a mirror, or back.
			return 0
		}
		r := a.shards[i].Roster()
		if m.positions[i] < a.cut.positions[i] {
			stable = min(stable, r.FirstAdded(scope, m.positions[i]))
		}
		stable = min(stable, r.FirstDeleted(scope, m.positions[i], readsAfter))
		proof.Revisions.Consulted++
	}
	proof.Revisions.Needed, proof.FirstRevised = len(a.shards), stable
	if stable <= m.grid.Start {
		return 0
	}
	return int(min(int64(m.grid.Len()), (stable-m.grid.Start-1)/m.grid.Step+1))
}

func (m *resultsCache) keep(first, end int) {
	if first == 0 && end == m.grid.Len() {
		return
	}
	if end < m.grid.Len() {
		m.edits++
	}
	m.series = slices.DeleteFunc(m.series, func(s *cachedSeries) bool {
		s.floats.keep(first, end)
		s.histograms.keep(first, end)
		return len(s.floats.text)+len(s.histograms.text) == 0
	})
	if m.bounds != nil {
		m.bounds = slices.Delete(m.bounds[:end], 0, first)
	}
	m.grid.Start, m.grid.End = m.grid.At(first), m.grid.At(end-1)
	m.annotated = slices.DeleteFunc(m.annotated, func(r stepAnnotations) bool { return r.step < m.grid.Start || r.step > m.grid.End })
}

// extend appends the result of the steps that follow the results cache's.
func (m *resultsCache) extend(g engine.Grid, r result) {
	if g.Step == 0 {
		m.restart(g.End, 1)
	}
	m.grid.End = g.End
	m.edits++
	m.bounds, m.annotated = append(m.bounds, r.bounds...), append(m.annotated, r.annotated...)
	if g.Step == 0 {
		m.value = r.value.(promql.Vector)
		return
	}
	step := func(t int64) int { return int((t - m.grid.Start) / g.Step) }
	point, room := make([]byte, 0, 64), tracks.Get().(*track)
	defer tracks.Put(room)
	for _, s := range r.value.(promql.Matrix) {
		i, ok := slices.BinarySearchFunc(m.series, s.Metric, func(s *cachedSeries, l labels.Labels) int { return labels.Compare(s.labels, l) })
		if !ok {
			head := promjson.AppendLabels([]byte(`{"metric":`), s.Metric)
			m.series = slices.Insert(m.series, i, &cachedSeries{labels: s.Metric, head: head})
		}
		floats := &m.series[i].floats
		if !ok { // A whole range is written where there is room, and then copied to just its size.
			floats, *room = room, track{room.text[:0], room.ends[:0]}
		}
		for _, p := range s.Floats {
			point = promjson.AppendPoint(point[:0], p.T, p.F)
			floats.add(step(p.T), point)
		}
		if !ok && len(s.Floats) > 0 {
			m.series[i].floats = room.clone()
		}
		for _, p := range s.Histograms {
			point = promjson.AppendHistogramPoint(point[:0], p.T, p.H)
			m.series[i].histograms.add(step(p.T), point)
		}
	}
}

func (m *resultsCache) size() (bytes int64) {
	if m.value != nil {
		bytes = engine.Size(m.value)
	}
	for _, r := range m.annotated {
		bytes += int64(512 * len(r.annos))
	}
	for _, s := range m.series {
		bytes += int64(256 + 2*len(s.head) + cap(s.floats.text) + cap(s.histograms.text) + 4*cap(s.floats.ends))
	}
	return bytes
}

// appendData writes the API's `data` for the steps from first up to end, less what is withheld.
func (m *resultsCache) appendData(dst []byte, first, end int, withheld *withholding) (_ []byte, empty bool) {
	size := 64
	for _, s := range m.series {
		size += 32 + len(s.head) + len(s.floats.text) + len(s.histograms.text)
	}
	dst = append(slices.Grow(dst, size), `{"resultType":"matrix","result":[`...)
	start, hasBare, index := len(dst), false, coverage.NewIndex(*withheld)
	var spans []batch.Span
	for _, s := range m.series {
		spans, hasBare = hiddenSpans(spans[:0], index, s.labels), hasBare || s.labels.IsEmpty()
		before := len(dst)
		dst = append(dst, s.head...)
		dst = m.appendTrack(dst, `,"values":[`, &s.floats, first, end, spans)
		dst = m.appendTrack(dst, `,"histograms":[`, &s.histograms, first, end, spans)
		if len(dst) == before+len(s.head) {
			dst = dst[:before]
		} else {
			dst = append(dst, "},"...)
		}
	}
	if empty = len(dst) == start; !empty {
		dst = dst[:len(dst)-1]
	}
	*withheld = withheld.dropIdle(hasBare)
	return append(dst, "]}"...), empty
}

func (m *resultsCache) appendTrack(dst []byte, opening string, t *track, first, end int, withheld []batch.Span) []byte {
	before := len(dst)
	dst = append(dst, opening...)
	stepsUpTo := func(at int64) int {
		return min(end, engine.Grid{Start: m.grid.Start, End: at, Step: m.grid.Step}.Len())
	}
	for _, span := range withheld {
		dst = append(dst, t.text[t.end(first):t.end(max(first, stepsUpTo(span.From)))]...)
		first = max(first, stepsUpTo(span.To))
	}
	dst = append(dst, t.text[t.end(first):t.end(end)]...)
	if len(dst) == before+len(opening) {
		return dst[:before]
	}
	dst[len(dst)-1] = ']'
	return dst
}
