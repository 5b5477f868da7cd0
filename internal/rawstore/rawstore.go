// Package rawstore keeps one shard's raw samples in a Prometheus TSDB, and gives it what the TSDB
// lacks: checkpoints that survive a power cut, show damage, and can be sent to a peer.
//
// A shard's folder holds:
//
//	live/            the TSDB at work; never trusted after a stop
//	checkpoint-N/    hard links to the TSDB's blocks and log segments, and a manifest of their
//	                 sizes and checksums
//	damaged/         the last checkpoint that failed verification, for a person to look at
//
// Every Open rebuilds live/ from the newest checkpoint, so a crash, a clean stop and a peer's
// image all take one path, and the TSDB then holds exactly the samples that it held at the Mark.
package rawstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/compression"
)

var (
	// ErrDamaged means that a checkpoint or an image is not what was written.
	ErrDamaged = errors.New("checkpoint is damaged")
	// ErrClosed is returned to queries that arrive after Close.
	ErrClosed = errors.New("the raw store is closing; retry, or ask another server")
)

// Config says where a DB lives and how much it keeps.
type Config struct {
	Dir            string
	Retention      time.Duration // zero keeps samples of any age
	RetentionBytes int64         // zero sets no limit
	Thorough       bool          // verify every block at Open, not only the newest
	Logger         *slog.Logger
}

// State is what the owner keeps in a checkpoint beside the samples.
type State struct {
	Position uint64 // the last log record that the checkpoint covers
	Data     []byte
}

// A DB is one shard's raw samples. One goroutine appends; any may query.
type DB struct {
	dir  string
	tsdb *tsdb.DB

	stopCompaction context.CancelFunc

	// files is held while the set of files must not change, or is changing: from Mark to the end
	// of Save, and during Compact. It guards saved and spoiled.
	files   sync.Mutex
	saved   checkpoint
	spoiled error

	mu      sync.RWMutex // guards closed, and orders readers.Add before readers.Wait
	closed  bool
	readers sync.WaitGroup
}

// Open restores the newest checkpoint in cfg.Dir, or starts empty if there is none. A damaged
// checkpoint is set aside and reported as ErrDamaged, so the next Open starts empty.
func Open(cfg Config) (*DB, State, error) {
	db, state, err := open(cfg)
	if errors.Is(err, ErrDamaged) {
		err = errors.Join(err, setAside(cfg.Dir))
	}
	return db, state, err
}

func open(cfg Config) (*DB, State, error) {
	live := filepath.Join(cfg.Dir, liveDir)
	if err := makeEmpty(live); err != nil {
		return nil, State{}, err
	}
	saved, state, err := loadNewest(cfg.Dir)
	if err != nil {
		return nil, State{}, err
	}
	if err := saved.verify(cfg.Thorough); err != nil {
		return nil, State{}, err
	}
	if err := needRoom(cfg.Dir, saved.replayRoom()); err != nil {
		return nil, State{}, err
	}
	if err := saved.restore(live); err != nil {
		return nil, State{}, fmt.Errorf("cannot restore %s: %w", saved.dir, err)
	}

	ctx, stop := context.WithCancel(context.Background())
	inner, err := tsdb.Open(live, slog.New(warningsOnly{cfg.Logger.Handler()}), nil, options(ctx, cfg), nil)
	if err != nil {
		stop()
		return nil, State{}, fmt.Errorf("cannot open the TSDB in %s: %w", live, err)
	}
	inner.DisableCompactions()
	db := &DB{dir: cfg.Dir, tsdb: inner, stopCompaction: stop, saved: saved}
	if err := saved.checkNotRepaired(live); err != nil {
		return nil, State{}, errors.Join(err, db.Close())
	}
	return db, state, nil
}

// options configures the TSDB. Its compactions are abandoned when ctx ends.
func options(ctx context.Context, cfg Config) *tsdb.Options {
	const century = 100 * 365 * 24 * time.Hour

	o := tsdb.DefaultOptions()
	o.RetentionDuration = cfg.Retention.Milliseconds()
	o.MaxBytes = cfg.RetentionBytes
	o.MaxBlockDuration = max(o.MinBlockDuration, o.RetentionDuration/10)
	o.OutOfOrderTimeWindow = century.Milliseconds() // The shard decides what is too late.
	o.IsolationDisabled = true                      // The shard masks by cut.
	o.NoLockfile = true                             // The store locks the folder above.
	o.BlockReloadInterval = century                 // Compact does that timer's work.
	o.WALCompression = compression.Snappy

	// The defaults suit one TSDB to a process, and we have one to a shard.
	o.StripeSize = 1024
	o.WALSegmentSize = 32 << 20
	o.HeadChunksWriteBufferSize = 512 << 10
	o.WALReplayConcurrency = min(4, runtime.GOMAXPROCS(0))

	o.NewCompactorFunc = func(_ context.Context, r prometheus.Registerer, l *slog.Logger, ranges []int64, pool chunkenc.Pool, _ *tsdb.Options) (tsdb.Compactor, error) {
		return tsdb.NewLeveledCompactor(ctx, r, l, ranges, pool, nil)
	}
	return o
}

// Appender implements storage.Appendable. It must not be used once Close has been called.
func (db *DB) Appender(ctx context.Context) storage.Appender {
	return carefulAppender{db.tsdb.Appender(ctx), db.dir}
}

// Querier implements storage.Queryable. The DB stays open until the querier is closed.
func (db *DB) Querier(mint, maxt int64) (storage.Querier, error) {
	if !db.enter() {
		return nil, ErrClosed
	}
	q, err := db.tsdb.Querier(mint, maxt)
	if err != nil {
		db.readers.Done()
		return nil, err
	}
	return &querier{Querier: q, leave: db.readers.Done}, nil
}

// enter reports whether the DB is open, and if so keeps it open until readers.Done.
func (db *DB) enter() bool {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if !db.closed {
		db.readers.Add(1)
	}
	return !db.closed
}

type querier struct {
	storage.Querier
	leave func()
}

func (q *querier) Close() error {
	if q.leave == nil {
		return nil
	}
	defer q.leave()
	q.leave = nil
	return q.Querier.Close()
}

// Compact moves old samples from memory into blocks and merges blocks, if either is due.
// If it fails, or ctx ends while it runs, no further checkpoint can be taken: reopen the DB.
func (db *DB) Compact(ctx context.Context) error {
	if !db.enter() {
		return ErrClosed
	}
	defer db.readers.Done()
	db.files.Lock()
	defer db.files.Unlock()
	defer context.AfterFunc(ctx, db.stopCompaction)()

	if err := db.moveChunks(); err != nil {
		return err
	}
	// A compaction that stops half way can leave markers in the out-of-order log which make a
	// replay discard samples that never reached a block.
	if err := db.tsdb.Compact(ctx); err != nil {
		db.spoiled = fmt.Errorf("cannot compact %s: %w", db.dir, err)
	}
	return db.spoiled
}

// Series counts the series in memory.
func (db *DB) Series() uint64 { return db.tsdb.Head().NumSeries() }

// Close turns new queries away, waits for those under way, and discards whatever is not in a
// checkpoint. A Mark must have been saved first.
func (db *DB) Close() error {
	db.mu.Lock()
	db.closed = true
	db.mu.Unlock()
	db.stopCompaction()
	db.readers.Wait()
	return errors.Join(db.closeTSDB(), os.RemoveAll(filepath.Join(db.dir, liveDir)))
}

// warningsOnly drops the TSDB's running commentary, which every shard would repeat.
type warningsOnly struct{ slog.Handler }

func (h warningsOnly) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn && h.Handler.Enabled(ctx, level)
}
