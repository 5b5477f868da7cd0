package query_test

import (
	"context"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/shard"
)

func TestAQueryUsesThePlanThatWasReadWhileItWaited(t *testing.T) {
	r := twoHosts(t, `sum(x)`)
	current := plan.Build(0, nil, querytest.Label, nil)
	r.Engine = query.New(query.Config{
		ProducerLabel: querytest.Label,
		Shards: func(context.Context) ([]shard.Reader, error) {
			current = plan.Build(7, []plan.Query{{Expr: `sum(x)`}}, querytest.Label, nil)
			return r.Readers(), nil
		},
		Plan: func() *plan.Plan { return current },
		Saw:  func(string, plan.Query, bool) {},
		Now:  func() time.Time { return time.UnixMilli(r.Now()) },
	})
	a, err := question{r, `sum(x)`, epoch, nil}.ask(certificate.Summary)
	if err != nil || values(a) != "{} 3" || a.Certificate.Plan != 7 {
		t.Errorf("got %q under plan %d, %v; want 3 under plan 7", values(a), a.Certificate.Plan, err)
	}
}
