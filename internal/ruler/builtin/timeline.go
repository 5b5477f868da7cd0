package builtin

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"
)

// A Timeline is a series whose samples are made up when they are read.
type Timeline struct {
	Labels     labels.Labels
	valueSpans []valueSpan // in order, and not overlapping
}

// A valueSpan is one value from a time until before another, sampled at its start and at multiples of every.
type valueSpan struct {
	from, until, every int64
	value              float64
}

// Points returns the samples from mint to maxt, with a stale marker wherever the series stops.
func (t Timeline) Points(mint, maxt int64) (points []promql.FPoint) {
	for i, s := range t.valueSpans {
		for at := max(s.from, (mint+s.every-1)/s.every*s.every); at < s.until && at <= maxt; at += s.every - at%s.every {
			if at >= mint {
				points = append(points, promql.FPoint{T: at, F: s.value})
			}
		}
		if stops := i+1 == len(t.valueSpans) || t.valueSpans[i+1].from > s.until; stops && mint <= s.until && s.until <= maxt {
			points = append(points, promql.FPoint{T: s.until, F: math.Float64frombits(value.StaleNaN)})
		}
	}
	return points
}

// add drops what an earlier span already covers, such as a twin rule's alert.
func (t *Timeline) add(s valueSpan) {
	if len(t.valueSpans) > 0 {
		s.from = max(s.from, t.valueSpans[len(t.valueSpans)-1].until)
	}
	if s.from < s.until {
		t.valueSpans = append(t.valueSpans, s)
	}
}

// Overlaps reports whether the series has a value at some time from start to end.
func (t Timeline) Overlaps(start, end int64) bool {
	return slices.ContainsFunc(t.valueSpans, func(s valueSpan) bool { return s.from <= end && s.until > start })
}

// SeriesSet sorts some timelines, and yields their samples from mint to maxt.
func SeriesSet(all []Timeline, mint, maxt int64, warnings annotations.Annotations) storage.SeriesSet {
	slices.SortFunc(all, func(a, b Timeline) int { return labels.Compare(a.Labels, b.Labels) })
	return &timelineSet{mint: mint, maxt: maxt, rest: all, warnings: warnings}
}

type timelineSet struct {
	mint, maxt int64
	at         Timeline
	rest       []Timeline
	warnings   annotations.Annotations
}

func (s *timelineSet) Next() bool {
	for len(s.rest) > 0 {
		// Whoever counts series reads no samples. A stale marker at mint follows a value just before it.
		if s.at, s.rest = s.rest[0], s.rest[1:]; s.at.Overlaps(s.mint-1, s.maxt) {
			return true
		}
	}
	return false
}

// At makes a series' samples only when the engine comes to it.
func (s *timelineSet) At() storage.Series {
	t := s.at
	return &storage.SeriesEntry{Lset: t.Labels, SampleIteratorFn: func(it chunkenc.Iterator) chunkenc.Iterator {
		return promql.NewStorageSeries(promql.Series{Floats: t.Points(s.mint, s.maxt)}).Iterator(it)
	}}
}

func (*timelineSet) Err() error                          { return nil }
func (s *timelineSet) Warnings() annotations.Annotations { return s.warnings }
