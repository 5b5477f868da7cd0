package shard_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/engine/enginetest"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/program"
	"vouch/internal/promql/shape"
	"vouch/internal/roster"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

const minute, day = 60_000, 24 * 3600_000

var (
	stale         = math.Float64frombits(value.StaleNaN)
	hostileFloats = []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.MaxFloat64, -math.MaxFloat64, 5e-324, math.Copysign(0, -1), 0, 1e17, -1e17, 1 << 62}
)

// A scrape is one sample, and the record of the log that brings it.
type scrape struct {
	series int
	record uint64
	t      int64
	f      float64
	h      *histogram.FloatHistogram
}

// A past is days of one producer's series, which came in order but for some at every depth.
type past struct {
	names   []labels.Labels
	scrapes []scrape // by series and time
}

const pastRecords, pastDays, mostSteps = 48, 4, 12

func newPast(rng *rand.Rand) *past {
	p := new(past)
	for series := range 7 {
		name := "m_total"
		if series >= 5 {
			name = "h_total"
		}
		p.names = append(p.names, labels.FromStrings("__name__", name, label, "a", "n", fmt.Sprint(series)))
		// Each of these is either never, rare or common.
		chance := func() func() bool {
			odds := []int{math.MaxInt, math.MaxInt, 3000, 40}[rng.IntN(4)]
			return func() bool { return rng.IntN(odds) == 0 }
		}
		late, gap, marker, hostile, reset, odd := chance(), chance(), chance(), chance(), chance(), chance()
		interval, jitter := int64([]int{20_000, 60_000, 300_000}[rng.IntN(3)]), int64(1+rng.IntN(2)*300)
		if series >= 5 {
			interval = int64([]int{60_000, 300_000}[rng.IntN(2)])
		}
		kind, scale, level := rng.IntN(4), []float64{1, 10, 1000, math.Pi}[rng.IntN(4)], 0.0
		for t := int64(start - pastDays*day + 1 + rng.IntN(2)*rng.IntN(day)); t < start-300; t += interval {
			if reset() {
				level = 0
			}
			level += float64([]int{rng.IntN(50), rng.IntN(51) - 25, 0, rng.IntN(300) / 299}[kind])
			s := scrape{series: series, t: t + rng.Int64N(jitter), f: level / scale}
			s.record = uint64(1 + (t-start+pastDays*day)*(pastRecords-4)/(pastDays*day))
			if late() {
				s.record += rng.Uint64N(pastRecords - s.record + 1)
			}
			switch {
			case gap():
				t += rng.Int64N(20)*interval + rng.Int64N(2)*rng.Int64N(day/100)
			case marker():
				s.f = stale
			case series >= 5:
				s.h = histogramOf(math.Abs(level), scale, kind == 1, odd())
			case hostile():
				s.f = hostileFloats[rng.IntN(len(hostileFloats))]
			}
			if series < 5 || s.h != nil || value.IsStaleNaN(s.f) || series == 6 {
				p.scrapes = append(p.scrapes, s)
			}
		}
	}
	return p
}

func histogramOf(level, scale float64, gauge, coarse bool) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{Schema: 2, Count: 3*level + 3, Sum: level / scale, ZeroThreshold: 0.001, ZeroCount: level + 1,
		PositiveSpans: []histogram.Span{{Offset: 1, Length: 2}}, PositiveBuckets: []float64{level + 1, level + 1}}
	if gauge {
		h.CounterResetHint = histogram.GaugeType
	}
	if coarse {
		h.Schema = 1
	}
	return h
}

// within returns the samples that came in some records.
func (p *past) within(first, last uint64) []promql.Series {
	series := make([]promql.Series, len(p.names))
	for i := range series {
		series[i].Metric = p.names[i]
	}
	for _, s := range p.scrapes {
		to := &series[s.series]
		if s.record < first || s.record > last {
			continue
		} else if s.h != nil {
			to.Histograms = append(to.Histograms, promql.HPoint{T: s.t, H: s.h.Copy()})
		} else {
			to.Floats = append(to.Floats, promql.FPoint{T: s.t, F: s.f})
		}
	}
	return series
}

