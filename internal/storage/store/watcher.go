package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/mirror"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/storage/store/logwriter"
)

const (
	// feedStall is how long a feed may bring nothing, or not bring our tick, before another owner's
	// is tried. Every node ticks more often. It doubles while nothing comes, since a snapshot takes a while.
	feedStall    = 1500 * time.Millisecond
	maxFeedStall = 12 * time.Second
	feedBackoff  = 50 * time.Millisecond
	// A feed that has had leastTrial is left once it has kept queries waiting for longestOwed.
	leastTrial, longestOwed = time.Second, 150 * time.Millisecond
)

var errFeedBehind = errors.New("its feed is behind the log")

// A watcher keeps the mirror of a shard fed, and earns it a lease as a replica does: by publishing a
// tick of its own.
type watcher struct {
	*mirror.Shard
	handle   *handle
	mayServe atomic.Bool
	advanced pause.Signal
	feed     atomic.Pointer[feed]   // the present one, or the last
	ahead    atomic.Pointer[string] // an owner to turn to next
	reported uint64                 // belongs to the goroutine that follows
}

type feed struct {
	owner   string
	since   time.Duration
	abandon context.CancelCauseFunc
}

func newWatcher(t *handle) *watcher { return &watcher{handle: t, Shard: mirror.New(t.mirrorConfig())} }

func (t *handle) mirrorConfig() mirror.Config {
	s := t.store
	return mirror.Config{Index: t.index, ProducerLabel: s.cfg.ProducerLabel, Budget: s.cfg.Budget, Raw: s.raw, Status: s.directory.StatusOf(t.index)}
}

func (w *watcher) run(ctx context.Context) {
	defer w.handle.vacate(w)
	var ticker sync.WaitGroup
	defer ticker.Wait()
	ticker.Go(func() { w.tick(ctx) })

	var last string
	for failures := 0; ctx.Err() == nil; failures++ {
		if owners := w.handle.store.route(w.handle.index); len(owners) > 0 {
			i := failures % len(owners)
			if owners[i] == last {
				i = (i + 1) % len(owners)
			}
			if ahead := w.ahead.Swap(nil); ahead != nil {
				i = max(0, slices.Index(owners, *ahead))
			}
			last = owners[i]
			from := w.Position()
			err := w.follow(ctx, last, min(feedStall<<min(failures/len(owners), 3), maxFeedStall))
			if w.Position() > from && ctx.Err() == nil {
				w.handle.logger.Info("turning to another owner's feed", "peer", last, "err", err)
				failures = -1
			}
		}
		pause.For(ctx, feedBackoff*time.Duration(min(failures+1, 10)))
	}
}

func (w *watcher) follow(ctx context.Context, owner string, timeout time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	w.feed.Store(&feed{owner, now(), cancel})
	watchdog := time.AfterFunc(timeout, func() { cancel(errors.New("its feed has stalled")) })
	defer watchdog.Stop()
	feed, err := w.handle.store.open(ctx, owner, http.MethodGet, fmt.Sprintf("shards/%d/feed?after=%d", w.handle.index, w.Position()), nil)
	if err != nil {
		return err
	}
	defer feed.Close()
	return w.Follow(&stallReader{feed, watchdog, timeout, feedStall}, w.applied)
}

// turnIfBehind follows a promise to an owner, which has that position. A slow owner would otherwise hold up the queries of all that it feeds.
func (w *watcher) turnIfBehind(asker string, t time.Duration) {
	present := w.feed.Load()
	mayTurn := present != nil && present.owner != asker && t >= present.since+leastTrial
	if mayTurn && w.Position() > 0 && !w.handle.promises.areKept(w.Position(), t-longestOwed) {
		w.ahead.Store(&asker)
		present.abandon(errFeedBehind)
	}
}

func (w *watcher) applied() {
	if w.mayServe.Load() && w.handle.empty() {
		w.handle.offer(w)
	}
	if w.handle.has(w) && w.Roster().LastAwaited() > w.reported {
		w.reported = w.handle.report(w)
	}
	w.advanced.Raise()
	w.handle.advanced.Raise()
}

// tick sends the next one only after the last has come back: each holds up everyone's revisions.
// All mirrors tick on the second, so that their ticks share messages and syncs.
func (w *watcher) tick(ctx context.Context) {
	cfg := &w.handle.store.cfg
	header := logrecord.Record{Flags: logrecord.FromMirror, Writer: cfg.Name}
	if !cfg.BarrierReads {
		header.Flags |= logrecord.ClaimsLease
	}
	for ctx.Err() == nil {
		sent := now()
		from := w.Position()
		if !w.handle.has(w) {
			pause.For(ctx, feedBackoff)
			continue
		}
		limited, cancel := context.WithTimeout(ctx, logwriter.AppendWait)
		header.Time = cfg.Clock.Now().UnixMilli()
		position, err := cfg.Log.Append(limited, w.handle.stream, header.AppendHeader(nil))
		cancel()
		if err != nil || position <= from { // A log that has gone back is in another history, and gives no lease.
			pause.For(ctx, logwriter.AppendBackoff)
			continue
		}
		if !awaitPosition(ctx, w, &w.advanced, position, feedStall) {
			w.feed.Load().abandon(errFeedBehind)
		}
		for ctx.Err() == nil && !awaitPosition(ctx, w, &w.advanced, position, time.Minute) {
		}
		if w.Position() >= position {
			w.handle.confirm(w, sent)
			w.handle.reportBy(w, cfg.Log.Remind) // In case that of a revision was lost.
		}
		if !cfg.BarrierReads {
			pause.For(ctx, sent+logwriter.BarrierEvery-now())
		}
		pause.Until(ctx, w.handle.barrier, min(sent+logwriter.TickEvery-now(), pause.ToBeat(logwriter.TickEvery)))
	}
}

// awaitPosition reports whether r reaches a position in time. advanced is raised whenever it moves.
func awaitPosition(ctx context.Context, r interface{ Position() uint64 }, advanced *pause.Signal, position uint64, limit time.Duration) bool {
	if r.Position() >= position {
		return true
	}
	timer := time.NewTimer(limit)
	defer timer.Stop()
	for {
		moved := advanced.Next()
		if r.Position() >= position {
			return true
		}
		select {
		case <-moved:
		case <-timer.C:
			return false
		case <-ctx.Done():
			return false
		}
	}
}
