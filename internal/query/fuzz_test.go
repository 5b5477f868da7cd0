package query_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	oldrand "math/rand"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cortexproject/promqlsmith"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of the random tests")
	seeds     = flag.Uint64("seeds", 6, "how many seeds the random tests run")
)

const exprsPerSeed = 100

// eachSeed runs a test for each seed, and then logs what they have counted.
func eachSeed(t *testing.T, test func(*testing.T, *rand.Rand, shardCount)) shardCount {
	var mu sync.Mutex
	total := shardCount{}
	t.Run("seed", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				counts := shardCount{}
				test(t, rand.New(rand.NewPCG(seed, 0)), counts)
				mu.Lock()
				defer mu.Unlock()
				for what, n := range counts {
					total[what] += n
				}
			})
		}
	})
	total.log(t)
	return total
}

type shardCount map[string]int

func (c shardCount) log(t *testing.T) {
	for _, what := range slices.Sorted(maps.Keys(c)) {
		t.Logf("%7d %s", c[what], what)
	}
}

// Half of the queries are declared or learned at the start, and half midway, so that each answer has steps
// that were backfilled, steps that were added as they came, and steps that late samples revised.
func TestRandomQueriesAgreeWithTheEngine(t *testing.T) {
	t.Parallel()
	total := eachSeed(t, func(t *testing.T, rng *rand.Rand, counts shardCount) {
		w := newWorld(t, rng, 2*time.Minute)
		queries := randomQueries(w)
		first, rest := queries[:len(queries)/2], queries[len(queries)/2:]
		if rng.IntN(2) == 0 {
			first = w.learn(first)
		}
		w.Declare(first...)
		for range 3 {
			w.step()
		}
		if rng.IntN(4) == 0 {
			w.Restart()
		}
		w.SetPlan(slices.Concat(first, rest)...)
		w.backfillSlowly(t)
		for range 3 {
			w.step()
		}
		for _, q := range queries {
			counts["expressions"]++
			every := q.Step.Milliseconds()
			start := (epoch - minute) / every * every
			for _, g := range []engine.Grid{{Start: start, End: w.Now(), Step: every}, querytest.At(w.Now() - rng.Int64N(2)*3*step)} {
				outcome, difference := w.compare(t, q.Expr, g)
				counts[outcome]++
				if difference != "" {
					t.Errorf("%s on %+v, %s: %s", q.Expr, g, outcome, difference)
				}
			}
		}
	})
	if total[fromSummaries] < total["expressions"]/2 {
		t.Error("too few answers came from summaries to show anything")
	}
}

// learn returns what the engine would have planned for these queries, which is not always their text.
func (w *world) learn(queries []plan.Query) []plan.Query {
	for _, q := range queries {
		g := engine.Grid{Start: w.Now() - q.Range.Milliseconds(), End: w.Now(), Step: q.Step.Milliseconds()}
		_, _ = w.Ask(q.Expr, g, lenient, querytest.From(certificate.Summary))
	}
	return w.Seen()
}

// randomQueries takes half from promqlsmith, which knows all of PromQL's functions, and half from a
// grammar that knows where our planner has to think.
func randomQueries(w *world) (queries []plan.Query) {
	var functions []*parser.Function
	for _, name := range slices.Sorted(maps.Keys(parser.Functions)) { // Its own list is in random order.
		if f := parser.Functions[name]; !f.Experimental && name != "holt_winters" {
			functions = append(functions, f)
		}
	}
	smith := promqlsmith.New(oldrand.New(oldrand.NewSource(w.rng.Int64())), w.names(), promqlsmith.WithEnabledFunctions(functions),
		promqlsmith.WithEnableVectorMatching(true), promqlsmith.WithEnableOffset(w.rng.IntN(4) == 0), promqlsmith.WithMaxDepth(4))
	for len(queries) < exprsPerSeed {
		expr := querytest.RandomExpr(w.rng, 1+w.rng.IntN(3))
		if len(queries)%2 == 0 {
			expr = smith.WalkRangeQuery().String()
		}
		if parsed, err := engine.Parse(expr); err == nil && len(parser.ExtractSelectors(parsed)) > 0 {
			queries = append(queries, plan.Query{Expr: expr, Step: millis(step), Range: 4 * time.Minute})
		}
	}
	return queries
}

const fromSummaries = "from summaries, not empty"

func lenient(r *query.Request) { r.MinCoverage, r.MaxStaleness, r.MaxError = 0, time.Hour, 0.05 }

// compare holds an answer against the engine's over all saved samples.
func (w *world) compare(t *testing.T, text string, g engine.Grid) (outcome, difference string) {
	a, err := w.Ask(text, g, lenient)
	watermark := int64(math.Round(a.Certificate.Watermark * 1000))
	g.End = min(g.End, watermark)
	if g.Step == 0 {
		g.Start = g.End
	}
	expr, _ := engine.Parse(text)
	saved := w.saved(watermark)
	v, _, wantErr := engine.Eval(t.Context(), expr, g, engine.Input{Raw: engine.Memory(saved)})
	want := querytest.Flatten(v)
	got := querytest.Flatten(a.Value)
	switch {
	case err != nil && wantErr != nil:
		return "errors on both sides", ""
	case err != nil || wantErr != nil:
		outcome, difference = "one error", fmt.Sprintf("got %v, want %v", err, wantErr)
	case a.Certificate.Source == certificate.Exact:
		outcome = "from raw samples"
	case len(want) == 0:
		outcome = "from summaries, empty"
	default:
		outcome = fromSummaries
	}
	if places := got.Differences(want, a.Certificate.Error.Bound); len(places) > 0 && difference == "" {
		difference = got.Describe(want, places[0])
	}
	return outcome, difference
}
