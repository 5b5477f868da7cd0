package rawstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/rawstore/bundle"
)

// files returns the segments, and the cold indexes that have been written. The caller holds the lock.
func (db *DB) files() []*stored {
	all := slices.Clone(db.segments)
	for _, a := range db.names.Load().coldIndexes {
		if a.written() {
			all = append(all, a.stored)
		}
	}
	return all
}

// Damage counts the segments that wait for repair, and the spans of series that no replica has left.
func (db *DB) Damage() (segments, lost int) {
	kept := db.keptFrom()
	db.mu.RLock()
	defer db.mu.RUnlock()
	for _, s := range db.files() {
		if s.damaged.Load() {
			segments++
		}
		lost += len(s.lostFrom(kept))
	}
	return segments, lost
}

// Suspect has the segment repaired at which a Snapshot's Send met damage, if it did.
func (db *DB) Suspect(sendError error) {
	failed, ok := errors.AsType[unsent](sendError)
	db.mu.RLock()
	defer db.mu.RUnlock()
	for _, s := range db.files() {
		if ok && s.ID == failed.id && errors.Is(failed, ErrDamaged) {
			s.damaged.Store(true)
		}
	}
}

// Repair writes each damaged segment anew, from what is sound in it and what other replicas have of
// the rest. That lasts from the next checkpoint on. If it fails, nothing is lost and it may be tried again.
func (db *DB) Repair(ctx context.Context) (repaired int, _ error) {
	err := db.maintain(ctx, func(ctx context.Context) (failures error) {
		repaired, failures = db.repairColdIndexes()
		db.mu.RLock()
		damaged := slices.DeleteFunc(slices.Clone(db.segments), func(s *stored) bool { return !s.damaged.Load() })
		db.mu.RUnlock()
		for _, s := range damaged {
			if err := db.repair(ctx, s); err != nil {
				failures = errors.Join(failures, fmt.Errorf("cannot repair %s: %w", s.path, err))
			} else {
				repaired++
			}
		}
		return failures
	})
	return repaired, err
}

func (db *DB) repair(ctx context.Context, old *stored) error {
	if err := needRoom(db.cfg.Dir, old.Size+spareRoom); err != nil {
		return err
	}
	bundles, err := db.names.Load().bundles(old.Span)
	if err != nil {
		return err
	}
	source := &patched{source: source{old, bundles}, db: db, ctx: ctx}
	s, err := db.writeStored(ctx, old.Span.Last, source)
	if err != nil {
		return err
	}
	s.spill, s.Lost, s.Span = old.spill, source.lost, old.Span
	if len(s.Lost) > 0 { // A person may get more out of it, or out of its disk on another day.
		damaged := filepath.Join(db.cfg.Dir, damagedDir)
		_ = errors.Join(os.MkdirAll(damaged, 0o777), os.Link(old.path, old.in(damaged)))
	}
	for !db.swap(old, s) {
		if !pause.For(ctx, 10*time.Millisecond) {
			release([]*stored{s})
			return ctx.Err()
		}
	}
	release([]*stored{old})
	return nil
}

// swap puts a repaired segment in its place, unless a checkpoint is under way: that may be of an
// earlier position than the one as of which the peers answered.
func (db *DB) swap(old, repaired *stored) bool {
	db.mu.Lock()
	defer db.mu.Unlock()
	if !db.marked {
		repaired.goesAt, db.segments[slices.Index(db.segments, old)] = old.goesAt, repaired
	}
	return !db.marked
}

// patched is a damaged segment as a source, with its lost spans filled from other replicas.
type patched struct {
	source
	db   *DB
	ctx  context.Context
	lost []bundle.LostSpan
}

func (p *patched) Read(r *bundle.ReadBuffer) error {
	err := p.stored.Read(r)
	if err == nil && len(r.LostSpans) > 0 {
		err = p.db.borrow(p.ctx, r, p.through)
	}
	if errors.Is(err, ErrLost) {
		p.lost = append(p.lost, r.LostSpans...)
		r.LostSpans = nil
		err = nil
	}
	return err
}
