package rawstore

import (
	"context"
	"errors"
	"math"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/head"
)

// Read sets into[i] to the committed samples of series i after a time and through another, in
// into[i]'s memory. A reference is from Append, or zero, and Read brings it up to date. It is quickest
// for the series of one producer in the order in which they first came. Any goroutine may call it.
//
// After ErrLost, into has all that is left on any replica.
func (db *DB) Read(into []promql.Series, names shape.List, refs []storage.SeriesRef, after []int64, through int64) error {
	return refuseIfDamaged(db.readSeries(into, names, refs, after, through))
}

// FindReferences fills in those of the series that Append would not have to add.
func (db *DB) FindReferences(refs []storage.SeriesRef, names shape.List) {
	all := make([]int32, len(refs))
	for i := range all {
		all[i] = int32(i)
	}
	db.names.Load().live.Resolve(refs, names, all)
}

func (db *DB) readSeries(into []promql.Series, names shape.List, refs []storage.SeriesRef, after []int64, through int64) (lost error) {
	if !db.enter() {
		return ErrClosed
	}
	defer db.users.Done()
	from := through
	wanted := make([]int32, 0, 256)
	for i, t := range after {
		if t < through {
			from = min(from, t)
			wanted = append(wanted, int32(i))
		}
	}
	err := db.names.Load().resolve(refs, names, wanted, from)
	if err != nil {
		return err
	}
	r := readBuffers.Get().(*bundle.ReadBuffer)
	defer readBuffers.Put(r)
	var owners [bundle.Size]*promql.Series
	finish := func() error {
		err := db.read(db.closing, r, func() error { return nil })
		for slot := range r.Wanted.All() {
			owners[slot].Floats = r.Points[slot].Floats
			owners[slot].Histograms = r.Points[slot].Histograms
			r.Points[slot] = bundle.Points{}
		}
		if errors.Is(err, ErrLost) {
			lost, err = err, nil
		}
		return err
	}
	r.Start(0)
	for i := range into {
		into[i].Floats = into[i].Floats[:0]
		into[i].Histograms = nil
		id, slot := bundle.Of(refs[i])
		if id == 0 || after[i] >= through {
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
	if err := finish(); err != nil {
		return err
	}
	return lost
}

// read fills a read buffer with every sample committed so far, and takes what is damaged from other
// replicas. It calls check after each segment.
func (db *DB) read(ctx context.Context, r *bundle.ReadBuffer, check func() error) error {
	through, err := db.readLocal(r, check)
	if err == nil && len(r.LostSpans) > 0 {
		err = db.borrow(ctx, r, through)
	}
	r.Finish()
	r.HintResets()
	return err
}

// readLocal leaves lost spans in the read buffer. through is the last log record that they may lack samples of.
func (db *DB) readLocal(r *bundle.ReadBuffer, check func() error) (through uint64, _ error) {
	earlier, err := db.readEarlier(r)
	if err == nil {
		through, err = db.readBundle(r, check)
	}
	if hidden, some := db.belowFloor(math.MinInt64); some {
		hideSpan(r, hidden)
	}
	return max(earlier, through), err
}

// readEarlier adds the samples that the wanted series have from before they went cold and came back.
func (db *DB) readEarlier(r *bundle.ReadBuffer) (through uint64, _ error) {
	n := db.names.Load()
	if len(n.coldIndexes) == 0 {
		return 0, nil
	}
	for slot := range r.During(bundle.Span{First: math.MinInt64, Last: n.coldUntil()}).All() {
		refs, err := n.before(r.ID.Ref(slot), r.Spans[slot].First)
		for i := 0; i < len(refs) && err == nil; i++ {
			var last uint64
			last, err = db.readAs(r, slot, refs[i])
			through = max(through, last)
		}
		if err != nil {
			return 0, err
		}
	}
	return through, nil
}

// readAs adds another reference's samples to a slot.
func (db *DB) readAs(r *bundle.ReadBuffer, slot int, ref storage.SeriesRef) (through uint64, err error) {
	old := readBuffers.Get().(*bundle.ReadBuffer)
	defer readBuffers.Put(old)
	id, at := bundle.Of(ref)
	old.Start(id)
	old.Want(at, r.Spans[slot])
	through, err = db.readBundle(old, func() error { return nil })
	for _, p := range old.Points[at].Floats {
		r.Points[slot].AddFloat(p.T, p.F)
	}
	for _, p := range old.Points[at].Histograms {
		r.Points[slot].AddHistogram(p.T, p.H)
	}
	for _, lost := range old.LostSpans {
		r.MissFor(1<<slot, lost.Span, lost.Unreadable)
	}
	return through, err
}

func (db *DB) readBundle(r *bundle.ReadBuffer, check func() error) (through uint64, _ error) {
	span := bundle.Never
	for slot := range r.Wanted.All() {
		span = span.Union(r.Spans[slot])
	}
	segments, heads, first, deleted := db.sources(make([]*stored, 0, 32), span)
	defer release(segments)
	deleted = deleted.of(r.ID)

	for _, s := range segments {
		lostSpans := len(r.LostSpans)
		if err := s.Read(r); err != nil {
			return 0, err
		} else if err := check(); err != nil {
			return 0, err
		} else if len(r.LostSpans) > lostSpans {
			through = max(through, s.through)
		}
		deleted.hide(r, s.spill)
	}
	for i, h := range heads {
		if err := h.Read(r); err != nil {
			return 0, err
		}
		deleted.hide(r, first+i)
	}
	return through, nil
}

// sources appends the segments that may have samples in a span, which the caller must release, and returns the heads,
// the number of the first of those, and the tombstones.
func (db *DB) sources(segments []*stored, span bundle.Span) ([]*stored, []*head.Head, int, tombstones) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	for _, s := range db.segments {
		if s.Span.Overlaps(span) {
			s.refs.Add(1)
			segments = append(segments, s)
		}
	}
	return segments, db.heads, db.spilled + 1, db.tombstones
}
