package rawstore

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/chunk"
	"vouch/internal/storage/rawstore/head"
)

// A head is full when it has about two dozen floats for each series: fewer would make poor chunks.
const (
	headBytesPerSeries = 192
	leastHeadBytes     = 2 << 20
	mostHeadBytes      = 256 << 20
	// keptPending bounds the memory that is kept once so many commits in a row have been small.
	keptPending, smallCommits = 1 << 14, 64
)

// Appender implements storage.Appendable, for samples alone. Only one appender may be in use at a
// time, and none once Close has been called. It takes samples of any age in any order. Of two
// floats, or two histograms, for one series and time, readers see the first.
func (db *DB) Appender(context.Context) storage.Appender { return &db.appender }

type appender struct {
	storage.Appender // nil: there are no exemplars, metadata or start times

	db      *DB
	pending []bundle.Sample
	small   int
	rows    []bundle.Row
	floats  []float64 // of the rows
	fewRows int       // commits in a row
}

func (a *appender) Append(ref storage.SeriesRef, l labels.Labels, t int64, f float64) (storage.SeriesRef, error) {
	return a.add(l, bundle.Sample{Ref: ref, T: t, F: f})
}

func (a *appender) AppendHistogram(ref storage.SeriesRef, l labels.Labels, t int64, h *histogram.Histogram, fh *histogram.FloatHistogram) (storage.SeriesRef, error) {
	if h != nil {
		fh = h.ToFloat(nil)
	}
	if err := fh.Validate(); err != nil {
		return 0, err
	}
	return a.add(l, bundle.Sample{Ref: ref, T: t, H: chunk.Plain(fh.Copy())})
}

func (a *appender) add(l labels.Labels, s bundle.Sample) (storage.SeriesRef, error) {
	if !a.db.names.Load().live.Has(s.Ref) {
		if l.IsEmpty() { // The caller had hoped to do without them.
			return 0, storage.ErrNotFound
		}
		s.Ref = a.Reserve(l)
	}
	a.pending = append(a.pending, s)
	return s.Ref, nil
}

// Commit shows the samples to readers. If they come faster than Compact writes heads out, it does
// that first, and if it cannot it takes none of them: so memory is bounded, on a full disk too.
func (a *appender) Commit() error {
	defer a.Rollback()
	db := a.db
	if err := db.spillOver(db.closing, db.fullHead()*3/2); err != nil {
		return err
	}
	db.names.Load().live.Note(a.pending, a.rows...)
	defer db.windowCaches.spoil(a.pending, a.rows)
	db.mu.RLock()
	defer db.mu.RUnlock()
	db.heads[len(db.heads)-1].Add(a.pending, a.rows...)
	return nil
}

func (a *appender) Rollback() error {
	a.dropRows()
	n := len(a.pending)
	if n == 0 {
		return nil
	}
	a.small++
	if cap(a.pending) <= max(keptPending, 8*n) {
		a.small = 0
	} else if a.small == smallCommits {
		a.pending = nil
		a.small = 0
	}
	clear(a.pending)
	a.pending = a.pending[:0]
	return nil
}

func (db *DB) fullHead() int {
	return min(max(headBytesPerSeries*int(db.Series()), leastHeadBytes), mostHeadBytes)
}

// spillOver writes heads out, oldest first, until they take no more than so many bytes.
func (db *DB) spillOver(ctx context.Context, limit int) error {
	for {
		db.mu.RLock()
		heads := db.heads
		oldest := db.spilled + 1
		db.mu.RUnlock()
		bytes := 0
		for _, h := range heads {
			bytes += h.Bytes()
		}
		if bytes <= limit {
			return nil
		}
		if err := db.spillThrough(ctx, oldest); err != nil {
			return err
		}
	}
}

// freeze starts a new head, and returns the number of the one before. The caller holds the lock.
func (db *DB) freeze() int {
	db.heads = append(slices.Clip(db.heads), head.New())
	return db.spilled + len(db.heads) - 1
}

// spillThrough makes segments of the heads up to a number.
func (db *DB) spillThrough(ctx context.Context, last int) error {
	db.spilling.Lock()
	defer db.spilling.Unlock()
	for db.spilled < last {
		db.mu.Lock()
		if len(db.heads) == 1 {
			db.freeze()
		}
		oldest := db.heads[0]
		db.mu.Unlock()

		var written []*stored
		if span := oldest.Span(); !span.Empty() {
			s, err := db.writeStored(ctx, span.Last, oldest)
			if err != nil {
				return fmt.Errorf("cannot write samples to disk: %w", err)
			}
			s.spill, s.through, written = db.spilled+1, db.cfg.Peers.Position()+1, append(written, s)
		}
		db.mu.Lock()
		db.segments, db.heads = append(db.segments, written...), slices.Clone(db.heads[1:])
		db.spilled++
		db.mu.Unlock()
	}
	return nil
}
