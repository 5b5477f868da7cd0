package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/store/inventory"
	"vouch/internal/storage/store/logrecord"
)

// A halted shard takes no batch, and its time stands still. To its roster that is an outage of all servers, so senders keep their
// samples, and nobody is called absent. A checkpoint keeps the halt. If the log of a restored cluster follows on from a backup that
// is final, nothing can have been acknowledged in between, and no loss is named. See journal/decisions/storage/final-backups.md.

// Halt returns once every shard has the halt of that name, and every server can know. It fails if one has another, and any number may have this one then.
func (s *Store) Halt(ctx context.Context, name string) error {
	if err := s.changeHalt(ctx, logrecord.BeginsHalt, name); err != nil {
		return err
	}
	// A replica that serves after this wait has applied a tick that follows the halt, and has said so. So a change
	// that AwaitHalts still lets be acknowledged was made before the backup's first piece is taken.
	if !pause.For(ctx, lease.Term+lease.Margin+inventory.Every) {
		return ctx.Err()
	}
	return nil
}

// Resume ends a halt in each shard that has it. The name keeps an attempt that was held up from ending a later one.
func (s *Store) Resume(ctx context.Context, name string) error {
	return s.changeHalt(ctx, logrecord.EndsHalt, name)
}

// changeHalt returns once Halts shows the change in every shard.
func (s *Store) changeHalt(ctx context.Context, flag logrecord.RecordFlags, name string) error {
	r := logrecord.Record{Flags: flag | logrecord.FromMirror, Time: s.cfg.Clock.Now().UnixMilli(), Halt: name}
	err := s.inEveryLog(func(stream string) error {
		_, err := s.cfg.Log.Append(ctx, stream, r.AppendHeader(nil))
		return err
	})
	for shard := 0; err == nil && shard < len(s.handles); {
		if halts := s.haltsOf(shard); slices.Contains(halts, name) == r.Has(logrecord.BeginsHalt) {
			shard++
		} else if !pause.For(ctx, checkpointPoll) {
			return fmt.Errorf("shard %d has not followed, and has the halts %q", shard, halts)
		}
	}
	return err
}

// Halts names those that any replica has lately told of.
func (s *Store) Halts() (names []string) {
	for shard := range s.handles {
		names = append(names, s.haltsOf(shard)...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// AwaitHalts is Halts for a caller who acts on there being none. It fails unless it hears of a serving replica, which any halt has reached.
func (s *Store) AwaitHalts(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, lease.Term)
	defer cancel()
	isServed := func(t *handle) bool { return len(s.directory.Replicas(t.index)) > 0 }
	for !slices.ContainsFunc(s.handles, isServed) {
		if !pause.For(ctx, checkpointPoll) {
			return nil, errors.New("no shard is served, so this server cannot tell whether the cluster is halted")
		}
	}
	return s.Halts(), nil
}

func (s *Store) haltsOf(shard int) (names []string) {
	for _, replica := range s.directory.Replicas(shard) {
		if replica.Status.Halt != "" {
			names = append(names, replica.Status.Halt)
		}
	}
	return names
}

// applyHalt lets the first halt stand, since its backup may count on that.
func (f *follower) applyHalt(r *logrecord.Record) {
	if r.Has(logrecord.BeginsHalt) && f.core.Halt() == "" {
		f.core.SetHalt(r.Halt)
	} else if r.Has(logrecord.EndsHalt) && f.core.Halt() == r.Halt {
		f.core.SetHalt("")
	}
}

// leaveBackup comes before each record. At the first after a restore it ends the old cluster's halt, and reports whether nothing was lost.
func (f *follower) leaveBackup(position uint64) (lossless bool) {
	if f.base == 0 || position != f.base+1 {
		return false
	}
	lossless = f.core.Halt() != "" && f.store.cfg.Log.FollowsFinal(f.stream)
	f.core.SetHalt("")
	f.core.AbandonMove()
	return lossless
}
