package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/function"
	labelset "vouch/internal/promql/shape"
	"vouch/internal/promql/window"
	"vouch/internal/sched/meter"
)

const (
	// maxScanSteps is more than the API allows. A subquery may have millions, of which few have a point.
	maxScanSteps = 1 << 14
	// keptPoints bounds the memory that a scan leaves for the next.
	keptPoints = 1 << 20
	// manySamples is the number of samples from which one series may take too long to wait for.
	manySamples = 256
	// yieldEvery is the number of samples and points after which a scan offers its core. A series counts for leastWork of them.
	yieldEvery, leastWork = 4096, 64
)

// A scan evaluates a selector, or a function of a range selector, over floats. These are the leaves
// of a query and most of its work. Long windows, and steps that are far apart, are slid along aggregates.
// Otherwise a scan slides Prometheus's own function along the samples, where the stock engine copies each twice.
type scan struct {
	selector *parser.VectorSelector
	span     int64 // of a window
	grid     Grid

	call      *parser.Call // nil for a bare selector
	function  promql.FunctionCall
	per       float64 // what an increase is divided by, in rate and increase
	kind      window.Kind
	keepsName bool
	scalars   []promql.Vector
	helper    promql.EvalNodeHelper
	input     [1]promql.Series
	annos     annotations.Annotations
	windowed  int64 // samples that functions were given, and that are not charged yet
	unyielded int   // how much more work it may do before it yields

	windows    *window.Call
	aggregated bool // windows has been started

	checkedName  string
	checkedClass int
	rates        rateWindows
	look         shortLook

	skips      func(storage.Series) bool // if not nil, says which series are not to be read
	projection *labelset.Projection      // or nil
	classes    []labels.Labels           // those of a member of each
	class      int                       // of the series that is being scanned

	samples    []promql.FPoint // of one series
	points     []promql.FPoint // of all results, one after another
	histograms []promql.HPoint // of one result

	peak   meter.Peak // pays for those, and for the ones that they are made of
	ctx    context.Context
	unpaid error
}

var scans = sync.Pool{New: func() any { return &scan{windows: new(window.Call)} }}

// newScan returns nil for a prepared expression that is not such a leaf.
func (ev *evaluation) newScan(expr parser.Expr, g Grid) *scan {
	leaf := scan{span: cmp.Or(ev.in.Lookback, Lookback).Milliseconds(), grid: g, look: shortLook{reach: firstReach}, checkedClass: noClass}
	switch n := Unwrap(expr).(type) {
	case *parser.VectorSelector:
		leaf.selector = n
	case *parser.Call:
		leaf.bind(n)
	}
	v := leaf.selector
	if v == nil || v == ev.unscannable || isPlaceholder(v.LabelMatchers) || v.Timestamp != nil || v.Anchored || v.Smoothed ||
		ev.in.Raw == nil || g.Len() == 0 || g.Len() > maxScanSteps {
		return nil
	}
	v.Offset = v.OriginalOffset // The functions read it.
	s := scans.Get().(*scan)
	leaf.points, leaf.samples, leaf.windows = s.points[:0], s.samples, s.windows
	leaf.rates = rateWindows{times: s.rates.times[:0], steps: s.rates.steps, resets: s.rates.resets}
	*s = leaf
	if !ev.in.EverySample {
		s.startWindows()
	}
	return s
}

func (s *scan) startWindows() {
	if f := aggregatedBy(s.call, s.span, s.grid.Step); f != nil {
		offset := s.selector.Offset.Milliseconds()
		s.windows.Start(f, s.grid.Start-offset, s.grid.End-offset, s.grid.Step, s.span)
		s.windows.Recur(offset) // Only a server that is making summaries heeds it.
		s.aggregated, s.windows.Rise = true, s.rise
	}
}

