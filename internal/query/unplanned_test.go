package query_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

func TestTheScanThatAnswersANewQueryIsItsBackfill(t *testing.T) {
	t.Parallel()
	const expr, hosts, steps = `sum by (n) (rate(x_total[1m]))`, 20, 200
	r := querytest.New(t, 1, epoch+steps*step)
	var text strings.Builder
	for i := range hosts * 40 {
		fmt.Fprintf(&text, "x_total{instance=\"h%d\",n=\"%d\"} 0+%dx%d\n", i%hosts, i/hosts, i, steps)
	}
	r.Push(querytest.Series(t, epoch, millis(step), text.String())...)
	r.Advance(time.Second)
	g, summaries := engine.Grid{Start: epoch + 10*step, End: epoch + (steps-1)*step, Step: step}, r.Shards[0].Summaries()
	ask := func(options ...querytest.Option) *query.Answer {
		t.Helper()
		a, err := r.Ask(expr, g, options...)
		if err != nil {
			t.Fatal(err)
		}
		return a
	}
	expectRight := func(when string, evaluated uint64) {
		t.Helper()
		got, want := ask(), ask(querytest.From(certificate.Exact))
		if got.Certificate.Source != certificate.Summary || !maps.Equal(querytest.Flatten(got.Value), querytest.Flatten(want.Value)) {
			t.Fatalf("%s, the answer is from %s, or differs from the exact one", when, got.Certificate.Source)
		} else if n := summaries.Counts().Evaluated; n != evaluated {
			t.Fatalf("%s, producers have been evaluated %d times, want %d", when, n, evaluated)
		}
	}
	if _, err := r.Ask(expr, g, querytest.From(certificate.Summary)); err == nil {
		t.Fatal("a client that takes only summaries had a scan made for it")
	}
	expectRight("at first", hosts)
	expectRight("at the refresh", hosts)

	r.Push(querytest.Series(t, epoch+100*step+1000, time.Second, `x_total{instance="h3",n="0"} 0`)...)
	expectRight("after a late sample", hosts) // The reader mends it.

	r.SetPlan(plan.Query{Expr: expr, Step: millis(step), Range: time.Hour, Learned: true})
	expectRight("once it is learned", hosts)

	if a, err := r.Ask(`sum(x_total{instance="h1",n="1"})`, g); err != nil || a.Certificate.Source != certificate.Exact {
		t.Errorf("a cheap query came from %q: %v", a.Certificate.Source, err)
	}
}