// replay applies the past among checkpoints, merges and restarts.
func (p *past) replay(t *testing.T, rng *rand.Rand, r *replica, after func(record uint64)) {
	limits := roster.DefaultLimits()
	limits.Late = 2 * pastDays * 24 * time.Hour
	for record := uint64(1); record <= pastRecords; record++ {
		b := batch.Batch{Producer: "a", Kind: batch.Push}
		for _, s := range p.within(record, record) {
			if len(s.Floats)+len(s.Histograms) > 0 {
				b.Samples.Add(s.Metric, s.Floats, s.Histograms)
			}
		}
		r.Begin(record, start)
		r.Tick(limits, false)
		v, _, err := r.Admit(&b)
		if err = errors.Join(err, r.Publish()); err != nil || v.Outcome != batch.Saved || v.Refused > 0 {
			t.Fatalf("record %d: %+v, %v", record, v, err)
		}
		after(record)
		if record < pastRecords/2 && rng.IntN(12) == 0 {
			r.restart(t)
		} else if rng.IntN(3) > 0 {
			state := rawstore.State{Position: record, Data: r.Checkpoint()}
			if err := errors.Join(must(r.db.Mark()).Save(state), r.db.Compact(t.Context())); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// exactly are the functions that Prometheus rounds more than once, by rational arithmetic.
var exactly = map[string]func(n, sum, squares *big.Rat) float64{
	"sum_over_time":    func(_, sum, _ *big.Rat) float64 { return nearest(sum) },
	"avg_over_time":    func(n, sum, _ *big.Rat) float64 { return nearest(sum.Quo(sum, n)) },
	"stdvar_over_time": variance,
	"stddev_over_time": func(n, sum, squares *big.Rat) float64 { return math.Sqrt(variance(n, sum, squares)) },
}

func variance(n, sum, squares *big.Rat) float64 {
	mean := sum.Quo(sum, n)
	return nearest(squares.Sub(squares.Quo(squares, n), mean.Mul(mean, mean)))
}

func nearest(r *big.Rat) float64 {
	f, _ := r.Float64()
	return f
}

func reference(function string, points []promql.FPoint, from, to int64) float64 {
	const precision = 4400 // The squares of all floats lie within so many bits.
	sum, squares, n, special := new(big.Float).SetPrec(precision), new(big.Float).SetPrec(precision), int64(0), 0.0
	for _, p := range points {
		if p.T <= from || p.T > to || value.IsStaleNaN(p.F) {
			continue
		} else if math.IsNaN(p.F) || math.IsInf(p.F, 0) {
			special += p.F
			continue
		}
		f := big.NewFloat(p.F).SetPrec(2 * 53)
		sum.Add(sum, f)
		squares.Add(squares, f.Mul(f, f))
		n++
	}
	if special != 0 && strings.HasPrefix(function, "std") {
		return math.NaN()
	} else if special != 0 {
		return special
	}
	exactSum, _ := sum.Rat(nil)
	exactSquares, _ := squares.Rat(nil)
	return exactly[function](big.NewRat(n, 1), exactSum, exactSquares)
}

func roundSums(answers ...promql.Matrix) {
	for _, s := range slices.Concat(answers...) {
		for _, p := range s.Histograms {
			round := func(f *float64) { *f = float64(float32(*f * math.Pi)) }
			round(&p.H.Sum)
			round(&p.H.Count)
			round(&p.H.ZeroCount)
			for i := range p.H.PositiveBuckets {
				round(&p.H.PositiveBuckets[i])
			}
		}
	}
}

// describe gives every bit of an answer's floats but a NaN's.
func describe(m promql.Matrix) (lines []string) {
	for _, s := range m {
		for _, p := range s.Floats {
			lines = append(lines, fmt.Sprint(s.Metric, " ", p.T-start, " ", p.F))
		}
		for _, p := range s.Histograms {
			lines = append(lines, fmt.Sprint(s.Metric, " ", p.T-start, " ", p.H.Schema, p.H.Copy().Compact(0)))
		}
	}
	slices.Sort(lines)
	return lines
}

func wantSame(t *testing.T, what string, got, want []string) {
	t.Helper()
	for i := range max(len(got), len(want)) {
		if i >= min(len(got), len(want)) || got[i] != want[i] {
			t.Fatalf("%s:\n got %q\nwant %q", what, got[i:min(i+2, len(got))], want[i:min(i+2, len(want))])
		}
	}
}

var windowFunctions = append(slices.Sorted(maps.Keys(exactly)), "rate", "rate", "increase", "delta", "resets", "changes", "count_over_time",
	"min_over_time", "max_over_time", "first_over_time", "last_over_time", "present_over_time", "irate", "")

// A question is one call on one grid at one cut.
type question struct {
	function, text string
	window, offset int64
	grid           engine.Grid
	position       uint64
}

func newQuestion(rng *rand.Rand) question {
	pick := func(from ...int64) int64 { return from[rng.IntN(len(from))] }
	q := question{function: windowFunctions[rng.IntN(len(windowFunctions))], position: pastRecords - rng.Uint64N(2)*rng.Uint64N(pastRecords/2)}
	q.window, q.offset = pick(minute, 20*minute+15_000, 3*60*minute, day, 3*day, 30*day), pick(0, 0, 7*minute, day)
	step := pick(15_000, 30*minute, 7*60*minute)
	end := cells.Floor(start-rng.Int64N(2)*rng.Int64N(pastDays*day), step)
	q.grid = engine.Grid{Start: end - step*rng.Int64N(mostSteps), End: end, Step: step}
	metric := []string{"m_total", "m_total", "h_total", `h_total{n="5"}`}[rng.IntN(4)]
	q.text = fmt.Sprintf("%s(%s[%dms] offset %dms)", q.function, metric, q.window, q.offset)
	if q.function == "" {
		q.text = fmt.Sprintf("%s offset %dms", metric, q.offset)
	}
	q.text = strings.Replace(q.text, " offset 0ms", "", 1)
	return q
}

func FuzzLongWindowsAreAsFromSamples(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		p, r := newPast(rng), openReplica(t)
		var rules []question
		for len(rules) < 4 {
			if q := newQuestion(rng); q.grid.Step < minute && q.window > 60*minute {
				q.grid.End, rules = start-pastDays*day/8, append(rules, q)
			}
		}
		if seed >= 6 { // The shortest window that is cached.
			rules[0].text = strings.Replace(rules[0].text, fmt.Sprint("[", rules[0].window), fmt.Sprint("[", 20*minute+15_000), 1)
			rules[0].window = 20*minute + 15_000
		}
		// Rules step on while samples come under their windows and after them, and now and then look back.
		p.replay(t, rng, r, func(record uint64) {
			for i := 0; i < len(rules) && record > pastRecords*3/4; i++ {
				q := &rules[i]
				q.position = record - rng.Uint64N(8)/7
				series := p.within(1, q.position)
				for range 3 {
					q.grid.Start = q.grid.End + q.grid.Step*(1+rng.Int64N(2)*rng.Int64N(60))
					q.grid.End = q.grid.Start + q.grid.Step*rng.Int64N(2)*rng.Int64N(3)
					checkSummaries(t, r, *q, p.names, series)
				}
			}
		})
		for range 30 {
			q := newQuestion(rng)
			series := p.within(1, q.position)
			checkExactPath(t, r, q, series)
			checkSummaries(t, r, q, p.names, series)
		}
	})
}

func checkExactPath(t *testing.T, r *replica, q question, series []promql.Series) {
	v, wantAnnotations, err := enginetest.Stock(t)(t.Context(), engine.Memory(series), q.text, q.grid)
	if err != nil {
		t.Fatal(err)
	}
	want := v.(promql.Matrix)
	for _, s := range want {
		i := slices.IndexFunc(series, func(o promql.Series) bool { return o.Metric.Get("n") == s.Metric.Get("n") })
		for j := 0; j < len(s.Floats) && exactly[q.function] != nil; j++ {
			end := s.Floats[j].T - q.offset
			s.Floats[j].F = reference(q.function, series[i].Floats, end-q.window, end)
		}
	}
	e := shard.Evaluation{Position: q.position, Through: start, Expr: must(engine.Parse(q.text)), Grid: q.grid}
	got, annos, err := r.Evaluate(t.Context(), e)
	e.EverySample = true
	plain, _, plainErr := r.Evaluate(t.Context(), e)
	if err = errors.Join(err, plainErr); err != nil {
		t.Fatalf("%+v: %v", q, err)
	}
	wantSame(t, fmt.Sprintf("%+v, against every sample", q), describe(got), describe(plain))
	if exactly[q.function] != nil { // Prometheus's sums of histograms are near enough to round to ours.
		roundSums(got, want)
	}
	wantSame(t, fmt.Sprintf("%+v", q), describe(got), describe(want))
	warnings, _ := annos.CountWarningsAndInfo()
	if wanted, _ := wantAnnotations.CountWarningsAndInfo(); (warnings > 0) != (wanted > 0) && exactly[q.function] == nil {
		t.Fatalf("%+v: the annotations are %v, want %v", q, annos, wantAnnotations)
	}
}

// A boundQuery is the views of a query, bound to one producer's series.
type boundQuery struct {
	names   shape.List
	matches []program.Match
	program program.Program
	frame   program.Frame
	sheet   cells.Sheet
}

func bindQuery(expr string, step int64, names []labels.Labels) *boundQuery {
	q := &boundQuery{names: shape.Of(names...)}
	p := plan.Build(1, []plan.Query{{Expr: expr, Step: time.Duration(step) * time.Millisecond, Range: time.Hour}}, label, nil)
	for i, m := range p.Index().Match(names) {
		q.matches = append(q.matches, program.Match{View: &cells.View{View: m.View, Number: int32(i)}, Series: m.Series})
	}
	q.frame.Bind(&q.program, q.names, q.matches)
	return q
}

func (q *boundQuery) emptySheet(g engine.Grid) *cells.Sheet {
	q.sheet.Reset()
	for _, m := range q.matches {
		q.sheet.Add(m.View, g)
	}
	return &q.sheet
}

// evaluate runs it as a server does.
func (q *boundQuery) evaluate(g engine.Grid, source *shard.Samples) {
	q.frame.Run(&q.program, q.names, program.Pass{Source: source, Sheet: q.emptySheet(g), Span: batch.Span{From: batch.Never, To: batch.Forever}})
}

func (q *boundQuery) describe() (lines []string) {
	for _, p := range q.sheet.Patches() {
		lines = append(lines, describeSums(p)...)
	}
	return lines
}

func describeSums(p *cells.Patch) []string {
	var m promql.Matrix
	g := p.Grid
	for group, states := range p.Rows() {
		if states == nil {
			continue
		}
		l, _ := cells.LabelsOf(p.View.Key(int32(group)))
		s := promql.Series{Metric: l}
		for i := range states {
			if h, _ := states[i].HistogramSum(); h != nil {
				s.Histograms = append(s.Histograms, promql.HPoint{T: g.At(i), H: h})
			} else if !states[i].Empty() {
				s.Floats = append(s.Floats, promql.FPoint{T: g.At(i), F: states[i].Sum()})
			}
		}
		m = append(m, s)
	}
	return append(describe(m), fmt.Sprint("errors: ", p.Err(), p.Failure))
}

// checkSummaries compares a frame that asks the store with one that has every sample, as a collector's does.
func checkSummaries(t *testing.T, r *replica, q question, names []labels.Labels, series []promql.Series) {
	bound := bindQuery("sum by (n) ("+q.text+")", q.grid.Step, names)
	bound.evaluate(q.grid, must(r.Samples(q.position, "a", bound.names, nil)))
	got := bound.describe()
	bound.frame.RunOver(&bound.program, bound.names, series, bound.emptySheet(q.grid))
	wantSame(t, fmt.Sprintf("the summaries of %+v", q), got, bound.describe())
}
