package shard_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
	"vouch/internal/query/querytest"
	"vouch/internal/roster"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/slabs/block"
	"vouch/internal/wire/batch"
)

// FuzzEachNewStepIsWhatTheEngineGives makes steps one by one as samples arrive, so that each builds on what the one
// before has left in memory. Samples come late, series come and go and are deleted, and the plan grows.
func FuzzEachNewStepIsWhatTheEngineGives(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		const end = start + 28*60_000
		s := &stepping{T: t, replica: openReplica(t), rng: rand.New(rand.NewPCG(seed, 0)), now: start}
		for _, host := range []string{"h1", "h2", "h3"} {
			s.series = append(s.series, querytest.RandomHost(s.rng, host, start, end)...)
		}
		s.addChurn(end)
		for round := 0; s.now < end; round++ {
			if round%40 == 0 {
				s.growPlan()
			}
			s.advance([]int64{5000, 15_000, 15_000, 15_000, 40_000}[s.rng.IntN(5)])
			must(0, s.Summaries().CatchUp())
			if round > 10 && s.Summaries().ColumnBytes() == 0 {
				t.Fatal("no samples are kept in memory")
			}
			for _, e := range s.plan.Entries {
				if s.rng.IntN(3) == 0 {
					s.compare(e.View, cells.Floor(s.now-15_000, e.Def.Step))
				}
			}
		}
		if s.compared < 500 {
			t.Errorf("only %d steps with values were compared", s.compared)
		}
	})
}

type stepping struct {
	*testing.T
	*replica
	rng      *rand.Rand
	now      int64
	series   []promql.Series
	delayed  []promql.Series
	queries  []plan.Query
	plan     *plan.Plan
	compared int
}

// addChurn adds series that live for some minutes, and turns one from floats to histograms.
func (s *stepping) addChurn(end int64) {
	for i := range 12 {
		born := start + s.rng.Int64N(end-start)
		for _, pod := range querytest.Between(s.series[s.rng.IntN(30):][:1], born, born+5*60_000) {
			pod.Metric = labels.NewBuilder(pod.Metric).Set("pod", fmt.Sprint(i)).Labels()
			s.series = append(s.series, pod)
		}
	}
	turning, at := &s.series[1], start+s.rng.Int64N(end-start)
	turning.Floats = slices.DeleteFunc(slices.Clone(turning.Floats), func(p promql.FPoint) bool { return p.T > at })
	turning.Histograms = slices.DeleteFunc(slices.Clone(s.series[9].Histograms), func(p promql.HPoint) bool { return p.T <= at })
}

func (s *stepping) growPlan() {
	exprs := []string{`sum by (code) (rate(requests_total[3m]))`, `sum by (code) (rate(requests_total{depot="d1"}[3m]))`,
		`sum by (code) (rate(requests_total{code="500"}[3m]))`, `increase(odd[3m])`, `max(max_over_time(load[3m]))`, `sum by (pod) (queue)`,
		`avg_over_time(load[11m])`, `sum_over_time(odd[11m])`, `min_over_time(odd[11m])`, `max_over_time(queue[11m])`}
	for range 25 {
		exprs = append(exprs, querytest.RandomExpr(s.rng, s.rng.IntN(3)))
	}
	for _, expr := range exprs {
		expr = strings.ReplaceAll(expr, "[3m]", []string{"[3m]", "[7m]", "[21m]"}[s.rng.IntN(3)])
		s.queries = append(s.queries, plan.Query{Expr: expr, Step: []time.Duration{15, 15, 20, 60}[s.rng.IntN(4)] * time.Second, Range: time.Minute})
	}
	s.plan = plan.Build(uint64(len(s.queries)), s.queries, label, s.plan)
	s.Summaries().SetPlan(s.plan)
}

func (s *stepping) advance(millis int64) {
	due := append(s.delayed, querytest.Between(s.series, s.now, s.now+millis)...)
	s.now += millis
	s.Begin(s.Position()+1, s.now)
	s.Tick(roster.DefaultLimits(), false)
	waiting := len(s.delayed)
	s.delayed = nil
	for i, series := range due {
		if s.rng.IntN(60) == 0 || i < waiting && s.rng.IntN(5) > 0 {
			s.delayed = append(s.delayed, series)
			continue
		}
		b := batch.Batch{Producer: series.Metric.Get(label), Kind: batch.Push}
		b.Samples.Add(series.Metric, series.Floats, series.Histograms)
		b.Samples.Digest = b.Samples.SeriesList.Digest()
		_, _, err := s.Admit(&b)
		must(0, err)
	}
	if s.rng.IntN(40) == 0 {
		matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "code", "500")}
		must(0, s.Delete(matchers, batch.Span{From: s.now - 150_000, To: s.now - 50_000}))
	}
	must(0, s.Publish())
}

