package recording

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/window"
	"vouch/internal/query/coverage"
	"vouch/internal/query/recording/tile"
)

// A selected is a recorded series, as the engine reads it. Its samples are put together only when the engine comes to them.
type selected struct {
	id       tile.SeriesID
	read     *read
	from     int64           // no earlier time is looked at
	part     *part           // the first that has it; nil if it is only saved
	archived []promql.Series // what was sent with its labels, from the blocks that have that
	runs     []run           // in order for each rule
	saved    storage.Series  // nil unless samples were sent with the same labels
	earlier  int64           // see findEarlier; 0 if it has none
	mask     *mask           // nil unless it may be a copy
	copied   sight           // the same on a way out; see cutCopies
	replaced sight           // there too, the times at which what was sent with its labels does not count
	isSure   bool            // that it is a copy there
}

// A run is a series' points in one piece.
type run struct {
	part   *part
	piece  *tile.Piece
	series *tile.Series
}

// A point is a sample, which an instant selector sees until a time.
type point struct {
	t, until int64
	f        float64
	h        *histogram.FloatHistogram
}

func (s *selected) Labels() labels.Labels { return s.id.Value() }

// index returns one of a list that is the part's evidence.
func (p *part) index(withheld []coverage.Withheld) coverage.Index {
	if len(withheld) == 0 {
		return coverage.Index{}
	}
	if p.indexed != &withheld[0] {
		p.indexed, p.lastIndex = &withheld[0], coverage.NewIndex(withheld)
	}
	return p.lastIndex
}

func spansOf(withheld coverage.Index, series labels.Labels) (spans []tile.Span) {
	withheld.Covering(series, func(w coverage.Withheld) { spans = append(spans, tile.Span{From: w.From, To: w.To}) })
	return spans
}

// eachRun visits the runs with the steps of each that the selector sees.
func (s *selected) eachRun(yield func(run, tile.StepSet) bool) {
	var gaps []tile.Span
	for i, r := range s.runs {
		if i == 0 || r.part != s.runs[i-1].part {
			gaps = spansOf(r.part.index(s.read.gaps(r.part)), s.Labels())
		}
		steps := r.piece.Steps
		if s.from > r.piece.Start {
			steps = steps.And(r.piece.Between(s.from-r.piece.Interval, tile.Forever))
		}
		for _, gap := range gaps {
			if gap.To >= r.piece.Start && gap.From < r.piece.Time(tile.Steps) {
				steps = steps.Without(r.piece.Between(gap.From, gap.To))
			}
		}
		if !yield(r, steps) {
			return
		}
	}
}

func (s *selected) floats(r run, steps tile.StepSet, visit func(t int64, f float64)) {
	if r.piece.Thin && r.series.Total != nil {
		s.read.lackedPoints = true
		return
	}
	n := 0
	for step := range r.series.Steps.All {
		if steps.Has(step) {
			visit(r.piece.Time(step), r.series.Floats[n])
		}
		n++
	}
}

// until returns the time of the step after one, or forever if that is not seen.
func (p *part) until(step int64) int64 {
	next := step + p.rule.Interval
	if next > p.rule.Steps.To {
		next = p.stale
	}
	if next > p.through {
		return tile.Forever
	}
	return next
}

// Iterator gives a stale marker at each step at which the series has ceased to be a result.
func (s *selected) Iterator(chunkenc.Iterator) chunkenc.Iterator {
	points, err := s.points()
	if err != nil {
		return failedIterator{chunkenc.NewNopIterator(), err}
	} else if s.mask != nil {
		points = s.mask.cover(s.read, points)
	} else if s.copied != nil {
		points = s.copied.without(points)
	}
	return iterate(points)
}

type failedIterator struct {
	chunkenc.Iterator
	err error
}

func (it failedIterator) Err() error { return it.err }

func (s *selected) points() ([]point, error) {
	var own, sent []point
	for r, steps := range s.eachRun {
		into := &own
		if r.part.rule.Sent {
			into = &sent
		}
		s.floats(r, steps, func(t int64, f float64) { *into = append(*into, point{t: t, until: r.part.until(t), f: f}) })
		for _, p := range r.series.Histograms {
			if steps.Has(r.piece.Step(p.T)) {
				*into = append(*into, point{t: p.T, until: r.part.until(p.T), h: p.H})
			}
		}
	}
	own, sent = inOrder(own), inOrder(sent)
	var samples promql.Series
	if s.saved != nil {
		it := s.saved.Iterator(nil)
		samples = engine.AppendSamples(samples, it)
		if it.Err() != nil {
			return nil, it.Err()
		}
	}
	saved := pointsOf(append([]promql.Series{samples}, s.archived...))
	saved = s.read.prefer(s.withoutRepeats(sent, saved), saved)
	if s.replaced != nil {
		saved = s.replaced.without(saved)
	}
	return s.read.prefer(own, saved), nil
}

