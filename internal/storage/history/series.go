package history

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/window"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/chunk"
)

// A series has samples in some moved days, and perhaps on the disk too. It is fetched only when it is read.
type series struct {
	key
	set    *seriesSet
	place  int     // in the set
	pieces []piece // oldest first
	erased []bundle.Span
	local  storage.Series // or nil
}

// scratch is the memory that a querier's series take turns with.
type scratch struct {
	buffer   *bundle.ReadBuffer // its first slot
	decoder  chunk.Decoder
	cursor   chunk.Cursor
	iterator chunkenc.Iterator // of the disk's series
	floats   []promql.FPoint
}

func (s *series) Labels() labels.Labels { return s.labels }

// fetch gets its pieces, with those of as many of the next series as fit in a round. The caller holds the lock, as for the next two.
func (s *series) fetch() error {
	q := s.set.querier
	if s.pieces[0].data != nil {
		return nil
	}
	q.dropRound()
	round, most := s.set.all[s.place:], roundSize(s.set.ctx, q.Shards)
	for {
		taken := 0
		for bytes := int64(0); taken == 0 || taken < len(round) && bytes < most; taken++ {
			for n := range round[taken].pieces {
				w := &round[taken].pieces[n].want
				q.fetched, bytes = append(q.fetched, w), bytes+w.Bytes
			}
		}
		if taken == 1 || spreadOfAll(runsOf(q.fetched)) <= 2*most { // A request also brings what lies between its parts.
			break
		}
		round, q.fetched = round[:taken/2], q.fetched[:0]
	}
	err := source{q.Bucket, q.once}.fetch(s.set.ctx, q.fetched, &q.round)
	if err != nil {
		q.dropRound()
	}
	return err
}

func (q *querier) dropRound() {
	for _, w := range q.fetched {
		w.data = nil
	}
	q.fetched = q.fetched[:0]
	q.round.Release()
}

// readLocal returns the disk's samples, which last until the next call.
func (s *series) readLocal() (local promql.Series, _ error) {
	if s.local == nil {
		return local, nil
	}
	q := s.set.querier
	q.iterator = s.local.Iterator(q.iterator)
	if engine.MayHaveHistograms(q.iterator) {
		local = engine.AppendSamples(promql.Series{Floats: q.floats[:0]}, q.iterator)
	} else {
		local.Floats, _ = engine.AppendFloats(q.floats[:0], q.iterator)
	}
	q.floats = local.Floats
	return local, q.iterator.Err()
}

// read gives p the samples, and keeps p's memory in exchange. Where the disk has another for some time, the object's is the older, and stays.
func (s *series) read(p *bundle.Points) error {
	if err := s.fetch(); err != nil {
		return err
	}
	q := s.set.querier
	if q.buffer == nil {
		q.buffer = new(bundle.ReadBuffer)
	}
	q.buffer.Start(0)
	q.buffer.Want(0, s.set.span)
	points := &q.buffer.Points[0]
	for _, piece := range s.pieces {
		if piece.isLost() {
			continue
		} else if err := q.decoder.Decode(points, piece.data, int64(piece.day.Date), s.set.span); err != nil {
			return malformed(piece.day, err)
		} else if err := q.points.Reach(s.set.ctx, 2*int64(points.Bytes())); err != nil { // Its reader still has the series before.
			return err
		}
	}
	for _, span := range s.erased {
		points.Delete(span)
	}
	local, err := s.readLocal()
	if err != nil {
		return err
	}
	if local, err = s.withoutRefills(local); err != nil {
		return err
	}
	for _, point := range local.Floats {
		points.AddFloat(point.T, point.F)
	}
	for _, point := range local.Histograms {
		points.AddHistogram(point.T, chunk.Plain(point.H))
	}
	q.buffer.Finish()
	q.buffer.HintResets()
	*p, *points = *points, *p
	return nil
}

func (s *series) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	s.set.mu.Lock()
	defer s.set.mu.Unlock()
	return rawstore.Iterate(reuse, s.read)
}

// Aggregate implements engine.Aggregator, for a series whose samples on the disk all come after its moved ones.
func (s *series) Aggregate(into *window.Series) (ok bool, _ error) {
	q := s.set.querier
	q.mu.Lock()
	defer q.mu.Unlock()
	if s.erased != nil || into.Span().First < q.Shown.First {
		return false, nil
	}
	local, err := s.readLocal()
	if err == nil {
		err = s.fetch()
	}
	newest := s.pieces[len(s.pieces)-1].span.Last
	isLate := slices.ContainsFunc(local.Floats[:min(1, len(local.Floats))], func(p promql.FPoint) bool { return p.T <= newest })
	if err != nil || isLate || len(local.Histograms) > 0 {
		return false, err
	}
	into.Rewind()
	into.Hide(q.Shown.Last, nil)
	for _, piece := range s.pieces {
		if piece.isLost() {
			continue
		}
		err := q.cursor.Open(piece.data, int64(piece.day.Date))
		if err == nil {
			err = q.cursor.Advance(into, chunk.Done-1)
		}
		if errors.Is(err, chunk.ErrMixed) {
			return false, nil
		} else if err != nil {
			return false, malformed(piece.day, err)
		}
	}
	into.AddPoints(local.Floats)
	return true, meter.Charge(s.set.ctx, meter.Cost{Work: int64(len(s.pieces))})
}
