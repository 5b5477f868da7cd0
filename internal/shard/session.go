package shard

import (
	"vouch/internal/batch"
	"vouch/internal/roster"
)

// A session follows one gateway's window on a producer. After the time foreign, that window held
// exactly the saved samples when it sent the batch seq.
type session struct {
	id, seq uint64
	foreign int64
}

// follow notes what was saved of a batch, and reports whether its partials are this session's.
// before and after are the producer's newest saved sample on either side of the batch.
func (s *session) follow(b *batch.Batch, saved []roster.Sample, refused bool, before, after int64) bool {
	numbered := b.Kind == batch.Push && b.Epoch != 0
	next := numbered && b.Epoch == s.id && b.Seq == s.seq+1
	switch {
	case !next && len(saved) == 0: // A replay, perhaps through another gateway.
		return false
	case !numbered:
		s.foreign = max(s.foreign, after)
		return false
	case refused || !next && b.Seq != 1:
		s.foreign = max(s.foreign, after, b.Seal)
	case !next:
		s.foreign = max(s.foreign, before)
	}
	for i := range saved {
		if saved[i].Doubtful { // The window takes only a series' newest sample.
			s.foreign = max(s.foreign, saved[i].T)
		}
	}
	s.id, s.seq = b.Epoch, b.Seq
	return true
}
