package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"
)

const lookback = 5 * time.Minute

var (
	promParser = parser.NewParser(parser.Options{})
	engine     = newEngine()
)

// newEngine is Prometheus's engine with its defaults, and two more functions for withExactSums.
func newEngine() *promql.Engine {
	functions := maps.Clone(parser.Functions)
	for _, name := range []string{"sum_over_time", "avg_over_time"} {
		f := *functions[name]
		f.Name = "exact_" + name
		functions[f.Name] = &f
		promql.FunctionCalls[f.Name] = func(_ []promql.Vector, m promql.Matrix, _ parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
			var terms []float64
			for _, p := range m[0].Floats {
				terms = append(terms, p.F)
			}
			return append(h.Out, promql.Sample{F: exactSum(terms, name == "avg_over_time")}), nil
		}
	}
	return promql.NewEngine(promql.EngineOpts{
		MaxSamples: math.MaxInt32, Timeout: time.Hour, LookbackDelta: lookback,
		EnableAtModifier: true, EnableNegativeOffset: true,
		NoStepSubqueryIntervalFn: func(int64) int64 { return time.Minute.Milliseconds() },
		Parser:                   parser.NewParser(parser.Options{Functions: functions}),
	})
}

// Result is an answer's data, flattened.
type Result struct {
	values map[point]float64
	labels map[string]labels.Labels // by point.series
}

type point struct {
	series string
	t      Millis
}

func newResult() Result { return Result{map[point]float64{}, map[string]labels.Labels{}} }

func (r Result) addSeries(l labels.Labels) string {
	key := l.String()
	r.labels[key] = l
	return key
}

// selectFunc is the whole of a storage: the series that match, with their samples in [from, to].
type selectFunc func(matchers []*labels.Matcher, from, to Millis) []storage.Series

func evaluate(q Query, db selectFunc) (Result, error) {
	queryable := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			return &seriesSet{list: db(matchers, Millis(hints.Start), Millis(hints.End))}
		}}}
	ctx, r := context.Background(), newResult()
	var query promql.Query
	var err error
	if q.Step == 0 {
		query, err = engine.NewInstantQuery(ctx, queryable, nil, q.Expr, q.End.Time())
	} else {
		query, err = engine.NewRangeQuery(ctx, queryable, nil, q.Expr, q.Start.Time(), q.End.Time(), q.Step.Duration())
	}
	if err != nil {
		return r, err
	}
	defer query.Close()
	out := query.Exec(ctx)
	switch v := out.Value.(type) {
	case promql.Scalar:
		r.values[point{r.addSeries(labels.EmptyLabels()), Millis(v.T)}] = v.V
	case promql.Vector:
		for _, s := range v {
			r.values[point{r.addSeries(s.Metric), Millis(s.T)}] = s.F
		}
	case promql.Matrix:
		for _, s := range v {
			key := r.addSeries(s.Metric)
			for _, p := range s.Floats {
				r.values[point{key, Millis(p.T)}] = p.F
			}
		}
	}
	return r, out.Err
}

// A cut says how many of each host's scrapes exist.
type cut func(*Host) int

// selected calls visit for every host and series that can match. Matchers on the labels that
// vary within a family (its `labels` and churn) are left to the caller.
func (f *Fleet) selected(matchers []*labels.Matcher, visit func(fam *family, st *stream, part int, hosts []*Host)) {
	matching := f.filter(f.hosts, matchers)
	for _, fam := range f.families {
		var hosts []*Host
		for i := range fam.streams {
			for part, slots := range fam.streams[i].series {
				if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
					i := slices.IndexFunc(slots, func(s slot) bool { return s.name == m.Name })
					return i < 0 && !m.Matches("") || i >= 0 && slots[i].from < 0 && !m.Matches(slots[i].fixed)
				}) {
					continue
				}
				if hosts == nil {
					hosts = slices.DeleteFunc(slices.Clone(matching), func(h *Host) bool { return !fam.on[h.id] })
				}
				visit(fam, &fam.streams[i], part, hosts)
			}
		}
	}
}

