package shard

import "sync/atomic"

// Work counts the ways in which a shard has come by its summaries since it was opened.
type Work struct {
	Accepted  uint64 // collectors' partials that were merged
	Rejected  uint64 // those that were not, and were repaired instead
	Repairs   uint64 // times that a producer's newest steps were computed from its raw samples
	Revisions uint64 // batches that added samples under steps already summarized
	Rebuilds  uint64 // tables in which cells had to be computed afresh from every producer
}

type workCounters struct{ accepted, rejected, repairs, revisions, rebuilds atomic.Uint64 }

// Work may be called from any goroutine.
func (s *Shard) Work() Work {
	w := &s.work
	return Work{w.accepted.Load(), w.rejected.Load(), w.repairs.Load(), w.revisions.Load(), w.rebuilds.Load()}
}
