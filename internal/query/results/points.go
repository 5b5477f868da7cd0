package results

import (
	"bytes"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/promjson"
)

// A Result is the value of a query on some steps.
type Result struct {
	Value       parser.Value
	Annotations annotations.Annotations
	ByStep      []StepAnnotations // the same, if they can be told apart
	Bounds      []Bound           // by step, if a sketch went into it
}

// Points are those of a range query on an unbroken run of steps, or the newest value of an instant query.
type Points struct {
	grid      engine.Grid
	times     track         // how each step's points begin, which is the same in all series
	series    []*series     // sorted by labels
	value     promql.Vector // in their place, for an instant
	bounds    []Bound
	annotated []StepAnnotations
	edits     int
}

type series struct {
	labels labels.Labels
	head   []byte // its JSON, up to the points
	// The API lists floats and histograms apart. Each point is without its time, and followed by a comma.
	floats, histograms track
}

// Grid returns the steps that there are points for.
func (p *Points) Grid() engine.Grid { return p.grid }

// Edits counts the changes of the last step.
func (p *Points) Edits() int { return p.edits }

// Instant returns a copy of an instant query's value.
func (p *Points) Instant() promql.Vector { return slices.Clone(p.value) }

// Restart drops all points.
func (p *Points) Restart(start, step int64) {
	*p = Points{grid: engine.Grid{Start: start, End: start - step, Step: step}, edits: p.edits + 1}
}

// Keep drops all but the steps from first up to end.
func (p *Points) Keep(first, end int) {
	if first == 0 && end == p.grid.Len() {
		return
	}
	if end < p.grid.Len() {
		p.edits++
	}
	p.times.keep(first, end)
	p.series = slices.DeleteFunc(p.series, func(s *series) bool {
		s.floats.keep(first, end)
		s.histograms.keep(first, end)
		return len(s.floats.text)+len(s.histograms.text) == 0
	})
	if p.bounds != nil {
		p.bounds = slices.Delete(p.bounds[:end], 0, first)
	}
	p.grid = engine.Grid{Start: p.grid.At(first), End: p.grid.At(end - 1), Step: p.grid.Step}
	p.annotated = slices.DeleteFunc(p.annotated, func(a StepAnnotations) bool { return !a.isOn(p.grid) })
}

// Extend appends the result of the steps g, which follow the others.
func (p *Points) Extend(g engine.Grid, r Result) {
	if g.Step == 0 {
		p.Restart(g.End, 1)
	}
	p.grid.End = g.End
	p.edits++
	p.bounds = append(p.bounds, r.Bounds...)
	p.annotated = append(p.annotated, r.ByStep...)
	if g.Step == 0 {
		p.value = r.Value.(promql.Vector)
		return
	}
	point := make([]byte, 0, 64)
	for t := g.Start; t <= g.End; t += g.Step {
		point = promjson.AppendPoint(point[:0], t, 0)
		p.times.add(p.stepAt(t), point[:timeLength(point)])
	}
	for _, s := range r.Value.(promql.Matrix) {
		p.add(s)
	}
}

func (p *Points) stepAt(t int64) int { return int((t - p.grid.Start) / p.grid.Step) }

// timeLength says how much of a point's JSON comes before its value.
func timeLength(point []byte) int { return bytes.IndexByte(point, ',') + 1 }

func (p *Points) add(more promql.Series) {
	i, known := slices.BinarySearchFunc(p.series, more.Metric, func(s *series, l labels.Labels) int { return labels.Compare(s.labels, l) })
	if known {
		p.addFloats(&p.series[i].floats, more.Floats)
	} else {
		p.series = slices.Insert(p.series, i, p.newSeries(more))
	}
	var point []byte
	for _, h := range more.Histograms {
		point = append(promjson.AppendHistogramPoint(point[:0], h.T, h.H), ',')
		p.series[i].histograms.add(p.stepAt(h.T), point[timeLength(point):])
	}
}

// newSeries writes a whole range of floats where there is room, and then copies it to just its size.
func (p *Points) newSeries(from promql.Series) *series {
	room := spareTracks.Get().(*track)
	defer spareTracks.Put(room)
	room.keep(0, 0)
	p.addFloats(room, from.Floats)
	return &series{labels: from.Metric, head: promjson.AppendLabels([]byte(`{"metric":`), from.Metric), floats: room.clone()}
}

func (p *Points) addFloats(to *track, floats []promql.FPoint) {
	point := make([]byte, 0, 64)
	for _, f := range floats {
		point = append(promjson.AppendPoint(point[:0], f.T, f.F), ',')
		to.add(p.stepAt(f.T), point[timeLength(point):])
	}
}

// Bytes estimates the memory that the points take.
func (p *Points) Bytes() int64 {
	const annotationBytes, seriesBytes = 512, 256
	bytes := p.times.bytes()
	for _, a := range p.annotated {
		bytes += annotationBytes * len(a.Annotations)
	}
	for _, s := range p.series {
		bytes += seriesBytes + 2*len(s.head) + s.floats.bytes() + s.histograms.bytes()
	}
	if p.value != nil {
		return int64(bytes) + engine.Size(p.value)
	}
	return int64(bytes)
}

// BoundsOn returns those of some of the steps, or nil if no sketch went into them.
func (p *Points) BoundsOn(g engine.Grid) []Bound {
	if p.bounds == nil || g.Step == 0 {
		return p.bounds
	}
	return p.bounds[p.stepAt(g.Start):][:g.Len()]
}

// AnnotationsOn merges those on some of the steps.
func (p *Points) AnnotationsOn(g engine.Grid) annotations.Annotations {
	return annotationsOn(p.annotated, g)
}
