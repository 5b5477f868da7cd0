package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/pause"
	"vouch/internal/rawstore"
	"vouch/internal/shard"
	"vouch/internal/shardlog"
)

const (
	minReopenBackoff = 100 * time.Millisecond
	maxReopenBackoff = 10 * time.Second
	// compactEvery is short because full heads leave the heap then too, and history fills them fast.
	compactEvery = 5 * time.Second
)

// A replica is this node's copy of one shard. It lasts as long as the store, while its DB, core
// and follower are replaced at each reopening.
type replica struct {
	store  *Store
	index  int
	stream string
	dir    string
	logger *slog.Logger

	writer      *writer
	peers       peers
	planChanged chan struct{}
	db          atomic.Pointer[rawstore.DB] // nil while closed

	// confirmed is when we sent the newest tick or barrier that the open core has published.
	confirmed    atomic.Int64
	confirmation signal

	trimmed uint64 // belongs to the goroutine that trims

	mu          sync.Mutex // guards the rest
	state       State
	trouble     error
	checkpoints []uint64 // the positions of the last few, oldest first; the newest is on disk
}

func newReplica(s *Store, index int, stream string) *replica {
	logger := s.cfg.Logger.With("shard", index)
	r := &replica{
		store: s, index: index, stream: stream, dir: filepath.Join(s.cfg.Dir, stream), logger: logger,
		planChanged: make(chan struct{}, 1), state: Loading,
	}
	r.writer = newWriter(&s.cfg, stream, &r.peers, logger)
	r.confirm(never)
	return r
}

func (r *replica) confirm(sent time.Duration) {
	r.confirmed.Store(int64(sent))
	r.confirmation.raise()
}

func (r *replica) confirmedSince(since time.Duration) bool {
	return time.Duration(r.confirmed.Load()) > since
}

func (r *replica) setState(state State, trouble error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state, r.trouble = state, trouble
}

// run keeps the shard open until ctx ends.
func (r *replica) run(ctx context.Context) {
	defer r.setState(Stopped, nil)
	backoff, suspect := minReopenBackoff, false
	for {
		opened := now()
		err := r.serve(ctx, suspect)
		if errors.Is(err, shardlog.ErrTrimmed) {
			r.setState(Fetching, nil)
			if err = r.fetchImage(ctx); err == nil {
				continue
			}
		}
		if ctx.Err() != nil {
			return
		}
		if now()-opened > compactEvery+r.store.cfg.CheckpointEvery {
			backoff = minReopenBackoff
		}
		r.logger.Error("shard failed and will be reopened", "err", err, "in", backoff)
		r.setState(Failed, err)
		if !pause.For(ctx, backoff) {
			return
		}
		backoff, suspect = min(2*backoff, maxReopenBackoff), true
	}
}

// serve opens the shard from its checkpoint and follows the log until something fails or ctx ends.
func (r *replica) serve(ctx context.Context, suspect bool) error {
	r.setState(Loading, nil)
	db, core, err := r.open(suspect)
	if err != nil {
		return err
	}
	defer func() {
		if err := db.Close(); err != nil {
			r.logger.Warn("cannot close the raw store", "err", err)
		}
	}()

	// A tick that the checkpoint covers may have given a lease that is still running.
	for _, name := range r.store.peers {
		r.peers.ticked(name)
	}
	r.store.setCore(r.index, core)
	r.db.Store(db)
	r.setState(CatchingUp, nil)
	r.writer.start(core.Position())

	err = newFollower(r, db, core).run(ctx)

	r.confirm(never)
	r.writer.stop()
	r.db.Store(nil)
	r.store.setCore(r.index, nil)
	return err
}

func (r *replica) open(suspect bool) (*rawstore.DB, *shard.Shard, error) {
	cfg := &r.store.cfg
	db, saved, err := rawstore.Open(rawstore.Config{
		Dir:            r.dir,
		ProducerLabel:  cfg.ProducerLabel,
		Retention:      cfg.Retention,
		RetentionBytes: cfg.RetentionBytes / int64(cfg.Shards),
		Thorough:       suspect,
	})
	r.resetCheckpoints(saved.Position)
	if err != nil {
		return nil, nil, err
	}
	if saved.Position == 0 {
		core := shard.New(cfg.ProducerLabel, db)
		core.SetBudget(cfg.Budget)
		return db, core, nil
	}
	core, err := shard.Restore(cfg.ProducerLabel, db, saved.Data)
	if err != nil {
		r.resetCheckpoints(0)
		err = fmt.Errorf("cannot restore the roster; delete %s to fetch it from a peer: %w", r.dir, err)
		return nil, nil, errors.Join(err, db.Close())
	}
	core.SetBudget(cfg.Budget)
	return db, core, nil
}

// compact leaves a failure to the follower, which meets it at its next checkpoint.
func (r *replica) compact(ctx context.Context) {
	db := r.db.Load()
	if db == nil {
		return
	}
	if err := db.Compact(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, rawstore.ErrClosed) {
		r.logger.Error("compaction failed", "err", err)
	}
}
