package store

import (
	"context"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/refusal"
)

// readWait is how long a query waits for a lease or a barrier: enough for the log to hold an election.
const readWait = 3 * time.Second

// Shards returns every shard, each showing all that was acknowledged before the call began and
// could change an answer. The slice is shared: do not modify it. If this node cannot vouch for
// that in time, the error is a *refusal.Error.
func (s *Store) Shards(ctx context.Context) ([]shard.Reader, error) {
	if err := s.checkClock(); err != nil {
		return nil, err
	}
	since := now()
	if !s.cfg.BarrierReads {
		since -= lease.Term
	}
	if readers, behind := s.confirmedSince(since); behind == nil {
		return readers, nil
	}
	return s.awaitConfirmed(ctx, since)
}

// confirmedSince returns the shards if each has published a record of ours that was sent after
// since, and otherwise one that has not.
func (s *Store) confirmedSince(since time.Duration) (readers []shard.Reader, behind *handle) {
	for {
		loaded := s.readers.Load()
		for _, t := range s.handles {
			if !t.confirmedSince(since) {
				return nil, t
			}
		}
		// Had a shard been reopened meanwhile, its lease might not belong to the reader we loaded.
		if s.readers.Load() == loaded {
			return *loaded, nil
		}
	}
}

// awaitConfirmed need not ask for a tick: without a lease, one is overdue and so on its way.
func (s *Store) awaitConfirmed(ctx context.Context, since time.Duration) ([]shard.Reader, error) {
	if s.cfg.BarrierReads {
		for _, t := range s.handles {
			t.replica.writer.wantBarrier(since)
			pause.Nudge(t.barrier)
		}
	}
	timeout := time.After(readWait)
	for {
		readers, behind := s.confirmedSince(since)
		if behind == nil {
			return readers, nil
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
			return nil, refusal.New(refusal.Unavailable,
				"%s cannot confirm that its view of shard %d is current (%s); retry, or ask another server",
				s.cfg.Name, behind.index, behind.status().State)
		}
	}
}
