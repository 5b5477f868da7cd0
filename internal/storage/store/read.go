package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/mirror"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logwriter"
	"vouch/internal/storage/store/uptime"
	"vouch/internal/wire/refusal"
)

// readWait is how long a query waits for a lease or a barrier: enough for the log to hold an election.
const readWait = 3 * time.Second

// Shards returns every shard, each showing all that was acknowledged before the call began and
// could change an answer. The slice is shared: do not modify it. If this node cannot vouch for
// that in time, the error is a *refusal.Error.
func (s *Store) Shards(ctx context.Context) ([]shard.Reader, error) {
	readers, _, err := s.ShardsFor(ctx, shard.Need{All: true})
	return readers, err
}

// ShardsFor is Shards for a read that can do with less. A shard that is neither confirmed nor needed is
// shard.Omitted. If a needed one is given unconfirmed, doubt says why.
func (s *Store) ShardsFor(ctx context.Context, need shard.Need) (_ []shard.Reader, doubt string, _ error) {
	if err := s.suspensions.Outlast(ctx); err != nil {
		return nil, "", err
	}
	if err := s.checkClock(); err != nil && !need.Unconfirmed {
		return nil, "", err
	} else if err != nil {
		doubt = s.cfg.Name + " does not know the time"
	}
	if err := s.checkRival(); err != nil && !need.Unconfirmed {
		return nil, "", err
	} else if err != nil {
		doubt = s.cfg.Name + " is in one of two recoveries of the cluster"
	}
	readers, unconfirmed, err := s.confirmedShards(ctx, need)
	if err == nil && s.overtaken() != nil && !need.Unconfirmed { // The wait for its lease may have brought the news.
		err = s.checkClock()
	}
	if err != nil {
		return nil, "", err
	}
	return readers, cmp.Or(unconfirmed, doubt), nil
}

func (s *Store) confirmedShards(ctx context.Context, need shard.Need) (_ []shard.Reader, doubt string, _ error) {
	began := uptime.Of(lease.Asked(ctx))
	if !need.Timely {
		s.contacts.AwaitEcho(ctx, began)
	}
	s.awaitPromised(ctx, began, need)
	readers, behind := s.current(s.confirmAfter(began, need), began, need)
	if behind == nil {
		return readers, "", nil
	}
	since, err := s.awaitConfirmed(ctx, began, need)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, "", err
	}
	readers, behind = s.current(since, began, need)
	if behind == nil {
		return readers, "", nil
	}
	return s.makeDo(readers, behind, need)
}

// confirmAfter says after when a shard's newest published record of ours must have been sent, for a query that began at a time.
func (s *Store) confirmAfter(began time.Duration, need shard.Need) time.Duration {
	if s.cfg.BarrierReads || need.Timely {
		return began
	}
	return s.contacts.TickAfter(began)
}

// current returns the shards, and those among them that have published no record of ours that was sent after since,
// or not all that was promised before a read began.
func (s *Store) current(since, began time.Duration, need shard.Need) (readers []shard.Reader, behind []*handle) {
	for {
		loaded := s.readers.Load()
		for _, t := range s.handles {
			if !t.confirmedSince(since) || t.owes((*loaded)[t.index], began, need) {
				behind = append(behind, t)
			}
		}
		// Had a shard been reopened meanwhile, its lease might not belong to the reader we loaded.
		if s.readers.Load() == loaded {
			return *loaded, behind
		}
		behind = nil
	}
}

