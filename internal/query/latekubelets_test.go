package query_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// lateKubelets returns the pushes of targets that date their samples up to 15 s back, and whose Prometheus is steadily behind, with those samples' times.
func lateKubelets(t *testing.T, rng *rand.Rand, count int, interval, delay, until int64) (pushes []arrival, measured []int64) {
	for k := range int64(count) {
		name := fmt.Sprint("far-", k)
		for turn := 20_007 + interval*k/int64(count); turn+delay < until; turn += interval {
			at := turn - 1000 - rng.Int64N(14_000)
			b := batch.Batch{Producer: name, Kind: batch.Push}
			for _, s := range slices.Concat(
				querytest.Series(t, epoch+turn, 0, "up{job='j',instance='"+name+"'} 1"),
				querytest.Series(t, epoch+at, 0, "x{job='j',instance='"+name+"'} 1")) {
				b.Samples.Add(s.Metric, s.Floats, nil)
			}
			b.Samples.Digest = b.Samples.SeriesList.Digest()
			pushes, measured = append(pushes, arrival{turn + delay, b.AppendTo(nil)}), append(measured, epoch+at)
		}
	}
	return asTheyArrive(pushes), measured
}

// A dated series is complete only up to about its last scrape, so it holds the watermark by its interval and its delay together.
// A request waits for that while it can, and otherwise names the series.
func TestLateKubeletsMakeNoAnswerStale(t *testing.T) {
	const expr, kubelets = `sum(count_over_time(x[2m]))`, 12
	for seed, interval := range []int64{15_000, 30_000, 60_000} {
		for _, delay := range []int64{0, 8000, 15_000, 22_000, 30_000, 38_000, 44_000} {
			t.Run(fmt.Sprint(interval, " ", delay), func(t *testing.T) {
				s := newScene(t, expr)
				pushes, measured := lateKubelets(t, rand.New(rand.NewPCG(uint64(seed), uint64(delay))), kubelets, interval, delay, 700_000)
				s.playBetween(pushes, 0, 480)
				// For so long in each interval, a kubelet's next sample may be dated over 60 s back.
				unknowable := max(0, min(interval, 30_000)+5000+delay-60_000)
				for now := 481; now <= 540; now++ {
					a, err := s.playBetween(pushes, now-1, now).Ask(expr, querytest.At(s.Now()), querytest.MinCoverage(0))
					if refused, is := errors.AsType[*refusal.Error](err); is {
						t.Fatalf("at %d: %v", now, refused)
					} else if err != nil {
						t.Fatal(err)
					}
					named := int64(a.Certificate.Producers.AbsentCount)
					if most := (kubelets*(unknowable+1000) + interval - 1) / interval; named > most || unknowable == 0 && named > 0 {
						t.Fatalf("at %d, %d are named: %v", now, named, a.Certificate.Producers.Absent)
					}
					got, want := a.Value.(promql.Vector)[0], 0
					for _, at := range measured {
						if got.T-120_000 < at && at <= got.T {
							want++
						}
					}
					if lacks := int64(want) - int64(got.F); lacks < 0 || lacks > named {
						t.Fatalf("at %d, the count is %v of %d, and %d are named", now, got.F, want, named)
					}
				}
			})
		}
	}
}

func TestAPushedKubeletsEvidenceIsInferred(t *testing.T) {
	pushes, _ := lateKubelets(t, rand.New(rand.NewPCG(1, 0)), 1, 30_000, 0, 200_000)
	a, err := newScene(t).playBetween(pushes, 0, 200).Ask(`sum(x)`, querytest.At(fromStart(200)))
	if err != nil || a.Certificate.Evidence != "inferred" {
		t.Errorf("the evidence is %q (%v)", a.Certificate.Evidence, err)
	}
}