func spanMatches(sp *span, slots []slot, matchers []*labels.Matcher) bool {
	for _, m := range matchers {
		for _, s := range slots {
			if s.from >= 0 && s.name == m.Name && !m.Matches(s.value(sp)) {
				return false
			}
		}
	}
	return true
}

// storage is the fleet's samples at a cut, computed as they are read.
func (f *Fleet) storage(c cut) selectFunc {
	return func(matchers []*labels.Matcher, from, to Millis) (list []storage.Series) {
		var b labels.ScratchBuilder
		f.selected(matchers, func(fam *family, st *stream, part int, hosts []*Host) {
			for _, h := range hosts {
				for _, sp := range f.spans(h, fam, f.dueBy(h, from-1), min(f.scrapedBy(h, to), c(h))) {
					if !spanMatches(&sp, st.series[part], matchers) {
						continue
					}
					b.Reset()
					for _, s := range st.series[part] {
						b.Add(s.name, s.value(&sp))
					}
					src := f.source(h, fam, st)
					list = append(list, newSeries(b.Labels(), sp.to-sp.from,
						func(i int) Millis { return f.timeOf(h, sp.from+i) },
						func(i int) float64 { return src.at(&sp, part, sp.from+i) }))
				}
			}
		})
		return list
	}
}

// scope is what a query reads, whatever has arrived so far.
type scope struct {
	hosts    []*Host
	from, to Millis
	samples  int // roughly
}

func (f *Fleet) scope(q Query) (s scope, err error) {
	expr, err := promParser.ParseExpr(q.Expr)
	if err == nil {
		expr, err = promql.PreprocessExpr(expr, q.Start.Time(), q.End.Time(), q.Step.Duration())
	}
	if err != nil {
		return s, err
	}
	from, to := promql.FindMinMaxTime(&parser.EvalStmt{Expr: expr, Start: q.Start.Time(), End: q.End.Time(),
		Interval: q.Step.Duration(), LookbackDelta: lookback})
	s.from, s.to = max(f.epoch, Millis(from)), Millis(to)
	seen := make([]bool, len(f.hosts))
	for _, matchers := range parser.ExtractSelectors(expr) {
		f.selected(matchers, func(fam *family, st *stream, part int, hosts []*Host) {
			s.samples += len(hosts) * int((s.to-s.from)/f.interval)
			for _, h := range hosts {
				if seen[h.id] || h.end.Load() == 0 {
					continue
				}
				spans := f.spans(h, fam, f.dueBy(h, s.from-1), f.dueBy(h, s.to))
				if slices.ContainsFunc(spans, func(sp span) bool { return spanMatches(&sp, st.series[part], matchers) }) {
					s.hosts, seen[h.id] = append(s.hosts, h), true
				}
			}
		})
	}
	return s, nil
}

// withExactSums rewrites a query so that its sums and averages are correctly rounded, which the
// engine's compensated sums are not on hostile floats. Each sum() outside a subquery is worked out
// here, and becomes a selector that the returned storage answers.
func withExactSums(q Query, db selectFunc) (Query, selectFunc, error) {
	root, err := promParser.ParseExpr(q.Expr)
	if err != nil {
		return q, nil, err
	}
	parser.Inspect(root, func(n parser.Node, _ []parser.Node) error {
		if call, ok := n.(*parser.Call); ok && oneOf(call.Func.Name, "sum_over_time avg_over_time") {
			f := *call.Func
			f.Name, call.Func = "exact_"+f.Name, &f
		}
		return nil
	})
	sums := map[string][]storage.Series{}
	both := func(matchers []*labels.Matcher, from, to Millis) []storage.Series {
		if len(matchers) == 1 {
			if list, ok := sums[matchers[0].Value]; ok {
				return list
			}
		}
		return db(matchers, from, to)
	}
	var rewrite func(e *parser.Expr)
	rewrite = func(e *parser.Expr) {
		switch n := (*e).(type) {
		case *parser.ParenExpr:
			rewrite(&n.Expr)
		case *parser.UnaryExpr:
			rewrite(&n.Expr)
		case *parser.BinaryExpr:
			rewrite(&n.LHS)
			rewrite(&n.RHS)
		case *parser.Call:
			for i := range n.Args {
				rewrite(&n.Args[i])
			}
		case *parser.AggregateExpr:
			rewrite(&n.Expr)
			if err == nil && (n.Op == parser.SUM || n.Op == parser.AVG) {
				var terms Result
				terms, err = evaluate(q.with(n.Expr), both)
				name := fmt.Sprint("exact:", len(sums))
				sums[name], *e = sumGroups(q, n, terms), &parser.VectorSelector{Name: name}
			}
		}
	}
	rewrite(&root)
	return q.with(root), both, err
}

