package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/mirror"
)

const (
	// feedStall is how long a feed may bring nothing, or not bring our tick, before another holder's
	// is tried. Every node ticks more often. It doubles while nothing comes, since a snapshot takes a while.
	feedStall    = 1500 * time.Millisecond
	maxFeedStall = 12 * time.Second
	feedBackoff  = 50 * time.Millisecond
)

var errFeedBehind = errors.New("its feed is behind the log")

// A watcher keeps the mirror of a shard fed, and earns it a lease as a copy does: by publishing a
// tick of its own.
type watcher struct {
	*mirror.Shard
	seat        *seat
	mayTakeSeat atomic.Bool
	advanced    signal
	abandon     atomic.Pointer[context.CancelCauseFunc] // ends the present feed
	reported    uint64                                  // belongs to the goroutine that follows
}

func newWatcher(t *seat) *watcher { return &watcher{seat: t, Shard: mirror.New(t.mirrorConfig())} }

func (t *seat) mirrorConfig() mirror.Config {
	s := t.store
	return mirror.Config{Index: t.index, ProducerLabel: s.cfg.ProducerLabel, Budget: s.cfg.Budget, Raw: s.raw, Status: s.directory.statusOf(t.index)}
}

func (w *watcher) run(ctx context.Context) {
	defer w.seat.vacate(w)
	var ticker sync.WaitGroup
	defer ticker.Wait()
	ticker.Go(func() { w.tick(ctx) })

	var last string
	for failures := 0; ctx.Err() == nil; failures++ {
		if holders := w.seat.store.route(w.seat.index); len(holders) > 0 {
			i := failures % len(holders)
			if holders[i] == last {
				i = (i + 1) % len(holders)
			}
			last = holders[i]
			from := w.Position()
			err := w.follow(ctx, last, min(feedStall<<min(failures/len(holders), 3), maxFeedStall))
			if w.Position() > from && ctx.Err() == nil {
				w.seat.logger.Info("turning to another holder's feed", "peer", last, "err", err)
				failures = -1
			}
		}
		pause.For(ctx, feedBackoff*time.Duration(min(failures+1, 10)))
	}
}

func (w *watcher) follow(ctx context.Context, holder string, patience time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	w.abandon.Store(&cancel)
	watchdog := time.AfterFunc(patience, func() { cancel(errors.New("its feed has stalled")) })
	defer watchdog.Stop()
	feed, err := w.seat.store.open(ctx, holder, http.MethodGet, fmt.Sprintf("shards/%d/feed?after=%d", w.seat.index, w.Position()), nil)
	if err != nil {
		return err
	}
	defer feed.Close()
	return w.Follow(&impatientReader{feed, watchdog, patience, feedStall}, w.applied)
}

func (w *watcher) applied() {
	if w.mayTakeSeat.Load() && w.seat.empty() {
		w.seat.offer(w)
	}
	if w.seat.has(w) && w.Roster().LastRevision() > w.reported {
		w.reported = w.seat.report(w)
	}
	w.advanced.raise()
}

// tick sends the next one only after the last has come back: each holds up everyone's revisions.
func (w *watcher) tick(ctx context.Context) {
	cfg := &w.seat.store.cfg
	header := record{flags: fromMirror, writer: cfg.Name}
	if !cfg.BarrierReads {
		header.flags |= claimsLease
	}
	for ctx.Err() == nil {
		sent := now()
		if !w.seat.has(w) {
			pause.For(ctx, feedBackoff)
			continue
		}
		limited, cancel := context.WithTimeout(ctx, appendWait)
		position, err := cfg.Log.Append(limited, w.seat.stream, header.appendHeader(nil))
		cancel()
		if err != nil {
			pause.For(ctx, appendBackoff)
			continue
		}
		if !awaitPosition(ctx, w, &w.advanced, position, feedStall) {
			(*w.abandon.Load())(errFeedBehind)
		}
		for ctx.Err() == nil && !awaitPosition(ctx, w, &w.advanced, position, time.Minute) {
		}
		if w.Position() >= position {
			w.seat.confirm(w, sent)
			w.seat.report(w)
		}
		pause.Until(ctx, w.seat.barrier, sent+tickEvery-now())
	}
}

// awaitPosition reports whether r reaches a position in time. advanced is raised whenever it moves.
func awaitPosition(ctx context.Context, r interface{ Position() uint64 }, advanced *signal, position uint64, limit time.Duration) bool {
	if r.Position() >= position {
		return true
	}
	timer := time.NewTimer(limit)
	defer timer.Stop()
	for {
		moved := advanced.next()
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
