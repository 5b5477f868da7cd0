package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/storage/store/logwriter"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

const (
	readBackoff = 200 * time.Millisecond
	// stalledAfter is how long the log must bring nothing, not even a tick, before a recovery is prepared for.
	stalledAfter = time.Second
)

// A follower applies the log to one opening of a shard. It is the only goroutine that changes the core.
type follower struct {
	*replica
	core         *shard.Shard
	checkpointer checkpointer
	base         uint64           // the position of the backup that the cluster began with, if any
	breaks       []uint64         // the positions after which a restore or a recovery may have lost records
	blanks       map[uint64]int64 // those after which a recovery has emptied some, and until when

	caughtUp    bool       // it has published a tick that was sent since the opening
	converting  bool       // see convert.go
	conversions int        // how many such records it has applied
	lists       listMemory // while converting
	afterEmpty  bool       // the last entry stood for some that the log may have lost

	reported  uint64 // the position that our peers were last told
	reportDue bool
	ours      []applied   // since the last Publish
	late      lateBatches // likewise
	gain      gain

	record logrecord.Record
}

// applied is the outcome of a record that bears this node's name.
type applied struct {
	nonce     uint64
	position  uint64
	decisions []logwriter.Decision
}

func newFollower(r *replica, db *rawstore.DB, core *shard.Shard) *follower {
	return &follower{replica: r, core: core, checkpointer: newCheckpointer(r, db, core),
		base: r.store.cfg.Log.Base(r.stream), breaks: r.store.cfg.Log.Breaks(r.stream), blanks: r.store.cfg.Log.Blanks(r.stream)}
}

// run returns nil when ctx ends. After an error, the core is of no further use.
func (f *follower) run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	reads := make(chan []shardlog.Entry)
	from := f.core.Position() + 1
	var reader sync.WaitGroup
	reader.Go(func() { cancel(f.read(ctx, from, reads)) })
	defer reader.Wait()
	defer cancel(nil)
	defer f.checkpointer.wait()

	watch := time.NewTicker(stalledAfter)
	defer watch.Stop()
	for watched := uint64(0); ctx.Err() == nil; {
		select {
		case entries := <-reads:
			if err := f.apply(entries); err != nil {
				return err
			}
		case <-watch.C:
			if f.core.Position() == watched && f.store.cfg.Log.WantsCheckpoint(f.stream) {
				f.wanted.Store(watched)
				if err := f.checkpointer.startIfDue(); err != nil {
					return err
				}
			}
			watched = f.core.Position()
		case <-ctx.Done():
		}
	}
	if err := context.Cause(ctx); errors.Is(err, shardlog.ErrTrimmed) {
		return err
	}
	// After a recovery that has kept less than the core has, a checkpoint would replace one that holds with one that does not.
	if log := f.store.cfg.Log; log.Inherits(log.History(), f.stream, f.core.Position()) {
		f.checkpointer.last()
	}
	return nil
}

// read stays one read ahead of the follower, until ctx ends or the log is found trimmed.
func (f *follower) read(ctx context.Context, from uint64, reads chan<- []shardlog.Entry) error {
	var held []shardlog.Entry
	for ctx.Err() == nil {
		entries, err := f.store.cfg.Log.Read(ctx, f.stream, from)
		switch {
		case errors.Is(err, shardlog.ErrTrimmed):
			return err
		case err != nil && pause.For(ctx, readBackoff):
			f.logger.Warn("cannot read the log; retrying; if this lasts, see `vouch status`", "err", err)
		case len(entries) > 0:
			from = entries[len(entries)-1].Position + 1
			if held != nil {
				entries, held = append(held, entries...), nil
			}
			// An empty entry takes effect with the next, so no checkpoint may come between the two.
			if len(entries[len(entries)-1].Data) == 0 {
				held = entries
				continue
			}
			select {
			case reads <- entries:
			case <-ctx.Done():
			}
		}
	}
	return nil
}

