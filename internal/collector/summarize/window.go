package summarize

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/batch"
	"vouch/internal/partial"
	"vouch/internal/plan"
)

const (
	// maxKeep is the longest reach that a shard asks for. A producer with no slices yet keeps that much.
	maxKeep = 3600_000
	// maxLayouts starts a window afresh, which is how it sheds the series that have ended.
	maxLayouts = 16
	// maxCatchUp bounds the steps of one push. The shard repairs older ones.
	maxCatchUp = 60_000
)

// A window is one producer's recent samples: of each series, as much as its slices reach back to.
type window struct {
	producer string
	used     time.Time     // guarded by the summarizer's lock
	tag      atomic.Uint64 // of the plan that was last asked for

	mu      sync.Mutex // guards the rest
	slices  []*plan.Slice
	unbound bool // the slices or the series have changed
	tasks   []partial.Task
	samples
}

type samples struct {
	session, seq uint64
	layouts      map[batch.Digest][]int32
	names        []labels.Labels
	series       []promql.Series
	states       []seriesState
	newest       int64
	gaps         [2]int64 // between the last three scrapes
	evaluated    int64    // steps up to here have been sent
	since        int64    // it has seen nothing up to here
}

type seriesState struct{ newest, dropped, keep int64 }

func newWindow(producer string) *window { return &window{producer: producer} }

// add reports false, and takes nothing, if it does not know the series.
func (w *window) add(s *batch.Samples) bool {
	places := w.places(s)
	if len(places) != len(s.Ends) {
		return false
	}
	w.seq++
	for i, place := range places {
		series, state := &w.series[place], &w.states[place]
		before := state.newest
		for j, to := s.Bounds(i); j < to; j++ {
			t := s.Times[j]
			if t <= state.newest {
				if t > before { // The shard will take this for a new sample, so it must see a gap.
					w.seq++
				}
				continue
			}
			if i == 0 && state.newest != batch.Never {
				w.gaps = [2]int64{t - state.newest, w.gaps[0]}
			}
			if state.newest, w.newest = t, max(w.newest, t); s.Histograms != nil && s.Histograms[j] != nil {
				series.Histograms = append(series.Histograms, promql.HPoint{T: t, H: s.Histograms[j]})
			} else {
				series.Floats = append(series.Floats, promql.FPoint{T: t, F: s.Floats[j]})
			}
		}
	}
	return true
}

func (w *window) places(s *batch.Samples) []int32 {
	if places, ok := w.layouts[s.Digest]; ok || len(s.Layout) == 0 {
		return places
	}
	names, err := s.Layout.Decode()
	if err != nil {
		return nil
	}
	if w.session == 0 || len(w.layouts) == maxLayouts {
		w.samples = samples{session: rand.Uint64() | 1, layouts: map[batch.Digest][]int32{}, newest: batch.Never, evaluated: batch.Never, since: batch.Never}
		// Unless it starts with history, the producer most likely has samples that came some other way.
		if first := slices.Min(s.Times); time.Now().UnixMilli()-first < maxCatchUp {
			w.since = first - 1
		}
	}
	known := make(map[string]int32, len(w.names))
	for i, l := range w.names {
		known[string(l.Bytes(nil))] = int32(i)
	}
	places := make([]int32, len(names))
	for i, l := range names {
		place, ok := known[string(l.Bytes(nil))]
		if !ok {
			place, w.unbound = int32(len(w.names)), true
			w.names, w.series = append(w.names, l), append(w.series, promql.Series{Metric: l})
			w.states = append(w.states, seriesState{newest: batch.Never, dropped: batch.Never})
		}
		places[i] = place
	}
	w.layouts[s.Digest] = places
	return places
}

func (w *window) bind(bind func(plan.Match, *window) partial.Task) {
	index, least := plan.NewIndex(), int64(maxKeep)
	for _, s := range w.slices {
		index.Add(s)
		least = 0
	}
	for i := range w.states {
		w.states[i].keep = least
	}
	w.tasks, w.unbound = nil, false
	for _, m := range index.Match(w.names) {
		w.tasks = append(w.tasks, bind(m, w))
		for _, i := range m.Series {
			w.states[i].keep = max(w.states[i].keep, m.Slice.Def.Reach)
		}
	}
	for i := range w.series { // It lets go of what no slice reads.
		w.trimSeries(i, w.evaluated)
		w.series[i].Floats = slices.Clone(w.series[i].Floats)
	}
}

// partials evaluates the steps up to where the shard will put a pusher's seal: just short of its next push.
func (w *window) partials(frame *partial.Frame, partials []batch.Partial) []batch.Partial {
	usual := min(w.gaps[0], w.gaps[1])
	through := w.newest + usual - min(usual/10, 1000)
	after := max(w.evaluated, through-maxCatchUp)
	w.evaluated = max(w.evaluated, through)
	frame.Load(w.names, w.series)
	for i := range w.tasks {
		t := &w.tasks[i]
		def, since := t.Slice.Def, w.since
		if g := partial.Steps(after, through, def.Step); g.End < g.Start {
			continue
		}
		for _, i := range t.Series {
			since = max(since, w.states[i].dropped)
		}
		partials = frame.AppendPartials(partials, t, partial.Steps(max(after, since+def.Reach-1), through, def.Step))
	}
	return partials
}

func (w *window) trim() {
	for i := range w.series {
		w.trimSeries(i, w.evaluated)
	}
}

func (w *window) trimSeries(i int, evaluated int64) {
	s, state := &w.series[i], &w.states[i]
	for len(s.Floats) > 0 && s.Floats[0].T <= evaluated-state.keep {
		state.dropped, s.Floats = max(state.dropped, s.Floats[0].T), s.Floats[1:]
	}
	for len(s.Histograms) > 0 && s.Histograms[0].T <= evaluated-state.keep {
		state.dropped, s.Histograms = max(state.dropped, s.Histograms[0].T), s.Histograms[1:]
	}
}
