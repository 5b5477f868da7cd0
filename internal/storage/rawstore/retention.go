package rawstore

import (
	"cmp"
	"context"
	"math"
	"os"
	"slices"
	"time"

	"vouch/internal/storage/rawstore/bundle"
)

// alwaysKept is safe from the limit on size, since every step of the summaries reads it.
const alwaysKept = 2 * hour

// Horizon is the time before which retention may have dropped samples, or math.MinInt64.
func (db *DB) Horizon() int64 { return db.horizon.Load() }

// Floor is the time before which no read shows a sample, or zero. Unlike the horizon, it comes from the log, and so is the same on every replica.
func (db *DB) Floor() int64 { return db.floor.Load() }

// RaiseFloor hides the samples before a time, and lets their segments go. The appending goroutine must call it.
func (db *DB) RaiseFloor(t int64) {
	db.RaiseHorizon(t)
	db.RaiseWholeFrom(t)
	db.floor.Store(max(db.Floor(), t))
	db.windowCaches.spoilBefore(t)
}

// WholeFrom is the time from which on no replica drops a sample, or zero. It comes from the log too, and is never below the floor.
// What a shard decides may depend on saved samples only from this time on.
func (db *DB) WholeFrom() int64 { return db.wholeFrom.Load() }

// RaiseWholeFrom lets the limit on size drop samples before a time. The appending goroutine must call it.
func (db *DB) RaiseWholeFrom(t int64) { db.wholeFrom.Store(max(db.WholeFrom(), t)) }

// DueWholeFrom returns what WholeFrom must be for all the samples to go that this replica means to drop.
func (db *DB) DueWholeFrom() int64 {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return db.dueWholeFrom()
}

func (db *DB) dueWholeFrom() (due int64) {
	for _, s := range db.segments {
		due = max(due, s.trimmedBefore)
		if s.obsolete() {
			due = max(due, s.Span.Last+1)
		}
	}
	return max(due, db.dropped, db.thinned)
}

// keptFrom is the time from which on a missing sample has been lost, and not dropped. The horizon alone
// does not tell, since it stays where it is when the floor is lowered for older history.
func keptFrom(horizon, droppedBefore int64) int64 {
	if droppedBefore <= 0 {
		return math.MinInt64
	}
	return min(horizon, droppedBefore)
}

func (db *DB) keptFrom() int64 { return keptFrom(db.Horizon(), max(db.Floor(), db.DueWholeFrom())) }

// mayDropBefore reports whether the log allows that. A DB that has no log needs no leave.
func (db *DB) mayDropBefore(t int64) bool { return t <= db.WholeFrom() || db.cfg.Peers == alone{} }

// belowFloor returns the hidden times, if a read from a time on could meet them.
func (db *DB) belowFloor(from int64) (hidden bundle.Span, met bool) {
	floor := db.Floor()
	return bundle.Span{First: math.MinInt64, Last: floor - 1}, floor > 0 && from < floor
}

// DueFloor returns the floor that the retention by age calls for, or zero if that would free no segment, nor much of one.
// It is due at the same few times on all replicas of all shards, since each rise costs the summaries whose windows reach back to it.
func (db *DB) DueFloor() int64 {
	const stepsInRetention, longestStep = 24, 24 * hour
	db.mu.RLock()
	defer db.mu.RUnlock()
	kept := db.cfg.Retention.Milliseconds()
	if kept <= 0 {
		return 0
	}
	step := min(max(1, kept/stepsInRetention), longestStep)
	due := (min(db.newest(), db.surely(db.cfg.Clock.Now())) - kept) / step * step
	var floor int64
	for _, s := range db.segments {
		if db.Floor() <= s.Span.Last && s.Span.Last < due {
			floor = max(floor, s.Span.Last+1)
		} else if due <= s.Span.Last && max(db.Floor(), s.Span.First) < due-db.longestExpired() {
			return due
		}
	}
	return floor
}

// longestExpired is how much time from before the retention a segment may have beside newer samples, as an import leaves them.
// No merge makes one that long. The caller holds the lock.
func (db *DB) longestExpired() int64 { return max(db.cfg.Retention.Milliseconds()/10, hour) }

