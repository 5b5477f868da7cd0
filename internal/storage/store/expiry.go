package store

import (
	"context"
	"errors"
	"math"
	"slices"

	"vouch/internal/storage/mirror"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/storage/store/logwriter"
)

// expire raises the shard's floor through the log, if the retention calls for that. Every replica then hides the same
// samples at the same position, whenever it drops its own files.
func (r *replica) expire(ctx context.Context, db *rawstore.DB) {
	// The record has only what rises. To repeat the rest would undo an import that lowers it meanwhile.
	floor := risen(db.Floor(), max(db.DueFloor(), dueFloorOfMoved(db, r.movedDays()), min(r.droppedByAll(), db.Usage().Dropped)))
	wholeFrom := risen(db.WholeFrom(), db.DueWholeFrom())
	if floor == 0 && wholeFrom == 0 || !r.serving() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, logwriter.AppendWait)
	defer cancel()
	expiry := logrecord.Record{Flags: logrecord.IsExpiry | logrecord.FromMirror, Time: r.store.cfg.Clock.Now().UnixMilli(), Floor: floor, WholeFrom: wholeFrom} // It must not move the producers' timers.
	_, _ = r.store.cfg.Log.Append(ctx, r.stream, expiry.AppendHeader(nil))                                                                                      // The next compaction tries again.
}

// risen returns zero unless a time has risen.
func risen(from, to int64) int64 {
	if to > from {
		return to
	}
	return 0
}

// droppedByAll is how far every owner has dropped samples. Each has its own limit on size, and one small
// disk must not take away what the others still have.
func (r *replica) droppedByAll() int64 {
	owners := r.store.cfg.Log.Owners(r.stream)
	if len(owners) == 0 {
		return 0
	}
	dropped := int64(math.MaxInt64)
	for _, name := range owners {
		c, _ := r.store.directory.ReplicaOf(name, r.handle.index)
		dropped = min(dropped, c.Usage.Dropped)
	}
	return dropped
}

// Fullest returns a reader for a shard's raw samples from a time on. That is the given one, unless this store has
// dropped some of them for room, or is about to, and another still has those.
func (s *Store) Fullest(index int, own shard.Reader, from int64) shard.Reader {
	if outdone := s.routes.Load().outdone[index]; outdone == 0 || from >= outdone {
		return own
	}
	return mirror.Frozen(s.handles[index].mirrorConfig(), own.Roster(), own.Position())
}

func (r *replica) usage() (u rawstore.Usage) {
	if db := r.db.Load(); db != nil {
		u = db.Usage()
	}
	return u
}

var errNoRoomForHistory = errors.New("imported samples do not fit in --retention-bytes, and would be dropped at once; raise that, or import less with --from")

// lacksRoomForHistory reports whether some owner of a shard is at its limit on size.
func (s *Store) lacksRoomForHistory(index int) bool {
	return slices.ContainsFunc(s.cfg.Log.Owners(s.handles[index].stream), func(name string) bool {
		c, fresh := s.directory.ReplicaOf(name, index)
		return fresh && c.Usage.Full
	})
}
