package rawstore

import (
	"errors"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/window"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/chunk"
	"vouch/internal/storage/rawstore/segment"
)

// A SeriesMask says which of a series' samples so far came after some position of the log, and so are hidden.
type SeriesMask func() (through int64, spans []window.Pane, _ error)

// A Series is what a querier selects.
type Series interface {
	storage.Series
	engine.Column
	// Producer returns the value of its producer label.
	Producer() string
	// AggregateBehind is engine.Aggregator's method, less what a hider hides.
	AggregateBehind(SeriesMask, *window.Series) (ok bool, _ error)
}

// An aggregator fills window.Series for some series of one bundle, from the samples that it had at open.
type aggregator struct {
	id      bundle.ID
	wanted  bundle.Slots
	span    bundle.Span
	blocked bool // by damage, or by a tombstone

	held    []*stored // for each cursor in use
	cursors []*segment.Cursor
	heads   bundle.ReadBuffer
	queue   []mergeInput

	encoder   chunk.Encoder // these are for window caches
	encoded   []byte
	replaying chunk.Cursor
	decoder   chunk.Decoder
	near      bundle.Points
}

// A mergeInput is a cursor, or the heads.
type mergeInput struct {
	next   int64
	cursor int // or one of these
}

const headFloats, headHistograms = -1, -2

var aggregators = sync.Pool{New: func() any { return new(aggregator) }}

func (a *aggregator) close() {
	release(a.held)
	a.held = a.held[:0]
	a.wanted = 0
}

// aggregate fills a series, and reports false if it has to be read sample by sample: it has both floats
// and histograms, or there is damage. ahead returns the slots that will be asked for next, this one included.
func (a *aggregator) aggregate(db *DB, ref storage.SeriesRef, ahead func() bundle.Slots, into *window.Series, mask SeriesMask) (ok bool, _ error) {
	id, slot := bundle.Of(ref)
	if span := bundle.Span(into.Span()); id != a.id || !a.wanted.Has(slot) || span != a.span {
		a.open(db, id, ahead(), span, readsThrough(into))
	}
	into.Rewind()
	through := int64(math.MaxInt64)
	spans := []window.Pane(nil)
	if mask != nil {
		var err error
		if through, spans, err = mask(); err != nil {
			return false, err
		}
	}
	into.Hide(through, db.withFloor(spans, into))
	return !a.blocked && a.merge(slot, into), nil
}

// withFloor adds the times below the floor to those that are hidden from a series.
func (db *DB) withFloor(hidden []window.Pane, from *window.Series) []window.Pane {
	if below, met := db.belowFloor(from.Span().First); met {
		return append([]window.Pane{window.Pane(below)}, hidden...)
	}
	return hidden
}

// slotsOf returns those of the first series' bundle among the series that come together with it.
func slotsOf[S any](series []S, ref func(S) storage.SeriesRef) (slots bundle.Slots, n int) {
	first, _ := bundle.Of(ref(series[0]))
	for ; n < len(series); n++ {
		id, slot := bundle.Of(ref(series[n]))
		if id != first {
			break
		}
		slots |= 1 << slot
	}
	return slots, n
}

// readsThrough reports whether a series has panes over days, with edges in every segment, as a zoom out has.
func readsThrough(into *window.Series) bool {
	all := into.Span()
	if all.Last-all.First < 48*hour {
		return false
	}
	widest := into.Widest()
	return widest.Last-widest.First < 24*hour
}