// surely is a time that has come even if the cluster's clock has leapt by mistake. The caller holds the lock.
func (db *DB) surely(now time.Time) int64 {
	return now.Add(-db.cfg.Clock.Leapt(db.cfg.Retention)).UnixMilli()
}

// Usage is how a DB stands with its retention and its disk.
type Usage struct {
	Dropped int64 `json:"dropped,omitempty"` // it has dropped a segment that ended just before this time
	Full    bool  `json:"full,omitempty"`    // it is within one large segment of its limit on size
	Damaged bool  `json:"damaged,omitempty"` // a segment waits for repair
	// LacksBefore is the time before which it has dropped, or is about to drop, samples that other replicas may still show. Otherwise it is zero.
	LacksBefore int64 `json:"lacks_before,omitempty"`
}

// Usage never waits for the disk.
func (db *DB) Usage() Usage {
	db.mu.RLock()
	defer db.mu.RUnlock()
	limit := db.cfg.RetentionBytes
	u := Usage{
		Dropped: max(0, db.dropped),
		Full:    limit > 0 && db.keptBytes() >= limit-limit/segmentsInLimit,
		Damaged: slices.ContainsFunc(db.segments, func(s *stored) bool { return s.damaged.Load() }),
	}
	if from := db.dueWholeFrom(); from > db.Floor() {
		u.LacksBefore = from
	}
	return u
}

// keptBytes is the size of the segments that are to stay as they are. The caller holds the lock.
func (db *DB) keptBytes() (bytes int64) {
	for _, s := range db.segments {
		if s.stays() {
			bytes += s.Size
		}
	}
	return bytes
}

// RaiseHorizon moves the horizon to at least t, and drops nothing.
func (db *DB) RaiseHorizon(t int64) {
	if t > db.Horizon() {
		db.mu.Lock()
		defer db.mu.Unlock()
		db.horizon.Store(max(db.Horizon(), t))
	}
}

// SetRetention replaces that of the Config.
func (db *DB) SetRetention(age time.Duration, bytes int64) {
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.hasMoved.Load() {
		bytes = 0
	}
	db.cfg.Retention, db.cfg.RetentionBytes = age, bytes
}

// newest is the time by which ages are measured. The caller holds the lock.
func (db *DB) newest() int64 {
	newest := int64(math.MinInt64 / 2)
	for _, s := range db.segments {
		newest = max(newest, s.Span.Last)
	}
	for _, h := range db.heads {
		newest = max(newest, h.Span().Last)
	}
	return newest
}

func (s *stored) obsolete() bool { return !s.goesAt.IsZero() }

func (s *stored) stays() bool { return !s.obsolete() && s.trimsAt.IsZero() }

func (s *stored) canBeTrimmed(room int64) bool { return s.stays() && s.rewritable() && s.Size <= room }

// Expire is the first part of Compact, which writes nothing. No compaction or repair may be running.
func (db *DB) Expire() { db.expire(db.cfg.Clock.Now()) }

// expire drops the segments whose notice has run out. Their series leave the catalog at the next Mark.
func (db *DB) expire(now time.Time) {
	var dropped []*stored
	room, _ := FreeBytes(db.cfg.Dir) // A disk that cannot be measured counts as full.
	db.mu.Lock()
	db.doom(now, room-spareRoom)
	db.segments = slices.DeleteFunc(db.segments, func(s *stored) bool {
		allowed := db.mayDropBefore(s.Span.Last+1) || room < spareRoom // On a full disk, the log can allow nothing.
		goes := s.obsolete() && !now.Before(s.goesAt) && allowed
		if goes {
			dropped, db.dropped = append(dropped, s), max(db.dropped, s.Span.Last+1)
		}
		return goes
	})
	db.mu.Unlock()
	release(dropped)
	if len(dropped) > 0 && room < spareRoom {
		free(dropped)
	}
}

// free deletes files that the checkpoint still lists. On a full disk no other can be saved until they have gone. Each leaves
// an empty file, which takes no room, so that a start from that checkpoint does not take its samples for lost.
func free(dropped []*stored) {
	for _, s := range dropped {
		_ = os.WriteFile(s.path+freedSuffix, nil, 0o666) // Without it, they would be refused as damaged.
		os.Remove(s.path)                                // If it is still there, the next checkpoint lets go of it.
		if s.refs.Load() == 1 {
			s.close()
		}
	}
}

