package rawstore

import (
	"cmp"
	"math"
	"os"
	"slices"
	"time"
)

const (
	// alwaysKept is safe from the limit on size, since every step of the summaries reads it.
	alwaysKept = 2 * hour
	// notice is how long samples stay after the horizon has passed them, so that every server that
	// answers for them hears of it first.
	notice = 20 * time.Second
)

// Horizon is the time before which retention may have dropped samples, or math.MinInt64.
func (db *DB) Horizon() int64 { return db.horizon.Load() }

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

// expire drops the segments whose notice has run out. Their series leave the catalog at the next Mark.
func (db *DB) expire(now time.Time) {
	var dropped []*stored
	db.mu.Lock()
	db.doom(now)
	db.segments = slices.DeleteFunc(db.segments, func(s *stored) bool {
		goes := s.obsolete() && !now.Before(s.goesAt)
		if goes {
			dropped, db.dropped = append(dropped, s), max(db.dropped, s.Span.Last+1)
		}
		return goes
	})
	db.mu.Unlock()
	release(dropped)
	if len(dropped) > 0 && needRoom(db.cfg.Dir, spareRoom) != nil {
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

// doom moves the horizon past the segments that are too old or too much. The caller holds the lock.
func (db *DB) doom(now time.Time) {
	// Another machine's clock may have dated a sample far ahead.
	newest, excess := min(db.newest(), now.UnixMilli()), -db.cfg.RetentionBytes
	for _, s := range db.segments {
		if !s.obsolete() {
			excess += s.Size
		}
	}
	// A leap of the cluster's time may be a mistake, so it deletes nothing. But the horizon goes along, as the roster forgets gaps by that time.
	surely := now.Add(-db.cfg.Clock.Leapt(db.cfg.Retention)).UnixMilli()
	// Imported history is written after newer samples, and goes before them.
	for _, s := range slices.SortedStableFunc(slices.Values(db.segments), func(a, b *stored) int { return cmp.Compare(a.Span.Last, b.Span.Last) }) {
		old := db.cfg.Retention > 0 && s.Span.Last < newest-db.cfg.Retention.Milliseconds()
		if old {
			db.horizon.Store(max(db.Horizon(), s.Span.Last+1))
		}
		old = old && s.Span.Last < surely-db.cfg.Retention.Milliseconds()
		over := db.cfg.RetentionBytes > 0 && excess > 0 && s.Span.Last < newest-alwaysKept
		if (old || over) && !s.obsolete() {
			db.horizon.Store(max(db.Horizon(), s.Span.Last+1))
			s.goesAt, excess = now.Add(notice), excess-s.Size
		}
	}
}
