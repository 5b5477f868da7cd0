package recording

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/query/recording/tile"
	"vouch/internal/sched/meter"
)

// A step's value must not depend on the other steps that are evaluated with it. So a possible copy is left out of just the steps at which its
// selector sees a result too. Stale markers hide it from an instant selector. The windows of a range share their samples, so there the
// engine's scan drops its results. In a subquery, or where Prometheus's engine reads it, the steps are evaluated again in stretches, in each of which it either counts or does not.

// A stretch is the steps that the engine is evaluating.
type stretch struct {
	engine.Grid
	lookback int64
	breaks   []int // the steps at which another has to begin
}

// Evaluate is engine.Eval for the expression of a view that is filled. It adds the rules' series to the saved samples.
func (v *View) Evaluate(ctx context.Context, expr parser.Expr, g engine.Grid, in engine.Input) (parser.Value, annotations.Annotations, error) {
	v.stretch = stretch{Grid: g, lookback: orLookback(in.Lookback.Milliseconds())}
	withRules := in
	withRules.Raw = v.over(in.Raw)
	whole, annos, err := engine.Eval(ctx, expr, g, withRules)
	if v.stretch.breaks == nil {
		return whole, annos, err
	} else if err == nil {
		meter.Of(ctx).Refund(engine.Size(whole))
	}
	bounds := slices.Compact(slices.Sorted(slices.Values(append(v.stretch.breaks, 0, g.Len()))))
	joined, places := promql.Matrix{}, map[labels.Labels]int{}
	annos = nil
	for i, first := range bounds[:len(bounds)-1] {
		part, more, err := v.Evaluate(ctx, expr, engine.Grid{Start: g.At(first), End: g.At(bounds[i+1] - 1), Step: g.Step}, in)
		annos.Merge(more)
		if err != nil {
			return nil, annos, err
		}
		for _, s := range engine.ToMatrix(part) {
			if at, known := places[s.Metric]; known {
				joined[at].Floats, joined[at].Histograms = append(joined[at].Floats, s.Floats...), append(joined[at].Histograms, s.Histograms...)
			} else {
				places[s.Metric], joined = len(joined), append(joined, s)
			}
		}
	}
	sort.Sort(joined)
	return joined, annos, nil
}

// A sight is the times at which a selector sees something, as spans that are in order and apart.
type sight []tile.Span

// sightOf takes spans in any order.
func sightOf(spans []tile.Span) (s sight) {
	slices.SortFunc(spans, func(a, b tile.Span) int { return cmp.Compare(a.From, b.From) })
	for _, span := range spans {
		s = s.with(span)
	}
	return s
}

// with appends a span, or lengthens the last if the span begins in it or right after it.
func (s sight) with(span tile.Span) sight {
	if last := len(s) - 1; last >= 0 && s[last].From <= span.From && span.From <= s[last].To+1 {
		s[last].To = max(s[last].To, span.To)
		return s
	}
	return append(s, span)
}

func (s sight) meets(span tile.Span) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i].To >= span.From })
	return i < len(s) && s[i].From <= span.To
}

// sees returns the times at which it sees a point.
func (rd *read) sees(p point) tile.Span {
	if before, after := rd.Width(); before > 0 {
		return tile.Span{From: p.t - after, To: p.t + before - 1}
	}
	return tile.Span{From: p.t, To: p.until - 1}
}

// seesCopyOf returns the times at which it sees a step's result, or may see a copy that lags. What is sent after a rule has ended is no copy.
func (rd *read) seesCopyOf(p *part, step int64) tile.Span {
	result := point{t: step, until: p.until(step)}
	last := point{t: min(step+p.lag, p.rule.Steps.To), until: max(result.until, min(result.until+p.lag, p.stale))}
	return tile.Span{From: rd.sees(result).From, To: rd.sees(last).To}
}

