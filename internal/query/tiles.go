package query

import (
	"context"
	"errors"
	"sync"
	"time"
	"weak"

	"vouch/internal/query/recording"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/shard"
)

const (
	// tilesIdleFor is how long the steps of a rule that nobody reads are kept, at least.
	tilesIdleFor = time.Hour
	// longestLateFill bounds the work on a request that its client has been told to retry, and lateFills the requests that wait for that.
	longestLateFill = 10 * time.Minute
	lateFills       = 16
)

// tiles are the steps of recording rules that a server keeps.
type tiles struct {
	limit      int64
	unfinished chan Request

	mu      sync.Mutex
	cache   *recording.Cache
	rosters map[int]weak.Pointer[rosterview.View] // whose revisions it has followed
	swept   int64                                 // the cache's mark
}

// cacheFor returns the cache, and whether it may be used with some shards. A roster that has been restored
// knows nothing of the deletions before that, so the cache starts afresh. But a client's cut may be in a former one.
func (t *tiles) cacheFor(shards []shard.Reader, current bool) (_ *recording.Cache, usable bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, s := range shards {
		known, seen := t.rosters[i]
		switch {
		case s == shard.Omitted || known.Value() == s.Roster():
			continue
		case seen && !current:
			return t.cache, false
		case seen:
			t.cache = recording.NewCache(t.limit)
			t.swept = 0
		}
		t.rosters[i] = weak.Make(s.Roster())
	}
	return t.cache, true
}

func (t *tiles) init(limit int64) {
	t.limit, t.cache = limit, recording.NewCache(limit)
	t.rosters = map[int]weak.Pointer[rosterview.View]{}
	t.unfinished = make(chan Request, lateFills)
}

// TileBytes is the memory that the steps of recording rules take.
func (e *Engine) TileBytes() int64 {
	e.tiles.mu.Lock()
	defer e.tiles.mu.Unlock()
	return e.tiles.cache.Bytes()
}

func (t *tiles) sweep() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.swept = t.cache.Sweep(t.swept)
}

// fillLater has the server go on with the history that a request could not finish.
func (a *attempt) fillLater() {
	if a.req.late || a.req.Rule != nil {
		return // Its caller goes on by itself.
	}
	req := Request{Expr: a.req.Expr, Grid: a.grid, Options: a.req.Options, Quiet: true, Assumption: a.assume(a.lens(), nil), late: true}
	req.Cut, req.Class, req.MinCoverage = "", exact.Person, a.lens().MinCoverage
	req.Take = func(context.Context, Snapshot) error { return nil }
	select {
	case a.tiles.unfinished <- req:
	default: // The client's next try goes on.
	}
}

// tendTiles finishes those requests, and drops idle tiles, until ctx ends.
func (e *Engine) tendTiles(ctx context.Context) {
	sweep := time.NewTicker(tilesIdleFor)
	defer sweep.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-sweep.C:
			e.tiles.sweep()
		case req := <-e.tiles.unfinished:
			fill, cancel := context.WithTimeout(ctx, longestLateFill)
			for err := recording.ErrFilling; errors.Is(err, recording.ErrFilling) && fill.Err() == nil; {
				_, err = e.answer(fill, req)
			}
			cancel()
		}
	}
}
