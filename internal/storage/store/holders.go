package store

import (
	"context"
	"net/http"
	"time"

	"vouch/internal/sched/turns"
	"vouch/internal/storage/mirror"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
)

// heldWait is how long a writer may take to reach a reader's position. It is long, since the next replica would have to build the view anew.
const heldWait = 2 * time.Second

// ReadHeld is ReadDistant for all the shards of views that their writers hold, or are to build.
func (s *Store) ReadHeld(ctx context.Context, places []shard.Place, requests []slabs.ReadRequest, responses []slabs.ReadResponse) error {
	return s.holders.Read(ctx, places, requests, responses)
}

func (s *Store) sendHeld(ctx context.Context, name string, request []byte) ([]byte, error) {
	if name == s.cfg.Name {
		return s.serveHeld(ctx, request)
	}
	return s.exchange(ctx, name, http.MethodPost, "held", request)
}

func (s *Store) serveHeld(ctx context.Context, request []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.closing, cancel)()
	h, deadline := owners.Get().(*mirror.Responder), now()+heldWait
	defer owners.Put(h)
	h.Open = func(p shard.Place) *shard.Shard { return s.replicaAt(ctx, p, deadline-now()) }
	return h.ReplyOnceBuilt(s.cfg.Turns.Context(ctx, turns.Graphs), nil, request)
}
