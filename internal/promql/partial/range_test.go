package partial_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
	"vouch/internal/query/querytest"
)

func TestTasksShareRangeResultsOnlyWithinABoundAndOnlyTheirOwn(t *testing.T) {
	const epoch = querytest.Epoch
	for _, c := range []struct{ series, steps, calls int }{
		{700, 400, 2}, // more values than are kept
		{3, 4, 70},    // more calls
		{5000, 1, 60}, // more series for each call
	} {
		var text strings.Builder
		for i := range c.series {
			fmt.Fprintf(&text, "x{instance=\"h1\",half=\"%d\",i=\"%d\"} %d+%dx%d\n", i%2, i, i, i+1, c.steps+4)
		}
		series := querytest.Series(t, epoch, 15*time.Second, text.String())
		var names []labels.Labels
		for _, s := range series {
			names = append(names, s.Metric)
		}
		var queries []plan.Query
		for i := range c.calls { // They differ in the ninth digit.
			for _, shape := range []string{`sum(quantile_over_time(0.5%08d, x[1m]))`, `max by (half) (quantile_over_time(0.5%08d, x[1m]))`} {
				queries = append(queries, plan.Query{Expr: fmt.Sprintf(shape, i), Step: 15 * time.Second})
			}
		}
		var kernels, stock partial.Frame
		kernels.Load(shape.Of(names...), series)
		stock.Load(shape.Of(names...), series)
		for _, m := range plan.Build(1, queries, querytest.Label, nil).Index().Match(names) {
			task := bind(m, names)
			plain, _ := partial.WithoutKernel(task)
			g := partial.Steps(epoch+60_000, epoch+60_000+int64(c.steps)*15_000, 15_000)
			got, want := kernels.Evaluate(&task, g), stock.Evaluate(&plain, g)
			gotStates, wantStates := states(m.View, got, g), states(m.View, want, g)
			for i := range g.Len() {
				if got, want := gotStates[i], wantStates[i]; len(want) == 0 || !maps.Equal(got, want) {
					t.Fatalf("%+v: %s at step %d: %x, want %x", c, m.View.Text, i, got, want)
				}
			}
		}
		if values, places := kernels.Shared(); values == 0 || values >= c.series*c.steps*c.calls || max(values, places) > partial.MaxShared {
			t.Errorf("%+v: the frame keeps %d values and %d places", c, values, places)
		}
	}
}

func TestEachTaskMeetsAnAnnotationOnACallThatTheyShare(t *testing.T) {
	const epoch = querytest.Epoch
	series := querytest.Series(t, epoch, 15*time.Second, `x{instance="h1"} 1 2 3`)
	names := []labels.Labels{series[0].Metric}
	queries := []plan.Query{{Expr: `sum(quantile_over_time(2, x[1m]))`}, {Expr: `max(quantile_over_time(2, x[1m]))`}}
	var frame partial.Frame
	frame.Load(shape.Of(names...), series)
	for _, m := range plan.Build(1, queries, querytest.Label, nil).Index().Match(names) {
		task := bind(m, names)
		if r := frame.Evaluate(&task, partial.Steps(epoch, epoch+30_000, 15_000)); !slices.Contains(r.Annotations, partial.Unusual) {
			t.Errorf("%s: the notes are %q", m.View.Text, r.Annotations)
		}
	}
}
