package slabs

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/storage/feeds"
	"vouch/internal/wire/batch"
)

// views are those that a shard keeps. They are guarded by Summaries.mu.
type views struct {
	feeds  *feeds.Feeds
	plan   *plan.Plan
	budget Budget

	idMu    sync.RWMutex // is also held to change byID, and is enough to read it
	byID    map[plan.ID]*view
	byInput []*view              // by its number: the first of the siblings
	ordered []*view              // nil if it is out of date
	byStep  map[int64][]*view    // likewise
	held    map[*view]bool       // they are in neither of those two
	free    []int32              // numbers
	loaded  map[plan.ID][]extent // until there is a plan

	lastMendBytes                 atomic.Int64
	feederBytes, feedersInOwnRoom int64 // of the planned ones

	heldCount    plan.Counter
	heldBytes    int64
	bytes        int64 // of the planned ones, less feedersInOwnRoom
	shelvedBytes int64 // of those
	unfilled     int
	warming      int
	newestRead   int64 // no stored step reads a later sample
}

// metricBits are the first of a view's rank. So those that read the same metric are side by side.
const metricBits = 16

func rankOf(v *plan.View) uint64 {
	metric := xxhash.Sum64String(engine.MetricName(v.Def.Selectors[0]))
	return metric<<(64-metricBits) | binary.BigEndian.Uint64(v.ID[:])>>metricBits
}

// create takes a holding, or nil for a view of the plan. It leaves it to the caller to put that into ordered.
func (all *views) create(defined *plan.View, held *holding) *view {
	v := &view{View: defined, input: all.feeds.OpenInput(defined), step: defined.Def.Step, rank: rankOf(defined), held: held,
		number: int32(len(all.byID)), class: unplanned, due: batch.Never, unfedAt: batch.Never, unsaved: everything}
	v.used.Store(all.feeds.Clock())
	if n := len(all.free); n > 0 {
		v.number = all.free[n-1]
		all.free = all.free[:n-1]
	}
	all.byInput = append(all.byInput, make([]*view, max(0, int(v.input.Number)+1-len(all.byInput)))...)
	v.sibling = all.byInput[v.input.Number]
	all.byInput[v.input.Number] = v
	if held != nil {
		all.held[v] = true
	}
	all.setExtents(v, slices.DeleteFunc(all.loaded[v.ID], func(r extent) bool { return !v.onGrid(r.Grid) }))
	all.newestRead = max(all.newestRead, v.newest()-v.Def.Lag)
	all.idMu.Lock()
	defer all.idMu.Unlock()
	all.byID[v.ID] = v
	return v
}

// find returns a view or nil. It is the one method that does not need Summaries.mu.
func (all *views) find(id plan.ID) *view {
	all.idMu.RLock()
	defer all.idMu.RUnlock()
	return all.byID[id]
}

// remove leaves it to the caller to take the view out of ordered.
func (all *views) remove(v *view) {
	all.close(v, "")
	if v.held != nil {
		all.heldBytes -= v.held.overhead
		all.heldCount.Count(v.View, -1)
		delete(all.held, v)
	}
	all.idMu.Lock()
	delete(all.byID, v.ID)
	all.idMu.Unlock()
	link := &all.byInput[v.input.Number]
	for *link != v {
		link = &(*link).sibling
	}
	*link = v.sibling
	all.free = append(all.free, v.number)
	all.feeds.CloseInput(v.input)
}

// close frees a view that has left the plan or, with a reason, gone over budget.
func (all *views) close(v *view, why string) {
	if v.closed {
		return
	}
	all.shelvedBytes -= shelvedSizeOf(v.extents)
	v.mu.Lock()
	v.closed = true
	v.extents = nil
	v.mu.Unlock()
	all.setLastMend(v, nil)
	v.hadBytes = v.bytes
	all.setFeeders(v, 0)
	all.grow(v, -v.bytes)
	all.markFilled(v)
	v.retryAt = all.feeds.Clock() + v.restAfterClosure()
	v.why = why
	v.forgetGroups()
	if why != "" {
		all.restInput(v)
	}
}

// shorten takes from a declared view the history that only learned queries want, and reports whether it had any.
// That goes first when something is over budget, so that no reader can have a declared view closed.
func (all *views) shorten(v *view) bool {
	if v.class >= learned || v.history <= v.declared {
		return false
	}
	clock := all.feeds.Clock()
	v.keep(v.declared, v.class)
	v.shortUntil = clock + latestRetry
	all.setExtents(v, appendWithin(nil, v.extents, v.oldest(clock), batch.Forever))
	return true
}

// setExtents copies them.
func (all *views) setExtents(v *view, extents []extent) {
	if v.closed {
		return
	}
	all.setLastMend(v, nil)
	all.grow(v, sizeOf(extents)+v.feederBytes()-v.bytes)
	all.shelvedBytes += shelvedSizeOf(extents) - shelvedSizeOf(v.extents)
	v.mu.Lock()
	defer v.mu.Unlock()
	if cap(v.extents) > 2*len(extents)+8 {
		v.extents = nil
	}
	clear(v.extents)
	v.extents = append(v.extents[:0], extents...)
}

func (all *views) grow(v *view, bytes int64) {
	v.bytes += bytes
	if v.held != nil {
		all.heldBytes += bytes
	} else {
		all.bytes += bytes
	}
}

func (all *views) markUnfilled(v *view, warming bool) {
	if !v.unfilled && !v.closed {
		v.unfilled = true
		v.behind = true
		all.unfilled++
	}
	if warming && v.unfilled && !v.warming {
		v.warming = true
		all.warming++
	}
}

func (all *views) markFilled(v *view) {
	if v.unfilled {
		all.unfilled--
	}
	if v.warming {
		all.warming--
	}
	if v.retriedAt != 0 {
		v.retryTook = all.feeds.Clock() - v.retriedAt
		v.retriedAt, v.why = 0, ""
	}
	v.unfilled, v.warming = false, false
	v.behind = false
	v.missed = false
}

// inOrder returns the planned ones, with the most valuable first. The list never changes.
func (all *views) inOrder() []*view {
	if all.ordered == nil {
		all.ordered = slices.DeleteFunc(slices.SortedFunc(maps.Values(all.byID), inPriority), func(v *view) bool { return v.held != nil })
	}
	return all.ordered
}

// byGrid returns them by their step.
func (all *views) byGrid() map[int64][]*view {
	if all.byStep == nil {
		all.byStep = map[int64][]*view{}
		for _, v := range all.inOrder() {
			all.byStep[v.step] = append(all.byStep[v.step], v)
		}
	}
	return all.byStep
}
