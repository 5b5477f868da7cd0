package check

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/tools/faults/record"
	"vouch/tools/oracle"
)

// A store has every sample that was sent, by its series' labels as text.
type store map[string]*stored

type stored struct {
	labels  labels.Labels
	samples []storedSample // by time
}

type storedSample struct {
	*write
	v float64
}

func (o store) add(writes []*write) {
	for _, w := range writes {
		for _, r := range w.readings {
			key := r.Labels.String()
			if o[key] == nil {
				o[key] = &stored{labels: r.Labels}
			}
			s := o[key]
			i, _ := slices.BinarySearchFunc(s.samples, w.t, func(s storedSample, t int64) int { return cmp.Compare(s.t, t) })
			s.samples = slices.Insert(s.samples, i, storedSample{w, r.V})
		}
	}
}

// A grid is the times at which a query is evaluated, in milliseconds.
type grid struct{ start, end, step int64 }

func (g grid) has(t int64) bool { return g.start <= t && t <= g.end && (t-g.start)%g.step == 0 }

func gridOf(q record.Query) grid {
	param := func(name string) int64 {
		seconds, _ := strconv.ParseFloat(q.Params.Get(name), 64) // We wrote it.
		return record.Millis(seconds)
	}
	if q.Params.Has("step") {
		return grid{param("start"), param("end"), param("step")}
	}
	return grid{param("time"), param("time"), 1}
}

// eval is the oracle's answer over the writes that are visible.
func (o store) eval(expr parser.Expr, g grid, visible func(*write) bool) (oracle.Result, error) {
	return oracle.Samples(func(from, to int64, matchers []*labels.Matcher) (all []promql.Series) {
		for _, s := range o {
			if !matches(s.labels, matchers) {
				continue
			}
			series := promql.Series{Metric: s.labels}
			for _, sample := range s.samples {
				if sample.t >= from && sample.t <= to && visible(sample.write) {
					series.Floats = append(series.Floats, promql.FPoint{T: sample.t, F: sample.v})
				}
			}
			all = append(all, series)
		}
		return all
	}).Eval(expr, g.start, g.end, g.step)
}

func matches(l labels.Labels, matchers []*labels.Matcher) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(l.Get(m.Name)) })
}