func (f *follower) apply(entries []shardlog.Entry) error {
	for _, e := range entries {
		if err := f.applyInTurn(e); err != nil {
			return fmt.Errorf("cannot apply record %d: %w", e.Position, err)
		}
		f.checkpointer.logBytes += len(e.Data)
	}
	if err := f.core.Publish(); err != nil {
		return fmt.Errorf("cannot publish: %w", err)
	}
	f.store.noteBacklog(f.late, f.record.Time, &f.gain)
	f.late = lateBatches{}
	f.advanced.Raise()
	f.handle.advanced.Raise()
	if f.core.Roster().LastRevision() >= entries[0].Position {
		f.revised.Raise()
	}
	if f.core.Roster().LastAwaited() >= entries[0].Position {
		f.awaited.Raise()
	}
	if f.reportDue {
		f.reported, f.reportDue = f.handle.report(f.core), false
	}
	f.settle()
	return f.checkpointer.startIfDue()
}

// applyRecord stops the replica at a record that it cannot decode, since the others may be applying it. An empty entry is no record.
func (f *follower) applyRecord(e shardlog.Entry) error {
	r := &f.record
	err := r.Decode(e.Data)
	if err != nil && len(e.Data) > 0 {
		return err
	}
	if err == nil && (r.OlderFormat != 0 || r.Has(logrecord.IsConversion)) && !f.converting {
		return errUnconverted
	}
	if r.Has(logrecord.IsConversion) {
		f.conversions++
	}
	if until, blanked := f.blanks[e.Position-1]; blanked {
		f.core.Restored(until)
	}
	if lossless := f.leaveBackup(e.Position); !lossless && slices.Contains(f.breaks, e.Position-1) {
		f.core.Restored(r.Time)
	} else if f.afterEmpty && len(e.Data) > 0 {
		f.core.Doubt(r.Time)
	}
	listened := r.Time
	if err != nil || r.Has(logrecord.FromMirror) || f.core.Halt() != "" {
		listened = 0 // It does not show that anyone was there to hear producers, so their timers stand still.
	}
	if err == nil {
		f.core.WorkingRoster().ExpectOlder(r.OlderFormat != 0)
	}
	f.core.Begin(e.Position, listened)
	if err == nil && r.OlderFormat == 0 {
		f.core.WorkingRoster().Converted()
	}
	f.afterEmpty = len(e.Data) == 0 && !f.followsBlanks()
	if len(e.Data) == 0 {
		return nil
	}
	f.core.RaiseFormat(r.NewerFormat)
	if r.Has(logrecord.IsDeletion) {
		f.checkpointer.due = 0 // The raw store lets go of the labels at a checkpoint.
		return applyDeletion(f.core, r.Deletion)
	}
	if r.Has(logrecord.EndsGathering) {
		return f.core.AdmitGathered()
	}
	if r.Has(logrecord.IsExpiry) {
		f.core.Expire(r.Floor, r.WholeFrom)
		return nil
	}
	if r.Has(logrecord.BeginsHalt | logrecord.EndsHalt) {
		f.applyHalt(r)
		return nil
	}
	if r.Has(logrecord.IsMoveStep) {
		return f.core.Move(r.Step)
	}
	if r.Has(logrecord.IsLoss) {
		f.core.Lose(r.Lost)
		return nil
	}
	if r.Has(logrecord.IsDistrust) {
		f.core.Distrust(r.Distrusted)
		return nil
	}
	if r.Flags == logrecord.OnlyQuotas {
		f.core.HearQuotas(r.Limits.Quotas)
		return nil
	}
	f.silences.hearFrom(r.Writer, r.Run(), listened)
	ours := r.Writer == f.store.cfg.Name && !f.converting
	if !ours && f.caughtUp {
		f.othersTime.Store(r.Time)
	}
	if r.Has(logrecord.IsTick) {
		f.store.retention.Saw(r.Limits.Keep)
		f.core.Tick(limitsOf(r), r.PausesAbsence())
		f.core.Attend(!r.Has(logrecord.IsRefusing))
		f.reportDue = true
	}
	if r.Has(logrecord.ClaimsLease) && !ours {
		f.peers.ticked(r.Writer)
	}
	var decisions []logwriter.Decision
	if ours {
		decisions = slices.Grow(decisions, len(r.Batches))
	}
	for b, undecoded := range f.core.Decode(r.Batches) {
		d, err := f.admit(b, undecoded)
		if err != nil {
			return err
		}
		f.reportDue = f.reportDue || d.After > f.reported
		if ours {
			decisions = append(decisions, d)
		}
	}
	if ours {
		f.ours = append(f.ours, applied{nonce: r.Nonce, position: e.Position, decisions: decisions})
	}
	return nil
}

