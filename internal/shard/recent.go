package shard

import (
	"slices"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/batch"
	"vouch/internal/roster"
	"vouch/internal/window"
)

const (
	// windowReach is the longest range whose samples are kept at hand. Longer ones read the raw store.
	windowReach = 65 * 60_000
	// windowIdle is how far a window may outgrow its reach before it is taken to be unused.
	windowIdle = 10 * 60_000
)

// A recent is a copy of one series' newest samples, for the tasks that read them at every step.
type recent struct {
	*window.Window
	reach int32 // the longest of theirs
}

// keep copies a saved sample into its series' window. What does not fit there ends the window,
// and the next step reads the raw store and starts another.
func (w *worker) keep(s *roster.Sample) {
	if int(s.Series) >= len(w.recent) {
		return
	}
	if r := &w.recent[s.Series]; r.Window != nil && (s.H != nil || s.T > r.After()+int64(r.reach)+windowIdle || !r.Append(s.T, s.F)) {
		*r = recent{}
	}
}

// load gives the frame what the runs need, from windows where they have it.
func (s *Shard) load(w *worker, runs []run) error {
	names, _ := w.Names()
	w.recent = append(w.recent, make([]recent, len(names)-len(w.recent))...)
	want, span := s.raw.want(len(w.names)), nowhere
	for _, r := range runs {
		def := r.task.Slice.Def
		from := r.grid.Start - def.Reach
		span = widen(span, from+1, r.grid.End-def.Lag)
		for _, i := range r.task.Series {
			if want[i] = min(want[i], from); int(i) < len(names) && def.Reach <= windowReach {
				w.recent[i].reach = max(w.recent[i].reach, int32(def.Reach))
			}
		}
	}
	// A revision is likeliest just above the seal, so windows stay with it when the steps run ahead.
	anchor := min(w.Settled(batch.Never), s.roster.Clock())
	current := span.To >= anchor-windowIdle
	e, missing := &s.evaluator, false
	e.windowed = e.windowed[:0]
	for i, from := range want {
		switch {
		case from == unwanted:
		case i >= len(names) && from >= w.Forgotten():
			want[i] = unwanted
		case i < len(names) && w.recent[i].Window != nil && w.recent[i].After() <= from:
			want[i], e.windowed = unwanted, append(e.windowed, int32(i))
		default:
			if missing = true; current && i < len(names) {
				want[i] = min(from, anchor-int64(w.recent[i].reach))
				span = widen(span, want[i]+1, w.Saved().To)
			}
		}
	}
	series := s.raw.blank()
	if missing {
		if err := s.raw.read(w.ID, w.find, span); err != nil {
			return err
		}
		if current {
			w.openWindows(series, want, anchor)
		}
	}
	for _, i := range e.windowed {
		series[i].Floats = s.raw.hold(w.recent[i].AppendTo)
		w.recent[i].Trim(anchor - int64(w.recent[i].reach) - revisionRoom)
	}
	e.frame.Load(w.names, series)
	return nil
}

// revisionRoom lets a second pass over the same steps, and a slower grid, find their samples.
const revisionRoom = 30_000

// openWindows keeps what was just read from the raw store, up to each series' newest sample.
func (w *worker) openWindows(series []promql.Series, after []int64, anchor int64) {
	for i := range w.recent {
		if r := &w.recent[i]; after[i] != unwanted && r.reach > 0 && len(series[i].Histograms) == 0 {
			from, points := max(after[i], anchor-int64(r.reach)-revisionRoom), series[i].Floats
			first, _ := slices.BinarySearchFunc(points, from+1, func(p promql.FPoint, t int64) int { return int(p.T - t) })
			r.Window = window.New(points[first:], from)
		}
	}
}