// bind sets the selector if the call is one that a scan can make.
func (s *scan) bind(call *parser.Call) {
	name := call.Func.Name
	if !function.OfWindow.In(call) {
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
	s.call, s.function, s.helper.Out = call, Function(name), make(promql.Vector, 0, 1)
	s.kind = window.KindOf(name)
	s.keepsName = function.KeepsName.In(call)
	switch name {
	case "rate":
		s.per = over.Range.Seconds()
	case "increase":
		s.per = 1
	}
}

func (s *scan) recycle() {
	s.peak.Release()
	*s = (scan{points: s.points, samples: s.samples, windows: s.windows, rates: s.rates})
	if cap(s.points)+cap(s.samples)+cap(s.rates.times) <= keptPoints {
		scans.Put(s)
	}
}

// scan returns a nil matrix, and no error, if the expression is for the stock engine after all.
// Otherwise the result is only to be read, and only until recycle is called.
func (ev *evaluation) scan(expr parser.Expr, g Grid) (m promql.Matrix, recycle func(), err error) {
	s := ev.newScan(expr, g)
	if b, binary := Unwrap(expr).(*parser.BinaryExpr); binary {
		m, err = ev.binary(b, g)
		return m, func() {}, err
	} else if call, isCall := Unwrap(expr).(*parser.Call); isCall && call.Func.Name == "histogram_quantile" {
		m, err = ev.histogramQuantile(call, g)
		return m, func() {}, err
	} else if s == nil {
		m, err = ev.aggregateStream(expr, g)
		return m, func() {}, err
	}
	if m, err = s.run(ev); m == nil {
		s.recycle()
		return nil, nil, err
	}
	ev.annotations.Merge(s.annos)
	return m, s.recycle, nil
}

func (s *scan) run(ev *evaluation) (promql.Matrix, error) {
	m, total := promql.Matrix{}, 0
	ok, err := s.each(ev, func(series promql.Series) (bool, error) {
		if total += len(series.Floats) + len(series.Histograms); total > ev.in.MaxSamples {
			return false, promql.ErrTooManySamples("query execution")
		}
		if s.call != nil && !s.keepsName {
			series.Metric = DropName(series.Metric)
			series.DropName = true
		}
		m = append(m, series)
		return true, ev.keep(sizeOf(series))
	})
	if !ok || s.call != nil && m.ContainsSameLabelset() { // The stock engine knows when that is an error.
		return nil, err
	}
	return m, nil
}

// each visits the result of each series that has one, under the series' own labels. It reports false if it has not come to the end.
func (s *scan) each(ev *evaluation, visit func(promql.Series) (more bool, _ error)) (bool, error) {
	offset := s.selector.Offset.Milliseconds()
	hints := &storage.SelectHints{Start: s.grid.Start - offset - s.span + 1, End: s.grid.End - offset, Step: s.grid.Step}
	if a := ev.aggregating; a != nil && a.Expr == s.selector { // As the stock engine does.
		hints.Func, hints.By, hints.Grouping = a.Op.String(), !a.Without, a.Grouping
	} else if s.call != nil {
		hints.Func = s.call.Func.Name
	}
	q, err := ev.in.Raw.Querier(hints.Start, hints.End)
	if err != nil {
		return false, err
	}
	defer q.Close()
	if s.aggregated {
		s.ctx, s.windows.Payer = ev.ctx, s
		defer func() { s.windows.Payer = nil }()
	}
	set := q.Select(ev.ctx, false, hints, s.selector.LabelMatchers...)
	for it := chunkenc.Iterator(nil); set.Next(); {
		if s.unyielded <= 0 {
			if err := ev.yield(); err != nil {
				return false, err
			}
			s.unyielded = yieldEvery
		}
		s.unyielded -= leastWork
		series := set.At()
		if s.skips != nil && s.skips(series) {
			continue
		}
		s.makeRoom()
		before := len(s.points)
		var hidden func(int64) bool
		if partly, is := series.(PartlyHidden); is {
			hidden = partly.Hidden()
		}
		onlyFloats, err := s.add(ev.ctx, series, &it)
		if err != nil || !onlyFloats {
			ev.unscannable = s.selector
			return false, err
		}
		s.unyielded -= len(s.points) - before
		if s.windowed > slowSeries {
			s.unyielded = 0
			if err := ev.meter.Charge(ev.ctx, meter.Cost{Work: s.windowed / windowShare}); err != nil {
				return false, err
			}
			s.windowed = 0
		}
		result := promql.Series{Metric: s.input[0].Metric, Floats: slices.Clip(s.points[before:]), Histograms: s.histograms}
		if hidden != nil {
			result.Floats = slices.DeleteFunc(result.Floats, func(p promql.FPoint) bool { return hidden(p.T - offset) })
			result.Histograms = slices.DeleteFunc(result.Histograms, func(p promql.HPoint) bool { return hidden(p.T - offset) })
		}
		if isEmpty(result) {
			continue
		}
		s.checkName(result)
		if more, err := visit(result); !more || err != nil {
			return false, err
		}
	}
	if err := set.Err(); err != nil {
		return false, fmt.Errorf("%s%w", ofStorage, err)
	}
	s.annos.Merge(set.Warnings())
	return true, nil
}

// ofStorage comes before the error of a series set, here and in the stock engine. Only its text is left once it has crossed the network.
const ofStorage = "expanding series: "

// IsOfStorage reports whether an evaluation has failed because its samples could not be read.
func IsOfStorage(err error) bool {
	_, isOfFile := errors.AsType[*fs.PathError](err)
	_, isMarked := errors.AsType[promql.ErrStorage](err)
	return isOfFile || isMarked || err != nil && strings.Contains(err.Error(), ofStorage)
}

// add appends the results for one series, unless it has histograms that aggregates are not enough for.
func (s *scan) add(ctx context.Context, series storage.Series, it *chunkenc.Iterator) (onlyFloats bool, err error) {
	offset := s.selector.Offset.Milliseconds()
	s.histograms = nil
	column, _ := series.(Column)
	s.identify(series, column)
	if stored, can := series.(Aggregator); can && s.aggregated {
		s.unyielded = 0 // Nothing tells how much it reads.
		ok, err := stored.Aggregate(&s.windows.Series)
		if s.unpaid != nil {
			return false, s.unpaid
		} else if ok || err != nil {
			s.points, s.histograms = s.windows.Slide(s.points, offset)
			// Where the query needs no buckets, the stock engine finds a gauge's resets by its count alone.
			return s.windows.Usable() && !(s.selector.SkipHistogramBuckets && s.windows.SeeksResetsOfGauges()), err
		}
	}
	var samples []promql.FPoint
	if column != nil {
		samples, onlyFloats, err = s.floatsOf(column)
	} else {
		*it = series.Iterator(*it)
		s.samples, onlyFloats = AppendFloats(s.samples[:0], *it)
		samples, err = s.samples, (*it).Err()
	}
	s.unyielded -= len(samples)
	switch {
	case err != nil || !onlyFloats:
	case s.aggregated:
		s.windows.Rewind()
		s.windows.AddPoints(samples)
		s.points, _ = s.windows.Slide(s.points, offset)
	case s.call == nil:
		s.slideInstants(samples)
	default:
		err = s.slide(ctx, samples)
	}
	return onlyFloats, err
}

// Affords makes room for the histograms that the aggregates of one series have, and for a result at each step.
func (s *scan) Affords(all, largest int) bool {
	if s.unpaid == nil {
		s.unpaid = s.peak.Reach(s.ctx, int64(all+largest*s.grid.Len()))
	}
	return s.unpaid == nil
}

// makeRoom starts a new slab if the next series' points might not fit. Growing one would copy it, which
// the runtime cannot interrupt: a collection then stops every other query for as long.
func (s *scan) makeRoom() {
	if steps := s.grid.Len(); cap(s.points)-len(s.points) < min(steps, slabPoints) {
		s.points = make([]promql.FPoint, 0, max(min(steps, slabPoints), min(2*cap(s.points), 4*slabPoints)))
	}
}

func (s *scan) rise(points []promql.HPoint, counter bool, end int64) *histogram.FloatHistogram {
	function := promql.FunctionCalls["delta"]
	if counter {
		function = promql.FunctionCalls["increase"]
	}
	s.helper.Ts = end + s.selector.Offset.Milliseconds()
	result, annos := function(nil, promql.Matrix{{Metric: s.input[0].Metric, Histograms: points}}, s.call.Args, &s.helper)
	s.annos.Merge(annos)
	if len(result) == 0 {
		return nil
	}
	return result[0].H
}

// checkName makes the annotation on a result's name that the stock engine would.
func (s *scan) checkName(result promql.Series) {
	isChecked := s.class != noClass && s.class == s.checkedClass
	if s.per == 0 || len(result.Floats) == 0 || isChecked {
		return
	}
	s.checkedClass = s.class
	if name := result.Metric.Get(model.MetricNameLabel); name != s.checkedName {
		s.checkedName = name
		if DoubtfulCounter(name) {
			s.annos.Add(annotations.NewPossibleNonCounterInfo(name, s.call.Args[0].PositionRange()))
		}
	}
}

// DoubtfulCounter reports whether Prometheus annotations on the rate of a metric with this name.
func DoubtfulCounter(name string) bool {
	at := strings.LastIndexByte(name, '_')
	return name != "" && (at < 0 || !slices.Contains([]string{"_total", "_sum", "_count", "_bucket"}, name[at:]))
}
