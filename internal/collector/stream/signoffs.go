package stream

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"vouch/internal/collector/spool"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A restore brings back the producers that have signed off since the backup, and the cluster cannot tell them from hosts that
// have died. So a collector remembers its sign-offs, and repeats them. It learns of a restore from the next epoch that it is
// given for any producer, since those then count on from the restore's time.

const (
	// A cluster retires a producer by itself after a day's silence, unless it has been told to wait longer.
	signOffLife = 7 * 24 * time.Hour
	maxSignOffs = 50_000
	// repeatAfter lets a collector to which a target has moved get through first. Its series are then left alone.
	repeatAfter       = 10 * time.Second
	repeatsAtOnce     = 512
	saveSignOffsEvery = time.Minute
)

// signOffs are guarded by their set's mu.
type signOffs struct {
	byProducer map[string]spool.SignOff
	unsaved    bool
	restored   int64         // the highest epoch so far. No earlier sign-off is sure to be known
	wake       chan struct{} // when that rises
}

// follow takes a request that has had its verdict.
func (s *Set) follow(producer string, req *Request, v batch.Verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all, now := &s.signOffs, s.Clock().Now()
	switch req.kind {
	case batch.Retire:
		all.byProducer[producer], all.unsaved = spool.SignOff{Epoch: req.epoch, Told: now.UnixMilli()}, true
	case batch.Open:
		_, had := all.byProducer[producer]
		delete(all.byProducer, producer)
		all.unsaved = all.unsaved || had
		// A time to come is left from a wrong jump of the servers' clocks, and would hide the next restore.
		if at := int64(v.Epoch); at > all.restored && at < now.Add(repeatAfter).UnixMilli() {
			all.restored = at
			pause.Nudge(all.wake)
		}
	}
}

// keepSignOffs saves them, and repeats them when that is due, until ctx ends.
func (s *Set) keepSignOffs(ctx context.Context) {
	for ctx.Err() == nil {
		pause.Until(ctx, s.signOffs.wake, saveSignOffsEvery)
		for wait := repeatAfter; len(s.dueSignOffs()) > 0 && pause.For(ctx, wait); wait = retries.Limit {
			for some := range slices.Chunk(s.dueSignOffs(), repeatsAtOnce) {
				var wg sync.WaitGroup
				for _, producer := range some {
					wg.Go(func() { s.repeatSignOff(ctx, producer) })
				}
				wg.Wait()
			}
		}
		s.saveSignOffs()
	}
}

// dueSignOffs returns their producers. A cluster in the older format would end the series and leave their last values in answers.
func (s *Set) dueSignOffs() (due []string) {
	if s.cluster.Format() < format.Mended {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for producer, one := range s.signOffs.byProducer {
		if one.Told < s.signOffs.restored && s.inboxes[producer] == nil {
			due = append(due, producer)
		}
	}
	return due
}

// repeatSignOff does no harm if the producer is taken up again meanwhile, since its new epoch fences this one.
func (s *Set) repeatSignOff(ctx context.Context, producer string) {
	s.mu.Lock()
	one, known := s.signOffs.byProducer[producer]
	told := max(s.Clock().Now().UnixMilli(), s.signOffs.restored)
	s.mu.Unlock()
	if !known || ctx.Err() != nil {
		return
	}
	b := batch.Batch{Producer: producer, Kind: batch.Retire, Stream: s.spool.Stream(), Epoch: one.Epoch}
	verdicts, err := s.cluster.Send(ctx, [][]byte{b.AppendTo(nil)})
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && !undecided(verdicts[0]) && s.signOffs.byProducer[producer] == one {
		s.signOffs.byProducer[producer], s.signOffs.unsaved = spool.SignOff{Epoch: one.Epoch, Told: told}, true
	}
}

func (s *Set) saveSignOffs() {
	if all := s.unsavedSignOffs(); all != nil {
		s.spool.SaveSignOffs(all)
	}
}

// unsavedSignOffs forgets the oldest, and returns a copy of the rest. It returns nil if there has been no change.
func (s *Set) unsavedSignOffs() map[string]spool.SignOff {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.signOffs.unsaved {
		return nil
	}
	all, oldest := s.signOffs.byProducer, s.Clock().Now().Add(-signOffLife).UnixMilli()
	if len(all) > maxSignOffs {
		var times []int64
		for _, one := range all {
			times = append(times, one.Told)
		}
		slices.Sort(times)
		oldest = max(oldest, times[len(times)-maxSignOffs])
	}
	maps.DeleteFunc(all, func(_ string, one spool.SignOff) bool { return one.Told < oldest })
	s.signOffs.unsaved = false
	return maps.Clone(all)
}
