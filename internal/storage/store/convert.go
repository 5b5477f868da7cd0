package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/roster"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/inventory"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A build has one set of rules, and those of an older format made something else of the same records. Replicas have
// their checkpoints at different positions, so if each replayed its own part of an older log, they would differ for good.
//
// So one replica converts the shard. It appends a conversion record, applies the log up to that, and takes a checkpoint.
// No other replica may apply a conversion record, or a record of an older format, or start from an older checkpoint.
// Each must copy a checkpoint from beyond the conversion, and mirrors the shard meanwhile. Until that copy is whole it keeps
// its old checkpoint, and until two replicas have a new one the log is not trimmed.
//
// If no replica has the shard open, because the one that converted it is lost, another converts it again, from its own checkpoint.
// That stops the first, should it come back, which then copies in its turn. So it is safe for any replica to convert at any
// time. But the others get only what it has. So one that keeps more than the converted ones converts again, and copies none of them.
// A damaged one cannot be copied, so those that wait lend to it until it is repaired.

const (
	// conversionWait is how long nobody must have had a shard before it is converted. The others may still be starting.
	conversionWait = 2 * time.Second
	// shortConversionWait is enough if every owner is waiting, and the servers have agreed on the newest format.
	shortConversionWait = 500 * time.Millisecond
)

var (
	// errUnconverted stops a replica whose state the shard does not, or may not, go on from.
	errUnconverted = errors.New("the shard must be converted to the current format, or copied from the replica that has done so")
	// errConvertedAgain has a replica reopened. It then knows nothing of the positions at which mirrors and caches may have had another's state.
	errConvertedAgain = errors.New("the shard has been converted a second time")
)

// awaitConversion returns once the closed replica has a peer's checkpoint, or is the one to convert the shard, or ctx has ended.
func (r *replica) awaitConversion(ctx context.Context) (mustConvert bool) {
	s := r.store
	defer r.copying.Store(false)
	r.setState(apiv1.ShardUnconverted, nil)
	survey := func() inventory.Survey {
		return s.directory.Survey(s.cfg.Log.Owners(r.stream), r.handle.index, s.cfg.Name, r.asClosed())
	}
	isNeeded := func() bool { return survey().MustLend(s.cfg.Name) }
	for unattendedSince := now(); pause.For(ctx, inventory.Every/4); {
		found := survey()
		rank := slices.Index(found.Converters, s.cfg.Name)
		switch {
		case rank == 0 && !found.Opening && !r.handle.lacksMajority():
			wait := conversionWait
			if allWait := len(found.Converters) == len(s.cfg.Log.Owners(r.stream)); allWait && s.cfg.InUse.Format() == format.Current {
				wait = shortConversionWait
			}
			if now()-unattendedSince >= wait {
				return true
			}
			continue
		case rank < 0 && len(found.Sources) > 0:
			if r.copyConverted(ctx, found.Sources) {
				return false
			}
		case found.MustLend(s.cfg.Name):
			if err := r.lendWhile(ctx, isNeeded); err != nil {
				r.logger.Warn("cannot lend to a damaged replica; still trying", "err", err)
				pause.For(ctx, conversionWait)
			}
		}
		unattendedSince = now()
	}
	return false
}

func (r *replica) noteAttempt(outcome error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.attempt = inventory.Failed
	if outcome == nil || errors.Is(outcome, errConvertedAgain) {
		r.attempt = inventory.Converted
	}
}

// copyConverted copies one shard at a time, since each is on the disk twice until its copy is whole.
func (r *replica) copyConverted(ctx context.Context, sources []string) (copied bool) {
	r.copying.Store(true)
	if !r.store.copyingConverted.TryLock() {
		return false
	}
	err := r.replaceCheckpoint(ctx, sources)
	r.store.copyingConverted.Unlock()
	if err != nil && ctx.Err() == nil {
		r.setState(apiv1.ShardUnconverted, err)
		r.logger.Warn("cannot copy the converted shard; still trying; check that this disk has room for the shard twice", "err", err)
		pause.For(ctx, conversionWait)
	}
	return err == nil
}

func (r *replica) replaceCheckpoint(ctx context.Context, sources []string) error {
	// The saved summaries were computed from a state that is being given up.
	if err := os.RemoveAll(filepath.Join(r.dir, summariesFile)); err != nil {
		return err
	}
	return copyFromAny(sources, r.refiller(ctx, r.checkpointed()+2))
}

