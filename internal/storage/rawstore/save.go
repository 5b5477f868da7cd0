package rawstore

import (
	"errors"
	"fmt"
	"slices"

	"vouch/internal/storage/rawstore/catalog"
)

// ErrBusy means that another checkpoint is under way. Try again later.
var ErrBusy = errors.New("the raw store is busy")

// A Mark is a moment in a DB's life. It holds off new merges until it has been saved.
type Mark struct {
	db         *DB
	head       int // the number of the last one before the mark
	series     *catalog.Snapshot
	names      *names
	tombstones tombstones
	wholeFrom  int64
	floor      int64
}

// SetForgotten tells Mark how to find the time up to which a producer's series have left the roster. Their labels
// then leave memory here too, so that retiring a producer frees all that it took.
func (db *DB) SetForgotten(of func(producer string) int64) { db.forgotten = of }

// Mark starts a new head and copies the catalog. It is quick and never waits for the disk. The
// appending goroutine must call it between commits, and then have Save called. Any error but
// ErrBusy calls for a reopen.
func (db *DB) Mark() (*Mark, error) {
	head, dropped, err := db.mark()
	if err != nil {
		return nil, err
	}
	wait := coldAfter
	if db.cfg.LowMemory != nil && db.cfg.LowMemory() {
		wait = coldAfterUnderPressure
	}
	db.mu.RLock()
	idle := min(db.newest(), db.cfg.Clock.Now().UnixMilli()) - wait
	deleted := db.tombstones
	db.mu.RUnlock()
	before := db.names.Load()
	names, series := before.next(db.cfg.Dir, dropped, db.namedFrom(dropped), func(producer string, last int64) bool {
		return last < idle || db.forgotten != nil && last <= db.forgotten(producer)
	})
	db.names.Store(names)
	for _, a := range before.coldIndexes {
		if !slices.Contains(names.coldIndexes, a) {
			release([]*stored{a.stored}) // The last checkpoint holds it, so this does not touch the disk.
		}
	}
	return &Mark{db, head, series, names, deleted, db.WholeFrom(), db.Floor()}, nil
}

func (db *DB) mark() (head int, dropped int64, _ error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.marked {
		return 0, 0, ErrBusy
	} else if db.spoiled != nil {
		return 0, 0, db.spoiled
	}
	db.marked = true
	return db.freeze(), db.dropped, nil
}

// Save makes the samples as of the mark, and state, the DB's checkpoint: all or nothing, and
// durable once it returns. Appends may go on meanwhile. After an error, reopen the DB: a failed
// fsync may have dropped the pages that it could not write, and a second one would not say so.
func (m *Mark) Save(state State) error {
	err := m.save(state)
	db := m.db
	db.mu.Lock()
	defer db.mu.Unlock()
	db.marked = false
	if err == nil {
		return nil
	}
	db.spoiled = fmt.Errorf("cannot save a checkpoint in %s: %w", db.cfg.Dir, err)
	return db.spoiled
}

func (m *Mark) save(state State) error {
	db := m.db
	if err := db.spillThrough(db.closing, m.head); err != nil {
		return err
	}
	for _, a := range m.names.coldIndexes {
		if err := a.write(); err != nil {
			return err
		}
	}
	db.mu.RLock()
	segments := hold(slices.DeleteFunc(db.files(), func(s *stored) bool { return s.spill > m.head }))
	next := manifest{Position: state.Position, Format: state.Format, Halt: state.Halt, Horizon: db.Horizon(), Floor: m.floor, WholeFrom: m.wholeFrom,
		Thinned: db.thinned, Dropped: []int64{m.names.dropped}, Tombstones: m.tombstones.forManifest(segments), data: state.Data}
	db.mu.RUnlock()
	// If the commit fails, either manifest may be the one that lasts, so the files of both must.
	before := db.saved
	db.saved = slices.Concat(before, segments)

	for _, s := range segments {
		next.Files = append(next.Files, s.file)
	}
	if err := next.commit(db.cfg.Dir, m.series); err != nil {
		return err
	}
	db.saved = segments
	release(before)
	return nil
}

// commit completes a manifest with its catalog, and makes it the checkpoint in a folder.
func (m manifest) commit(dir string, series *catalog.Snapshot) error {
	encoded, err := m.encode(series)
	if err != nil {
		return err
	}
	return commitManifest(dir, encoded)
}
