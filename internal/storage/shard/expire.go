package shard

import (
	"slices"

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
	s.noteExpired(span)
	db.RaiseFloor(before)
	s.roster.ExpireMoved(before)
}

func (s *Shard) noteExpired(span batch.Span) {
	s.endMoveDuring(span)
	s.roster.Distrust(span.To)
	s.summaries.DropOffers()
	s.roster.DeleteMatching(nil, span)
}

// floor is the time before which samples are hidden, or zero.
func (s *Shard) floor() int64 {
	if db, stored := s.raw.store.(*rawstore.DB); stored {
		return db.Floor()
	}
	return 0
}

// makeWayForHistory lowers the floor if it would hide samples that are young enough to be taken, as it does once the retention has been raised.
func (s *Shard) makeWayForHistory(b *batch.Batch) error {
	db, stored := s.raw.store.(*rawstore.DB)
	if !stored {
		return nil
	}
	oldest, floor := max(0, s.roster.OldestTaken(b)), db.Floor()
	if oldest >= floor || !slices.ContainsFunc(b.Samples.Times, func(t int64) bool { return oldest <= t && t < floor }) {
		return nil
	}
	var due int64
	if keep := s.roster.Keep(); keep > 0 {
		due = max(0, s.roster.Clock()-keep.Milliseconds())
	}
	if err := s.raw.flush(); err != nil {
		return err
	}
	s.noteExpired(batch.Span{From: batch.Never, To: floor - 1}) // A read that is under way may miss both the floor and its tombstone.
	s.roster.EraseMoved(nil, batch.Span{From: batch.Never, To: floor - 1})
	db.LowerFloor(due)
	s.roster.SetRetained(due, db.WholeFrom())
	return nil
}
