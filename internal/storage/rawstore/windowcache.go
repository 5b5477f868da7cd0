package rawstore

import (
	"errors"
	"maps"
	"math"
	"sync"
	"sync/atomic"

	"vouch/internal/promql/window"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/chunk"
)

const (
	// A window is remembered for so much of its sliding. One of many days is remembered for longer, since starting afresh
	// visits more segments.
	usualReach, longestReach = hour / 2, 3 * hour
	// Shorter windows span few segments, and rules have them over so many series that caches would add a quarter to the heap.
	leastCachedWindow = hour
	// nearSteps are those that a window's start moves before it is time for other near samples.
	nearSteps = 20
	// mostWindowCacheBytes is for all of a DB's together. Those that exist may grow to twice the limit.
	mostWindowCacheBytes   = 64 << 20
	windowCacheSeriesBytes = 320 // besides its samples and aggregates
	// idleSweeps is how many calls of Compact a window cache outlasts unused: a few minutes.
	idleSweeps = 48
)

// A windowCache is what one step of a long window leaves for the next, for some series of a bundle. Without it
// each step visits every segment in the window. With it, a step reads only the samples that are new.
//
//	from                    split                        through
//	  |        samples       |         middle               |  new
//	      | near |   rest    |
//	         ^ the window's start moves along here               ^ and its end here
type windowCache struct {
	through atomic.Int64 // raised before the samples up to it are read
	oldest  atomic.Int64 // a copy of from, set before any samples are read
	spoiled atomic.Bool  // a sample has come at or before through
	idle    atomic.Int32
	bytes   atomic.Int64

	mu          sync.Mutex // guards the rest
	slots       bundle.Slots
	from, split int64
	near        bundle.Span
	series      [bundle.Size]*windowCacheSeries
}

type windowCacheSeries struct {
	samples []byte // encoded
	middle  window.Series
	// These stand for the samples, so that a step decodes only a few. A counter's ends are found quickly without them.
	near []byte
	rest *window.Series
}

type windowCacheKey struct {
	needs window.Needs
	window.Recurring
}

type windowCaches struct {
	mu       sync.RWMutex
	byBundle map[bundle.ID]map[windowCacheKey]*windowCache
	limit    int64        // from which no more are made
	bytes    atomic.Int64 // the sum of theirs
}

// WindowCacheBytes is the memory of what long windows remember from one step to the next.
func (db *DB) WindowCacheBytes() int64 { return db.windowCaches.bytes.Load() }

// resize notes what a window cache takes now.
func (ms *windowCaches) resize(m *windowCache, bytes int64) {
	ms.bytes.Add(bytes - m.bytes.Swap(bytes))
}

// find returns nil if there is no window cache and no room for one.
func (ms *windowCaches) find(id bundle.ID, key windowCacheKey, series int) *windowCache {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	m := ms.byBundle[id][key]
	if m == nil && ms.bytes.Load() < ms.limit {
		if ms.byBundle == nil {
			ms.byBundle = map[bundle.ID]map[windowCacheKey]*windowCache{}
		}
		if ms.byBundle[id] == nil {
			ms.byBundle[id] = map[windowCacheKey]*windowCache{}
		}
		m = new(windowCache)
		ms.byBundle[id][key] = m
		ms.resize(m, int64(series)*2*windowCacheSeriesBytes)
	}
	return m
}

// spoil must follow the showing of samples to readers, so that a window cache either has them or is spoiled.
func (ms *windowCaches) spoil(samples []bundle.Sample, rows []bundle.Row) {
	ms.mu.RLock()
	defer ms.mu.RUnlock()
	for len(samples) > 0 && len(ms.byBundle) > 0 {
		id, _ := bundle.Of(samples[0].Ref)
		oldest := int64(math.MaxInt64)
		for ; len(samples) > 0 && samples[0].Ref/bundle.Size == id.Ref(0)/bundle.Size; samples = samples[1:] {
			oldest = min(oldest, samples[0].T)
		}
		ms.spoilFrom(id, oldest)
	}
	for i := 0; i < len(rows) && len(ms.byBundle) > 0; i++ {
		ms.spoilFrom(rows[i].ID, rows[i].T)
	}
}

// spoilFrom needs the lock held for reading.
func (ms *windowCaches) spoilFrom(id bundle.ID, oldest int64) {
	for _, m := range ms.byBundle[id] {
		if oldest <= m.through.Load() {
			m.spoiled.Store(true)
		}
	}
}

// spoilAll follows a deletion. A series' window cache may have its samples under earlier references too.
func (ms *windowCaches) spoilAll() { ms.spoilBefore(math.MaxInt64) }

// spoilBefore follows a rise of the floor. It spares those that cannot reach back to it.
func (ms *windowCaches) spoilBefore(floor int64) {
	ms.mu.RLock()
	defer ms.mu.RUnlock()
	for _, all := range ms.byBundle {
		for _, m := range all {
			if m.oldest.Load() < floor {
				m.spoiled.Store(true)
			}
		}
	}
}

func (ms *windowCaches) sweep() {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	var bytes int64
	maps.DeleteFunc(ms.byBundle, func(_ bundle.ID, all map[windowCacheKey]*windowCache) bool {
		maps.DeleteFunc(all, func(_ windowCacheKey, m *windowCache) bool {
			goes := m.idle.Add(1) > idleSweeps || bytes > 2*ms.limit
			if goes {
				m.spoiled.Store(true) // Nothing will tell it of late samples any more.
			} else {
				bytes += m.bytes.Load()
			}
			return goes
		})
		return len(all) == 0
	})
	ms.bytes.Store(bytes)
}

