package partial

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/plan"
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
