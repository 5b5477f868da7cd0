package store

import (
	"context"
	"io"
	"slices"
	"time"

	"vouch/internal/roster"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/backup"
	"vouch/internal/storage/history"
	"vouch/internal/storage/rawstore"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// Collectors may forget their receipts. The bucket and the last backup of a series then still know the time of a record
// that each shard's log has had, which is as good as one. See receipt.go.

const (
	witnessPoll = 200 * time.Millisecond
	// witnessEvery bounds the rollback that a sound bucket can miss.
	witnessEvery = 5 * time.Second
	// judgementWait is for a backup. A loss that takes longer to name is in the next.
	judgementWait = 10 * time.Second
)

// receiptFor says that the replica's log has had a record of that time.
func (r *replica) receiptFor(t int64) string {
	given := r.store.letterhead
	given.shard, given.span = uint64(r.handle.index), batch.Span{From: t, To: t}
	return given.String()
}

// witnessByBucket judges the receipts that the bucket has at the start, and then keeps this server's there. Nothing waits for it.
func (s *Store) witnessByBucket(ctx context.Context) {
	for !format.LastingWitnesses.IsOpenIn(s.cfg.InUse.Format()) {
		if !pause.For(ctx, witnessPoll) {
			return
		}
	}
	bucket, founding := s.cfg.History.Bucket, history.Founding{Cluster: s.cfg.Log.History().Cluster, At: s.letterhead.founded}
	var failing bool
	note := func(err error) {
		if err != nil && !failing && ctx.Err() == nil {
			s.cfg.Logger.Warn("cannot keep receipts in the bucket, so for now only collectors and backups can show a rollback; check --object-store", "err", err)
		}
		failing = err != nil
	}
	unjudged, err := bucket.Receipts(ctx, founding)
	for ; err != nil; unjudged, err = bucket.Receipts(ctx, founding) { // To save any before that might destroy the only evidence.
		note(err)
		if !pause.For(ctx, witnessEvery) {
			return
		}
	}
	var saved []string
	for wait := witnessPoll; pause.For(ctx, wait); {
		unjudged = slices.DeleteFunc(unjudged, s.judgeOwnReceipt)
		receipts := slices.Compact(slices.Sorted(slices.Values(append(s.latestReceipts(), unjudged...))))
		if len(receipts) == 0 || slices.Equal(receipts, saved) {
			continue
		}
		err := bucket.SaveReceipts(ctx, founding, s.cfg.Name, receipts)
		note(err)
		if err == nil {
			saved = receipts
		}
		wait = min(2*wait, witnessEvery) // A start is the likeliest moment for a snapshot, and for going back to it.
	}
}

// judgeOwnReceipt is JudgeReceipt for one that is shown only once, and so must not be dismissed before its replica is open.
func (s *Store) judgeOwnReceipt(text string) (done bool) {
	if r, ok := parseReceipt(text); ok && r.shard < uint64(len(s.handles)) {
		if t := s.handles[r.shard]; !t.kept.Load() && slices.Contains(s.cfg.Log.Owners(t.stream), s.cfg.Name) {
			return false
		}
	}
	return s.JudgeReceipt(text, nil)
}

func (s *Store) latestReceipts() (receipts []string) {
	for _, t := range s.handles {
		if latest := t.replica.silences.latestRecord(); latest != 0 && t.replica.serving() {
			receipts = append(receipts, t.replica.receiptFor(latest))
		}
	}
	return receipts
}

// judgeBackup has a loss named that an earlier backup of this history shows. The next one then has that, and does not push the earlier one out of its series.
func (r *replica) judgeBackup(ctx context.Context, reached int64) {
	if reached == 0 || !r.serving() || !format.LastingWitnesses.IsOpenIn(r.store.cfg.InUse.Format()) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, judgementWait)
	defer cancel()
	for !r.store.JudgeReceipt(r.receiptFor(reached), nil) && pause.For(ctx, witnessPoll) {
	}
}

// Reached returns the time of the latest record that a backup has of a stream. It is zero if that is no shard's, or cannot be read.
func Reached(b *backup.Backup, stream string) (t int64) {
	if b == nil || !slices.Contains(Streams(b.Shards), stream) {
		return 0
	}
	_ = b.Read(b.Piece(stream), func(snapshot io.Reader) error { // A damaged backup must not prevent the next.
		_, state, err := rawstore.SnapshotShortfall(snapshot)
		if err == nil {
			t = roster.LogTimeIn(b.ProducerLabel, state)
		}
		return err
	})
	return t
}
