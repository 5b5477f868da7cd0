package partial_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/summary"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs/block"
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
		var kernels, stock partial.Frame
		kernels.Load(shape.Of(names...), series)
		stock.Load(shape.Of(names...), series)
		for _, m := range plan.Build(1, queries, querytest.Label, nil).Index().Match(names) {
			task := bind(m, names)
			plain, differs := partial.WithoutKernel(task)
			if !differs {
				continue
			}
			compared++
			g := partial.Steps(epoch, epoch+16*60_000, m.View.Def.Step)
			got, want := kernels.Evaluate(&task, g), stock.Evaluate(&plain, g)
			if (got.Err == nil) != (want.Err == nil) || slices.Contains(got.Annotations, partial.Unusual) != slices.Contains(want.Annotations, partial.Unusual) {
				t.Fatalf("seed %d: %s: got %v and %q, want %v and %q", seed, m.View.Text, got.Err, got.Annotations, want.Err, want.Annotations)
			}
			forced := func(a partial.Annotation) bool { return strings.Contains(string(a), "monotonicity") }
			if i := slices.IndexFunc(want.Annotations, forced); slices.ContainsFunc(got.Annotations, forced) != (i >= 0) || i >= 0 && !slices.Contains(got.Annotations, want.Annotations[i]) {
				t.Fatalf("seed %d: %s: the notes are %q, want %q", seed, m.View.Text, got.Annotations, want.Annotations)
			}
			gotStates, wantStates := states(m.View, got, g), states(m.View, want, g)
			for i := range g.Len() {
				if got, want := gotStates[i], wantStates[i]; !maps.Equal(got, want) {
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

func TestAJoinKeepsItsKernelWhenAPartnerIsReplaced(t *testing.T) {
	const epoch = querytest.Epoch
	series := querytest.Series(t, epoch, 15*time.Second, `
		x{instance="h1",queue="a"} 1+1x8
		x{instance="h1",queue="b"} 5+2x8
		build{instance="h1",version="1"} 2 2 2 stale _ _ _ 2 2
		build{instance="h1",version="2"} _ _ _ 3 3 3 3 3 3`)
	var names []labels.Labels
	for _, s := range series {
		names = append(names, s.Metric)
	}
	var kernels, stock partial.Frame
	kernels.Load(shape.Of(names...), series)
	stock.Load(shape.Of(names...), series)
	for _, expr := range []string{`sum by (version) (x * on (instance) group_left (version) build)`, `x > on (instance) group_left () build`,
		`build < on (instance) group_right (version) x`, `build - on (instance) x{queue="a"}`, `x{queue="b"} / on (instance) build`} {
		task := bind(plan.Build(1, []plan.Query{{Expr: expr}}, querytest.Label, nil).Index().Match(names)[0], names)
		plain, hadKernel := partial.WithoutKernel(task)
		g := partial.Steps(epoch, epoch+6*15_000, 15_000)
		got, want := states(task.View, kernels.Evaluate(&task, g), g), states(task.View, stock.Evaluate(&plain, g), g)
		if !hadKernel || len(want[5]) == 0 || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: having a kernel is %t, and it gives %x, want %x", expr, hadKernel, got, want)
		}
		if kernels.Evaluate(&task, partial.Steps(epoch+7*15_000, epoch+8*15_000, 15_000)).Err == nil {
			t.Errorf("%s does not fail with both partners at once", expr)
		}
	}
}

func TestABindingFitsAnotherHostOnlyIfCompilingWouldGiveTheSame(t *testing.T) {
	fitted := map[bool]int{}
	for seed := range uint64(20) {
		rng, pool := rand.New(rand.NewPCG(seed, 0)), new(shape.Pool)
		own, other := shape.NewSet(pool), shape.NewSet(pool)
		for _, s := range querytest.RandomHost(rng, "h1", querytest.Epoch, querytest.Epoch+60_000) {
			own.Add(s.Metric)
		}
		for _, l := range own.All() {
			b := labels.NewBuilder(l).Set(querytest.Label, "h2")
			own.Common().Range(func(common labels.Label) {
				if seed%2 == 1 {
					b.Set(common.Name, common.Value+"0")
				}
			})
			other.Add(b.Labels())
		}
		var queries []plan.Query
		for range 200 {
			queries = append(queries, plan.Query{Expr: querytest.RandomExpr(rng, 1+rng.IntN(3)), Step: 15 * time.Second})
		}
		for _, m := range plan.Build(1, queries, querytest.Label, nil).Index().Match(own.All()) {
			first := bind(m, own.All())
			fits := first.Fits(m.View.Def, own.List, other.List, m.Series)
			fitted[fits]++
			if fits && !strings.Contains(m.View.Text, "NaN") && !reflect.DeepEqual(first, bind(m, other.All())) { // No NaN equals another.
				t.Fatalf("seed %d: the binding of %s is said to fit", seed, m.View.Text)
			}
		}
	}
	if min(fitted[true], fitted[false]) < 100 {
		t.Errorf("%d fitted and %d did not, which is too few to show anything", fitted[true], fitted[false])
	}
}

func bind(m plan.Match, names []labels.Labels) partial.Task {
	return partial.Task{View: m.View, Binding: new(partial.Binder).Bind(m, names)}
}

// states returns, for each step, each group's state by its key.
func states(v *plan.View, r *partial.Result, g engine.Grid) (all []map[string]string) {
	patch := new(cells.Sheet).Add(&cells.View{View: v}, g)
	r.AddTo(cells.ByKey{Patch: patch}, g.Start)
	var m block.Merger
	m.Reset(v.Def.Merge.Kind, g)
	_ = m.Add(new(block.Encoder).Encode(patch), nil)
	for i := range g.Len() {
		step := map[string]string{}
		merged, _ := m.Step(i)
		for group := range merged {
			state := &merged[group]
			if value, _ := state.Value(); v.Def.Merge.Kind == summary.Value && state.Count() == 1 && math.IsNaN(value) {
				step[m.Key(group)] = "NaN" // No answer shows which.
			} else if !state.Empty() {
				step[m.Key(group)] = string(state.AppendTo(nil))
			}
		}
		all = append(all, step)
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
		task := bind(plan.Build(1, []plan.Query{{Expr: expr}}, querytest.Label, nil).Index().Match(names)[0], names)
		plain, _ := partial.WithoutKernel(task)
		for way, task := range map[string]partial.Task{"kernel": task, "engine": plain} {
			b.Run(expr[:4]+"/"+way, func(b *testing.B) {
				var frame partial.Frame
				for b.ReportAllocs(); b.Loop(); {
					frame.Load(shape.Of(names...), series)
					frame.Evaluate(&task, partial.Steps(epoch+1785_000, epoch+1800_000, 15_000))
				}
			})
		}
	}
}
