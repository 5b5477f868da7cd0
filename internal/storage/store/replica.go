package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/roster"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/inventory"
	"vouch/internal/storage/store/logwriter"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/format"
)

const (
	minReopenBackoff = 100 * time.Millisecond
	maxReopenBackoff = 10 * time.Second
	// compactEvery is short because full heads leave the heap then too, and history fills them fast.
	compactEvery = 5 * time.Second

	discarded = ".moved" // ends the name of a folder that is being deleted
)

// A replica is this node's replica of one shard. It lasts as long as the store, while its DB, core
// and follower are replaced at each reopening.
type replica struct {
	handle *handle
	store  *Store
	stream string
	dir    string
	logger *slog.Logger

	writer      *logwriter.Writer
	peers       peers
	silences    silences
	notices     rawstore.Notices
	othersTime  atomic.Int64 // that of the last record that another server has written while this one was following
	planChanged chan struct{}
	mayServe    atomic.Bool            // when it is opened; otherwise a mirror has it
	copying     atomic.Bool            // another replica has converted the shard, and this one has yet to copy that
	replaying   atomic.Pointer[replay] // or nil
	lacksBefore atomic.Int64           // as in rawstore.Usage, when it was last opened or closed

	// These are nil or false while it is closed.
	db        atomic.Pointer[rawstore.DB]
	core      atomic.Pointer[shard.Shard]
	filled    atomic.Bool // it has finished its first backfill
	returning atomic.Bool // see returning.go

	ticked     atomic.Int64 // when we sent the newest tick or barrier that the open core has published
	computing  atomic.Bool  // the shard's summaries, which the other replicas copy
	summarized atomic.Int64 // their bytes when they were last whole, or those of their file at the opening

	advanced, revised, awaited pause.Signal

	scrubbed, repaired atomic.Uint64 // bytes and segments, for operators
	samples, refused   atomic.Uint64 // for operators
	wanted             atomic.Uint64 // a backup waits for a checkpoint of this position
	refusedOfTeams     sync.Map      // an *atomic.Uint64 for a team's selector; for operators

	trimmed   atomic.Uint64 // the log is known to be trimmed behind this position
	source    string        // the peer that gave the last snapshot; belongs to run
	phase     float64       // of its checkpoints; likewise
	hasFailed bool          // at some time; likewise

	bucket        bucketState
	mover         mover   // belongs to moveNext
	checks, lists backoff // to checkNext, and to keepListed

	telling sync.Mutex          // guards the next
	closed  shardlog.Checkpoint // what the log is told while there is no core

	mu          sync.Mutex // guards the rest
	state       apiv1.ShardState
	trouble     error
	attempt     inventory.Attempt // to convert the shard
	checkpoints []uint64          // the positions of the last few, oldest first; the newest is on disk
}

func newReplica(t *handle) *replica {
	r := &replica{
		handle: t, store: t.store, stream: t.stream, dir: filepath.Join(t.store.cfg.Dir, t.stream), logger: t.logger,
		planChanged: make(chan struct{}, 1), state: apiv1.ShardLoading,
	}
	cfg := &r.store.cfg
	r.writer = logwriter.New(logwriter.Config{
		Name: cfg.Name, Stream: r.stream, Log: cfg.Log, InUse: cfg.InUse, Clock: cfg.Clock, Logger: r.logger, GroupCommit: &r.store.groupCommit,
		BarrierReads: cfg.BarrierReads, Absent: r.absent, KeptUp: r.peers.keptUp,
		Limits: cfg.Limits, Keep: r.keep, FullHosts: r.store.fullHosts, Pressure: cfg.Pressure, Quotas: cfg.Quotas, Isolated: cfg.Isolated, HoldUps: cfg.HoldUps,
	})
	r.ticked.Store(int64(never))
	return r
}

// serving reports whether the replica has caught up with its log within the last lease term.
func (r *replica) serving() bool { return time.Duration(r.ticked.Load()) > now()-lease.Term }