// recall returns a locked window cache that has the wanted series up to a time, or nil.
func (a *aggregator) recall(db *DB, id bundle.ID, wanted bundle.Slots, into *window.Series, through int64) *windowCache {
	from, widest := into.Span().First, into.Widest()
	through = min(through, widest.Last)
	reach := min(max(usualReach, into.Recurring.Width/128), longestReach)
	if into.Recurring.Width < leastCachedWindow || into.Recurring.Step > reach/6 || through < widest.First+reach {
		return nil
	}
	if _, hidden := db.belowFloor(through); hidden {
		return nil
	}
	m := db.windowCaches.find(id, windowCacheKey{into.Needs, into.Recurring}, wanted.Len())
	if m == nil || !m.mu.TryLock() {
		return nil
	}
	m.idle.Store(0)
	known := m.through.Load()
	if m.slots != 0 && (through < known || from < m.from) { // A past step must not cost the present its window cache.
		m.mu.Unlock()
		return nil
	}
	m.through.Store(through)
	ok := true
	if m.spoiled.Swap(false) || wanted&^m.slots != 0 || widest.First > m.split+1 {
		// Each is a little shorter than its reach, so that they do not all run out at once.
		m.slots |= wanted
		m.from = from
		m.split = widest.First + reach - 1 - int64(id)*37_000%(reach/3)
		m.oldest.Store(from)
		ok, known, m.near = a.begin(db, id, m, into.Needs), m.split, bundle.Never
	}
	if ok && (from < m.near.First || widest.First > m.near.Last+1) {
		m.near = bundle.Span{First: from, Last: min(m.split, widest.First+nearSteps*max(into.Recurring.Step, 15_000))}
		ok = a.divide(m, into.Needs)
	}
	if !ok || through > known && !a.extend(db, id, m, bundle.Span{First: known + 1, Last: through}) {
		m.slots = 0
		m.mu.Unlock()
		return nil
	}
	return m
}

// begin reads the samples along which a window cache's window will start.
func (a *aggregator) begin(db *DB, id bundle.ID, m *windowCache, needs window.Needs) (ok bool) {
	r := readBuffers.Get().(*bundle.ReadBuffer)
	defer readBuffers.Put(r)
	r.Start(id)
	for slot := range m.slots.All() {
		r.Want(slot, bundle.Span{First: m.from, Last: m.split})
	}
	_, err := db.readLocal(r, func() error { return nil })
	r.Finish()
	middle := []window.Pane{{First: m.split + 1, Last: math.MaxInt64}}
	for slot := range m.slots.All() {
		s := new(windowCacheSeries)
		failed := error(nil)
		a.encoded, failed = a.encoder.Append(a.encoded[:0], 0, &r.Points[slot])
		s.samples = append(make([]byte, 0, len(a.encoded)+8), a.encoded...)
		s.middle.Start(needs, middle)
		m.series[slot], err = s, errors.Join(err, failed)
	}
	return err == nil && len(r.LostSpans) == 0
}

// divide makes each series' near samples and the aggregates of the rest.
func (a *aggregator) divide(m *windowCache, needs window.Needs) (ok bool) {
	const cheapBytes = 400 // about a chunk
	rest := []window.Pane{{First: m.near.Last + 1, Last: m.split}}
	for slot := range m.slots.All() {
		s := m.series[slot]
		if needs == window.Rising && len(s.samples) < cheapBytes && !s.middle.HasHistograms() {
			s.near = s.samples
			s.rest = nil
			continue
		} else if s.rest == nil {
			s.near = nil
			s.rest = new(window.Series)
		}
		a.near.Reset()
		s.rest.Start(needs, rest)
		err := a.decoder.Decode(&a.near, s.samples, 0, m.near)
		if err == nil {
			s.near, err = a.encoder.Append(s.near[:0], 0, &a.near)
		}
		if err != nil || !a.feed(s.samples, s.rest) {
			return false
		}
	}
	return true
}

func (a *aggregator) feed(encoded []byte, into *window.Series) (ok bool) {
	return a.replaying.Open(encoded, 0) == nil && a.replaying.Advance(into, chunk.Done-1) == nil
}

// extend adds the samples of a span to a window cache's aggregates.
func (a *aggregator) extend(db *DB, id bundle.ID, m *windowCache, span bundle.Span) (ok bool) {
	if below, met := db.belowFloor(span.First); met {
		span.First = min(below.Last+1, span.Last) // If the floor has just passed the whole span, the cache is spoiled.
	}
	a.open(db, id, m.slots, span, false)
	bytes := 0
	for slot := range m.slots.All() {
		s := m.series[slot]
		s.middle.Resume(window.Pane(span))
		if a.blocked || !a.merge(slot, &s.middle) {
			return false
		}
		bytes += windowCacheSeriesBytes + len(s.samples) + s.middle.Bytes()
		if s.rest != nil {
			bytes += windowCacheSeriesBytes + len(s.near) + s.rest.Bytes()
		}
	}
	db.windowCaches.resize(m, int64(bytes))
	return bytes < mostWindowCacheBytes/16
}

// replay gives a series what a window cache has of it.
func (a *aggregator) replay(s *windowCacheSeries, into *window.Series) (ok bool) {
	if !a.feed(s.near, into) {
		return false
	} else if s.rest != nil {
		into.AddSeries(s.rest)
	}
	into.AddSeries(&s.middle)
	return true
}
