package partial

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
)

// Sorting each of these windows takes many times the allowance, in a kernel or in the engine.
func TestASlowViewIsGivenUpAndACollectorDoesNotTryAgain(t *testing.T) {
	const now = 3600_000
	s := promql.Series{Metric: labels.FromStrings("__name__", "x", "instance", "a")}
	for at := int64(0); at < now; at += 4 {
		s.Floats = append(s.Floats, promql.FPoint{T: at, F: math.Sin(float64(at))})
	}
	for _, expr := range []string{"mad_over_time(x[1h])", "-mad_over_time(x[1h])"} {
		t.Run(expr, func(t *testing.T) {
			t.Parallel()
			view := plan.Build(1, []plan.Query{{Expr: expr, Step: time.Second}}, "instance", nil).Entries[0].View
			e := NewEvaluator([]*plan.View{view})
			if sent := e.Partials([]promql.Series{s}, 1, -now, 0, now); len(sent) > 0 || !errors.Is(e.frame.result.Err, ErrOverrun) {
				t.Fatalf("sent %d partials: %v", len(sent), e.frame.result.Err)
			}
			if sent := e.Partials([]promql.Series{s}, 1, -now, now, now+1000); len(sent) > 0 {
				t.Fatal("it was evaluated again")
			}
		})
	}
}

func viewsOf(exprs ...string) (views []*plan.View) {
	var queries []plan.Query
	for _, expr := range exprs {
		queries = append(queries, plan.Query{Expr: expr})
	}
	for _, e := range plan.Build(1, queries, "instance", nil).Entries {
		views = append(views, e.View)
	}
	return views
}

func seriesNamedX(n int) (all []promql.Series) {
	for i := range n {
		all = append(all, promql.Series{Metric: labels.FromStrings("__name__", "x", "instance", "a", "n", fmt.Sprint(i)), Floats: []promql.FPoint{{T: 15_000, F: 1}}})
	}
	return all
}

// Without the fix, this takes 8 to the power of 14 calls.
func TestNestedJoinsBindInTimeByTheirSize(t *testing.T) {
	expr := "x"
	for range 14 {
		expr = "x * on (instance) group_left (a, b, c, d, e, f, g, h) (" + expr + ")"
	}
	series := seriesNamedX(1)
	if b := new(Binder).Bind(plan.Match{View: viewsOf(expr)[0], Series: []int32{0}}, []labels.Labels{series[0].Metric}); b.kernel == nil {
		t.Error("it was left to the engine")
	}
}

func TestACollectorLeavesAViewThatNeedsMuchMemoryToTheShard(t *testing.T) {
	e := NewEvaluator(viewsOf(`count(label_join(x, "big", "` + strings.Repeat("-", 12_000) + `"` + strings.Repeat(`, "n"`, 500) + `))`))
	if sent := e.Partials(seriesNamedX(10), 1, -3600_000, 0, 15_000); len(sent) > 0 || !strings.Contains(fmt.Sprint(e.frame.result.Err), "MiB") {
		t.Errorf("sent %d partials: %v", len(sent), e.frame.result.Err)
	}
}

func TestACollectorBeginsNoViewOnceItsTimeIsUp(t *testing.T) {
	const now = 3600_000
	series := seriesNamedX(1)
	for at := int64(20_000); at < now; at += 20 {
		series[0].Floats = append(series[0].Floats, promql.FPoint{T: at, F: math.Sin(float64(at))})
	}
	var exprs []string
	for i := range 2000 { // Each is well within its own limit, and all take over a minute.
		exprs = append(exprs, fmt.Sprintf("mad_over_time(x[%ds])", 3600-i))
	}
	e, began := NewEvaluator(viewsOf(exprs...)), time.Now()
	e.Partials(series, 1, -now, now-1, now)
	if took := time.Since(began); took > 15*time.Second {
		t.Errorf("the samples waited for %s", took)
	}
}

func TestAPanicInBindingLeavesTheViewToTheEngine(t *testing.T) {
	before := Panics.Load()
	b := new(Binder).Bind(plan.Match{View: viewsOf("sum(x)")[0], Series: []int32{7}}, nil) // There is no such series.
	if b.Program == nil || b.kernel != nil || Panics.Load() == before {
		t.Errorf("the binding is %+v, or the panic was not counted", b)
	}
}

func TestAViewMayTakeOnlyWhatItsSeriesExplain(t *testing.T) {
	f := func(expr, why string, series []promql.Series) {
		t.Helper()
		var all []labels.Labels
		match := plan.Match{View: viewsOf(expr)[0]}
		for i, s := range series {
			all, match.Series = append(all, s.Metric), append(match.Series, int32(i))
		}
		var frame Frame
		frame.Load(shape.Of(all...), series)
		err := frame.Evaluate(&Task{View: match.View, Binding: new(Binder).Bind(match, all)}, Steps(0, 15_000, 15_000)).Err
		if errors.Is(err, ErrOverrun) != (why != "") || !strings.Contains(fmt.Sprint(err), why) {
			t.Errorf("%.60s: %v", expr, err)
		}
	}
	replace := func(with string) string { return `label_replace(x, "copy", "` + with + `", "n", "(.*)")` }
	long := seriesNamedX(2)
	long[1].Metric = labels.FromStrings("__name__", "x", "instance", "a", "n", strings.Repeat("n", 10_000))
	f(replace("$1 $1"), "", long)
	f(replace(strings.Repeat("-", 1000)), "", seriesNamedX(2))
	f(replace(strings.Repeat("-", 10_000)), "makes labels", seriesNamedX(2))
	f(`count(label_join(x, "big", "`+strings.Repeat("-", 4000)+`"`+strings.Repeat(`, "n"`, 500)+`))`, "MiB", seriesNamedX(100))
}