func (q Query) with(e parser.Expr) Query {
	q.Expr = e.String()
	return q
}

// groups sorts a result's points by an aggregation's groups.
func groups(agg *parser.AggregateExpr, r Result) (members map[point][]point, names map[string]labels.Labels) {
	out, groupOf := newResult(), map[string]string{}
	for key, l := range r.labels {
		groupOf[key] = out.addSeries(l.MatchLabels(!agg.Without, agg.Grouping...))
	}
	members = map[point][]point{}
	for p := range r.values {
		group := point{groupOf[p.series], p.t}
		members[group] = append(members[group], p)
	}
	return members, out.labels
}

func sumGroups(q Query, agg *parser.AggregateExpr, r Result) (list []storage.Series) {
	members, names := groups(agg, r)
	timeOf := func(i int) Millis { return q.Start + Millis(i)*q.Step }
	for key, l := range names {
		list = append(list, newSeries(l, 1+int((q.End-q.Start)/max(q.Step, 1)), timeOf, func(i int) float64 {
			var terms []float64
			for _, p := range members[point{key, timeOf(i)}] {
				terms = append(terms, r.values[p])
			}
			if len(terms) == 0 {
				return math.Float64frombits(value.StaleNaN)
			}
			return exactSum(terms, agg.Op == parser.AVG)
		}))
	}
	return list
}

func exactSum(terms []float64, average bool) float64 {
	sum, special := new(big.Float).SetPrec(2200), 0.0
	for _, v := range terms {
		if math.IsNaN(v) || math.IsInf(v, 0) {
			special += v
		} else {
			sum.Add(sum, big.NewFloat(v))
		}
	}
	if average {
		sum.Quo(sum, big.NewFloat(float64(len(terms))))
	}
	if special != 0 {
		return special
	}
	v, _ := sum.Float64()
	return v
}

func newSeries(l labels.Labels, n int, timeOf func(int) Millis, valueOf func(int) float64) storage.Series {
	return &storage.SeriesEntry{Lset: l, SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
		return &iterator{chunkenc.NewNopIterator(), -1, n, timeOf, valueOf}
	}}
}

type iterator struct {
	chunkenc.Iterator // for the histogram methods
	i, n              int
	timeOf            func(int) Millis
	valueOf           func(int) float64
}

func (it *iterator) At() (int64, float64) { return it.AtT(), it.valueOf(it.i) }
func (it *iterator) AtT() int64           { return int64(it.timeOf(it.i)) }

func (it *iterator) Next() chunkenc.ValueType {
	if it.i++; it.i >= it.n {
		return chunkenc.ValNone
	}
	return chunkenc.ValFloat
}

func (it *iterator) Seek(t int64) chunkenc.ValueType {
	it.i = max(it.i, sort.Search(it.n, func(i int) bool { return int64(it.timeOf(i)) >= t })) - 1
	return it.Next()
}

type seriesSet struct {
	list []storage.Series
	i    int
}

func (s *seriesSet) Next() bool                        { s.i++; return s.i <= len(s.list) }
func (s *seriesSet) At() storage.Series                { return s.list[s.i-1] }
func (s *seriesSet) Err() error                        { return nil }
func (s *seriesSet) Warnings() annotations.Annotations { return nil }
