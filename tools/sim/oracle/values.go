package oracle

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// A Point names one value of an answer.
type Point struct {
	Series string // its labels, as text
	T      int64
}

// Values are all that an answer holds.
type Values map[Point]float64

// ValuesOf flattens a vector or a matrix of floats.
func ValuesOf(v parser.Value) Values {
	values := Values{}
	switch v := v.(type) {
	case promql.Vector:
		for _, s := range v {
			values[Point{s.Metric.String(), s.T}] = s.F
		}
	case promql.Matrix:
		for _, s := range v {
			name := s.Metric.String()
			for _, p := range s.Floats {
				values[Point{name, p.T}] = p.F
			}
		}
	}
	return values
}

var (
	language = parser.NewParser(parser.Options{})
	stock    = promql.NewEngine(promql.EngineOpts{MaxSamples: 10_000_000, Timeout: time.Hour, Parser: language})
)

// evaluate runs Prometheus's own engine over the saved samples.
func evaluate(q Query, views []*view) (Values, error) {
	var all []promql.Series
	for _, v := range views {
		for _, s := range v.matching {
			all = append(all, s.forEngine())
		}
	}
	slices.SortFunc(all, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	samples := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			return &selection{rest: all, selectors: [][]*labels.Matcher{matchers}}
		}}}
	ctx, step := context.Background(), time.Duration(max(q.Step, 1))*time.Millisecond
	run, err := stock.NewRangeQuery(ctx, samples, nil, q.Expr, time.UnixMilli(q.Start), time.UnixMilli(q.End), step)
	if err != nil {
		return nil, err
	}
	defer run.Close()
	result := run.Exec(ctx)
	return ValuesOf(result.Value), result.Err
}

func (s series) forEngine() promql.Series {
	out := promql.Series{Metric: s.labels}
	for _, x := range s.shown {
		if x.h != nil {
			out.Histograms = append(out.Histograms, promql.HPoint{T: x.t, H: x.h})
		} else {
			out.Floats = append(out.Floats, promql.FPoint{T: x.t, F: x.f})
		}
	}
	return out
}

type selection struct {
	at        promql.Series
	rest      []promql.Series
	selectors [][]*labels.Matcher
}

func (s *selection) Next() bool {
	for len(s.rest) > 0 {
		if s.at, s.rest = s.rest[0], s.rest[1:]; selected(s.selectors, s.at.Metric) {
			return true
		}
	}
	return false
}

func (s *selection) At() storage.Series              { return promql.NewStorageSeries(s.at) }
func (*selection) Err() error                        { return nil }
func (*selection) Warnings() annotations.Annotations { return nil }

// near allows for the declared bound, and for Prometheus's sums not being correctly rounded.
func near(got, want, bound float64) bool {
	return got == want || math.IsNaN(got) && math.IsNaN(want) || math.Abs(got-want) <= (bound+1e-12)*math.Abs(want)+1e-9
}

// checkValues holds an answer to the one over all saved samples, less what it says is withheld.
func (c *check) checkValues() error {
	want, err := evaluate(c.Query, c.views)
	if err != nil {
		return err
	}
	for p, got := range c.Values {
		if v, ok := want[p]; !ok || !near(got, v, c.Error.Bound) {
			return fmt.Errorf("%v is %v, but the saved samples give %v (found: %t)", p, got, v, ok)
		}
	}
	picks, err := c.picks()
	if err != nil {
		return err
	}
	sets := map[string]labels.Labels{}
	for p, v := range want {
		if _, ok := sets[p.Series]; !ok {
			if sets[p.Series], err = language.ParseMetric(p.Series); err != nil {
				return err
			}
		}
		_, shown := c.Values[p]
		if declared := c.declaredWithheld(sets[p.Series], p.T); shown == declared {
			return fmt.Errorf("%v should be %v; it is shown: %t, and said to be withheld: %t", p, v, shown, declared)
		}
		if shown && picks.isPartial(sets[p.Series], p.T, v) {
			return fmt.Errorf("%v is the value of a total that lacks too many of its producers", p)
		} else if !shown && picks.mayBePartial(sets[p.Series], p.T, v) {
			continue
		}
		if err := c.checkCoverage(sets[p.Series], p.T, shown); err != nil {
			return fmt.Errorf("%v: %w", p, err)
		}
	}
	return c.checkEmpty()
}

// checkEmpty judges an answer that is empty, with something withheld, as one group. That must be covered at some step.
func (c *check) checkEmpty() (err error) {
	if len(c.Values) > 0 || len(c.Withheld) == 0 || c.Refused != "" {
		return nil
	}
	for t := c.Start; t <= c.End; t += max(1, c.Step) {
		if err = c.checkCoverage(labels.EmptyLabels(), t, true); err == nil {
			return nil
		}
	}
	return fmt.Errorf("it is empty, and not refused: %w", err)
}