// discard deletes the closed replica, in such a way that a crash cannot leave half of one.
func (r *replica) discard() error {
	defer r.noteClosed()
	r.resetCheckpoints(0)
	if err := errors.Join(r.sweep(), os.Rename(r.dir, r.dir+discarded)); err != nil {
		return err
	}
	return r.sweep()
}

// sweep deletes what is left of a discarded replica.
func (r *replica) sweep() error { return os.RemoveAll(r.dir + discarded) }

func (r *replica) setState(state apiv1.ShardState, trouble error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state = state
	r.trouble = trouble
}

func (r *replica) asClosed() inventory.ClosedReplica {
	checkpoint := r.checkpointed()
	r.mu.Lock()
	defer r.mu.Unlock()
	return inventory.ClosedReplica{State: r.state, Checkpoint: checkpoint, LacksBefore: r.lacksBefore.Load(), Attempt: r.attempt}
}

// run keeps the shard open until ctx ends.
func (r *replica) run(ctx context.Context) {
	defer r.setState(apiv1.ShardStopped, nil)
	defer startTask(ctx, r.writer.Run).stop()
	backoff := minReopenBackoff
	for convert := false; ; {
		opened := now()
		err := r.serve(ctx, convert)
		if ctx.Err() == nil {
			r.noteClosed()
		}
		// One that meets damage while it converts may keep more than its peers. They lend to its next attempt.
		isDamaged := errors.Is(err, rawstore.ErrDamaged) && (!convert || r.asClosed().Attempt != inventory.Failed)
		convert = errors.Is(err, errUnconverted) && r.awaitConversion(ctx)
		if ctx.Err() == nil && (errors.Is(err, errUnconverted) || errors.Is(err, errConvertedAgain)) {
			r.noteClosed()
			continue
		}
		// A replica that is far behind cannot borrow what it needs to apply the log, so it skips ahead. One that cannot
		// read its checkpoint tries for a while first, as the disk may come back.
		if errors.Is(err, shardlog.ErrTrimmed) || isDamaged && (r.checkpointed() > 0 || backoff == maxReopenBackoff) {
			r.setState(apiv1.ShardFetching, nil)
			unfetched := r.fetchSnapshot(ctx)
			if unfetched == nil {
				r.noteClosed()
				continue
			}
			err = errors.Join(err, unfetched)
		}
		if ctx.Err() != nil {
			return
		}
		if now()-opened > compactEvery+r.store.cfg.CheckpointEvery {
			backoff = minReopenBackoff
		}
		if errors.Is(err, format.ErrNewer) {
			r.logger.Error("this replica has stopped at something that it does not know; run the newest of the releases that `vouch status` shows", "err", err)
		} else {
			r.logger.Error("shard failed and will be reopened from its checkpoint; if this recurs, check that the disk is sound and has room", "err", err, "in", backoff)
		}
		r.setState(apiv1.ShardFailed, err)
		r.hasFailed = true
		if !pause.For(ctx, backoff) {
			return
		}
		backoff = min(2*backoff, maxReopenBackoff)
	}
}