// withoutRepeats leaves out the archived points that only repeat a sample which is still saved. Formats 6 and 7 archived one at each step of the rule,
// however often samples came.
func (s *selected) withoutRepeats(archived, saved []point) []point {
	last := s.earlier
	kept := archived[:0]
	for _, p := range archived {
		for ; len(saved) > 0 && saved[0].t <= p.t; saved = saved[1:] {
			last = saved[0].t
		}
		if len(saved) > 0 {
			p.until = min(p.until, saved[0].t)
		}
		if last == 0 || last <= p.t-orLookback(0) {
			kept = append(kept, p)
		}
	}
	return kept
}

// inOrder sorts points by their times, and keeps the first of those that have the same.
func inOrder(points []point) []point {
	byTime := func(a, b point) int { return cmp.Compare(a.t, b.t) }
	if !slices.IsSortedFunc(points, byTime) {
		slices.SortStableFunc(points, byTime)
	}
	return slices.CompactFunc(points, func(a, b point) bool { return a.t == b.t })
}

// pointsOf returns the samples in some copies of a series, each of which stands until the next. The first copy to have a time counts.
func pointsOf(copies []promql.Series) (points []point) {
	for _, s := range copies {
		for _, p := range s.Floats {
			points = append(points, point{t: p.T, until: tile.Forever, f: p.F})
		}
		for _, p := range s.Histograms {
			points = append(points, point{t: p.T, until: tile.Forever, f: p.H.Sum, h: p.H})
		}
	}
	points = inOrder(points)
	for i := 1; i < len(points); i++ {
		points[i-1].until = points[i].t
	}
	return slices.DeleteFunc(points, func(p point) bool { return value.IsStaleNaN(p.f) })
}

// prefer returns some points, and others at the times at which none of those stands.
func (rd *read) prefer(first, others []point) (all []point) {
	for _, p := range others {
		for ; len(first) > 0 && first[0].t <= p.t; first = first[1:] {
			all = append(all, first[0])
		}
		if n := len(all) - 1; n >= 0 && all[n].until > p.t {
			isFollowed := len(first) > 0 && first[0].t <= all[n].until
			p.t = all[n].until
			if rd.isRange() || isFollowed || p.t >= p.until {
				continue
			}
		}
		all = append(all, p)
	}
	if all == nil {
		return first
	}
	return append(all, first...)
}

func iterate(points []point) chunkenc.Iterator {
	s := promql.Series{Floats: make([]promql.FPoint, 0, len(points)+1)}
	for i, p := range points {
		if p.h == nil {
			s.Floats = append(s.Floats, promql.FPoint{T: p.t, F: p.f})
		} else {
			s.Histograms = append(s.Histograms, promql.HPoint{T: p.t, H: p.h})
		}
		if p.until < tile.Forever && (i+1 == len(points) || points[i+1].t > p.until) {
			s.Floats = append(s.Floats, promql.FPoint{T: p.until, F: math.Float64frombits(value.StaleNaN)})
		}
	}
	return &iterator{promql.NewStorageSeries(s).Iterator(nil), s}
}

// An iterator is an engine.FloatAppender.
type iterator struct {
	chunkenc.Iterator
	series promql.Series
}

func (it *iterator) AppendFloats(dst []promql.FPoint) (_ []promql.FPoint, all bool) {
	return append(dst, it.series.Floats...), len(it.series.Histograms) == 0
}

// Aggregate makes it an engine.Aggregator. It looks at a tile's points only where the edge of a window falls.
func (s *selected) Aggregate(into *window.Series) (ok bool, _ error) {
	if into.Needs&window.Markers != 0 || !s.isPlain() {
		return false, nil
	}
	into.Rewind()
	var room [tile.Steps]promql.FPoint
	for r, steps := range s.eachRun {
		if all := r.series.Total; all != nil && r.series.Steps.Without(steps).Empty() && all.Serves(into) {
			into.Add(&all.Aggregate)
			if into.Needs&window.Sum != 0 {
				into.Total().Include(&all.Sum)
			}
			continue
		}
		points := room[:0]
		s.floats(r, steps, func(t int64, f float64) { points = append(points, promql.FPoint{T: t, F: f}) })
		into.AddPoints(points)
	}
	return true, nil
}

// isPlain reports whether it is only floats, in runs that follow one another.
func (s *selected) isPlain() bool {
	for i, r := range s.runs {
		follows := i == 0 || r.part == s.runs[i-1].part || r.part.wanted.From > s.runs[i-1].part.wanted.To
		if !follows || len(r.series.Histograms) > 0 {
			return false
		}
	}
	return s.saved == nil && s.archived == nil && s.earlier == 0
}
