package query_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/engine/enginetest"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
)

func TestTiesFallAsIfHostsHadJoinedInTheOrderOfTheirNumbers(t *testing.T) {
	t.Parallel()
	var text strings.Builder
	for i := range 120 {
		fmt.Fprintf(&text, "used{instance=\"host-%d\"} %d\n", i, i*7%11)
	}
	r, g := querytest.New(t, 3, querytest.Epoch), querytest.At(querytest.Epoch)
	series := querytest.Series(t, g.End, time.Second, text.String())
	r.Push(series...)
	for _, expr := range []string{"topk(15, max by (instance) (used))", "bottomk(4, used)"} {
		r.Declare(plan.Query{Expr: expr})
		want, _, err := enginetest.Stock(t)(t.Context(), engine.Memory(series), expr, g)
		for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
			if got, _ := answerFrom(t, r, source, expr, g); err != nil || !maps.Equal(got, querytest.Flatten(want)) {
				t.Errorf("%s from %s is %v, want %v (%v)", expr, source, got, want, err)
			}
		}
	}
}
