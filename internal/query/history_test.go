package query_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
)

// Old steps are packed and expire in blocks. They must still take late samples, and must not be
// counted twice when a longer range brings expired ones back.
func TestOldStepsFollowLateSamplesAndLongerRanges(t *testing.T) {
	t.Parallel()
	const start, minute = querytest.Epoch, 60_000
	rng, rig := rand.New(rand.NewPCG(7, 0)), querytest.New(t, 2, start)
	var hosts []promql.Series
	for _, id := range []string{"h1", "h2", "h3", "h4"} {
		hosts = append(hosts, querytest.RandomHost(rng, id, start, start+60*minute)...)
	}
	exprs := []string{`sum by (depot) (count_over_time(load[1m]))`, `max(load)`, `queue`}
	declare := func(span time.Duration) {
		var queries []plan.Query
		for _, expr := range exprs {
			queries = append(queries, plan.Query{Expr: expr, Step: plan.BaseStep, Range: span})
		}
		rig.Declare(queries...)
	}
	span := 15 * time.Minute
	declare(span)
	late := map[int][]promql.Series{}
	for i := range 60 {
		now := rig.Now() + minute
		rig.Jump(now)
		for _, s := range querytest.Between(hosts, now-minute, now) {
			delay := i + rng.IntN(10)/9*rng.IntN(20)
			late[delay] = append(late[delay], s)
		}
		rig.Push(late[i]...)
		if i > 20 && i%7 == 0 {
			span += 9 * time.Minute
			declare(span)
		}
		g := engine.Grid{Start: now - span.Milliseconds(), End: now - minute, Step: plan.BaseStep.Milliseconds()}
		for _, expr := range exprs {
			ask := func(source certificate.Source) querytest.Numbers {
				a, err := rig.Ask(expr, g, querytest.From(source), querytest.MinCoverage(0))
				if err != nil {
					t.Fatalf("minute %d: %s from %s: %v", i, expr, source, err)
				}
				return querytest.Flatten(a.Value)
			}
			got, want := ask(certificate.Summary), ask(certificate.Exact)
			if i > 5 && len(want) == 0 {
				t.Fatalf("minute %d: %s is empty, so nothing is compared", i, expr)
			}
			if wrong := got.Differences(want, 0); len(wrong) > 0 {
				t.Fatalf("minute %d: %s: %d numbers differ, such as %s", i, expr, len(wrong), got.Describe(want, wrong[0]))
			}
		}
	}
}