// sightOfResults includes the steps that are withheld, since a copy is not to stand in for those.
func (rd *read) sightOfResults(results []*selected) sight {
	var spans sight
	for _, s := range results {
		for _, r := range s.runs {
			if r.part.rule.Sent {
				continue
			}
			see := func(t int64) { spans = spans.with(rd.seesCopyOf(r.part, t)) }
			for step := range r.series.Steps.And(r.piece.Steps).All {
				see(r.piece.Time(step))
			}
			for _, p := range r.series.Histograms {
				if r.piece.Steps.Has(r.piece.Step(p.T)) {
					see(p.T)
				}
			}
		}
	}
	return sightOf(spans)
}

// timesOf returns, for each step, the times at which a selector is evaluated for it.
func (s *stretch) timesOf(rd *read) []tile.Span {
	times := make([]tile.Span, s.Len())
	for i := range times {
		site := rd.Site
		site.Grid = engine.Grid{Start: s.At(i), End: s.At(i)}
		for _, node := range rd.Path {
			if subquery, is := node.(*parser.SubqueryExpr); is {
				site.Grid = engine.SubqueryGrid(site.Grid, subquery)
			}
		}
		times[i] = tile.Span{From: site.Ends().Start, To: site.Ends().End}
	}
	return times
}

// hide keeps a sent series from the steps that see some results. It returns those that would have seen it too, and whether any other step does.
func (s *stretch) hide(sent *selected, results sight, times []tile.Span) (steps []tile.Span, counts bool, _ error) {
	rd := sent.read
	points, err := sent.points()
	if err != nil {
		return nil, false, err
	}
	var own sight
	for _, p := range withinLookback(points, s.lookback) {
		own = own.with(rd.sees(p))
	}
	var breaks []int
	last, wasHidden := -1, false
	for i, span := range times {
		if !own.meets(span) {
			continue
		}
		hidden := results.meets(span)
		if last >= 0 && hidden != wasHidden {
			breaks = append(breaks, i)
		}
		if hidden && wasHidden && last == i-1 {
			steps[len(steps)-1].To = s.At(i)
		} else if hidden {
			steps = append(steps, tile.Span{From: s.At(i), To: s.At(i)})
		}
		last, wasHidden, counts = i, hidden, counts || !hidden
	}
	switch before, _ := rd.Width(); {
	case breaks == nil:
	case rd.inSubquery():
		s.breaks = append(s.breaks, breaks...)
	case before == 0 && !slices.ContainsFunc(rd.Path, function.ReadsSelector.In): // A sample that shows again after a marker has a new timestamp.
		sent.mask = &mask{stretch: s, hidden: results}
	default:
		sent.mask = &mask{s, results, breaks}
	}
	return steps, counts, nil
}

// A mask has the times at which a selector is not to see a series.
type mask struct {
	stretch *stretch
	hidden  sight
	breaks  []int // nil if markers will do
}

// Hidden makes it an engine.PartlyHidden.
func (s *selected) Hidden() func(end int64) bool {
	m := s.mask
	if m == nil || m.breaks == nil {
		return nil
	}
	s.mask = nil
	return func(end int64) bool { return m.hidden.meets(tile.Span{From: end, To: end}) }
}

// cover hides some of a series' points, or else has the stretch broken up.
func (m *mask) cover(rd *read, points []point) []point {
	if m.breaks != nil {
		m.stretch.breaks = append(m.stretch.breaks, m.breaks...)
		return nil
	}
	markers := make([]point, len(m.hidden))
	for i, span := range m.hidden {
		markers[i] = point{t: span.From, until: span.To + 1, f: math.Float64frombits(value.StaleNaN)}
	}
	return rd.prefer(markers, withinLookback(points, m.stretch.lookback))
}

// withinLookback has no point stand for longer than a lookback.
func withinLookback(points []point, lookback int64) []point {
	for i := range points {
		points[i].until = min(points[i].until, points[i].t+lookback)
	}
	return points
}
