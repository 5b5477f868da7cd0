package store

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/mirror"
	"vouch/internal/storage/shard"
)

// A handle is where this node's queries find one shard: its replica or its mirror. The lease belongs to
// the handle, so it outlasts a change from one to the other, and only who is in the handle may tell the
// other nodes what this one has published.
type handle struct {
	store   *Store
	index   int
	stream  string
	logger  *slog.Logger
	replica *replica

	kept    atomic.Bool   // the replica is running
	barrier chan struct{} // a query waits for the mirror to send one

	// confirmed is when we sent the newest tick or barrier that the reader has published.
	confirmed    atomic.Int64
	confirmation pause.Signal
	majority     atomic.Pointer[majorityCheck]

	promises promises
	advanced pause.Signal // the reader has published more, or has changed

	mu      sync.Mutex // guards the rest
	reader  shard.Reader
	pending shard.Reader // takes over once it has reached floor; until then, nobody serves the handle
	floor   uint64       // the furthest that an earlier reader had come
	former  []former
}

// A former reader is kept for the cuts that it gave out, since the next reader's roster starts later.
type former struct {
	*mirror.Shard
	until time.Duration
}

func newHandle(s *Store, index int, stream string) *handle {
	t := &handle{store: s, index: index, stream: stream, logger: s.cfg.Logger.With("shard", index), barrier: make(chan struct{}, 1)}
	t.confirmed.Store(int64(never))
	t.replica = newReplica(t)
	return t
}

// offer has r take the handle as soon as it lacks nothing that the handle has shown.
func (t *handle) offer(r shard.Reader) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch t.reader {
	case r:
		t.pending = nil
	case nil:
		t.setReader(r)
	default:
		if t.pending != r {
			t.pending, t.floor = r, max(t.floor, t.reader.Position())
		}
	}
}

func (t *handle) setReader(r shard.Reader) {
	t.reader, t.pending = r, nil
	t.store.setReader(t.index, r)
	t.advanced.Raise()
}

// vacate is called when r has stopped following the shard.
func (t *handle) vacate(r shard.Reader) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch r {
	case t.pending:
		t.pending = nil
	case t.reader:
		if t.confirmed.Swap(int64(never)) != int64(never) { // Otherwise it has given out no cut.
			t.keepFormer()
		}
		t.confirmation.Raise()
		t.floor = max(t.floor, r.Position())
		t.setReader(nil)
	}
}

// has reports whether r serves the handle. If r is the pending reader and has come far enough, it does from now on.
func (t *handle) has(r shard.Reader) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.serves(r)
}

func (t *handle) serves(r shard.Reader) bool {
	if r == t.pending && r.Position() >= t.floor {
		t.keepFormer()
		t.setReader(r)
	}
	return r == t.reader && t.pending == nil
}

func (t *handle) keepFormer() {
	frozen := mirror.Frozen(t.mirrorConfig(), t.reader.Roster(), t.reader.Position())
	t.former = append(t.former, former{frozen, now() + rosterview.CutLife})
}

// Former returns a reader that this node had for a shard before it moved or was reopened, if one keeps the position.
func (s *Store) Former(p shard.Place) shard.Reader {
	t := s.handles[p.Shard]
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range t.former {
		if f.Roster().Keeps(p.Position) {
			return f
		}
	}
	return nil
}

func (t *handle) forgetFormer() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.former = slices.DeleteFunc(t.former, func(f former) bool { return f.until < now() })
}

func (t *handle) empty() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.reader == nil
}

// confirm is called when r has published a record that this node sent at the given time.
func (t *handle) confirm(r shard.Reader, sent time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.serves(r) && r.Position() >= t.floor {
		t.confirmed.Store(max(t.confirmed.Load(), int64(sent)))
		t.confirmation.Raise()
	}
}

func (t *handle) confirmedSince(since time.Duration) bool {
	return time.Duration(t.confirmed.Load()) > since
}

// report tells the shard's replicas how far r has come, and returns that.
func (t *handle) report(r shard.Reader) uint64 { return t.reportBy(r, t.store.cfg.Log.Tell) }

func (t *handle) reportBy(r shard.Reader, tell func(member, topic string, data []byte)) uint64 {
	t.mu.Lock()
	position, serves := r.Position(), t.serves(r)
	t.mu.Unlock()
	p := progress{Store: t.store.cfg.Name}
	if serves {
		p.Published = position
	}
	if _, isReplica := r.(*shard.Shard); isReplica && t.replica.serving() {
		p.Applied = &position
	}
	topic, data := t.store.topic(t.stream), p.encode()
	for _, name := range t.store.route(t.index) {
		tell(name, topic, data)
	}
	return position
}

// local returns this node's replica if it is in the handle. Only then may it take batches, as its
// acknowledgements do not wait for this node's own mirror.
func (t *handle) local() *shard.Shard {
	if core := t.replica.core.Load(); core != nil && t.has(core) {
		return core
	}
	return nil
}

// A task is a goroutine that can be stopped. The nil task is not running.
type task struct {
	cancel context.CancelFunc
	done   chan struct{}
}

func startTask(ctx context.Context, run func(context.Context)) *task {
	ctx, cancel := context.WithCancel(ctx)
	t := &task{cancel, make(chan struct{})}
	go func() {
		defer close(t.done)
		run(ctx)
	}()
	return t
}

func (t *task) stop() {
	if t != nil {
		t.cancel()
		<-t.done
	}
}
