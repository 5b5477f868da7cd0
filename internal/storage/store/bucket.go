package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/roster/moved"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/history"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logwriter"
	"vouch/internal/wire/batch"
)

// History says which days a store keeps in a bucket.
type History struct {
	Bucket         *history.Bucket // nil if none moves
	Local          time.Duration   // for how long after its end a day stays
	Grace          time.Duration   // for how long an object outlasts the last list that has it
	WithoutStandby bool            // as in moved.Move
}

// upkeepEvery is how often lists are saved and the bucket is swept.
func (h History) upkeepEvery() time.Duration { return min(time.Hour, h.Grace/4) }

// runBucket does all of the store's work on it, until ctx ends.
func (s *Store) runBucket(ctx context.Context) {
	if s.cfg.History.Bucket == nil {
		return
	}
	var wg sync.WaitGroup
	wg.Go(func() { s.witnessByBucket(ctx) })
	wg.Go(func() { s.poll(ctx, (*replica).moveNext) })
	wg.Go(func() { s.poll(ctx, (*replica).checkNext) })
	wg.Go(func() { s.poll(ctx, (*replica).probeRestored) })
	wg.Go(func() { s.inTurn(ctx, time.Second, (*replica).keepListed) })
	wg.Go(func() { s.inTurn(ctx, min(time.Minute, s.cfg.History.upkeepEvery()), (*replica).scrubBucket) })
	for pause.For(ctx, s.cfg.History.upkeepEvery()) {
		s.sweepBucket(ctx)
	}
	wg.Wait()
}

func (s *Store) lineage() history.Lineage {
	h := s.cfg.Log.History()
	return history.Lineage{Cluster: h.Cluster, History: h.ID}
}

// A bucketState is how a replica stands with the bucket. Any goroutine may use it.
type bucketState struct {
	listing  sync.Mutex   // is held while a list is saved
	listedAt atomic.Int64 // by the uptime; 0 before the first
	scrubbed int64        // the last round; belongs to scrubBucket
	probed   bool         // belongs to probeRestored

	mu           sync.Mutex // guards the rest
	due          int
	progress     *moved.Days
	waitingSince time.Duration // some day has been due, and none has moved
	trouble      string        // the last, since one has
}

func (b *bucketState) noteBacklog(due int, days *moved.Days) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.due == 0 || days != b.progress {
		b.waitingSince, b.trouble = now(), ""
	}
	b.due, b.progress = due, days
}

func (b *bucketState) noteTrouble(r *replica, what string, date moved.Date, err error) {
	r.logger.Error(what+"; see VouchBucketFailing in the runbook", "day", date, "err", err)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.trouble = fmt.Sprintf("%s (%s): %.500s", what, date, err)
}

func (r *replica) saveList(ctx context.Context, core *shard.Shard) error {
	r.bucket.listing.Lock()
	defer r.bucket.listing.Unlock()
	cfg, position := &r.store.cfg, core.Position()
	list := history.ListOf(history.Owner{Index: r.handle.index, Shards: cfg.Shards}, position, core.Moving())
	list.Written, list.Grace = cfg.Clock.Now(), cfg.History.Grace
	err := cfg.History.Bucket.SaveList(ctx, r.store.lineage(), cfg.Name, list)
	if err == nil {
		r.bucket.listedAt.Store(int64(now()))
	}
	return err
}

// keepListed saves a list as soon as the replica serves, which is how a restored cluster keeps its objects, and then now and then.
func (r *replica) keepListed(ctx context.Context) {
	core, listedAt := r.core.Load(), time.Duration(r.bucket.listedAt.Load())
	isFresh := listedAt != 0 && now() < listedAt+r.store.cfg.History.upkeepEvery()
	if core == nil || !r.serving() || isFresh || r.lists.holds() {
		return
	}
	err := r.saveList(ctx, core)
	r.store.bucketFailure.note(r.stream, err)
	if err == nil {
		r.lists = backoff{}
	} else if ctx.Err() == nil {
		r.lists.fail(time.Minute)
		r.logger.Error("cannot tell the bucket which objects this shard needs; see VouchBucketFailing in the runbook", "err", err)
	}
}

// isFirstOwner reports whether no serving replica's server has a name before this one's. Two may think so for a while.
func (r *replica) isFirstOwner() bool {
	others := slices.Collect(maps.Keys(r.store.directory.Replicas(r.handle.index)))
	return r.serving() && !slices.ContainsFunc(others, func(name string) bool { return name < r.store.cfg.Name })
}

