package rawstore

import (
	"errors"
	"fmt"

	"vouch/internal/rawstore/bundle"
)

// read fills a reading with every sample committed so far.
func (db *DB) read(r *bundle.Reading) error {
	span := bundle.Never
	for slot := range r.Wanted.All() {
		span = span.Union(r.Spans[slot])
	}
	segments := make([]*stored, 0, 32)
	db.mu.RLock()
	for _, s := range db.segments {
		if s.Span.Overlaps(span) {
			s.holders.Add(1)
			segments = append(segments, s)
		}
	}
	heads := db.heads
	db.mu.RUnlock()
	defer release(segments)

	for _, s := range segments {
		if err := s.Read(r); err != nil {
			return db.spoilIfDamaged(fmt.Errorf("cannot read %s: %w", s.open.Name(), err))
		}
	}
	for _, h := range heads {
		if err := h.Read(r); err != nil {
			return err
		}
	}
	r.Finish()
	r.HintResets()
	return nil
}

// spoilIfDamaged has the next Mark fail, so that the owner reopens the DB and finds the damage.
func (db *DB) spoilIfDamaged(err error) error {
	if err = asDamage(err); errors.Is(err, ErrDamaged) {
		db.mu.Lock()
		defer db.mu.Unlock()
		db.spoiled = err
	}
	return err
}
