package senders

import (
	"cmp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// A gathering sorts stored series by who has sent their samples.
type gathering struct {
	register Register
	wanted   []*labels.Matcher // on the sender's name
	series   map[labels.Labels]*sentSeries
	probe    chunkenc.Iterator
}

// of returns a sender's series, or nil if that sender is not wanted.
func (g *gathering) of(series labels.Labels, stored string) *sentSeries {
	name := g.register.SenderName(stored)
	for _, m := range g.wanted {
		own, joins := strings.CutSuffix(m.Value, engine.WithImport)
		isEither := name == own || name == "import"
		if joins && isEither && m.Type == labels.MatchEqual {
			name = m.Value
		}
	}
	if name == "" || slices.ContainsFunc(g.wanted, func(m *labels.Matcher) bool { return !m.Matches(name) }) {
		return nil
	}
	l := labels.NewBuilder(series).Set(engine.SenderLabel, name).Labels()
	if g.series[l] == nil {
		g.series[l] = &sentSeries{labels: l}
	}
	return g.series[l]
}

// divide gives each sender its parts of a published series in a span.
func (g *gathering) divide(series storage.Series, span batch.Span) error {
	type part struct {
		sender string
		batch.Span
	}
	var parts []part
	for sender, own := range g.register.Owners(series.Labels()).During(span) {
		parts = append(parts, part{sender, own})
	}
	// A part may be empty, and then its sender must not be listed for the series.
	probes := len(parts) > 1
	if probes {
		g.probe = series.Iterator(g.probe)
	}
	for _, p := range slices.Backward(parts) {
		if probes && g.probe.Seek(p.From+1) == chunkenc.ValNone {
			return g.probe.Err()
		} else if probes && g.probe.AtT() > p.To {
			continue
		}
		if s := g.of(series.Labels(), p.sender); s != nil {
			s.published = series
			s.spans = append(s.spans, p.Span)
		}
	}
	return nil
}

// A sentSeries is what one sender has sent of a series.
type sentSeries struct {
	labels    labels.Labels
	hidden    []storage.Series
	published storage.Series // or nil
	spans     []batch.Span   // of the published one that are the sender's, in order
}

func (s *sentSeries) Labels() labels.Labels { return s.labels }

func (s *sentSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	var parts []chunkenc.Iterator
	for _, hidden := range s.hidden {
		parts = append(parts, &spanIterator{Iterator: hidden.Iterator(nil), spans: []batch.Span{{From: batch.Never, To: batch.Forever}}})
	}
	if s.published != nil {
		parts = append(parts, &spanIterator{Iterator: s.published.Iterator(nil), spans: s.spans})
	}
	return storage.ChainSampleIteratorFromIterators(reuse, parts)
}

// A spanIterator has only the samples in some spans.
type spanIterator struct {
	chunkenc.Iterator
	spans []batch.Span
}

func (it *spanIterator) Next() chunkenc.ValueType        { return it.skip(it.Iterator.Next()) }
func (it *spanIterator) Seek(t int64) chunkenc.ValueType { return it.skip(it.Iterator.Seek(t)) }

func (it *spanIterator) skip(kind chunkenc.ValueType) chunkenc.ValueType {
	for kind != chunkenc.ValNone && len(it.spans) > 0 {
		switch t := it.AtT(); {
		case t > it.spans[0].To:
			it.spans = it.spans[1:]
		case t <= it.spans[0].From:
			kind = it.Iterator.Seek(it.spans[0].From + 1)
		default:
			return kind
		}
	}
	return chunkenc.ValNone
}

// AtFloatHistogram takes back a hint that there was no reset, since the stored sample before may not be the sender's last.
func (it *spanIterator) AtFloatHistogram(into *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	t, h := it.Iterator.AtFloatHistogram(into)
	if h.CounterResetHint == histogram.NotCounterReset {
		h = h.Copy()
		h.CounterResetHint = histogram.UnknownCounterReset
	}
	return t, h
}

type sentSet struct {
	at      *sentSeries
	rest    []*sentSeries
	sources [2]storage.SeriesSet // they tell of a deletion, also after their last series
}

func (s *sentSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.at = s.rest[0]
	s.rest = s.rest[1:]
	return true
}

func (s *sentSet) At() storage.Series              { return s.at }
func (s *sentSet) Err() error                      { return cmp.Or(s.sources[0].Err(), s.sources[1].Err()) }
func (*sentSet) Warnings() annotations.Annotations { return nil }
