package stream

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
)

const (
	// quietAfter lets go of a series that nothing has been heard of. A target that is scraped less often has a Hold.
	quietAfter = 15 * time.Minute
	// describeEvery is how often metadata is sent again, for a shard that has lost it.
	describeEvery = 10 * time.Minute
)

// A window is one producer's recent samples: those that the next batch will carry, and those
// that this epoch's batches have carried, from which partials are computed.
type window struct {
	series     []promql.Series // in order of first appearance
	states     []seriesState   // one for each of series
	index      map[string]int  // by labels
	generation uint64          // changes with the list of series
	trimmed    []int64         // for each of series, the newest sample that trim has dropped
	since      int64           // the newest of those that are older than all that the window keeps
	key        []byte

	metadata    []batch.Metadata // for the next batch
	exemplars   []batch.Exemplar // likewise
	notes       []batch.Note     // likewise, by place in series
	described   map[batch.Metadata]bool
	describedAt time.Time
}

type seriesState struct {
	newest int64     // the time of its newest sample
	cut    int64     // samples after this time are for the next batch
	seen   time.Time // when it was last scraped
	// A target shows an exemplar until it has a newer one. The last is known by its time or, if it had none, by a hash.
	exemplar int64
	interval int64 // that the shard has been told, or 0
	scraped  int64 // the time of its last scrape
	every    int64 // that scrape's interval
	lag      lag
	stale    bool
	noted    bool // the next batch has a note on it
}

func (s *seriesState) live(now time.Time) bool {
	return !s.stale && now.Sub(s.seen) < quietAfter
}

func newWindow() *window {
	return &window{index: map[string]int{}, since: batch.Never, described: map[batch.Metadata]bool{}}
}

// add ignores a sample that is not its series' newest, as Prometheus does. Scraping relies on
// that: a target's own timestamps repeat.
func (w *window) add(scrape Scrape, now time.Time) {
	for _, sample := range scrape.Samples {
		// A dated scrape has markers only for series that were scraped, though perhaps by an earlier run.
		i, ok := w.find(sample.Labels, scrape.At != 0 || !sample.isMarker())
		if !ok {
			continue
		}
		series := &w.series[i]
		state := &w.states[i]
		state.seen = now
		w.noteSample(i, sample, &scrape)
		if sample.T <= state.newest {
			continue
		}
		state.newest, state.stale = sample.T, sample.isMarker()
		if sample.H != nil {
			series.Histograms = append(series.Histograms, promql.HPoint{T: sample.T, H: sample.H})
		} else {
			series.Floats = append(series.Floats, promql.FPoint{T: sample.T, F: sample.F})
		}
		w.addExemplars(sample, state)
	}
	for _, lack := range scrape.Lacking {
		i, _ := w.find(lack.Labels, true)
		w.states[i].seen, w.states[i].stale = now, lack.Why != batch.Failed
		w.note(i, lack.Why, &scrape, 0)
	}
	for _, m := range scrape.Metadata {
		if !w.described[m] {
			w.metadata = append(w.metadata, m)
			w.described[m] = true
		}
	}
}

func (w *window) addExemplars(sample Sample, state *seriesState) {
	last := state.exemplar
	for _, e := range sample.Exemplars {
		state.exemplar = e.Ts
		if !e.HasTs { // The hash is negative, and so before every time.
			e.Ts, state.exemplar = sample.T, int64(e.Labels.Hash()^math.Float64bits(e.Value))|math.MinInt64
		}
		if kept, ok := batch.NewExemplar(sample.Labels, e); ok && state.exemplar != last && (!e.HasTs || e.Ts > last) {
			w.exemplars = append(w.exemplars, kept)
		}
	}
}

// find returns a series' place. With add, one that is new gets one.
func (w *window) find(l labels.Labels, add bool) (i int, ok bool) {
	w.key = l.Bytes(w.key)
	if i, ok = w.index[string(w.key)]; !ok {
		if !add {
			return 0, false
		}
		i = len(w.series)
		w.index[string(w.key)] = len(w.series)
		w.series = append(w.series, promql.Series{Metric: l})
		w.trimmed = append(w.trimmed, batch.Never)
		w.states = append(w.states, seriesState{newest: batch.Never, cut: batch.Never})
		w.generation++
	}
	return i, true
}

// cut returns what has been added since the last cut.
func (w *window) cut(now time.Time) (samples batch.Samples, metadata []batch.Metadata) {
	var places []uint32 // of the series in the batch
	if len(w.notes) > 0 {
		places = make([]uint32, len(w.series))
	}
	for i, series := range w.series {
		if state := &w.states[i]; state.newest > state.cut || state.noted {
			if state.noted {
				places[i] = uint32(len(samples.Ends))
			}
			fresh := after(series, state.cut)
			samples.Add(series.Metric, fresh.Floats, fresh.Histograms)
			state.cut = state.newest
			state.noted = false
		}
	}
	samples.Notes = w.notes
	w.notes = nil
	for i := range samples.Notes {
		samples.Notes[i].Series = places[samples.Notes[i].Series]
	}
	samples.Digest = samples.SeriesList.Digest()
	if now.Sub(w.describedAt) >= describeEvery {
		clear(w.described)
		w.describedAt = now
	}
	metadata, w.metadata = w.metadata, nil
	return samples, metadata
}

// trim follows a cut. It drops each series' samples up to a time of its own, which is not before the horizon.
// A series that has ended goes once its last sample is behind the horizon, and since then answers for it.
func (w *window) trim(horizon int64, now time.Time, through func(series int) int64) {
	kept := 0
	for i, series := range w.series {
		rest := after(series, through(i))
		trimmed := w.trimmed[i]
		if n := len(series.Floats) - len(rest.Floats); n > 0 {
			trimmed = max(trimmed, series.Floats[n-1].T)
		}
		if n := len(series.Histograms) - len(rest.Histograms); n > 0 {
			trimmed = max(trimmed, series.Histograms[n-1].T)
		}
		if trimmed <= horizon {
			w.since = max(w.since, trimmed)
		}
		if len(rest.Floats)+len(rest.Histograms) > 0 || trimmed > horizon || w.states[i].live(now) {
			w.series[kept], w.states[kept], w.trimmed[kept] = rest, w.states[i], trimmed
			kept++
		}
	}
	if kept == len(w.series) {
		return
	}
	w.series = slices.Delete(w.series, kept, len(w.series))
	w.states = w.states[:kept]
	w.trimmed = w.trimmed[:kept]
	w.generation++
	clear(w.index)
	for i, series := range w.series {
		w.key = series.Metric.Bytes(w.key)
		w.index[string(w.key)] = i
	}
}

// forget drops the samples that have been cut, which belong to an earlier epoch.
func (w *window) forget() {
	for i, series := range w.series {
		w.series[i], w.trimmed[i] = after(series, w.states[i].cut), batch.Never
		w.states[i].interval = 0
	}
	w.since = batch.Never
	clear(w.described)
}

// live reports whether any series is still being scraped.
func (w *window) live(now time.Time) bool {
	return slices.ContainsFunc(w.states, func(s seriesState) bool { return s.live(now) })
}

func (s Sample) isMarker() bool { return s.H == nil && value.IsStaleNaN(s.F) }

func after(s promql.Series, t int64) promql.Series {
	s.Floats = s.Floats[sort.Search(len(s.Floats), func(i int) bool { return s.Floats[i].T > t }):]
	s.Histograms = s.Histograms[sort.Search(len(s.Histograms), func(i int) bool { return s.Histograms[i].T > t }):]
	return s
}
