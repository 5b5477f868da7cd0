package coverage_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

var seeds = flag.Uint64("seeds", 10, "how many seeds the random test runs")

// These are shown whoever is absent.
var exempt = regexp.MustCompile(`absent|present_over_time|topk|bottomk|limitk`)

// What min_coverage=1 shows while a host is absent must still be true once its backlog has come.
func TestWhatStrictCoverageShowsIsFinal(t *testing.T) {
	shown := 0
	for seed := range *seeds {
		rng, r := rand.New(rand.NewPCG(seed, 0)), querytest.New(t, 2, epoch)
		backlog := silenceOne(r, rng)
		g := engine.Grid{Start: epoch - step.Milliseconds(), End: r.Now(), Step: step.Milliseconds()}
		ask := func(expr string, coverage float64) querytest.Numbers {
			a, _ := r.Ask(expr, g, querytest.MinCoverage(coverage), querytest.From(certificate.Exact))
			if a.Value == nil {
				return nil
			}
			return querytest.Flatten(a.Value)
		}
		early := map[string]querytest.Numbers{}
		for len(early) < 200 {
			if expr := querytest.RandomExpr(rng, 1+rng.IntN(3)); !exempt.MatchString(expr) {
				early[expr] = ask(expr, 1)
			}
		}
		r.Collect(backlog...)
		for expr, got := range early {
			shown += len(got)
			final := ask(expr, 0)
			wrong := slices.DeleteFunc(got.Differences(final, 0), func(at querytest.Place) bool { _, ok := got[at]; return !ok })
			if len(wrong) > 0 && final != nil {
				t.Errorf("seed %d: %s: %s", seed, expr, got.Describe(final, wrong[0]))
			}
		}
		r.Close()
	}
	t.Logf("%d numbers were shown", shown)
	if shown == 0 {
		t.Error("nothing was compared")
	}
}

// silenceOne runs four hosts, of which h0 falls silent at epoch. It returns what h0 has sampled
// since in the series that it was known to have, for nobody can miss the others.
func silenceOne(r *querytest.Rig, rng *rand.Rand) (backlog []promql.Series) {
	const lasts = time.Minute
	var others []promql.Series
	for i := range 4 {
		series := querytest.RandomHost(rng, fmt.Sprint("h", i), epoch-5*60_000, epoch+lasts.Milliseconds())
		before := querytest.Between(series, batch.Never, epoch)
		r.Collect(before...)
		if i > 0 {
			others = append(others, series...)
			continue
		}
		for _, s := range before {
			n, m := len(s.Floats), len(s.Histograms)
			if n == 0 || !value.IsStaleNaN(s.Floats[n-1].F) || m > 0 && s.Histograms[m-1].T > s.Floats[n-1].T {
				same := slices.IndexFunc(series, func(o promql.Series) bool { return o.Metric.Hash() == s.Metric.Hash() })
				backlog = append(backlog, querytest.Between(series[same:same+1], epoch, batch.Forever)...)
			}
		}
	}
	for r.Now() < epoch+lasts.Milliseconds() {
		from := r.Now()
		r.Advance(step)
		r.Collect(querytest.Between(others, from, r.Now())...)
	}
	return backlog
}
