package partial_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/summary"
)

// A collector may take one way and repair the other, so they must give the very same rows.
func TestKernelsAgreeWithTheEngine(t *testing.T) {
	const epoch = querytest.Epoch
	compared := 0
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		series := querytest.RandomHost(rng, "h1", epoch, epoch+10*60_000)
		var names []labels.Labels
		for _, s := range series {
			names = append(names, s.Metric)
		}
		var queries []plan.Query
		for range 200 {
			queries = append(queries, plan.Query{Expr: querytest.RandomExpr(rng, 1+rng.IntN(3)), Step: 15 * time.Second})
		}
		var kernels, engine partial.Frame
		kernels.Load(names, series)
		engine.Load(names, series)
		for _, m := range plan.Build(1, queries, querytest.Label, nil).Index().Match(names) {
			task := partial.Bind(m, names, nil)
			plain, differs := partial.WithoutKernel(task)
			if !differs {
				continue
			}
			compared++
			g := partial.Steps(epoch, epoch+16*60_000, m.View.Def.Step)
			got, want := kernels.Evaluate(&task, g), engine.Evaluate(&plain, g)
			if (got.Err == nil) != (want.Err == nil) || slices.Contains(got.Notes, partial.Unusual) != slices.Contains(want.Notes, partial.Unusual) {
				t.Fatalf("seed %d: %s: got %v and %q, want %v and %q", seed, m.View.Text, got.Err, got.Notes, want.Err, want.Notes)
			}
			if got, want := sorted(got.Groups), sorted(want.Groups); !slices.Equal(got, want) {
				t.Fatalf("seed %d: %s has the groups %v, want %v", seed, m.View.Text, got, want)
			}
			for i := range g.Len() {
				if got, want := states(t, m.View, got.Rows(i)), states(t, m.View, want.Rows(i)); !maps.Equal(got, want) {
					t.Fatalf("seed %d: %s at step %d: %x, want %x", seed, m.View.Text, i, got, want)
				}
			}
		}
	}
	t.Logf("%d views had a kernel", compared)
	if compared < 1000 {
		t.Error("that is too few to show anything")
	}
}

func sorted(groups []labels.Labels) (texts []string) {
	for _, l := range groups {
		texts = append(texts, l.String())
	}
	slices.Sort(texts)
	return texts
}

func states(t *testing.T, s *plan.View, rows partial.Rows) map[uint64]string {
	var m partial.Merger
	m.Reset(s.Def.Merge.Kind)
	if err := m.Add(rows); err != nil {
		t.Fatal(err)
	}
	all := map[uint64]string{}
	for i := range m.Len() {
		group, state := m.At(i)
		all[group] = string(state.AppendTo(nil))
		if s.Def.Merge.Kind == summary.Value {
			if v, _ := state.Value(); math.IsNaN(v) {
				all[group] = "NaN" // No answer shows which.
			}
		}
	}
	return all
}

// BenchmarkOneStep evaluates one step of a host's views, each way.
func BenchmarkOneStep(b *testing.B) {
	const epoch = querytest.Epoch
	var text strings.Builder
	for i := range 24 {
		fmt.Fprintf(&text, "x_total{instance=\"h1\",code=\"%d\",handler=\"%d\"} 0+%dx300\n", i%4, i/4, i)
	}
	series := querytest.Series(b, epoch, 6*time.Second, text.String())
	var names []labels.Labels
	for _, s := range series {
		names = append(names, s.Metric)
	}
	for _, expr := range []string{`sum by (code) (rate(x_total[5m]))`, `rate(x_total{code="1"}[5m]) / ignoring (code) rate(x_total{code="0"}[5m]) > 2`} {
		task := partial.Bind(plan.Build(1, []plan.Query{{Expr: expr}}, querytest.Label, nil).Index().Match(names)[0], names, nil)
		plain, _ := partial.WithoutKernel(task)
		for way, task := range map[string]partial.Task{"kernel": task, "engine": plain} {
			b.Run(expr[:4]+"/"+way, func(b *testing.B) {
				var frame partial.Frame
				for b.ReportAllocs(); b.Loop(); {
					frame.Load(names, series)
					frame.Evaluate(&task, partial.Steps(epoch+1785_000, epoch+1800_000, 15_000))
				}
			})
		}
	}
}