// convert makes this replica's state the shard's. The core is not yet shown to anybody.
func (f *follower) convert(ctx context.Context) error {
	f.logger.Info("converting the shard to the current format", "checkpoint", f.core.Position())
	began := now()
	cfg := &f.store.cfg
	limited, cancel := context.WithTimeout(ctx, snapshotStall)
	defer cancel()
	if first, err := cfg.Log.First(limited, f.stream); err != nil {
		return fmt.Errorf("cannot find the start of the log: %w", err)
	} else if first > f.core.Position()+1 {
		return shardlog.ErrTrimmed
	}
	conversion := logrecord.Record{Flags: logrecord.IsConversion | logrecord.FromMirror, Time: cfg.Clock.Now().UnixMilli()} // It must not move the producers' timers.
	end, err := cfg.Log.Append(limited, f.stream, conversion.AppendHeader(nil))
	if err != nil {
		return fmt.Errorf("cannot begin the conversion: %w", err)
	}
	if err := f.replay(ctx, end); err != nil {
		return err
	}
	if f.conversions > 1 { // The summaries are older than what the reopened shard can bring up to date.
		err = os.RemoveAll(filepath.Join(f.dir, summariesFile))
	}
	if err := errors.Join(err, f.checkpointer.start(), f.checkpointer.wait()); err != nil {
		return fmt.Errorf("cannot save the converted shard: %w", err)
	}
	f.logger.Info("converted the shard", "position", end, "took", now()-began)
	if f.conversions > 1 {
		return errConvertedAgain
	}
	return nil
}

// noEnd is a position that no log reaches.
const noEnd = math.MaxInt64

// replay applies the log through a position, whatever the formats of its records.
func (f *follower) replay(ctx context.Context, end uint64) error {
	f.replaying.Store(&replay{f.checkpointer.db, f.core})
	defer f.replaying.Store(nil)
	f.converting = true
	f.lists = newListMemory(f.core.WorkingRoster())
	f.core.Summaries().UnloadAfter(f.core.Position())
	for next := f.core.Position() + 1; next <= end; {
		entries, err := f.store.cfg.Log.Read(ctx, f.stream, next)
		if err != nil {
			return err
		}
		for _, e := range entries[:min(uint64(len(entries)), end+1-next)] {
			if f.record.Decode(e.Data) == nil && f.record.OlderFormat == 0 { // The others go on from this replica's checkpoint, which has the format.
				if err := f.core.Publish(); err != nil {
					return fmt.Errorf("cannot publish: %w", err)
				}
				f.core.RaiseFormat(f.store.cfg.InUse.Format())
			}
			if err := f.applyRecord(e); err != nil {
				return fmt.Errorf("cannot apply record %d: %w", e.Position, err)
			}
			next = e.Position + 1
		}
		if err := f.core.Publish(); err != nil {
			return fmt.Errorf("cannot publish: %w", err)
		}
	}
	return nil
}

// limitsOf returns the limits that a tick sets. Formats 4 and 5 counted fewer series as active than
// these rules may, which must still refuse no sample that those took.
func limitsOf(tick *logrecord.Record) shard.Limits {
	limits := tick.Limits
	if !tick.IsFromBefore(6) {
		return limits
	}
	const factor = 4
	limits.MaxSeries = max(limits.MaxSeries, limits.MaxSeries*factor) // The product may overflow.
	limits.MaxLabelBytes = max(limits.MaxLabelBytes, limits.MaxLabelBytes*factor)
	return limits
}

// A listMemory has every series list that a digest in an older log can stand for. These rules may drop a list sooner
// than the old ones did, and the sender of an acknowledged batch will not come back with it.
type listMemory struct {
	inCheckpoint map[string]roster.KnownLists // by producer
	inLog        map[batch.Digest]batch.SeriesList
}

func newListMemory(r *roster.Roster) listMemory {
	m := listMemory{map[string]roster.KnownLists{}, map[batch.Digest]batch.SeriesList{}}
	for _, p := range r.Producers() {
		m.inCheckpoint[p.ID] = p.KnownLists()
	}
	return m
}

// complete remembers a batch's list, or gives the batch the list that it has left out.
func (m listMemory) complete(b *batch.Batch) {
	s := &b.Samples
	if len(s.SeriesList) > 0 {
		m.inLog[s.SeriesList.Digest()] = slices.Clone(s.SeriesList)
		return
	}
	s.SeriesList = m.inLog[s.Digest]
	if s.SeriesList == nil {
		s.SeriesList = m.inCheckpoint[b.Producer].Find(s.Digest)
	}
}
