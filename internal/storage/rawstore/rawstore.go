package rawstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/clock"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/catalog"
	"vouch/internal/storage/rawstore/head"
	"vouch/internal/storage/rawstore/segment"
	"vouch/internal/wire/refusal"
)

var (
	// ErrDamaged means that a checkpoint or a snapshot is not what was written. From a read, it means
	// that no other replica could make up for that just now.
	ErrDamaged = segment.ErrDamaged
	// ErrLost means that some of the samples that a read wanted are damaged on every replica.
	ErrLost = errors.New("samples are damaged on every replica")
	// ErrVersion means that a checkpoint or a snapshot is sound, but in another format.
	ErrVersion = errors.New("the checkpoint was written by another version of Vouch")
	// ErrClosed is returned to queries that arrive after Close, as when their shard has just moved. They may go elsewhere.
	ErrClosed error = refusal.New(refusal.Unavailable, "the raw store is closing; retry, or ask another server")
)

// Config says where a DB lives and how much it keeps.
type Config struct {
	Dir            string
	ProducerLabel  string
	Retention      time.Duration // zero keeps samples of any age
	RetentionBytes int64         // zero sets no limit
	Peers          Peers         // nil if there are no other replicas
	Alone          bool          // there never will be others
	Clock          *clock.Clock  // for retention
	LowMemory      func() bool   // reports whether memory is short; may be nil
	Reads          *ReadWatch    // may be nil
	Notices        *Notices      // may be nil
	// WindowCacheBytes lowers the memory that long windows may keep from step to step. Zero leaves the usual limit.
	WindowCacheBytes int64
}

// State is what the owner keeps in a checkpoint beside the samples.
type State struct {
	Position uint64 // the last log record that the checkpoint covers
	Format   int    // of the rules that made it, or 0 before format 6
	Halt     string // that the shard is in, if any
	Data     []byte
}

// A DB is one shard's raw samples. One goroutine appends; any may query.
type DB struct {
	cfg          Config
	names        atomic.Pointer[names]
	horizon      atomic.Int64
	wholeFrom    atomic.Int64
	floor        atomic.Int64
	forgotten    func(producer string) int64 // or nil
	hasMoved     atomic.Bool
	appender     appender
	windowCaches windowCaches

	closing context.Context // ends at Close
	stop    context.CancelFunc
	users   sync.WaitGroup // queriers and compactions

	compacting sync.Mutex // held during Compact and Repair
	spilling   sync.Mutex // held while heads are written out
	saved      []*stored  // what the manifest may list; belongs to the Mark

	mu         sync.RWMutex // guards the rest, and orders users.Add before users.Wait
	segments   []*stored    // oldest written first
	heads      []*head.Head // likewise, and never changed in place; the last takes the commits
	spilled    int          // counts the heads that have become segments
	dropped    int64        // the horizon of the segments that have gone
	thinned    int64        // what dropped was when the floor was last lowered, if that lay above the floor
	scrubbed   uint64       // the ID of the segment that Scrub took last
	tombstones tombstones   // never changed in place
	marked     bool
	spoiled    error // why no further checkpoint may be taken
}

// Open restores the checkpoint in cfg.Dir, or starts empty if there is none. Damaged segments are
// left to Repair. If neither copy of the manifest is sound, the checkpoint is set aside and reported
// as ErrDamaged, so the next Open starts empty. One that the disk failed to read is ErrDamaged too, but stays as it is.
func Open(cfg Config) (*DB, State, error) {
	if cfg.Peers == nil {
		cfg.Peers = alone{}
	}
	cfg.Notices = cmp.Or(cfg.Notices, new(Notices))
	db := &DB{cfg: cfg, heads: []*head.Head{head.New()}, dropped: math.MinInt64, scrubbed: rand.Uint64()}
	db.appender.db = db
	db.windowCaches.limit = min(cmp.Or(cfg.WindowCacheBytes/2, mostWindowCacheBytes), mostWindowCacheBytes)
	db.closing, db.stop = context.WithCancel(context.Background())
	state, err := db.restore()
	if err == nil {
		return db, state, nil
	}
	if err = errors.Join(err, db.Close()); errors.Is(err, ErrDamaged) && !segment.Unreadable(err) {
		err = errors.Join(err, setAside(cfg.Dir))
	}
	return nil, State{}, fmt.Errorf("cannot open %s: %w", cfg.Dir, err)
}

func (db *DB) restore() (State, error) {
	dir := db.cfg.Dir
	if err := prepare(dir, db.cfg.ProducerLabel); err != nil {
		return State{}, err
	}
	m, _, err := loadManifest(dir)
	if err != nil {
		return State{}, err
	}
	series, err := catalog.Decode(db.cfg.ProducerLabel, m.catalog)
	if err != nil {
		return State{}, asDamage(err)
	}
	db.horizon.Store(m.Horizon)
	db.floor.Store(m.Floor)
	db.wholeFrom.Store(m.WholeFrom)
	db.tombstones = m.Tombstones
	db.thinned = m.Thinned
	db.dropped = slices.Max(append(m.Dropped, math.MinInt64))
	n := &names{live: series, dropped: db.dropped, earlier: new(sync.Map)}
	for _, f := range m.Files {
		if f.Names {
			n.coldIndexes = append(n.coldIndexes, &coldIndex{stored: newStored(dir, f), label: db.cfg.ProducerLabel, onDisk: true})
		} else if f.wasFreed(dir) {
			db.spilled++
			db.dropped = max(db.dropped, f.Span.Last+1)
			db.horizon.Store(max(db.Horizon(), db.dropped))
		} else if s, unopened := db.openStored(f); unopened == nil {
			db.spilled++
			s.spill = db.spilled
			db.segments = append(db.segments, s)
		} else {
			return State{}, unopened
		}
	}
	db.names.Store(n)
	db.saved = hold(db.files())
	return State{Position: m.Position, Format: m.Format, Halt: m.Halt, Data: m.data}, sweep(dir, m.Files)
}

// enter reports whether the DB is open, and if so keeps it open until users.Done.
func (db *DB) enter() bool {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if db.closing.Err() != nil {
		return false
	}
	db.users.Add(1)
	return true
}

// Series counts the series in memory. Those that ended days ago may be on disk instead.
func (db *DB) Series() uint64 { return uint64(db.names.Load().live.Len()) }

// CountSeries is an engine.SeriesCounter, but for its context.
func (db *DB) CountSeries(ctx context.Context, selector []*labels.Matcher, from, to int64) (series, alive int64) {
	// An error is for the query to meet.
	_ = db.names.Load().during(bundle.Span{First: from, Last: to}, func(c *catalog.Catalog, span bundle.Span) error {
		n, time := c.CountSeries(ctx, span, selector)
		series += n
		alive += time
		return nil
	})
	return series, alive
}

// Close turns new queries away, waits for those under way, and discards whatever is not in a
// checkpoint. A Mark must have been saved first.
func (db *DB) Close() (err error) {
	db.mu.Lock()
	db.stop()
	db.mu.Unlock()
	db.users.Wait()
	for _, s := range slices.Concat(db.segments, db.saved) {
		err = errors.Join(err, s.close())
	}
	return err
}
