package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs"
)

// fromBothSources declares an expression on two shards that have some series at the epoch, and visits each source's answer.
func fromBothSources(t *testing.T, expr string, series []promql.Series, visit func(certificate.Source, promql.Vector, error)) {
	r := querytest.New(t, 2, epoch)
	r.Push(series...)
	r.Advance(2 * time.Second)
	r.Declare(plan.Query{Expr: expr})
	for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
		a, err := r.Ask(expr, querytest.At(epoch), querytest.From(source))
		v, _ := a.Value.(promql.Vector)
		visit(source, v, err)
	}
}

func TestEachHostsTopSeriesComeInOrderOfValue(t *testing.T) {
	series := querytest.Series(t, epoch, 0, "x{instance='a',n='0'} 2\nx{instance='a',n='1'} 4\nx{instance='a',n='2'} 3\nx{instance='a',n='3'} 1")
	for expr, want := range map[string][]float64{"topk by (instance) (3, x)": {4, 3, 2}, "(bottomk without (n) (3, x))": {1, 2, 3}} {
		fromBothSources(t, expr, series, func(source certificate.Source, v promql.Vector, err error) {
			if !slices.EqualFunc(v, want, func(s promql.Sample, f float64) bool { return s.F == f }) {
				t.Errorf("%s from %s: %v, %v", expr, source, v, err)
			}
		})
	}
}

func TestASumOfHistogramsInSeveralSchemasIsRoundedOnce(t *testing.T) {
	var series []promql.Series
	for i, f := range []float64{0.1, 0.2, 0.3} {
		h := &histogram.FloatHistogram{Schema: int32(i), Count: 2 * f, Sum: f, PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []float64{f},
			NegativeSpans: []histogram.Span{{Offset: -int32(i), Length: 1}}, NegativeBuckets: []float64{f}}
		series = append(series, promql.Series{Metric: labels.FromStrings("__name__", "h", "instance", fmt.Sprint(i)), Histograms: []promql.HPoint{{T: epoch, H: h}}})
	}
	fromBothSources(t, "sum(h)", series, func(source certificate.Source, v promql.Vector, err error) {
		if want := "{count:1.2, sum:0.6, [-1,-0.5):0.6, (1,2]:0.6}"; len(v) != 1 || v[0].H.String() != want {
			t.Errorf("from %s: %v, %v; want %s", source, v, err, want)
		}
	})
}

func TestADuplicateMatchIsAnErrorFromEitherSource(t *testing.T) {
	r := querytest.New(t, 3, epoch)
	r.Engine.ScatterFrom(0)
	r.Push(querytest.Series(t, epoch, 0, "x{instance='a'} 1\ninfo{instance='a',v='1'} 1\ninfo{instance='b',v='1'} 1\ninfo{instance='b',v='2'} 1")...)
	r.Advance(2 * time.Second)
	for expr, fails := range map[string]bool{
		"sum by (v) (x * on (instance) group_left (v) info)": true,
		"info * on (instance) group_right (v) x":             true,
		"x / ignoring (v) info":                              true,
		"sum((x > 1) * on (instance) group_left (v) info)":   false, // Nobody has a series on the left.
		"x * on (instance) group_left (v) info{v='1'}":       false,
	} {
		r.Declare(plan.Query{Expr: expr})
		for _, source := range []certificate.Source{certificate.Auto, certificate.Exact} {
			if a, err := r.Ask(expr, querytest.At(epoch), querytest.From(source)); engine.IsDuplicateMatch(err) != fails || !fails && err != nil {
				t.Errorf("%s from %s: %v, %v", expr, source, a.Value, err)
			}
		}
	}
}

func TestExplainPromisesNoSummariesThatCannotAnswer(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	for expr, want := range map[string]string{"histogram_count(sum(h))": "exact", "sum(histogram_count(h))": "summary",
		"histogram_count(sum(rate(h[1m])))": "summary", "max_over_time(sum(x)[1m:500ms])": "exact", "max_over_time(sum(x)[1m:1s])": "summary"} {
		if x, err := r.Engine.Explain(t.Context(), plan.Query{Expr: expr}); err != nil || x.Source != want {
			t.Errorf("%s: %+v, %v", expr, x, err)
		}
	}
}