// wasFreed reports whether free has deleted a file of the checkpoint.
func (f file) wasFreed(dir string) bool {
	_, err := os.Stat(f.in(dir) + freedSuffix)
	return err == nil
}

// doom moves the horizon past the segments that are too old or too much, given the room on the disk. The caller holds the lock.
func (db *DB) doom(now time.Time, room int64) {
	newest := min(db.newest(), now.UnixMilli()) // Another machine's clock may have dated a sample far ahead.
	kept := db.cfg.Retention.Milliseconds()
	excess := db.keptBytes() - db.cfg.RetentionBytes
	// Imported history is written after newer samples, and goes before them.
	for _, s := range slices.SortedStableFunc(slices.Values(db.segments), func(a, b *stored) int { return cmp.Compare(a.Span.Last, b.Span.Last) }) {
		// A leap of the cluster's time may be a mistake, so it deletes nothing. But the horizon goes along, as the roster forgets gaps by that time.
		old := kept > 0 && s.Span.Last < newest-kept
		if old {
			db.horizon.Store(max(db.Horizon(), s.Span.Last+1))
		}
		_, goes := db.belowFloor(s.Span.Last)
		if old && room < 0 && s.Span.Last < db.surely(now)-kept { // On a full disk, the log cannot raise the floor.
			goes = true
		}
		over := db.cfg.RetentionBytes > 0 && excess > 0 && s.Span.Last < newest-alwaysKept
		if over && !goes && s.stays() {
			excess -= db.doomOlderParts(s.Span.First, excess, now, room)
			goes = excess > 0
		}
		floor := db.Floor()
		isPartlyExpired := kept > 0 && floor > 0 && s.Span.First < floor-db.longestExpired()
		if !goes && isPartlyExpired && s.canBeTrimmed(room) {
			s.trimsAt, s.trimmedBefore = db.cfg.Notices.give(floor, now), floor
		}
		if !goes || s.obsolete() {
			continue
		}
		if s.stays() {
			excess -= s.Size
		}
		db.horizon.Store(max(db.Horizon(), s.Span.Last+1))
		s.goesAt = db.cfg.Notices.give(s.Span.Last+1, now)
	}
}

// doomOlderParts finds room in the segments that have history from well before a time beside newer samples, as an import
// leaves them. It takes the oldest first, and returns the most that this can free. The caller holds the lock.
func (db *DB) doomOlderParts(before, wanted int64, now time.Time, room int64) (freed int64) {
	mixed := slices.DeleteFunc(slices.Clone(db.segments), func(s *stored) bool {
		return !s.canBeTrimmed(room) || s.Span.First >= before-hour
	})
	slices.SortFunc(mixed, func(a, b *stored) int { return cmp.Compare(a.Span.First, b.Span.First) })
	for i, s := range mixed {
		if freed >= wanted && s.Span.First >= mixed[0].Span.First+hour {
			before = s.Span.First
			mixed = mixed[:i]
			break
		}
		freed += s.Size
	}
	for _, s := range mixed {
		db.horizon.Store(max(db.Horizon(), before))
		s.trimsAt = db.cfg.Notices.give(before, now)
		s.trimmedBefore = before
	}
	return freed
}

// trim writes the segments anew whose older parts have had their notice.
func (db *DB) trim(ctx context.Context, now time.Time) error {
	for {
		db.mu.Lock()
		i := slices.IndexFunc(db.segments, func(s *stored) bool {
			isDue := !s.trimsAt.IsZero() && !now.Before(s.trimsAt)
			return isDue && s.rewritable() && db.mayDropBefore(s.trimmedBefore)
		})
		if i < 0 || db.marked {
			db.mu.Unlock()
			return nil
		}
		s, deleted := db.segments[i], db.tombstones
		s.trimsAt = time.Time{} // If this fails, doom decides again.
		db.dropped = max(db.dropped, s.trimmedBefore)
		db.mu.Unlock()
		if err := db.mergeFrom(ctx, []*stored{s}, deleted, s.trimmedBefore); err != nil {
			return err
		}
	}
}
