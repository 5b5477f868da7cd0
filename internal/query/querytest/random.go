package querytest

import (
	"math"
	"math/rand/v2"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
)

var hostile = []float64{0, math.Copysign(0, -1), 1, -1, math.NaN(), math.Inf(1), math.Inf(-1), 1e308, -1e308, 1e100, -1e100, 5e-324, 0.1, 1 << 53}

// RandomHost returns a host's samples in (after, through], about 15 s apart. They have counter
// resets, missed scrapes, series that come and go with and without stale markers, native histograms
// and hostile floats.
func RandomHost(rng *rand.Rand, id string, after, through int64) (all []promql.Series) {
	depot := pick(rng, "d1", "d2")
	job := pick(rng, "api", "db")
	phase := pick(rng, 0, rng.Int64N(15_000))
	add := func(next func() (float64, *histogram.FloatHistogram), name string, more ...string) {
		l := labels.FromStrings(append(more, model.MetricNameLabel, name, Label, id, "depot", depot, "job", job)...)
		s, present := promql.Series{Metric: labels.NewBuilder(l).Labels()}, rng.IntN(8) > 0
		for t := after + 15_000 - phase; t <= through; t += 15_000 {
			switch f, h := next(); {
			case present && rng.IntN(30) == 0:
				present = false
				if rng.IntN(3) > 0 {
					s.Floats = append(s.Floats, promql.FPoint{T: t, F: math.Float64frombits(value.StaleNaN)})
				}
			case !present || rng.IntN(20) == 0:
				present = present || rng.IntN(5) == 0
			case h != nil:
				s.Histograms = append(s.Histograms, promql.HPoint{T: t, H: h})
			default:
				s.Floats = append(s.Floats, promql.FPoint{T: t, F: f})
			}
		}
		all = append(all, s)
	}
	for _, code := range []string{"200", "500"} {
		add(counter(rng), "requests_total", "code", code)
		add(func() (float64, *histogram.FloatHistogram) { return float64(rng.IntN(6)), nil }, "queue", "code", code)
	}
	for _, le := range []string{"1", "+Inf"} {
		n := 0.0
		add(func() (float64, *histogram.FloatHistogram) { n += float64(len(le)*4 + rng.IntN(4)); return n, nil }, "wait_bucket", "le", le)
	}
	add(func() (float64, *histogram.FloatHistogram) { return rng.NormFloat64() * 10, nil }, "load")
	add(func() (float64, *histogram.FloatHistogram) { return pick(rng, hostile...), nil }, "odd")
	add(func() (float64, *histogram.FloatHistogram) { return 1, nil }, "build", "version", pick(rng, "1", "2"))
	add(nativeCounter(rng), "latency")
	return all
}

func counter(rng *rand.Rand) func() (float64, *histogram.FloatHistogram) {
	n := 0.0
	return func() (float64, *histogram.FloatHistogram) {
		if rng.IntN(15) == 0 {
			n = 0
		}
		n += rng.Float64() * 100
		return n, nil
	}
}

