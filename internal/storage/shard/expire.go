package shard

import (
	"vouch/internal/storage/rawstore"
	"vouch/internal/wire/batch"
)

// Expire hides every sample before a time, as the current record. Replicas drop their files at different times, so only
// this makes them, and the summaries, agree on what the retention has left. To whatever was worked out from the samples, it is a deletion.
//
// It also lets a replica that is short of room drop the samples before wholeFrom.
func (s *Shard) Expire(before, wholeFrom int64) {
	db, stored := s.raw.store.(*rawstore.DB)
	if !stored {
		return
	}
	db.RaiseWholeFrom(wholeFrom)
	if before <= db.Floor() {
		return
	}
	span := batch.Span{From: db.Floor() - 1, To: before - 1}
	if db.Floor() == 0 {
		span.From = batch.Never
	}
	s.roster.Distrust(span.To)
	s.summaries.DropOffers()
	s.roster.DeleteMatching(nil, span)
	db.RaiseFloor(before)
}
