package feeds

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/wire/codec"
)

// Withheld says of which series a reader will show nothing at some steps, by their labels. The zero value has none.
type Withheld []withheldBy

// withheldBy has those that are told by the same labels.
type withheldBy struct {
	names []string
	steps map[string]stepRun // by the labels' values, each behind its length
}

type stepRun struct{ first, last int64 }

// Add takes the series that have some labels, from one step to another. For the same labels the calls come in the order of
// their steps, and only the last run of consecutive steps is kept.
func (w *Withheld) Add(pattern []labels.Label, g engine.Grid) {
	hasNames := func(by withheldBy) bool {
		return slices.EqualFunc(by.names, pattern, func(name string, l labels.Label) bool { return name == l.Name })
	}
	i := slices.IndexFunc(*w, hasNames)
	if i < 0 {
		i = len(*w)
		*w = append(*w, withheldBy{steps: map[string]stepRun{}})
		for _, l := range pattern {
			(*w)[i].names = append((*w)[i].names, l.Name)
		}
	}
	key := encoding.Encbuf{B: make([]byte, 0, 64)}
	for _, l := range pattern {
		key.PutUvarintStr(l.Value)
	}
	run := stepRun{g.Start, g.End}
	if before, known := (*w)[i].steps[string(key.B)]; known && before.first <= g.Start && g.Start <= before.last+g.Step {
		run = stepRun{before.first, max(before.last, g.End)}
	}
	(*w)[i].steps[string(key.B)] = run
}

// trim takes a series' withheld steps off either end of a grid.
func (by *withheldBy) trim(names shape.List, series int, g engine.Grid) engine.Grid {
	key := encoding.Encbuf{B: make([]byte, 0, 64)}
	for _, name := range by.names {
		key.PutUvarintStr(names.Get(series, name))
	}
	switch run, known := by.steps[string(key.B)]; {
	case !known:
	case run.first <= g.Start && g.Start <= run.last:
		g.Start += (run.last-g.Start)/g.Step*g.Step + g.Step
	case run.first <= g.End && g.End <= run.last:
		g.End -= (g.End-run.first)/g.Step*g.Step + g.Step
	}
	return g
}

// Shown returns a grid's steps from the first to the last at which anything that a producer feeds an input is shown. There may be none.
func (f *Feeds) Shown(w Withheld, in *Input, producer int32, g engine.Grid) engine.Grid {
	if len(w) == 0 || in.Slow || in.private.Load() != nil {
		return g
	}
	all, horizon, _ := f.roster.since(-1)
	list, err := f.seriesOf(all[producer], horizon)
	if err != nil || list.names.Len() == 0 {
		return g
	}
	differ := func(name string) bool { return !list.names.IsCommon(name) }
	byOwnLabels := false
	for i := range w {
		if slices.ContainsFunc(w[i].names, differ) {
			byOwnLabels = true
		} else {
			g = w[i].trim(list.names, 0, g)
		}
	}
	if !byOwnLabels || g.Start > g.End {
		return g
	}
	shown := noSteps(g)
	for _, series := range in.match(make([]int32, 0, 64), list, nil) {
		own := g
		for i := range w {
			own = w[i].trim(list.names, int(series), own)
		}
		if shown = Hull(shown, own); shown == g {
			break
		}
	}
	return shown
}

// Hull returns the steps from the first to the last of two grids, of which either may have none.
func Hull(a, b engine.Grid) engine.Grid {
	switch {
	case a.Start > a.End:
		return b
	case b.Start <= b.End:
		a.Start, a.End = min(a.Start, b.Start), max(a.End, b.End)
	}
	return a
}

// Encode writes what DecodeWithheld reads.
func (w Withheld) Encode(e *encoding.Encbuf) {
	e.PutUvarint(len(w))
	for _, by := range w {
		e.PutUvarint(len(by.names))
		for _, name := range by.names {
			e.PutUvarintStr(name)
		}
		e.PutUvarint(len(by.steps))
		for key, run := range by.steps {
			e.PutUvarintStr(key)
			e.PutVarint64(run.first)
			e.PutVarint64(run.last - run.first)
		}
	}
}

// DecodeWithheld leaves any error in the decoder.
func DecodeWithheld(d *codec.Decoder) (w Withheld) {
	for range d.Count() {
		by := withheldBy{steps: map[string]stepRun{}}
		for range d.Count() {
			by.names = append(by.names, d.Text())
		}
		for range d.Count() {
			key, first := d.Text(), d.Varint64()
			by.steps[key] = stepRun{first, first + d.Varint64()}
		}
		w = append(w, by)
	}
	return w
}
