package rawstore

import (
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/window"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/chunk"
	"vouch/internal/storage/rawstore/segment"
)

// A Hider hides from a series those of the samples so far that came after some position of the log.
type Hider interface {
	Hide(*window.Series) error
}

// A Series is what a querier selects.
type Series interface {
	storage.Series
	// AggregateBehind is engine.Aggregator's method, less what a hider hides.
	AggregateBehind(Hider, *window.Series) (ok bool, _ error)
}

// An aggregator fills window.Series for some series of one bundle, from the samples that it had at open.
type aggregator struct {
	id      bundle.ID
	wanted  bundle.Slots
	span    bundle.Span
	blocked bool // by damage

	held    []*stored // for each cursor in use
	cursors []*segment.Cursor
	heads   bundle.Reading
	queue   []source
}

// A source is a cursor, or the heads.
type source struct {
	next   int64
	cursor int // or one of these
}

const headFloats, headHistograms = -1, -2

var aggregators = sync.Pool{New: func() any { return new(aggregator) }}

func (a *aggregator) close() {
	release(a.held)
	a.held, a.wanted = a.held[:0], 0
}

// aggregate fills a series, and reports false if it has to be read sample by sample: it has both floats
// and histograms, or there is damage. refs yields that series, and then those that will be asked for next.
func (a *aggregator) aggregate(db *DB, refs func(i int) storage.SeriesRef, into *window.Series, hider Hider) (ok bool, err error) {
	id, slot := bundle.Of(refs(0))
	if span := bundle.Span(into.Span()); id != a.id || !a.wanted.Has(slot) || span != a.span {
		var wanted bundle.Slots
		for i, next := 1, slot; ; i++ {
			wanted |= 1 << next
			var of bundle.ID
			if of, next = bundle.Of(refs(i)); of != id {
				break
			}
		}
		a.open(db, id, wanted, span)
	}
	into.Rewind()
	if hider != nil {
		err = hider.Hide(into)
	}
	return err == nil && !a.blocked && a.merge(slot, into), err
}

func (a *aggregator) open(db *DB, id bundle.ID, wanted bundle.Slots, span bundle.Span) {
	a.close()
	a.id, a.wanted, a.span, a.blocked = id, wanted, span, false
	segments, heads := db.sources(a.held, span)
	a.held = segments[:0]
	for i, s := range segments {
		if len(a.cursors) == len(a.held) {
			a.cursors = append(a.cursors, new(segment.Cursor))
		}
		found, err := s.Start(a.cursors[len(a.held)], id, wanted, span)
		a.note(s, err)
		a.blocked = a.blocked || err != nil || s.open == nil || len(s.Lost) > 0 && s.lacks(id)
		if found {
			a.held = append(a.held, s)
		} else {
			release(segments[i : i+1])
		}
	}
	a.heads.Start(id)
	for slot := range wanted.All() {
		a.heads.Want(slot, span)
	}
	for _, h := range heads {
		_ = h.Read(&a.heads) // It never fails.
	}
	a.heads.Finish()
}

// note leaves any other error to the read that follows, which meets it again.
func (a *aggregator) note(s *stored, err error) {
	if err != nil && errors.Is(asDamage(err), ErrDamaged) {
		s.damaged.Store(true)
	}
}

func (s *stored) lacks(id bundle.ID) bool {
	return slices.ContainsFunc(s.Lost, func(h bundle.Hole) bool { return h.Ref/bundle.Size == storage.SeriesRef(id) })
}

// merge lets the source with the oldest sample go on until another's comes. So where a late sample
// lies in the time of a stored aggregate, that is taken apart, and only as far as need be.
func (a *aggregator) merge(slot int, into *window.Series) (ok bool) {
	floats, histograms, queue := a.heads.Points[slot].Floats, a.heads.Points[slot].Histograms, a.queue[:0]
	queue = requeue(append(queue, source{nextOf(floats, floatTime), headFloats}))
	queue = requeue(append(queue, source{nextOf(histograms, histogramTime), headHistograms}))
	for i := range slices.Backward(a.held) {
		if err := a.cursors[i].Select(slot); err != nil {
			a.note(a.held[i], err)
			return false
		}
		queue = requeue(append(queue, source{a.cursors[i].Next, i}))
	}
	for a.queue = queue; len(queue) > 0; queue = requeue(queue) {
		s, through := &queue[len(queue)-1], int64(chunk.Done-1)
		if len(queue) > 1 {
			through = max(s.next, queue[len(queue)-2].next-1) // Two samples at one time are the same.
		}
		if s.cursor == headFloats {
			floats, s.next = advance(floats, floatTime, into.AddPoints, through)
		} else if s.cursor == headHistograms {
			histograms, s.next = advance(histograms, histogramTime, into.AddHistogramPoints, through)
		} else if err := a.cursors[s.cursor].Advance(into, through); err != nil {
			a.note(a.held[s.cursor], err)
			return false
		} else {
			s.next = a.cursors[s.cursor].Next
		}
	}
	return true
}

// requeue puts the last source in its place among the others, of which the oldest is last.
func requeue(queue []source) []source {
	i := len(queue) - 1
	if queue[i].next == chunk.Done {
		return queue[:i]
	}
	for ; i > 0 && queue[i].next > queue[i-1].next; i-- {
		queue[i], queue[i-1] = queue[i-1], queue[i]
	}
	return queue
}

func floatTime(p promql.FPoint) int64     { return p.T }
func histogramTime(p promql.HPoint) int64 { return p.T }

func nextOf[P any](points []P, time func(P) int64) int64 {
	if len(points) == 0 {
		return chunk.Done
	}
	return time(points[0])
}

func advance[P any](points []P, time func(P) int64, add func([]P), through int64) (rest []P, next int64) {
	n := sort.Search(len(points), func(i int) bool { return time(points[i]) > through })
	add(points[:n])
	return points[n:], nextOf(points[n:], time)
}

// Aggregate fills into with each of the chosen series in turn, less what its hider hides, and calls
// visit. If ok is false, that series has to be read instead. The names and references are as for Read.
func (db *DB) Aggregate(into *window.Series, names []labels.Labels, refs []storage.SeriesRef, chosen []int32, hider func(series int32) Hider, visit func(series int32, ok bool)) error {
	if !db.enter() {
		return ErrClosed
	}
	defer db.users.Done()
	db.catalog.Load().Resolve(refs, names, func(yield func(int) bool) {
		for _, i := range chosen {
			yield(int(i))
		}
	})
	a := aggregators.Get().(*aggregator)
	defer aggregators.Put(a)
	defer a.close()
	for n, i := range chosen {
		into.Rewind()
		if refs[i] == 0 {
			visit(i, true)
			continue
		}
		ok, err := a.aggregate(db, func(ahead int) storage.SeriesRef {
			if n+ahead >= len(chosen) {
				return 0
			}
			return refs[chosen[n+ahead]]
		}, into, hider(i))
		if err != nil {
			return err
		}
		visit(i, ok)
	}
	return nil
}
