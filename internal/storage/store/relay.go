package store

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
)

// maxRelays bounds the requests that a store is passing on. Each takes a connection. If slow verdicts had thousands
// opened, their handshakes would make verdicts slower still, and the process would run out of descriptors.
const maxRelays = 256

// A relay passes batches on to the stores that hold their shards, for senders that have producers
// in many. A batch that reaches two stores does no harm.
type relay struct {
	*Store
	promptly bool
	encoded  [][]byte
	verdicts []batch.Verdict
	shards   []int // of each batch
}

// pass fills in the verdicts of the chosen batches, and reports whether any store took some.
func (r *relay) pass(ctx context.Context, chosen []int, tried []string) (taken bool) {
	byStore, writes := map[string][]int{}, r.routes.Load().writes
	for _, i := range chosen {
		names := writes[r.shards[i]]
		if next := slices.IndexFunc(names, func(name string) bool { return !slices.Contains(tried, name) }); next >= 0 {
			byStore[names[next]] = append(byStore[names[next]], i)
		}
	}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for name, group := range byStore {
		wg.Go(func() {
			ok := r.send(ctx, name, group) || ctx.Err() == nil && r.pass(ctx, group, append(slices.Clip(tried), name))
			mu.Lock()
			defer mu.Unlock()
			taken = taken || ok
		})
	}
	wg.Wait()
	return taken
}

func (r *relay) send(ctx context.Context, name string, group []int) bool {
	defer r.relays.Add(-1)
	if r.relays.Add(1) > maxRelays {
		if g := access.GrantOf(ctx); g.Has(access.Write) || r.unrelayed.Refuse(g.Producer, now()) { // A few hosts may not pause every shard.
			r.TurnedAway()
		}
		for _, i := range group {
			r.verdicts[i].Outcome = batch.Busy
		}
		return true
	}
	var request []byte
	for _, i := range group {
		request = batch.AppendRequest(request, r.encoded[i:i+1])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.cfg.Answering != nil { // A store may be heard in the log, and yet be out of our reach.
		defer context.AfterFunc(r.cfg.Answering(name), cancel)()
	}
	path := "batches"
	if now() < time.Duration(r.refusingUntil.Load()) {
		path += "/refusing"
	}
	if r.promptly {
		path += "?promptly"
	}
	reply, err := r.exchange(ctx, name, http.MethodPost, path, request)
	if err != nil {
		return false
	}
	verdicts, err := batch.DecodeVerdicts(reply)
	if err != nil || len(verdicts) != len(group) {
		return false
	}
	for j, i := range group {
		r.verdicts[i] = verdicts[j]
	}
	return true
}