func TestAnUnplannableQueryIsRefusedSummariesWithoutBeingMatched(t *testing.T) {
	slow := `x{id=~"` + strings.Repeat(".*", 290) + `[x-z]"}`
	a, err := querytest.New(t, 1, epoch).Ask(slow+" or "+slow, querytest.At(epoch), querytest.From(certificate.Summary))
	if c := a.Certificate; c.Refused != "unplanned" || c.Cut != "" || len(c.Checks) != 1 {
		t.Errorf("%v: %+v", err, c)
	}
}

// The canary and vouch verify ask again at the same cut, for the first answer's watermark.
func TestAnAnswersWatermarkIsCompleteAtItsCutThoughALateSenderIsLaterStill(t *testing.T) {
	s := newScene(t, `sum(x)`)
	s.senders["late"], s.senders["prompt"] = &sender{series: `x{instance="a"} 1`, every: 5, delay: 58}, &sender{series: `x{instance="b"} 1`, every: 5, delay: 12}
	s.until(400)
	delete(s.senders, "late")
	for now := 401; now < 414; now++ {
		s.until(now)
		first, err := s.Ask(`sum(x)`, querytest.At(s.Now()), querytest.MinCoverage(0))
		if err != nil {
			continue
		}
		c := first.Certificate
		again, err := s.Ask(`sum(x)`, querytest.At(int64(c.Watermark*1000)), querytest.MinCoverage(0), querytest.From(certificate.Exact), func(r *query.Request) { r.Cut = c.Cut })
		if err != nil || again.Certificate.Watermark != c.Watermark {
			t.Errorf("at %d the watermark is %f, and then %f: %v", now, c.Watermark, again.Certificate.Watermark, err)
		}
	}
}

// Prometheus adds up such histograms one by one, so the sum depends on their order.
func TestHistogramsWithDifferentZeroBucketsAddUpAlikeFromEitherSource(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for range 20 {
		var series []promql.Series
		for i := range 4 {
			h := &histogram.FloatHistogram{Schema: rng.Int32N(4), ZeroThreshold: 0.55 * float64(rng.IntN(2)), Sum: rng.Float64(),
				PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{1}, Count: 1}
			h.PositiveSpans[0].Offset = 2
			if h.ZeroThreshold == 0 {
				h.PositiveSpans[0].Offset = 1 - 1<<h.Schema // Its bucket has the others' threshold in it.
			}
			l := labels.FromStrings("__name__", "h", "instance", fmt.Sprint(rng.Int()), "job", fmt.Sprint(i))
			series = append(series, promql.Series{Metric: l, Histograms: []promql.HPoint{{T: epoch, H: h}}})
		}
		var got []string
		fromBothSources(t, "sum(sum by (job) (h))", series, func(_ certificate.Source, v promql.Vector, err error) { got = append(got, fmt.Sprint(v, err)) })
		if got[0] != got[1] {
			t.Fatalf("from summaries %s, and from raw samples %s", got[0], got[1])
		}
	}
}

func TestTheRateOfAGaugeHistogramCountsAsInPrometheus(t *testing.T) {
	var all []promql.Series
	for _, host := range []string{"a", "b", "c", "d"} {
		s := promql.Series{Metric: labels.FromStrings("__name__", "g", "instance", host)}
		for i, buckets := range [][]float64{{5, 1}, {6, 1}, {2, 6}} { // The first bucket falls, and the count does not.
			s.Histograms = append(s.Histograms, promql.HPoint{T: epoch - int64(2-i)*15_000, H: &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType,
				Count: buckets[0] + buckets[1], PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: buckets}})
		}
		all = append(all, s)
	}
	r := querytest.New(t, 3, epoch)
	r.Push(all...)
	r.Advance(2 * time.Second)
	r.Engine.ScatterFrom(0)
	for _, expr := range []string{
		`histogram_count(sum(rate(g[1m])))`, `histogram_count(avg(irate(g[1m])))`, `histogram_count(sum(increase(g{instance="b"}[1m])))`,
		`count_values("v", histogram_count(rate(g[1m])))`, `absent(resets(g[1m]) > 0)`, `timestamp(sum(resets(g[1m])) > 0)`,
	} {
		parsed, _ := engine.Parse(expr)
		want, _, _ := engine.Eval(t.Context(), parsed, querytest.At(epoch), engine.Input{Raw: engine.Memory(all)})
		r.Declare(plan.Query{Expr: expr})
		for _, source := range []certificate.Source{certificate.Exact, certificate.Auto} {
			if a, err := r.Ask(expr, querytest.At(epoch), querytest.From(source)); err != nil || a.Value.String() != want.String() {
				t.Errorf("%s from %s is %v, %v, and in Prometheus %v", expr, source, a.Value, err, want)
			}
		}
	}
}

