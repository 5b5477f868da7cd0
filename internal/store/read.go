package store

import (
	"context"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/lease"
	"vouch/internal/shard"
)

// readWait is how long a query waits for a lease or a barrier: enough for the log to hold an election.
const readWait = 3 * time.Second

// Shards returns every shard, each showing all that was acknowledged before the call began and
// could change an answer. The slice is shared: do not modify it. If this node cannot vouch for
// that in time, the error is a *certificate.Refusal.
func (s *Store) Shards(ctx context.Context) ([]*shard.Shard, error) {
	since := now()
	if !s.cfg.BarrierReads {
		since -= lease.Term
	}
	if cores, behind := s.confirmedSince(since); behind == nil {
		return cores, nil
	}
	return s.awaitConfirmed(ctx, since)
}

// confirmedSince returns the shards if each has published a record of ours that was sent after
// since, and otherwise one that has not.
func (s *Store) confirmedSince(since time.Duration) (cores []*shard.Shard, behind *replica) {
	for {
		loaded := s.cores.Load()
		for _, r := range s.replicas {
			if !r.confirmedSince(since) {
				return nil, r
			}
		}
		// Had a shard been reopened meanwhile, its lease might not belong to the core we loaded.
		if s.cores.Load() == loaded {
			return *loaded, nil
		}
	}
}

// awaitConfirmed need not ask for a tick: without a lease, one is overdue and so on its way.
func (s *Store) awaitConfirmed(ctx context.Context, since time.Duration) ([]*shard.Shard, error) {
	if s.cfg.BarrierReads {
		for _, r := range s.replicas {
			r.writer.wantBarrier(since)
		}
	}
	timeout := time.After(readWait)
	for {
		cores, behind := s.confirmedSince(since)
		if behind == nil {
			return cores, nil
		}
		changed := behind.confirmation.next()
		if behind.confirmedSince(since) {
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timeout:
			return nil, certificate.Refuse(certificate.Unavailable,
				"%s cannot confirm that its copy of shard %d is current (%s); retry, or ask another server",
				s.cfg.Name, behind.index, behind.status().State)
		}
	}
}
