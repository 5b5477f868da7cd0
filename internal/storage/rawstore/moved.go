package rawstore

import (
	"math"
	"slices"

	"vouch/internal/storage/rawstore/bundle"
)

// Bury deletes all series' samples in a span, because they are kept elsewhere. It raises neither the horizon nor the floor.
// The appending goroutine must call it, between commits.
func (db *DB) Bury(span bundle.Span) {
	db.mu.Lock()
	db.tombstones = append(slices.Clip(db.tombstones), tombstone{LastHead: db.freeze(), Span: span, All: true})
	db.mu.Unlock()
	db.windowCaches.spoilBefore(span.Last + 1)
}

// Buried counts the spans whose samples are still in files. Each costs the reads of its time a little.
func (db *DB) Buried() (spans int) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	for _, t := range db.tombstones {
		if t.All {
			spans++
		}
	}
	return spans
}

// FirstFrom returns a time from one on before which no read finds a sample, or math.MaxInt64. There need be none at it.
func (db *DB) FirstFrom(from int64) int64 {
	db.mu.RLock()
	defer db.mu.RUnlock()
	first := int64(math.MaxInt64)
	consider := func(span bundle.Span, head int) {
		span.First = max(span.First, from)
		hides := func(t tombstone) bool { return t.All && head <= t.LastHead && t.Span.Has(span.First) }
		for i := slices.IndexFunc(db.tombstones, hides); i >= 0; i = slices.IndexFunc(db.tombstones, hides) {
			span.First = db.tombstones[i].Span.Last + 1
		}
		if !span.Empty() {
			first = min(first, span.First)
		}
	}
	for _, s := range db.segments {
		consider(s.Span, s.spill)
	}
	for i, h := range db.heads {
		consider(h.Span(), db.spilled+1+i)
	}
	return first
}

// NoteMoved says that older samples are kept elsewhere. From now on each Mark drops the labels of the series that have none left here,
// and no limit on size holds: a file that is dropped for room raises the floor, which would expire all those others.
func (db *DB) NoteMoved() { db.hasMoved.Store(true) }

// namedFrom returns the time from which on a series must have a sample to stay in the catalog, given that before which files were dropped.
func (db *DB) namedFrom(dropped int64) int64 {
	if !db.hasMoved.Load() {
		return dropped
	}
	db.mu.RLock()
	defer db.mu.RUnlock()
	oldest := int64(math.MaxInt64)
	for _, s := range db.segments {
		oldest = min(oldest, s.Span.First)
	}
	for _, h := range db.heads {
		oldest = min(oldest, h.Span().First)
	}
	return max(dropped, oldest)
}

// ExpiredBefore returns the time before which samples are past the retention by age, or zero. newest is that of some that are kept elsewhere.
func (db *DB) ExpiredBefore(newest int64) int64 {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if db.cfg.Retention <= 0 {
		return 0
	}
	return min(max(db.newest(), newest), db.surely(db.cfg.Clock.Now())) - db.cfg.Retention.Milliseconds()
}
