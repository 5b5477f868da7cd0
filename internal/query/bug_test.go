package query_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/shard"
)

func TestAPanicFailsItsQueryAndIsReported(t *testing.T) {
	var reported []string
	e := query.New(query.Config{
		Plan:   func() *plan.Plan { return plan.Build(1, nil, querytest.Label, nil) },
		Shards: func(context.Context) ([]shard.Reader, error) { panic("a bug") },
		OnBug:  func(expr string, _ *query.Bug) { reported = append(reported, expr) },
	})
	_, err := e.Query(t.Context(), query.Request{Expr: "sum(x)", Options: query.Defaults()})
	if _, isBug := errors.AsType[*query.Bug](err); !isBug || !slices.Equal(reported, []string{"sum(x)"}) {
		t.Errorf("the error is %v, and %q were reported", err, reported)
	}
}

func TestNoQueryCanForgeTheEnginesOwnLabels(t *testing.T) {
	_, err := querytest.New(t, 1, querytest.Epoch).Ask(`avg(absent(nothing{"\xffheadcount"="1"}))`, querytest.At(querytest.Epoch))
	if _, invalid := errors.AsType[query.Invalid](err); !invalid {
		t.Errorf("the error is %v", err)
	}
}

func TestAViewWithoutAMetricNameTakesHistograms(t *testing.T) {
	const expr, at = `count({job="j"})`, querytest.Epoch
	r := querytest.New(t, 1, at)
	r.Push(promql.Series{Metric: labels.FromStrings("__name__", "h", "instance", "a", "job", "j"), Histograms: []promql.HPoint{{T: at, H: &histogram.FloatHistogram{}}}})
	r.Advance(2 * time.Second)
	r.Declare(plan.Query{Expr: expr})
	if a, err := r.Ask(expr, querytest.At(at), querytest.From(certificate.Summary)); err != nil || engine.ToMatrix(a.Value)[0].Floats[0].F != 1 {
		t.Errorf("got %v, %v", a.Value, err)
	}
}

// A recording rule keeps its failures with its steps, and an evaluation that was only interrupted must not be among them.
func TestAnInterruptedEvaluationIsNoFailureOfItsExpression(t *testing.T) {
	for _, err := range []error{promql.ErrQueryCanceled("query execution"), promql.ErrQueryTimeout("query execution")} {
		if query.Failed(err) {
			t.Errorf("%v is taken for one", err)
		}
	}
}
