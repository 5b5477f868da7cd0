package server

import (
	"cmp"
	"fmt"
	"time"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/storage/history"
	"vouch/internal/storage/store"
)

// history has no bucket without --object-store.
func (c Config) history() store.History {
	h := store.History{Local: c.ObjectStore.Local, Grace: c.ObjectStore.Grace, WithoutStandby: c.ObjectStore.WithoutStandby}
	if c.ObjectStore.Location != "" {
		h.Bucket = history.New(history.Config{Location: c.ObjectStore.Location, CacheBytes: c.Memory.Objects()})
	}
	return h
}

// A bucketTrouble is what VouchBucketFailing says. It has no warning while all is well.
type bucketTrouble struct {
	warning string
	damaged int
	since   int64
}

// checkBucket takes a backend that may be nil.
func (s *server) checkBucket(b *dispatch.Backend) (t bucketTrouble) {
	if b == nil {
		return t
	}
	status := b.Store.BucketStatus()
	switch {
	case len(status.Damaged) > 0:
		t.warning = fmt.Sprintf("the objects of %s in %s are missing or damaged, so queries of that time are refused", history.NameDates(status.Damaged), s.cfg.ObjectStore.Location)
	case status.Failing >= time.Hour:
		t.warning = fmt.Sprintf("%s has been in trouble with its bucket for an hour: %s", s.cfg.Name, cmp.Or(status.Trouble, "days are due, and none moves"))
	default:
		return t
	}
	t.damaged, t.since = len(status.Damaged), cmp.Or(s.lastLimits().bucket.since, s.clock.Now().UnixMilli())
	return t
}

func (r reading) bucket(status store.BucketStatus) {
	r.gauge("vouch_bucket_objects", "Days of this server's shards that are in the bucket, counted once for each shard.", float64(status.Days))
	r.gauge("vouch_bucket_bytes", "The size of those.", float64(status.Bytes))
	r.gauge("vouch_bucket_due_days", "Days of this server's shards that have yet to move, or to move again.", float64(status.Due))
	r.gauge("vouch_bucket_damaged_days", "Days of which an object was found missing or damaged. Queries that need it are refused.", float64(len(status.Damaged)))
	r.gauge("vouch_bucket_kept_for_others_bytes", "Objects that stay only since a restored cluster, or the one that this was restored from, lists them.", float64(status.KeptForOthers))
	r.counter("vouch_bucket_reads_total", "Requests for parts of objects.", status.Reads)
	r.counter("vouch_bucket_failed_reads_total", "Those that failed or timed out.", status.FailedReads)
	r.counter("vouch_bucket_read_bytes_total", "What the others brought.", status.BytesRead)
}