// serve opens the shard from its checkpoint and follows the log until something fails or ctx ends.
func (r *replica) serve(ctx context.Context, convert bool) error {
	r.setState(apiv1.ShardLoading, nil)
	stopListening, err := r.store.cfg.Log.Listen(r.store.topic(r.stream), r.hear)
	if err != nil {
		return err
	}
	defer stopListening()
	db, core, err := r.open(convert)
	if err != nil {
		return err
	}
	defer func() {
		r.lacksBefore.Store(db.Usage().LacksBefore)
		if err := db.Close(); err != nil {
			r.logger.Warn("cannot close the raw store; nothing is lost, but check the disk", "err", err)
		}
		r.store.directory.RaiseHorizon(db.Horizon()) // Its notices run on.
	}()

	// A tick that the checkpoint covers may have given a lease that is still running.
	for name := range r.store.cfg.Peers() {
		if name != r.store.cfg.Name && core.Position() > 0 {
			r.peers.ticked(name)
		}
	}
	if len(core.WorkingRoster().Producers()) > 0 { // Otherwise it may never have had a tick.
		r.store.retention.Saw(core.WorkingRoster().Keep())
	}
	r.phase = checkpointPhase(r.handle.index, r.store.cfg.Log.Owners(r.stream), r.store.cfg.Name)
	r.loadExemplars(core)
	r.silences.started.Store(r.store.cfg.Clock.Now().UnixMilli())
	r.silences.resume(core.WorkingRoster().LogTime(), core.WorkingRoster().SavedSilences())
	r.loadSummaries(core)
	if convert {
		r.setState(apiv1.ShardConverting, nil)
		r.noteOpening()
		err := newFollower(r, db, core).convert(ctx)
		r.noteAttempt(err)
		if err != nil {
			return err
		}
	}
	if r.hasFailed { // On a full disk, it may not stay open until its turn to compact.
		db.SetRetention(r.retention())
		db.Expire()
	}
	r.db.Store(db)
	r.core.Store(core)
	r.noteOpening()
	if r.mayServe.Load() {
		r.handle.offer(core)
	}
	r.setState(apiv1.ShardCatchingUp, nil)
	r.writer.Start(core.Position())

	summarizing := startTask(ctx, (&summarizer{replica: r, core: core, summaries: core.Summaries()}).run)
	err = newFollower(r, db, core).run(ctx)
	summarizing.stop()
	r.computing.Store(false)

	r.core.Store(nil)
	r.handle.vacate(core)
	r.ticked.Store(int64(never))
	r.filled.Store(false)
	r.writer.Stop()
	r.db.Store(nil)
	return err
}

func (r *replica) open(convert bool) (*rawstore.DB, *shard.Shard, error) {
	cfg := &r.store.cfg
	db, saved, err := rawstore.Open(rawstore.Config{
		Dir:           r.dir,
		ProducerLabel: cfg.ProducerLabel,
		LowMemory:     func() bool { return cfg.Pressure != nil && cfg.Pressure() >= roster.PressureHigh },
		Alone:         len(cfg.Log.Members()) == 1,
		Peers:         repairPeers{r},
		Clock:         cfg.Clock,
		Reads:         &r.store.rawReads,
		Notices:       &r.notices,

		WindowCacheBytes: cfg.WindowBytes,
	})
	r.resetCheckpoints(saved.Position)
	if err != nil {
		return nil, nil, err
	}
	r.lacksBefore.Store(db.Usage().LacksBefore)
	if saved.Position == 0 {
		core := shard.New(cfg.ProducerLabel, db)
		core.SetFormat(format.OldestLive)
		r.equip(core)
		return db, core, nil
	}
	if saved.Format > format.Current {
		err := format.Unknown(fmt.Errorf("it has format %d, and the newest known is %d", saved.Format, format.Current))
		return nil, nil, errors.Join(fmt.Errorf("cannot open the checkpoint: %w", err), db.Close())
	}
	if saved.Format < format.OldestLive && !convert {
		return nil, nil, errors.Join(errUnconverted, db.Close())
	}
	core, err := shard.Restore(cfg.ProducerLabel, db, saved.Data)
	if err != nil {
		r.resetCheckpoints(0)
		err = fmt.Errorf("cannot restore the roster; delete %s to fetch it from a peer: %w", r.dir, err)
		return nil, nil, errors.Join(err, db.Close())
	}
	core.SetFormat(max(saved.Format, format.OldestLive))
	core.SetHalt(saved.Halt)
	r.equip(core)
	return db, core, nil
}

func (r *replica) equip(core *shard.Shard) {
	core.Summaries().SetBudget(r.store.cfg.Budget)
	core.SetBucket(r.store.cfg.History.Bucket, r.handle.index, r.store.cfg.Shards)
}

func (r *replica) compact(ctx context.Context) {
	db := r.db.Load()
	if db == nil {
		return
	}
	db.SetRetention(r.retention())
	r.expire(ctx, db)
	if err := db.Compact(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, rawstore.ErrClosed) {
		r.logger.Error("compaction failed and will be tried again; check that the disk is sound and has room", "err", err)
	}
}
