package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"testing"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
)

func TestAnExactAnswerIsTheSameWhenItsShardsWorkApart(t *testing.T) {
	t.Parallel()
	const start, end = querytest.Epoch, querytest.Epoch + 6*60_000
	rng, rig := rand.New(rand.NewPCG(3, 0)), querytest.New(t, 3, end)
	for i := range 6 {
		rig.Push(querytest.RandomHost(rng, fmt.Sprint("h", i), start, end)...)
	}
	byOrder, answered := regexp.MustCompile(`std(dev|var)[ (]`), 0 // These round by the order of series.
	for i := range 600 {
		expr, g := querytest.RandomExpr(rng, 1+rng.IntN(3)), engine.Grid{Start: end - 120_000, End: end - 60_000, Step: 15_000}
		if i%2 == 0 {
			g = querytest.At(g.End)
		}
		ask := func(from int64) (querytest.Numbers, error) {
			rig.Engine.ScatterFrom(from)
			a, err := rig.Ask(expr, g, querytest.From(certificate.Exact), querytest.MinCoverage(0))
			if err != nil {
				return nil, err
			}
			return querytest.Flatten(a.Value), nil
		}
		want, wantErr := ask(math.MaxInt64)
		got, err := ask(0)
		if (err == nil) != (wantErr == nil) {
			t.Fatalf("%s: %v, want %v", expr, err, wantErr)
		}
		if wrong := got.Differences(want, 0); len(wrong) > 0 && !byOrder.MatchString(expr) {
			t.Fatalf("%s: %s", expr, got.Describe(want, wrong[0]))
		}
		answered += min(1, len(want))
	}
	if answered < 200 {
		t.Errorf("only %d answers had any number in them", answered)
	}
}
