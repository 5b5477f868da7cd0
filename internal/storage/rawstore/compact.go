package rawstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"
	"time"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/segment"
)

const (
	hour = int64(time.Hour / time.Millisecond)

	// A merge takes at least so many segments, and its result is at least so many times the largest.
	leastMerged, leastGrowth = 4, 3
	mostMergedBytes          = 1 << 30
	mostMergedMemory         = 64 << 20
	mostMergedTime           = 24 * hour
	// segmentsInLimit is how many of the largest segments fit in a limit on size.
	segmentsInLimit = 8
)

// spareRoom is for the log and the other shards, which write during a merge. It is a variable for tests.
var spareRoom int64 = 64 << 20

// Compact writes out a full head, drops what is past retention and merges segments, if any of that
// is due. If it fails, or ctx ends while it runs, nothing is lost and it may be tried again.
func (db *DB) Compact(ctx context.Context) error {
	return db.maintain(ctx, db.compact)
}

// maintain runs work that may take segments off the list, one at a time, until ctx ends or the DB closes.
func (db *DB) maintain(ctx context.Context, work func(context.Context) error) error {
	if !db.enter() {
		return ErrClosed
	}
	defer db.users.Done()
	db.compacting.Lock()
	defer db.compacting.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(db.closing, cancel)()
	err := work(ctx)
	if err != nil && db.closing.Err() != nil {
		return ErrClosed
	}
	return err
}

func (db *DB) compact(ctx context.Context) error {
	db.sweep()
	db.expire(db.cfg.Clock.Now())
	db.dropBuried()
	err := db.spillOver(ctx, db.fullHead())
	if err == nil {
		err = db.trim(ctx, db.cfg.Clock.Now())
	}
	for err == nil {
		db.mu.RLock()
		inputs, deleted := db.dueForMerge(), db.tombstones
		db.mu.RUnlock()
		if len(inputs) == 0 {
			return db.clean(ctx)
		}
		err = db.merge(ctx, inputs, deleted)
	}
	if errors.Is(err, errNoRoom) { // A smaller piece of work may make some.
		return cmp.Or(db.clean(ctx), err)
	}
	return err
}

// dueForMerge returns neighbouring segments that are worth making one, or none. The caller holds the lock.
func (db *DB) dueForMerge() []*stored {
	if db.marked { // A merge must not mix samples from before and after the mark.
		return nil
	}
	// Retention drops whole segments, so none may be a large share of it.
	mostBytes, mostTime := int64(mostMergedBytes), mostMergedTime
	if limit := db.cfg.RetentionBytes; limit > 0 {
		mostBytes = min(mostBytes, limit/segmentsInLimit)
	}
	if db.cfg.Retention > 0 {
		mostTime = min(mostTime, db.longestExpired())
	}
	// Late samples stretch a segment's span, so its time is that by which it moved the newest sample.
	newest, from := db.newest(), int64(math.MinInt64)
	for i, first := range db.segments {
		from = max(from, first.Span.First)
		var run []*stored
		var bytes, memory, samples, largest int64
		until := from
		for n, s := range db.segments[i:] {
			until, bytes, memory = max(until, s.Span.Last), bytes+s.Size, memory+s.Heaviest
			samples, largest = samples+s.Samples, max(largest, s.Samples)
			// A series is read whole, so the last hour, which is read most, is kept apart from older ones.
			tooLong := until-from > mostTime || until-from > hour && until > newest-hour
			if !s.mergeable() || tooLong || bytes > mostBytes || memory > mostMergedMemory {
				break
			}
			if n+1 >= leastMerged && samples >= leastGrowth*largest {
				run = db.segments[i : i+n+1]
			}
		}
		if run != nil {
			return slices.Clone(run)
		}
		from = max(from, first.Span.Last)
	}
	return nil
}

func (s *stored) rewritable() bool { return !s.obsolete() && !s.damaged.Load() }

func (s *stored) mergeable() bool { return s.stays() && s.rewritable() && len(s.Lost) == 0 }

// A source is a segment whose bundles are known.
type source struct {
	*stored
	bundles []bundle.ID
}

func (s source) Bundles() []bundle.ID { return s.bundles }

// sweep frees what no read has needed for a while.
func (db *DB) sweep() {
	db.windowCaches.sweep()
	for _, a := range db.names.Load().coldIndexes {
		a.sweep()
	}
	db.mu.RLock()
	defer db.mu.RUnlock()
	for _, s := range db.segments {
		s.sweep()
	}
}

// merge replaces neighbouring segments by one. Only a compaction takes segments off the list, so
// they stay there meanwhile.
func (db *DB) merge(ctx context.Context, inputs []*stored, deleted tombstones) error {
	return db.mergeFrom(ctx, inputs, deleted, math.MinInt64)
}

// mergeFrom is a merge that leaves out the samples before a time.
func (db *DB) mergeFrom(ctx context.Context, inputs []*stored, deleted tombstones, from int64) error {
	var sources []segment.Source
	var bytes int64
	for _, s := range inputs {
		index, err := s.load()
		if err != nil {
			return err
		}
		sources, bytes = append(sources, cleanSource{source{s, index.Bundles()}, deleted, from}), bytes+s.Size
	}
	if err := needRoom(db.cfg.Dir, bytes+spareRoom); err != nil {
		return err
	}
	merged, err := db.writeStored(ctx, inputs[0].Span.Last, sources...)
	if err != nil {
		return fmt.Errorf("cannot merge segments in %s: %w", db.cfg.Dir, err)
	}
	for _, s := range inputs {
		merged.spill, merged.through = s.spill, max(merged.through, s.through)
		for _, lost := range deleted.stillLost(s) {
			lost.Span.First = max(lost.Span.First, from)
			if !lost.Span.Empty() {
				merged.Lost, merged.Span = append(merged.Lost, lost), merged.Span.Union(lost.Span)
			}
		}
	}
	for _, t := range deleted {
		merged.cleaned = t.LastHead
	}
	db.mu.Lock()
	i, kept := slices.Index(db.segments, inputs[0]), []*stored{merged}
	if merged.Samples == 0 && len(merged.Lost) == 0 {
		defer release(kept)
		kept = nil
	}
	db.segments = slices.Replace(db.segments, i, i+len(inputs), kept...)
	db.mu.Unlock()
	release(inputs)
	return nil
}

// FreeBytes is the room on the disk of a folder.
func FreeBytes(dir string) (int64, error) {
	var disk syscall.Statfs_t
	if err := syscall.Statfs(dir, &disk); err != nil {
		return 0, fmt.Errorf("cannot measure the disk of %s: %w", dir, err)
	}
	return int64(disk.Bavail) * int64(disk.Bsize), nil
}

var errNoRoom = errors.New("nearly full")

// needRoom returns an error unless dir's disk can take so many more bytes.
func needRoom(dir string, bytes int64) error {
	free, err := FreeBytes(dir)
	if err == nil && free < bytes {
		return fmt.Errorf("the disk of %s is %w: %d MiB are free and %d needed; free some, or lower the retention",
			dir, errNoRoom, free>>20, bytes>>20)
	}
	return err
}
