package query_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/meter"
)

// All the pods end five minutes into the graph's four hours, so a placeholder sets far more aside than they need.
func TestAGraphThatIsTooLargeForSummariesGoesOnToRawSamples(t *testing.T) {
	const pods, expr = 900, `sum by (pod) (cpu)`
	for _, isDeclared := range []bool{true, false} {
		r := querytest.NewWithMemory(t, 1, epoch, 128<<20)
		var text strings.Builder
		for p := range pods {
			fmt.Fprintf(&text, "cpu{instance='h',pod='%d'} %[1]dx4 stale\n", p)
		}
		r.Push(querytest.Series(t, epoch-240*minute, time.Minute, text.String())...)
		r.Advance(time.Second)
		declared := plan.Query{Expr: expr, Step: time.Minute, Range: 5 * time.Hour}
		if !isDeclared {
			declared.Range = time.Minute
		}
		r.Declare(declared)
		reads := r.HoldViews()
		ask := func(source certificate.Source) (*query.Answer, error) {
			g := engine.Grid{Start: epoch - 240*minute, End: epoch - minute, Step: minute}
			return r.Ask(expr, g, querytest.MinCoverage(0), querytest.From(source), func(req *query.Request) { req.Encode = []byte{} })
		}
		if isDeclared {
			if _, err := ask(certificate.Summary); !errors.Is(err, meter.ErrLimit) {
				t.Fatalf("from summaries alone, the error is %v", err)
			}
		}
		got, err1 := ask(certificate.Auto)
		want, err2 := ask(certificate.Exact)
		if err := errors.Join(err1, err2); err != nil {
			t.Fatal(err)
		} else if string(got.Data) != string(want.Data) || got.Certificate.Source != certificate.Exact {
			t.Errorf("declared: %t; the answer is from %s, or differs", isDeclared, got.Certificate.Source)
		}
		if !isDeclared && reads.Load() != 1 {
			t.Errorf("the held view was read %d times", reads.Load())
		}
	}
}

// Each pod lives for five minutes of the graph's four hours.
func TestAGraphThatRawSamplesAnswerIsNotRefusedForItsSummaries(t *testing.T) {
	const pods, expr = 340, `topk(5, sum by (pod) (cpu))`
	r := querytest.NewWithMemory(t, 1, epoch, 128<<20)
	for p := range int64(pods) {
		born := epoch - 240*minute + p*230/pods*minute
		r.Push(querytest.Series(t, born, time.Minute, fmt.Sprintf(`cpu{instance="h",pod="%d"} %[1]dx4 stale`, p))...)
	}
	r.Advance(time.Second)
	r.Declare(plan.Query{Expr: expr, Step: time.Minute, Range: 4 * time.Hour})
	g := engine.Grid{Start: epoch - 240*minute, End: epoch - minute, Step: minute}
	if _, err := r.Ask(expr, g, querytest.MinCoverage(0), querytest.From(certificate.Exact)); err != nil {
		t.Fatal(err)
	}
	if _, err := r.Ask(expr, g, querytest.MinCoverage(0)); err != nil {
		t.Error(err)
	}
}