// awaitConfirmed need not ask for a tick to renew a lease, as one is sent every second. It returns confirmAfter, which a late heartbeat may have lowered.
func (s *Store) awaitConfirmed(ctx context.Context, began time.Duration, need shard.Need) (since time.Duration, _ error) {
	since = began
	if s.cfg.BarrierReads || need.Timely {
		for _, t := range s.handles {
			if s.cfg.BarrierReads {
				t.replica.writer.WantBarrier(since)
			} else {
				t.replica.writer.WantTick(since)
			}
			pause.Nudge(t.barrier)
		}
	}
	// A shard that has outlasted one whole wait is waited for again only if the read would fail without it, and it may yet come.
	awaited := func(t *handle) bool {
		return !t.confirmedSince(since) && (t.confirmedSince(since-readWait-logwriter.TickEvery) ||
			need.Includes(t.index, len(s.handles)) && !need.Unconfirmed && !t.lacksMajority())
	}
	for timeout := time.After(readWait); ; {
		heartbeat := s.contacts.NextHeartbeat()
		since = min(since, s.confirmAfter(began, need))
		i := slices.IndexFunc(s.handles, awaited)
		if i < 0 {
			return since, nil
		}
		changed := s.handles[i].confirmation.Next()
		if s.handles[i].confirmedSince(since) {
			continue
		}
		select {
		case <-changed:
		case <-heartbeat:
		case <-ctx.Done():
			return since, ctx.Err()
		case <-timeout:
			return since, nil
		}
	}
}

// makeDo replaces the shards that are behind, as far as the read allows.
func (s *Store) makeDo(readers []shard.Reader, behind []*handle, need shard.Need) (_ []shard.Reader, doubt string, _ error) {
	readers = slices.Clone(readers)
	var doubted, lacking []int
	for _, t := range behind {
		switch {
		case !need.Includes(t.index, len(s.handles)):
			readers[t.index] = shard.Omitted
		case !need.Unconfirmed:
			return nil, "", refusal.New(refusal.Unavailable,
				"%s cannot confirm that what it has of shard %d is current (%s); retry, ask another server, or see what it has with unconfirmed=allow",
				s.cfg.Name, t.index, t.status().State)
		default:
			readers[t.index], doubted = t.asItIs(readers[t.index]), append(doubted, t.index)
			if readers[t.index] == shard.Omitted {
				lacking = append(lacking, t.index)
			}
		}
	}
	if lacking != nil && !slices.ContainsFunc(readers, func(r shard.Reader) bool { return r != shard.Omitted }) {
		return nil, "", refusal.New(refusal.Unavailable, "%s has nothing of any shard that it can read; ask another server", s.cfg.Name)
	}
	if doubted != nil {
		doubt = fmt.Sprintf("%s cannot tell whether it is current on the shards %v", s.cfg.Name, doubted)
	}
	if lacking != nil {
		doubt += fmt.Sprintf(", and has nothing of %v", lacking)
	}
	return readers, doubt, nil
}

// asItIs returns what can be read of a shard without a lease. A mirror has no samples of its own, so
// it goes back to where the furthest replica that still answers has got to.
func (t *handle) asItIs(r shard.Reader) shard.Reader {
	if _, isReplica := r.(*shard.Shard); isReplica && r.Position() > 0 {
		return r
	} else if r == nil {
		return shard.Omitted
	}
	position := min(r.Position(), t.store.directory.Furthest(t.index))
	if position == 0 || !r.Roster().Keeps(position) {
		return shard.Omitted
	}
	return mirror.Frozen(t.mirrorConfig(), r.Roster(), position)
}

// A majorityCheck is the last answer to whether a shard's log lacks a majority.
type majorityCheck struct {
	lacking bool
	at      time.Duration
}

// lacksMajority may be a moment old. Finding out takes the log's lock, and every query that waits for a lease asks at every heartbeat.
func (t *handle) lacksMajority() bool {
	const holds = 50 * time.Millisecond
	last := t.majority.Load()
	if last == nil || now()-last.at > holds {
		lacking := t.store.cfg.LacksMajority != nil && t.store.cfg.LacksMajority(t.stream)
		last = &majorityCheck{lacking, now()}
		t.majority.Store(last)
	}
	return last.lacking
}

// Awake is contact.Contacts.Awake.
func (s *Store) Awake(ctx context.Context, term time.Duration) time.Time {
	return s.contacts.Awake(ctx, term)
}