// probe leaves the bucket knowing which of some days' objects are gone, which VouchBucketFailing then says.
func (r *replica) probe(ctx context.Context, days []moved.Day) error {
	lacking, err := r.store.cfg.History.Bucket.Lacking(unmetered(ctx), days)
	if lacking != nil {
		r.logger.Error("the bucket does not have some moved days, so queries of that time are refused; see VouchBucketFailing in the runbook", "days", history.NameDates(lacking))
	}
	return err
}

// probeRestored says at once what an old backup lists in vain. If the bucket is down, the scrub does that later.
func (r *replica) probeRestored(ctx context.Context) {
	if r.store.cfg.Restore != nil && !r.bucket.probed && r.serving() {
		r.bucket.probed = true
		_ = r.probe(ctx, r.movedDays().During(batch.Span{From: batch.Never, To: batch.Forever}))
	}
}

// scrubBucket looks whether every object is there four times a day, and reads each through once a month. It needs no memory of that.
func (r *replica) scrubBucket(ctx context.Context) {
	const roundsToReadAll = 120
	cfg, core := &r.store.cfg, r.core.Load()
	if core == nil || core.Moving().Days == nil {
		return
	}
	days := slices.DeleteFunc(slices.Clone(core.Moving().Days.List), func(d moved.Day) bool { return d.Name == "" })
	read := cfg.History.Bucket.Damaged(days) // They may have been put back.
	var err error
	if round := cfg.Clock.Now().UnixMilli() / (6 * cfg.History.upkeepEvery()).Milliseconds(); round != r.bucket.scrubbed && r.isFirstOwner() {
		r.bucket.scrubbed, err = round, r.probe(ctx, days)
		read = append(read, slices.DeleteFunc(days, func(d moved.Day) bool { return (int64(d.Date)/moved.DayLength+round)%roundsToReadAll != 0 })...)
	}
	for _, d := range read {
		err = errors.Join(err, cfg.History.Bucket.Scrub(unmetered(ctx), d, func(bytes int64) {
			pause.For(ctx, time.Duration(bytes)*time.Second/time.Duration(cfg.ScrubRate))
		}))
	}
	if err != nil && ctx.Err() == nil {
		r.logger.Error("cannot read back some moved days", "err", fmt.Sprintf("%.2000s", err))
	}
}

// sweepBucket needs a lease on every shard. Their own word is a safeguard beside their lists.
func (s *Store) sweepBucket(ctx context.Context) {
	if !s.handles[0].replica.isFirstOwner() {
		s.bucketFailure.note("sweep", nil)
		s.keptForOthers.Store(0)
		return
	}
	shards, err := s.Shards(ctx)
	if err != nil {
		s.bucketFailure.note("sweep", err)
		return
	}
	var current []*moved.Days
	for _, r := range shards {
		current = append(current, r.Roster().Moved())
	}
	swept, err := s.cfg.History.Bucket.Sweep(ctx, s.lineage(), current, s.cfg.Clock.Now(), s.cfg.Clock.Leapt(s.cfg.History.Grace))
	s.bucketFailure.note("sweep", err)
	s.keptForOthers.Store(swept.OthersBytes)
	if err != nil && ctx.Err() == nil {
		s.cfg.Logger.Error("cannot sweep the bucket, so objects that nobody needs stay; see VouchBucketFailing in the runbook", "err", err)
	} else if swept.Deleted > 0 {
		s.cfg.Logger.Info("deleted objects that no shard lists", "objects", swept.Deleted)
	}
}

// failures has the chores that have failed at their last try, each with since when it has.
type failures struct{ sync.Map }

type failure struct {
	since time.Duration
	why   string
}

func (f *failures) note(chore string, err error) {
	if err == nil {
		f.Delete(chore)
	} else {
		f.LoadOrStore(chore, failure{now(), fmt.Sprintf("%.500s", err)})
	}
}

// A BucketStatus is of the shards that a server has replicas of.
type BucketStatus struct {
	Days, Due     int
	Bytes         int64
	KeptForOthers int64         // bytes, as of this server's last sweep
	Damaged       []moved.Date  // in order
	Failing       time.Duration // for how long days have been due and none has moved, or lists or sweeps have failed
	Trouble       string

	Reads, FailedReads, BytesRead uint64
}