func (s *stepping) compare(view *plan.View, step int64) {
	g := engine.Grid{Start: step, End: step, Step: view.Def.Step}
	var read slabs.ReadResponse
	for range 2 { // The first read may have to ask for the step.
		must(0, s.Summaries().ServeReaders())
		read.Reset()
		must(0, s.Summaries().Read(&slabs.ReadRequest{View: view.ID, Grid: g, MayDefer: batch.Forever}, s.Position(), &read))
	}
	if !read.Whole() || read.Failed || slices.Contains(read.Annotations, cells.Unusual) {
		return
	}
	var merger block.Merger
	merger.Reset(view.Def.Merge.Kind, g)
	for _, b := range read.Blocks {
		must(0, merger.Add(b, nil))
	}
	got, states := map[string]string{}, must(merger.Step(0))
	for group := range states {
		if !states[group].Empty() {
			got[merger.Key(group)] = stateText(view.Def.Merge.Kind, &states[group])
		}
	}
	if want := s.byEngine(view, g); !maps.Equal(got, want) {
		s.Fatalf("%s of %s at %d s:\n got %q\nwant %q", view.Def.Merge, view.Text, (step-start)/1000, got, want)
	}
	s.compared += min(len(got), 1)
}

func (s *stepping) byEngine(view *plan.View, g engine.Grid) map[string]string {
	text, merge := view.Text, view.Def.Merge
	if view.Filter.Op != 0 { // A filter lets histograms through.
		text = fmt.Sprintf("(%[1]s) %s %v or (%[1]s) and histogram_count(%[1]s)", text, view.Filter.Op, view.Filter.Threshold)
	}
	result, _, err := engine.Eval(s.Context(), must(engine.Parse(text)), g, engine.Input{Raw: s.At(s.Position(), batch.Forever), Apart: true})
	if err != nil {
		s.Fatalf("%s: %v", text, err)
	}
	patch := new(cells.Sheet).Add(&cells.View{View: view}, g)
	described := map[string]string{}
	for _, series := range result.(promql.Matrix) {
		key := cells.Key(merge.Group(series.Metric))
		state := &patch.States(patch.View.Group(key))[0]
		switch {
		case merge.Kind == summary.Distinct:
			state.AddItem(merge.Item(series.Metric))
		case len(series.Histograms) > 0:
			state.AddHistogram(series.Histograms[0].H)
		default:
			state.Add(series.Floats[0].F)
		}
		described[key] = stateText(merge.Kind, state)
	}
	return described
}

// stateText leaves out what no answer shows: which NaN a value is, and a histogram's reset hint.
func stateText(kind summary.Kind, state *summary.State) string {
	if state.Count() > state.Floats() {
		if h, _ := state.HistogramSum(); h != nil {
			return fmt.Sprint(state.Count(), h.Count, h.Sum)
		}
		return fmt.Sprint(state.Count())
	}
	if v, _ := state.Value(); kind == summary.Value && math.IsNaN(v) {
		return fmt.Sprint(state.Count(), " NaN")
	}
	return fmt.Sprintf("%x", state.AppendTo(nil))
}

func TestALargeProducersHistoryIsWholeThoughItIsBoundAnewBetweenItsParts(t *testing.T) {
	const series, length = 4200, 66 * 60_000
	s := &stepping{T: t, replica: openReplica(t), now: start + length}
	s.Begin(1, s.now)
	b := batch.Batch{Producer: "big", Kind: batch.Push}
	for i := range series {
		points := []promql.FPoint{{T: start + 1000, F: 1}, {T: s.now - 90_000, F: float64(i)}, {T: s.now, F: 2}}
		b.Samples.Add(labels.FromStrings("__name__", fmt.Sprint("x", i%4), label, "big", "n", fmt.Sprint(i)), points, nil)
	}
	b.Samples.Digest = b.Samples.SeriesList.Digest()
	_, _, err := s.Admit(&b)
	must(0, errors.Join(err, s.Publish()))
	queries := []plan.Query{{Expr: `max(x0)`}}
	for i := range 4 {
		queries = append(queries, plan.Query{Expr: fmt.Sprintf(`sum(x%d)`, i), Range: length * time.Millisecond})
	}
	first := plan.Build(1, queries[1:], label, nil)
	s.Summaries().SetPlan(first)

	job, parts := s.Summaries().History().Start(), 1
	job.Step(t.Context())
	s.Summaries().SetPlan(plan.Build(2, queries, label, first))
	other := s.Summaries().History().Start()
	other.Step(t.Context())
	other.Abandon()
	for job.Step(t.Context()) {
		parts++
	}
	for _, e := range first.Entries {
		s.compare(e.View, cells.Floor(s.now-60_000, 15_000))
	}
	if parts < 2 || s.compared < 4 {
		t.Errorf("there were %d parts, and %d steps were compared", parts, s.compared)
	}
}