func (f *follower) admit(b *batch.Batch, undecoded error) (d logwriter.Decision, err error) {
	if errors.Is(undecoded, format.ErrNewer) {
		return d, undecoded
	} else if undecoded != nil {
		return logwriter.Decision{Verdict: invalid(undecoded)}, nil
	} else if f.core.Halt() != "" {
		return logwriter.Decision{Verdict: batch.Verdict{Outcome: batch.Busy}}, nil
	}
	if f.converting {
		f.lists.complete(b)
	}
	if f.late.note(b, f.record.Time) {
		f.gain.note(b, f.record.Time)
	}
	f.checkpointer.samples += len(b.Samples.Times)
	d.Verdict, d.After, err = f.core.Admit(b)
	if b.Kind == batch.Sequenced && f.mayHaveBeenSaved(d.Verdict.Outcome) { // Then its collector will not send it again.
		plain := batch.Batch{Producer: b.Producer, Kind: batch.Resend, Stream: b.Stream, Samples: b.Samples, Failing: b.Failing}
		plain.Partial = true // The lost one may have had a part of its scrapes.
		_, _, err = f.core.Admit(&plain)
	}
	ofTeams := f.core.WorkingRoster().TakeRefusedOfTeams()
	if d.Verdict.Outcome == batch.Saved && f.caughtUp { // Before that, it is replaying what was counted.
		f.samples.Add(uint64(max(0, len(b.Samples.Times)-d.Verdict.Refused)))
		f.refused.Add(uint64(d.Verdict.Refused))
		f.countRefusedOfTeams(ofTeams)
	}
	return d, err
}

// mayHaveBeenSaved reports whether a collector's batch that is out of sequence now may have been acknowledged at the time.
// Either only the batch before it is lost, or other rules kept the count.
func (f *follower) mayHaveBeenSaved(now batch.Outcome) bool {
	if f.converting {
		return now == batch.Gap || now == batch.Fenced
	}
	return now == batch.Gap && f.followsBlanks()
}

// followsBlanks reports whether the current record is from before a recovery, and after entries that this has emptied.
func (f *follower) followsBlanks() bool {
	position := f.core.WorkingRoster().Position()
	for blank := range f.blanks {
		if blank < position && !slices.ContainsFunc(f.breaks, func(end uint64) bool { return blank < end && end < position }) {
			return true
		}
	}
	return false
}

// settle acts on our own records, now that they are published.
func (f *follower) settle() {
	if len(f.ours) == 0 {
		return
	}
	hold := f.peers.hold()
	var awaited uint64
	for _, a := range f.ours {
		if !f.handle.has(f.core) { // The handle has gone to a mirror, which may not have this record yet.
			a.decisions = nil
		}
		for _, d := range a.decisions {
			awaited = max(awaited, d.After)
		}
		p := f.writer.Settle(a.nonce, a.position, a.decisions, hold)
		if p != nil && (p.Header.Has(logrecord.IsTick) || f.store.cfg.BarrierReads) {
			f.caughtUp = true
			f.ticked.Store(int64(p.Sent))
		}
		if p != nil && (p.Header.Has(logrecord.ClaimsLease) || f.store.cfg.BarrierReads) {
			f.handle.confirm(f.core, p.Sent)
		}
	}
	if len(f.peers.lagging(hold, awaited)) > 0 {
		f.store.cfg.Log.Hurry()
		r := f.replica // The timer may outlast the follower.
		time.AfterFunc(askAfter, func() { r.askForPromises(hold, awaited) })
	}
	clear(f.ours)
	f.ours = f.ours[:0]
}