// BucketStatus never waits for the bucket.
func (s *Store) BucketStatus() (status BucketStatus) {
	worsen := func(since time.Duration, why string) {
		if now()-since >= status.Failing {
			status.Failing, status.Trouble = now()-since, why
		}
	}
	s.bucketFailure.Range(func(_, f any) bool { worsen(f.(failure).since, f.(failure).why); return true })
	for _, t := range s.handles {
		core, b := t.replica.core.Load(), &t.replica.bucket
		if core == nil {
			continue
		}
		days := core.Moving().Days.During(batch.Span{From: batch.Never, To: batch.Forever})
		for _, d := range days {
			status.Days, status.Bytes = status.Days+1, status.Bytes+d.Bytes
		}
		for _, d := range s.cfg.History.Bucket.Damaged(days) {
			status.Damaged = append(status.Damaged, d.Date)
		}
		if len(days) > 0 && s.cfg.History.Bucket == nil {
			worsen(0, "it has days in "+core.Moving().Days.Where+", and no --object-store")
		}
		b.mu.Lock()
		status.Due += b.due
		if b.due > 0 {
			worsen(b.waitingSince, b.trouble)
		}
		b.mu.Unlock()
	}
	if b := s.cfg.History.Bucket; b != nil {
		status.Reads, status.FailedReads, status.BytesRead = b.Requests.Load(), b.Failures.Load(), b.BytesRead.Load()
	}
	slices.Sort(status.Damaged)
	status.Damaged, status.KeptForOthers = slices.Compact(status.Damaged), s.keptForOthers.Load()
	return status
}

// dueFloorOfMoved returns the end of the latest moved day that is past the retention, or zero.
func dueFloorOfMoved(db *rawstore.DB, days *moved.Days) (floor int64) {
	if days == nil {
		return 0
	}
	expired := db.ExpiredBefore(days.Until)
	for _, d := range days.List {
		if d.Date.End() <= expired {
			floor = d.Date.End()
		}
	}
	return max(0, floor)
}

// movedDays is nil while the replica is closed.
func (r *replica) movedDays() *moved.Days {
	if core := r.core.Load(); core != nil {
		return core.Moving().Days
	}
	return nil
}

// siftOld compares some of a request's batches with the moved days that they have samples for, and returns what it has taken out of each.
// One that cannot be compared gets its verdict here, and is submitted no further.
func (r *relay) siftOld(ctx context.Context, places []int, batches []logwriter.PendingBatch, byShard [][]*logwriter.PendingBatch) []history.Refusal {
	ctx, cancel := context.WithTimeout(ctx, verdictWait)
	defer cancel()
	refused := make([]history.Refusal, len(batches))
	var sifting errgroup.Group
	sifting.SetLimit(prefetchesOfRequest)
	for _, i := range places {
		sifting.Go(func() error {
			encoded, taken, v := r.handles[r.shards[i]].replica.sift(ctx, batches[i].Encoded)
			batches[i].Encoded, refused[i] = encoded, taken
			if encoded == nil {
				batches[i].Waiting, r.verdicts[i] = nil, v
			}
			return nil
		})
	}
	_ = sifting.Wait() // None fails.
	for index := range byShard {
		byShard[index] = slices.DeleteFunc(byShard[index], func(b *logwriter.PendingBatch) bool { return b.Waiting == nil })
	}
	return refused
}

// sift returns the batch to submit, which says what it was compared with, or else its verdict.
func (r *replica) sift(ctx context.Context, encoded []byte) (_ []byte, refused history.Refusal, _ batch.Verdict) {
	var b batch.Batch
	core := r.core.Load()
	if err := b.Decode(encoded); err != nil {
		return nil, refused, invalid(err)
	} else if len(b.Samples.SeriesList) == 0 || len(b.Samples.Sublists) > 0 {
		return nil, refused, batch.Verdict{Outcome: batch.UnknownSeriesList}
	} else if core == nil || core.Moving().Days == nil {
		return nil, refused, batch.Verdict{Outcome: batch.Busy}
	}
	days := core.Moving().Days
	refused, err := core.Reading(days, batch.Forever).Sift(ctx, &b, r.store.cfg.InUse.Format())
	if err != nil {
		return nil, refused, batch.Verdict{Outcome: batch.Busy, Detail: err.Error()}
	}
	b.Plan = days.Changed
	return b.AppendTo(nil), refused, batch.Verdict{}
}

// addRefusals completes the verdicts of sifted batches.
func addRefusals(verdicts []batch.Verdict, refused []history.Refusal) {
	for i, taken := range refused {
		if v := &verdicts[i]; taken.Samples > 0 && v.Outcome == batch.Saved {
			v.Refused, v.RefusedAt, v.Detail = v.Refused+taken.Samples, "", taken.Detail
		}
	}
}