// Long windows are slid along aggregates, which find resets by the buckets.
func TestALongRateOfAGaugeHistogramCountsAsInPrometheus(t *testing.T) {
	var all []promql.Series
	for host, hint := range map[string]histogram.CounterResetHint{"a": histogram.GaugeType, "b": histogram.GaugeType, "c": histogram.UnknownCounterReset} {
		s := promql.Series{Metric: labels.FromStrings("__name__", "g", "instance", host)}
		for i := range 600 { // The first bucket falls now and then, and the count never does.
			s.Histograms = append(s.Histograms, promql.HPoint{T: epoch - int64(599-i)*15_000, H: &histogram.FloatHistogram{CounterResetHint: hint,
				Count: float64(10 + i), Sum: float64(i), PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{float64(1 + i%7), float64(9 + i - i%7)}}})
		}
		all = append(all, s)
	}
	r := querytest.New(t, 3, epoch)
	r.Push(all...)
	r.Advance(2 * time.Second)
	r.Engine.ScatterFrom(0)
	for _, expr := range []string{
		`histogram_count(increase(g[2h]))`, `histogram_sum(rate(g[30m]))`, `histogram_avg(rate(g[1h]))`, `histogram_count(sum(increase(g{instance="a"}[1h])))`,
		`histogram_count(delta(g[1h]))`, `absent(resets(g{instance="a"}[1h]) > 0)`, `timestamp(resets(g[1h]) > 0)`, `resets(g[1h])`,
	} {
		parsed, _ := engine.Parse(expr)
		r.Declare(plan.Query{Expr: expr})
		for _, g := range []engine.Grid{querytest.At(epoch), {Start: epoch - 600_000, End: epoch, Step: 300_000}} {
			want, _, _ := engine.Eval(t.Context(), parsed, g, engine.Input{Raw: engine.Memory(all), EverySample: true})
			for _, source := range []certificate.Source{certificate.Exact, certificate.Auto} {
				a, err := r.Ask(expr, g, querytest.From(source))
				if err != nil {
					t.Fatal(err)
				}
				got, want := engine.ToMatrix(a.Value), engine.ToMatrix(want)
				sort.Sort(got)
				sort.Sort(want)
				if got.String() != want.String() {
					t.Errorf("%s from %s is %v, and in Prometheus %v", expr, source, got, want)
				}
			}
		}
	}
}

// No estimate foresees how many groups count_values makes.
func TestExplainKnowsOfAViewThatAnotherServerHasGivenUp(t *testing.T) {
	r, q := querytest.New(t, 2, epoch), plan.Query{Expr: `count_values("v", x)`, Step: 15 * time.Second, Range: time.Hour}
	host := "a"
	for r.ShardOf(host) == r.Shards[0] { // That is the one which the rig does not mirror.
		host += "a"
	}
	budget := slabs.DefaultBudget()
	budget.ViewBytes = 6000
	r.ShardOf(host).Summaries().SetBudget(budget)
	for i := range 20 {
		r.Push(querytest.Series(t, epoch-240*step, millis(step), fmt.Sprintf(`x{instance=%q,i="%d"} %d+100x240`, host, i, i))...)
	}
	r.Advance(2 * time.Second)
	for _, want := range []string{"summary", "exact"} {
		if x, err := r.Engine.Explain(t.Context(), q); err != nil || x.Source != want {
			t.Errorf("got %+v, %v, want %s", x, err, want)
		}
		r.Declare(q)
	}
}

func TestAHistogramKeepsTheSignOfItsZeros(t *testing.T) {
	const expr = `count_values without (instance) ("v", h * -1)`
	r := querytest.New(t, 1, epoch)
	r.Push(querytest.Series(t, epoch, 0, `h{instance="a"} {{count:0 sum:0}}`)...)
	r.Advance(2 * time.Second)
	r.Declare(plan.Query{Expr: expr})
	for _, source := range []certificate.Source{certificate.Auto, certificate.Exact} {
		if a, err := r.Ask(expr, querytest.At(epoch), querytest.From(source)); err != nil || !strings.Contains(a.Value.String(), "sum:-0") {
			t.Errorf("%s: got %v, %v", source, a.Value, err)
		}
	}
}
