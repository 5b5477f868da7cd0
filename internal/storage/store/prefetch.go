package store

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"vouch/internal/wire/batch"
)

// A sample that is older than its series' newest may be saved already, and each replica has to look. If that took
// a cold disk, the whole shard's log would wait. So the replicas are first asked to read what they will need into
// the page cache, and only this batch's sender waits.

const (
	// likelyCached is how far before a producer's newest sample the others are in the head, or were just written.
	likelyCached = 2 * 60_000
	// prefetchWait bounds what a replica that is stuck can cost the sender, for a whole request.
	prefetchWait = 4 * time.Second
	// prefetchesOfRequest is how many of a request's batches are read for at once.
	prefetchesOfRequest = 16
	// maxPrefetches bounds the connections that they take, as maxRelays does. Further batches go without.
	maxPrefetches = 32
)

// rereads reports whether a batch has samples that must be looked for in older segments.
func (r *replica) rereads(producer string, span batch.Span, now int64) bool {
	core := r.core.Load()
	from := span.From
	if core == nil || from > now-likelyCached {
		return false
	}
	mask, err := core.WorkingRoster().Mask(producer, core.Position())
	return err == nil && from+likelyCached < mask.Through
}

// prefetch has every replica that is in touch read the saved samples that a batch may repeat. The batch
// is no worse off if that fails.
func (r *replica) prefetch(ctx context.Context, encoded []byte) {
	defer r.store.prefetches.Add(-1)
	if r.store.prefetches.Add(1) > maxPrefetches {
		return
	}
	var peers sync.WaitGroup
	defer peers.Wait()
	for _, name := range r.store.route(r.handle.index) {
		if _, inTouch := r.store.directory.ReplicaOf(name, r.handle.index); inTouch {
			peers.Go(func() {
				_, _ = r.store.exchange(ctx, name, http.MethodPost, fmt.Sprintf("shards/%d/prefetch", r.handle.index), encoded)
			})
		}
	}
	_, _ = r.prefetchHere(ctx, encoded)
}

func (r *replica) prefetchHere(ctx context.Context, encoded []byte) (_ []byte, err error) {
	var b batch.Batch
	if core := r.core.Load(); core != nil && b.Decode(encoded) == nil {
		span := batch.SpanOf(encoded)
		oldest := r.store.cfg.Clock.Now().UnixMilli() - r.store.cfg.Limits.LateFor(&b).Milliseconds()
		span.From = max(span.From, oldest) // An older sample is refused without being looked for.
		err = core.Prefetch(ctx, &b, span)
	}
	return nil, err
}

func servePrefetch(w http.ResponseWriter, req *http.Request, r *replica) {
	exchanges(r.prefetchHere)(w, req)
}