func nativeCounter(rng *rand.Rand) func() (float64, *histogram.FloatHistogram) {
	var h *histogram.FloatHistogram
	return func() (float64, *histogram.FloatHistogram) {
		if h == nil || rng.IntN(15) == 0 {
			h = &histogram.FloatHistogram{Schema: rng.Int32N(2), ZeroThreshold: 0.001,
				PositiveSpans: []histogram.Span{{Offset: rng.Int32N(3), Length: 3}}, PositiveBuckets: make([]float64, 3)}
		}
		h = h.Copy()
		for range 1 + rng.IntN(5) {
			h.PositiveBuckets[rng.IntN(3)]++
			h.Count, h.Sum = h.Count+1, h.Sum+float64(1+rng.IntN(8))/4
		}
		return 0, h
	}
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// RandomExpr returns a vector expression over the series of RandomHost. It dwells on the edge of
// what one producer can evaluate: joins and groupings with and without the producer label,
// functions that rewrite it, thresholds, and subqueries over all of those.
func RandomExpr(rng *rand.Rand, depth int) string {
	return expand(rng, "<vector>", depth)
}

// productions gives each symbol's alternatives. Repeating one makes it likelier.
var productions = map[string][]string{
	"leaf": {"<selector><offset>", "<selector><offset>", "<over>(<selector>[<range>]<offset>)", "rate(requests_total<matchers>[<range>])",
		"rate(latency[<range>])", "<ranged>"},
	"ranged": {"quantile_over_time(<rank>, <selector>[<range>])", "predict_linear(<selector>[<range>], <number>)",
		"absent_over_time(<selector>[<range>])", "rate(<selector>[<range>] anchored)", "timestamp(<selector><offset>)",
		"histogram_quantile(<rank>, sum by (le, <label>) (rate(wait_bucket[<range>])))", "histogram_quantile(<rank>, rate(wait_bucket[1m]))",
		"histogram_<stat>(<merge> <grouping> (rate(latency[<range>])))", "histogram_<stat>(rate(latency[<range>]))",
		"histogram_quantile(<rank>, <merge> <grouping> (latency))", "histogram_fraction(0, 2, latency)"},
	"vector": {"<leaf>", "<aggregate> <grouping> (<vector>)", "<aggregate> <grouping> (<vector>)", "<aggregate> <grouping> (<vector>)",
		"<aggregate> <grouping> (<vector>)", "<parameterized>", "(<vector>) <operator> <scalar>", "<scalar> <operator> (<vector>)",
		"(<vector>) <comparison> <number>", "<join>", "<join>", "<join>", "<call>", "<call>", "-(<vector>)", "<over>((<vector>)[<range>:<step>]<offset>)"},
	"parameterized": {"topk <grouping> (<k>, <vector>)", "bottomk <grouping> (<k>, <vector>)", "quantile <grouping> (<rank>, <vector>)",
		"quantile <grouping> (<rank>, <vector>)", `count_values <grouping> ("<target>", <vector>)`, "limit_ratio(0.5, <vector>)",
		"limitk <grouping> (<k>, <vector>)", "stddev <grouping> (<vector>)", "stdvar <grouping> (<vector>)"},
	"join": {"(<vector>) <operator> (<vector>)", "(<vector>) <set> <matching> (<vector>)", "(<vector>) <set> <matching> (<vector>)", "(<vector>) <set> (<vector>)",
		"(<aggregate> by (instance) (<vector>)) <operator> <matching> (<aggregate> by (instance, <label>) (<vector>))",
		"(<vector>) <operator> on (instance) group_left (<label>) (<single>)", "(<single>) <operator> on (instance, job) group_right (version) (<vector>)",
		"(<vector>) <operator> ignoring (code, le, version) group_left (version) (<single>)",
		"(<vector>) <operator> on (depot) group_left () (<aggregate> by (depot) (<vector>))", "(<vector>) <set> on () (vector(<number>) <comparison> 1)",
		"(<vector>) <operator> on () group_left () vector(<scalar>)", "(<vector>) <operator> fill (0) (<vector>)", "(<vector>) or vector(0)"},
	"call": {"<function>(<vector>)", "<function>(<vector>)", "clamp(<vector>, 0, <scalar>)", "round(<vector>, <number>)", "vector(<scalar>)",
		`label_replace(<vector>, "<target>", "$1", "<label>", "(.*)")`, `label_replace(<vector>, "<target>", "x", "code", "5.*")`,
		`label_join(<vector>, "<target>", "-", "<label>", "<label>")`},
	"single":   {"build", "load", "odd", "max by (instance, job, depot) (<vector>)"},
	"selector": {"<metric><matchers>", "<metric><matchers>", "<metric><matchers>", "<metric>", `{__name__=~"<metric>|<metric>"}`},
	"metric":   {"requests_total", "requests_total", "queue", "queue", "queue", "load", "load", "odd", "odd", "build", "wait_bucket", "latency"},
	"matchers": {"", "", "", "{<matcher>}", "{<matcher>}", "{<matcher>, <matcher>}"},
	"matcher": {`depot="d1"`, `job="api"`, `job=~"api"`, `job=~".*"`, `code="500"`, `code=""`, `code!="200"`, `instance="h1"`, `instance=~"h[12]"`,
		`instance!~"h0"`, `instance=""`, `depot=~".+"`, `depot=~"d1|d2"`, `code=~"200|404|"`, `job=~"(api|db)"`,
		`instance=~"(h0|h1|h2|h3<more>)"`, `instance=~"(h0|h2|h3<more>)"`, `depot=~"(d1<more>)"`},
	"more":     {strings.Repeat("|x", 40)},
	"label":    {"instance", "instance", "depot", "job", "code", "version", "__name__"},
	"target":   {"instance", "depot", "v", "v", "code", "__name__"},
	"grouping": {"", "by (<label>)", "by (<label>)", "by (instance, <label>)", "without (<label>)", "without (instance, <label>)", "without ()"},
	"matching": {"on (instance)", "on (instance, <label>)", "on (<label>)", "on ()", "ignoring (<label>)", "ignoring (code, version, le)"},
	"over": {"rate", "irate", "increase", "delta", "idelta", "deriv", "changes", "resets", "sum_over_time", "avg_over_time", "min_over_time",
		"max_over_time", "count_over_time", "last_over_time", "first_over_time", "present_over_time", "stddev_over_time", "mad_over_time", "ts_of_max_over_time", "ts_of_last_over_time"},
	"function":   {"abs", "ceil", "sgn", "sqrt", "ln", "timestamp", "absent", "sort", "sort_desc", "minute"},
	"aggregate":  {"sum", "sum", "avg", "count", "min", "max", "group"},
	"merge":      {"sum", "avg"},
	"stat":       {"count", "sum", "avg"},
	"operator":   {"+", "-", "*", "/", "%", "^", "atan2", "*", "/", "<comparison>", "<comparison>", "<comparison> bool"},
	"comparison": {"==", "!=", ">", ">=", "<", "<="},
	"set":        {"and", "or", "unless"},
	"scalar":     {"<number>", "<number>", "<number>", "<number>", "(2 * <number>)", "time()", "scalar(<aggregate>(<leaf>))"},
	"number":     {"0", "1", "1", "2", "3", "0.5", "(-1)", "100", "NaN", "Inf"},
	"rank":       {"0", "0.5", "0.5", "0.9", "0.9", "1", "1.5", "NaN"},
	"k":          {"1", "2", "3"},
	"range":      {"30s", "1m", "1m", "75s", "3m"},
	"step":       {"15s", "30s", "20s", ""},
	"offset":     {"", "", "", "", " offset 1m", " offset 7s"},
}

func expand(rng *rand.Rand, text string, depth int) string {
	before, rest, _ := strings.Cut(text, "<")
	symbol, after, ok := strings.Cut(rest, ">")
	if !ok {
		return text
	}
	below := depth
	if symbol == "vector" && depth == 0 {
		symbol = "leaf"
	} else if symbol == "vector" {
		below--
	}
	return before + expand(rng, pick(rng, productions[symbol]...), below) + expand(rng, after, depth)
}
