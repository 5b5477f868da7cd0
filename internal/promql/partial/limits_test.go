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

	"vouch/internal/promql/cells"
	"vouch/internal/promql/plan"
)

// Sorting each of these windows takes many times the allowance, in a routine or in the engine.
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
			if sent := e.Partials([]promql.Series{s}, 1, -now, 0, now); len(sent) > 0 || !errors.Is(e.overrun[view.ID], cells.ErrOverrun) {
				t.Fatalf("sent %d partials: %v", len(sent), e.overrun)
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

func TestACollectorLeavesAViewThatNeedsMuchMemoryToTheShard(t *testing.T) {
	e := NewEvaluator(viewsOf(`count(label_join(x, "big", "` + strings.Repeat("-", 12_000) + `"` + strings.Repeat(`, "n"`, 500) + `))`))
	if sent := e.Partials(seriesNamedX(10), 1, -3600_000, 0, 15_000); len(sent) > 0 || !strings.Contains(fmt.Sprint(e.overrun), "MiB") {
		t.Errorf("sent %d partials: %v", len(sent), e.overrun)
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
