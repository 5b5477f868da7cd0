package whatif_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif"
	"vouch/internal/ruler/whatif/whatiftest"
)

// longRunning has 25 minutes of 13 hosts, of which all but one have been silent for the last two. Each host has
// counters that rise at every scrape, at every 10th and at every 100th, on average.
func longRunning(t testing.TB, every time.Duration, counters int) (rig *querytest.Rig, end int64) {
	rig, end = querytest.New(t, 3, querytest.Epoch), querytest.Epoch+25*60_000
	rng := rand.New(rand.NewPCG(1, 0))
	var all []promql.Series
	for host := range int64(13) {
		for i := range counters {
			s := promql.Series{Metric: labels.FromStrings("__name__", "x", "instance", fmt.Sprint("h", host), "i", fmt.Sprint(i))}
			for at, v := int64(querytest.Epoch), 0.0; at <= end-min(host, 1)*120_000; at += every.Milliseconds() {
				if rng.IntN([]int{1, 1, 10, 100}[i%4]) == 0 {
					v += float64(1 + rng.IntN(9))
				}
				s.Floats = append(s.Floats, promql.FPoint{T: at, F: v})
			}
			all = append(all, s)
		}
	}
	for rig.Now() < end {
		rig.Advance(15 * time.Second)
		rig.Push(querytest.Between(all, rig.Now()-15_000, rig.Now())...)
	}
	rig.Advance(4 * time.Second)
	return rig, end
}

func askCarriedOn(t testing.TB, e *whatif.Engine, expr string, at int64, source certificate.Source) *whatif.Answer {
	a, err := whatiftest.Ask(t, e, reading.CarriedOn, expr, querytest.At(at), querytest.From(source))
	if err != nil || a.Certificate.Producers.AbsentCount == 0 || source == certificate.Auto && a.Certificate.Source != certificate.Summary {
		t.Fatalf("%s: %v, %+v", expr, err, a.Certificate)
	}
	return a
}

// The exact path reads all of every missing series' past, and an exchange only what each one needs.
func TestSeriesThatSeldomChangeAreCarriedOnAlikeFromBothSources(t *testing.T) {
	t.Parallel()
	for every, counters := range map[time.Duration]int{5 * time.Second: 8, 15 * time.Second: 80, time.Minute: 8} {
		rig, end := longRunning(t, every, counters)
		e := whatif.New(rig.Engine)
		for _, inner := range []string{`rate(x[1m])`, `increase(x[20m])`, `deriv(x[3m])`, `changes(x[3m])`, `x`, `rate(x[3m]) - rate(x[3m] offset 1m)`} {
			expr := "sum by (i) (" + inner + ")"
			rig.SetPlan(plan.Query{Expr: expr, Step: 15 * time.Second, Range: time.Minute})
			rig.Backfill()
			got := querytest.Flatten(askCarriedOn(t, e, expr, end, certificate.Auto).Value)
			want := querytest.Flatten(askCarriedOn(t, e, expr, end, certificate.Exact).Value)
			if wrong := got.Differences(want, 1e-9); len(wrong) > 0 {
				t.Errorf("%s, scraped every %s: %s", expr, every, got.Describe(want, wrong[0]))
			}
		}
		rig.Close()
	}
}

// BenchmarkAnExchange is the first step at which a rule lacks 1,200 series that were scraped every second.
func BenchmarkAnExchange(b *testing.B) {
	rig, end := longRunning(b, time.Second, 100)
	e := whatif.New(rig.Engine)
	for _, expr := range []string{`sum(rate(x[1m]))`, `sum(rate(x[5m]))`, `sum(avg_over_time(x[1m]))`} {
		rig.SetPlan(plan.Query{Expr: expr, Step: 15 * time.Second, Range: time.Minute})
		rig.Backfill()
		b.Run(expr, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				e.ForgetExchanges()
				askCarriedOn(b, e, expr, end, certificate.Auto)
			}
		})
	}
}
