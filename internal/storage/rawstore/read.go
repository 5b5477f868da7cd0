package rawstore

import (
	"errors"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/storage/rawstore/bundle"
)

// Read sets into[i] to the committed samples of series i after a time and through another, in
// into[i]'s memory. A reference is from Append, or zero. It is for the appending goroutine, and
// quickest for the series of one producer in the order in which they first came.
func (db *DB) Read(into []promql.Series, names []labels.Labels, refs []storage.SeriesRef, after []int64, through int64) error {
	r := &db.reading
	var owners [bundle.Size]*promql.Series
	finish := func() error {
		err := db.read(r, func() error { return nil })
		for slot := range r.Wanted.All() {
			owners[slot].Floats, owners[slot].Histograms = r.Points[slot].Floats, r.Points[slot].Histograms
			r.Points[slot] = bundle.Points{}
		}
		return err
	}
	r.Start(0)
	for i := range into {
		into[i].Floats, into[i].Histograms = into[i].Floats[:0], nil
		if after[i] >= through {
			continue
		}
		id, slot := bundle.Of(db.find(refs[i], names[i]))
		if id == 0 {
			continue
		} else if id != r.ID || r.Wanted.Has(slot) {
			if err := finish(); err != nil {
				return err
			}
			r.Start(id)
		}
		owners[slot], r.Points[slot].Floats = &into[i], into[i].Floats
		r.Want(slot, bundle.Span{First: after[i] + 1, Last: through})
	}
	return finish()
}

// find returns a series' reference, which is likely to be the one given, or zero.
func (db *DB) find(ref storage.SeriesRef, l labels.Labels) storage.SeriesRef {
	series := db.catalog.Load()
	if series.Has(ref) {
		return ref
	}
	return series.Find(l)
}

// read fills a reading with every sample committed so far. It calls check after each segment.
func (db *DB) read(r *bundle.Reading, check func() error) error {
	span := bundle.Never
	for slot := range r.Wanted.All() {
		span = span.Union(r.Spans[slot])
	}
	segments := make([]*stored, 0, 32)
	db.mu.RLock()
	for _, s := range db.segments {
		if s.Span.Overlaps(span) {
			s.refs.Add(1)
			segments = append(segments, s)
		}
	}
	heads := db.heads
	db.mu.RUnlock()
	defer release(segments)

	for _, s := range segments {
		if err := s.Read(r); err != nil {
			return db.spoilIfDamaged(fmt.Errorf("cannot read %s: %w", s.open.Name(), err))
		} else if err := check(); err != nil {
			return err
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
