package overlay

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/query/reading"
	"vouch/internal/wire/batch"
)

const (
	// usualTrend is how much time before a gap says how most series would have gone on. It has trendSamples at 15 s.
	usualTrend = 100_000
	// mostHeld bounds a selection's bytes. A producer that lacks one series can have a million others.
	mostHeld   = 64 << 20
	pointBytes = 16
)

// A selection is what one selector finds of an overlay's producers. It first reads just a little before their gaps.
// Only the series which that leaves in doubt, such as counters that were standing still, are then read further back.
type selection struct {
	overlay  *Overlay
	room     *arena
	kind     reading.Kind
	reads    batch.Span
	matchers []*labels.Matcher
	from     int64 // of the first read

	series    []*heldSeries
	inDoubt   map[*patch]*heldSeries
	needsFrom int64 // for those
	bytes     int64

	samples []promql.Sample // a buffer, like the next
	it      chunkenc.Iterator
}

// A heldSeries that is in doubt has all of the first read as saved, and nothing as filled.
type heldSeries struct {
	labels        labels.Labels
	saved, filled promql.Series
}

func newSelection(o *Overlay, room *arena, reads batch.Span, matchers []*labels.Matcher) *selection {
	reading, _ := o.reading.For(matchers)
	s := &selection{overlay: o, room: room, kind: reading.Kind, reads: reads, matchers: matchers, from: reads.From + 1, inDoubt: map[*patch]*heldSeries{}}
	for _, p := range o.producers {
		s.from = min(s.from, p.firstGap-usualTrend)
	}
	s.needsFrom = s.from
	return s
}

func (s *selection) fits() bool { return s.bytes <= mostHeld }

// read stops once the series no longer fit.
func (s *selection) read(ctx context.Context, saved storage.Queryable) error {
	recent := storage.SelectHints{Start: s.from, End: max(s.reads.To, s.overlay.readsOnTo)}
	if err := s.each(ctx, saved, recent, nil, s.addRecent); err != nil || len(s.inDoubt) == 0 || !s.fits() {
		return err
	}
	earlier := storage.SelectHints{Start: s.needsFrom, End: s.from - 1}
	if err := s.each(ctx, saved, earlier, s.matchersInDoubt(), s.addEarlier); err != nil {
		return err
	}
	for p := range s.inDoubt { // They have no earlier samples.
		s.settle(p, s.samples[:0])
	}
	return nil
}

func (s *selection) each(ctx context.Context, saved storage.Queryable, span storage.SelectHints, more []*labels.Matcher, add func(storage.Series) error) error {
	q, err := saved.Querier(span.Start, span.End)
	if err != nil {
		return err
	}
	defer q.Close()
	set := q.Select(ctx, false, &span, slices.Concat(s.matchers, more)...)
	for s.fits() && set.Next() {
		if err := add(set.At()); err != nil {
			return err
		}
	}
	return set.Err()
}

// drain reads a series into the buffer. A store may give more than the span that it was asked for.
func (s *selection) drain(series storage.Series, span batch.Span) error {
	s.it = series.Iterator(s.it)
	s.samples = drain(s.samples[:0], s.it)
	s.samples = append(s.samples[:0], within(s.samples, span)...)
	return s.it.Err()
}

func (s *selection) addRecent(series storage.Series) error {
	if err := s.drain(series, batch.Span{From: s.from - 1, To: batch.Forever}); err != nil {
		return err
	}
	h := &heldSeries{labels: series.Labels().Copy()}
	s.series = append(s.series, h)
	s.bytes += int64(h.labels.ByteSize())
	p := s.overlay.find(h.labels)
	if p == nil {
		h.saved = s.count(s.room.pointsOf(s.samples, s.reads))
		h.filled = h.saved
	} else if from := max(p.needsFrom(s.samples, s.kind, s.reads), s.overlay.readsBackTo); from < s.from {
		h.saved = s.count(s.room.pointsOf(s.samples, batch.Span{From: batch.Never, To: batch.Forever}))
		s.inDoubt[p] = h
		s.needsFrom = min(s.needsFrom, from)
	} else {
		s.fill(h, p)
	}
	return nil
}

func (s *selection) addEarlier(series storage.Series) error {
	p := s.overlay.find(series.Labels())
	if s.inDoubt[p] == nil {
		return nil
	} else if err := s.drain(series, batch.Span{From: batch.Never, To: s.from - 1}); err != nil {
		return err
	}
	s.settle(p, s.samples)
	return nil
}

// settle finishes a series that was in doubt.
func (s *selection) settle(p *patch, earlier []promql.Sample) {
	h := s.inDoubt[p]
	delete(s.inDoubt, p)
	s.samples = drain(earlier, iterate(h.saved))
	s.fill(h, p)
}

// fill makes both sides from the buffer.
func (s *selection) fill(h *heldSeries, p *patch) {
	h.saved = s.count(s.room.pointsOf(s.samples, s.reads))
	h.filled = s.count(p.filled(s.room, s.samples, s.kind, false, s.reads))
}

func (s *selection) count(points promql.Series) promql.Series {
	s.bytes += pointBytes * int64(cap(points.Floats))
	for _, p := range points.Histograms {
		s.bytes += int64(p.H.Size())
	}
	return points
}

// matchersInDoubt returns some that take all the series in doubt, and leave out many others.
func (s *selection) matchersInDoubt() (all []*labels.Matcher) {
	const mostValues = 250 // A longer pattern costs more than it saves.
	for name := range s.series[0].labels.Map() {
		values := map[string]bool{}
		for _, h := range s.inDoubt {
			values[h.labels.Get(name)] = true
		}
		isLeftOut := func(h *heldSeries) bool { return !values[h.labels.Get(name)] }
		if len(values) > mostValues || !slices.ContainsFunc(s.series, isLeftOut) {
			continue
		}
		if m, err := Among(name, slices.Sorted(maps.Keys(values))); err == nil {
			all = append(all, m)
		}
	}
	return all
}
