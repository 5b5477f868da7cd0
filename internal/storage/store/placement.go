package store

import (
	"context"
	"os"
	"slices"
	"time"

	"vouch/internal/sched/pause"
)

const placeEvery = 200 * time.Millisecond

// A placer keeps a replica of a shard where the log keeps its stream, and a mirror elsewhere. Through
// a move, whichever this node had goes on answering until the other is ready.
type placer struct {
	*handle
	replicating, mirroring *task
	watcher                *watcher // while mirroring
}

func (t *handle) place(ctx context.Context) {
	p := placer{handle: t}
	defer func() {
		p.replicating.stop()
		p.mirroring.stop()
	}()
	if err := t.replica.sweep(); err != nil {
		t.logger.Warn("cannot delete the replica of a shard that has moved away; it only takes room, but check the disk", "err", err)
	}
	if _, err := os.Stat(t.replica.dir); err == nil { // Even if it has been moved away, it may be needed.
		p.startReplica(ctx)
	}
	for running := true; running; running = pause.Beat(ctx, placeEvery) {
		t.forgetFormer()
		switch {
		case slices.Contains(t.store.cfg.Log.Owners(t.stream), t.store.cfg.Name):
			p.hold(ctx)
		case p.replicating == nil || p.watcher != nil || t.replica.core.Load() == nil || t.replaced(ctx):
			p.mirror(ctx)
		}
	}
}

func (p *placer) startReplica(ctx context.Context) {
	p.kept.Store(true)
	p.replica.mayServe.Store(p.watcher == nil)
	p.replicating = startTask(ctx, p.replica.run)
}

func (p *placer) hold(ctx context.Context) {
	if p.replicating == nil {
		p.startReplica(ctx)
	}
	if p.watcher == nil && p.replica.copying.Load() {
		p.startMirror(ctx)
	}
	core := p.replica.core.Load()
	if p.watcher == nil || core == nil || !p.replica.serving() || !p.replica.filled.Load() && !p.empty() {
		return
	}
	p.watcher.mayServe.Store(false)
	p.offer(core)
	if p.has(core) {
		p.replica.mayServe.Store(true)
		p.mirroring.stop()
		p.mirroring = nil
		p.watcher = nil
		if p.replica.core.Load() != core { // It was reopened just then, and did not offer itself.
			p.replicating.stop()
			p.startReplica(ctx)
		}
		p.logger.Info("the shard has moved here")
	}
}

func (p *placer) startMirror(ctx context.Context) {
	if p.watcher == nil {
		p.watcher = newWatcher(p.handle)
		p.mirroring = startTask(ctx, p.watcher.run)
	}
	p.replica.mayServe.Store(false)
	p.watcher.mayServe.Store(true)
}

func (p *placer) mirror(ctx context.Context) {
	p.startMirror(ctx)
	if p.replicating == nil || p.watcher.Position() == 0 {
		return
	}
	p.offer(p.watcher)
	if !p.has(p.watcher) || !p.replaced(ctx) {
		return
	}
	p.replicating.stop()
	p.replicating = nil
	if err := p.replica.discard(); err != nil {
		p.logger.Warn("cannot delete the replica of a shard that has moved away; it only takes room, but check the disk", "err", err)
	}
	p.kept.Store(false)
	p.logger.Info("the shard has moved away")
}

// replaced reports whether everyone who should hold the shard has all of it, on disk or in the log.
func (t *handle) replaced(ctx context.Context) bool {
	owners := t.store.cfg.Log.Owners(t.stream)
	oldest := ^uint64(0) - 1
	for _, name := range owners {
		c, ok := t.store.directory.ReplicaOf(name, t.index)
		if !ok || !c.Whole() {
			return false
		}
		oldest = min(oldest, c.Checkpoint)
	}
	ctx, cancel := context.WithTimeout(ctx, trimWait)
	defer cancel()
	first, err := t.store.cfg.Log.First(ctx, t.stream)
	return err == nil && len(owners) > 0 && first <= oldest+1
}

// Owned is the number of shards that this node keeps a replica of.
func (s *Store) Owned() (n int) {
	for _, t := range s.handles {
		if t.kept.Load() {
			n++
		}
	}
	return n
}
