package engine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"
)

const (
	// maxScanSteps is more than the API allows. A subquery may have billions, of which few have a point.
	maxScanSteps = 1 << 14
	// glance is how far an instant query looks back first. Most series have a sample that recent.
	glance = 20_000
)

// A scan evaluates a selector, or a function of a range selector, over floats. These are the leaves
// of a query and most of its work. The functions are Prometheus's own: a scan only slides their
// window along one slice, where the stock engine copies each sample through a ring and then again.
type scan struct {
	selector *parser.VectorSelector
	span     int64 // of a window
	grid     Grid

	call     *parser.Call // nil for a bare selector
	function promql.FunctionCall
	scalars  []promql.Vector
	helper   promql.EvalNodeHelper
	input    [1]promql.Series
	notes    annotations.Annotations

	window window
	points []promql.FPoint // of all results, one after another
}

var scans = sync.Pool{New: func() any { return new(scan) }}

// newScan returns nil for a prepared expression that is not such a leaf.
func (ev *evaluation) newScan(expr parser.Expr, g Grid) *scan {
	leaf := scan{span: cmp.Or(ev.in.Lookback, Lookback).Milliseconds(), grid: g}
	switch n := Unwrap(expr).(type) {
	case *parser.VectorSelector:
		leaf.selector = n
	case *parser.Call:
		leaf.bind(n)
	}
	v := leaf.selector
	if v == nil || isHole(v.LabelMatchers) || v.Timestamp != nil || v.Anchored || v.Smoothed ||
		ev.in.Raw == nil || g.Len() == 0 || g.Len() > maxScanSteps {
		return nil
	}
	v.Offset = v.OriginalOffset // The functions read it.
	s := scans.Get().(*scan)
	leaf.points, leaf.window.points = s.points[:0], s.window.points
	*s = leaf
	return s
}

// bind sets the selector if the call is one that a scan can make.
func (s *scan) bind(call *parser.Call) {
	name := call.Func.Name
	if name == "absent_over_time" || !strings.HasSuffix(name, "_over_time") && !slices.Contains(windowFunctions, name) {
		return
	}
	var over *parser.MatrixSelector
	for _, arg := range call.Args {
		switch n := arg.(type) {
		case *parser.MatrixSelector:
			over = n
		case *parser.NumberLiteral:
			s.scalars = append(s.scalars, promql.Vector{{F: n.Val}})
		default:
			return
		}
	}
	s.selector, s.span = over.VectorSelector.(*parser.VectorSelector), over.Range.Milliseconds()
	s.call, s.function, s.helper.Out = call, promql.FunctionCalls[name], make(promql.Vector, 0, 1)
}

var windowFunctions = []string{"rate", "irate", "increase", "delta", "idelta", "deriv", "predict_linear", "changes", "resets"}

func (s *scan) recycle() {
	*s = scan{points: s.points, window: window{points: s.window.points}}
	scans.Put(s)
}

// scan returns a nil matrix, and no error, if the expression is for the stock engine after all.
// Otherwise the result is only to be read, and only until recycle is called.
func (ev *evaluation) scan(expr parser.Expr, g Grid) (m promql.Matrix, recycle func(), err error) {
	s := ev.newScan(expr, g)
	if s == nil {
		return nil, nil, nil
	}
	if m, err = s.run(ev); m == nil {
		s.recycle()
		return nil, nil, err
	}
	ev.annotations.Merge(s.notes)
	return m, s.recycle, nil
}

func (s *scan) run(ev *evaluation) (promql.Matrix, error) {
	offset := s.selector.Offset.Milliseconds()
	hints := &storage.SelectHints{Start: s.grid.Start - offset - s.span + 1, End: s.grid.End - offset, Step: s.grid.Step}
	if a := ev.aggregating; a != nil && a.Expr == s.selector { // As the stock engine does.
		hints.Func, hints.By, hints.Grouping = a.Op.String(), !a.Without, a.Grouping
	}
	q, err := ev.in.Raw.Querier(hints.Start, hints.End)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	m, set := promql.Matrix{}, q.Select(ev.ctx, false, hints, s.selector.LabelMatchers...)
	for set.Next() {
		series, before := set.At(), len(s.points)
		s.slide(series)
		if err := cmp.Or(s.window.it.Err(), ev.ctx.Err()); err != nil || s.window.metHistogram() {
			return nil, err
		} else if len(s.points) > ev.in.MaxSamples {
			return nil, promql.ErrTooManySamples("query execution")
		} else if len(s.points) > before {
			m = append(m, s.name(promql.Series{Metric: series.Labels(), Floats: s.points[before:]}))
		}
	}
	if err := set.Err(); err != nil {
		return nil, fmt.Errorf("expanding series: %w", err)
	}
	if s.call != nil && m.ContainsSameLabelset() { // The stock engine knows when that is an error.
		return nil, nil
	}
	for i, rest := 0, s.points; i < len(m); i++ { // The points may have moved as they grew.
		n := len(m[i].Floats)
		m[i].Floats, rest = rest[:n:n], rest[n:]
	}
	s.notes.Merge(set.Warnings())
	return m, nil
}

// slide appends one series' results to the points.
func (s *scan) slide(series storage.Series) {
	w, offset := &s.window, s.selector.Offset.Milliseconds()
	w.open(series)
	if t := s.grid.Start; s.call == nil && s.grid.Len() == 1 && s.span > glance {
		if points := w.move(t-offset-glance, t-offset); len(points) > 0 || w.metHistogram() || w.it.Err() != nil {
			s.latest(t, points)
			return
		}
		w.open(series)
	}
	s.input[0].Metric, w.skipMarkers = series.Labels(), s.call != nil
	for i := range s.grid.Len() {
		t := s.grid.At(i)
		switch points := w.move(t-offset-s.span, t-offset); {
		case len(points) == 0 && w.kind != chunkenc.ValFloat:
			return
		case s.call == nil:
			s.latest(t, points)
		case len(points) > 0:
			s.apply(t, points)
		}
	}
}

func (s *scan) latest(t int64, points []promql.FPoint) {
	if n := len(points); n > 0 && !value.IsStaleNaN(points[n-1].F) {
		s.points = append(s.points, promql.FPoint{T: t, F: points[n-1].F})
	}
}

func (s *scan) apply(t int64, points []promql.FPoint) {
	s.input[0].Floats, s.helper.Ts = points, t
	result, notes := s.function(s.scalars, s.input[:], s.call.Args, &s.helper)
	if len(result) > 0 {
		s.points = append(s.points, promql.FPoint{T: t, F: result[0].F})
	}
	if len(notes) > 0 {
		s.notes.Merge(notes)
	}
}

// name gives a result the labels, and the remark on its name, that the stock engine would.
func (s *scan) name(result promql.Series) promql.Series {
	if s.call == nil {
		return result
	}
	switch s.call.Func.Name {
	case "last_over_time", "first_over_time":
		return result
	case "rate", "increase":
		if name := result.Metric.Get(model.MetricNameLabel); name != "" && !soundsLikeCounter(name) {
			s.notes.Add(annotations.NewPossibleNonCounterInfo(name, s.call.Args[0].PositionRange()))
		}
	}
	result.Metric, result.DropName = DropName(result.Metric), true
	return result
}

func soundsLikeCounter(name string) bool {
	at := strings.LastIndexByte(name, '_')
	return at >= 0 && slices.Contains([]string{"_total", "_sum", "_count", "_bucket"}, name[at:])
}