// open with readAhead asks the disk for all the segments at once. Otherwise a cold one is waited for three times in each.
func (a *aggregator) open(db *DB, id bundle.ID, wanted bundle.Slots, span bundle.Span, readAhead bool) {
	a.close()
	segments, heads, _, deleted := db.sources(a.held, span)
	a.id, a.wanted, a.span, a.blocked = id, wanted, span, deleted.touch(id, wanted, span)
	for i := 0; readAhead && i < len(segments); i++ {
		if index, err := segments[i].load(); err == nil {
			segments[i].willRead(index.Front(id, wanted))
		}
	}
	a.held = segments[:0]
	for i, s := range segments {
		if len(a.cursors) == len(a.held) {
			a.cursors = append(a.cursors, new(segment.Cursor))
		}
		index, err := s.load()
		found := false
		if err == nil {
			found, err = index.Start(a.cursors[len(a.held)], id, wanted, span)
		}
		a.note(s, err)
		a.blocked = a.blocked || err != nil || len(s.Lost) > 0 && s.lacks(id)
		if found && readAhead {
			s.willRead(a.cursors[len(a.held)].Locate())
		}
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
	_, err := db.readEarlier(&a.heads) // Few series have come back, so those do without aggregates for the time before.
	a.blocked = a.blocked || err != nil || len(a.heads.LostSpans) > 0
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
	return slices.ContainsFunc(s.Lost, func(h bundle.LostSpan) bool { return h.Ref/bundle.Size == storage.SeriesRef(id) })
}

// merge lets the input with the oldest sample go on until another's comes. So where a late sample
// lies in the time of a stored aggregate, that is taken apart, and only as far as need be.
func (a *aggregator) merge(slot int, into *window.Series) (ok bool) {
	floats := a.heads.Points[slot].Floats
	histograms := a.heads.Points[slot].Histograms
	queue := a.queue[:0]
	queue = requeue(append(queue, mergeInput{nextOf(floats, floatTime), headFloats}))
	queue = requeue(append(queue, mergeInput{nextOf(histograms, histogramTime), headHistograms}))
	for i := range slices.Backward(a.held) {
		if err := a.cursors[i].Select(slot); err != nil {
			a.note(a.held[i], err)
			return false
		}
		queue = requeue(append(queue, mergeInput{a.cursors[i].Next, i}))
	}
	for a.queue = queue; len(queue) > 0; queue = requeue(queue) {
		s := &queue[len(queue)-1]
		through := int64(chunk.Done - 1)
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

// requeue puts the last input in its place among the others, of which the oldest is last.
func requeue(queue []mergeInput) []mergeInput {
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

// A Selection is some series of one producer, as they were at a position of the log.
type Selection struct {
	Names   shape.List
	Refs    []storage.SeriesRef // as for Read
	Through int64               // later samples are hidden
	// Hidden returns the spans in which a series' samples so far are hidden too.
	Hidden func(series int32) ([]window.Pane, error)
}

// Aggregate fills into with each of the chosen series in turn, and calls visit. If ok is false, that
// series has to be read instead.
func (db *DB) Aggregate(from *Selection, chosen []int32, into *window.Series, visit func(series int32, ok bool)) error {
	if !db.enter() {
		return ErrClosed
	}
	defer db.users.Done()
	err := db.names.Load().resolve(from.Refs, from.Names, chosen, into.Span().First)
	if err != nil {
		return refuseIfDamaged(err)
	}
	a := aggregators.Get().(*aggregator)
	defer aggregators.Put(a)
	defer a.close()
	for len(chosen) > 0 {
		slots, n := slotsOf(chosen, func(i int32) storage.SeriesRef { return from.Refs[i] })
		if err := a.aggregateBundle(db, from, chosen[:n], slots, into, visit); err != nil {
			return refuseIfDamaged(err)
		}
		chosen = chosen[n:]
	}
	return nil
}

func (a *aggregator) aggregateBundle(db *DB, from *Selection, chosen []int32, slots bundle.Slots, into *window.Series, visit func(int32, bool)) error {
	id, _ := bundle.Of(from.Refs[chosen[0]])
	all := bundle.Span{First: into.Span().First, Last: min(into.Span().Last, from.Through)}
	m := a.recall(db, id, slots, into, from.Through)
	rest := all
	if m != nil {
		defer m.mu.Unlock()
		rest.First = m.through.Load() + 1
	}
	a.open(db, id, slots, rest, m == nil && readsThrough(into))
	for n := 0; n < len(chosen); n++ {
		hidden, err := from.Hidden(chosen[n])
		if err != nil {
			return err
		} else if m != nil && len(hidden) > 0 { // A window cache hides nothing, so do without.
			m, n = nil, n-1
			a.open(db, id, slots, all, false)
			continue
		}
		_, slot := bundle.Of(from.Refs[chosen[n]])
		into.Rewind()
		if m == nil { // A window cache has nothing from below the floor.
			hidden = db.withFloor(hidden, into)
		}
		into.Hide(from.Through, hidden)
		visit(chosen[n], (m == nil || a.replay(m.series[slot], into)) && !a.blocked && a.merge(slot, into))
	}
	return nil
}
