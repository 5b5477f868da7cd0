package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

// churningPushes returns, by the second, what a Prometheus sends of twenty pods of which one is replaced every 10 s.
// Each series is in one of four queues, and each queue is sent every 5 s.
func churningPushes(t *testing.T, rng *rand.Rand, every int64) map[int64][][]promql.Series {
	pushes := map[int64][][]promql.Series{}
	phases := []int64{rng.Int64N(5), rng.Int64N(5), rng.Int64N(5), rng.Int64N(5)}
	for pod := range int64(45) {
		born := max(0, 10*pod-140) + rng.Int64N(every)
		removed := 60 + 10*pod
		offset := rng.Int64N(1000)
		markerOffset := offset + rng.Int64N(3)
		for _, name := range []string{"load", "other", "up", "scrape_samples_post_metric_relabeling"} {
			queue := rng.IntN(len(phases))
			write := func(second, at int64, v any) {
				sent := second + 1 + (phases[queue]+5-(second+1)%5)%5
				if pushes[sent] == nil {
					pushes[sent] = make([][]promql.Series, len(phases))
				}
				text := fmt.Sprintf(`%s{job="shop",instance="p%d",pod="p%[2]d"} %v`, name, pod, v)
				pushes[sent][queue] = append(pushes[sent][queue], querytest.Series(t, querytest.Epoch+at, 0, text)...)
			}
			value := 2
			if name == "up" {
				value = 1
			}
			turn := born
			for ; turn < removed; turn += every {
				write(turn, 1000*turn+offset, value)
			}
			write(turn+every*11/10, 1000*turn+markerOffset, "stale")
		}
	}
	return pushes
}

func FuzzPodsThatComeAndGoLeaveSummariesAndCutsRight(f *testing.F) {
	for seed := range uint64(3) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		const expr = `sum(load)`
		pushes := churningPushes(t, rand.New(rand.NewPCG(seed, 0)), []int64{15, 30, 5}[seed%3])
		rig := querytest.New(t, 2, querytest.Epoch)
		rig.Declare(plan.Query{Expr: expr, Step: 15 * time.Second, Range: time.Minute})
		var before *query.Answer
		var g engine.Grid
		wantSame := func(what string, want *query.Answer, source certificate.Source) {
			got, err := rig.Ask(expr, g, querytest.MinCoverage(0), querytest.From(source), func(r *query.Request) { r.Cut = want.Certificate.Cut })
			if err != nil {
				t.Fatal(err)
			}
			ours := querytest.Flatten(got.Value)
			if places := ours.Differences(querytest.Flatten(want.Value), 0); len(places) > 0 {
				t.Fatalf("seed %d, at %d: %s, %s", seed, rig.Now(), what, ours.Describe(querytest.Flatten(want.Value), places[0]))
			}
		}
		for second := int64(1); second <= 300; second++ {
			rig.Advance(time.Second)
			for _, push := range pushes[second] {
				rig.Push(push...)
				if second < 75 {
					continue
				} else if before != nil {
					wantSame("at the cut before", before, certificate.Exact)
				}
				rig.Backfill()
				end := querytest.Epoch + second/15*15_000
				g = engine.Grid{Start: end - 60_000, End: end, Step: 15_000}
				var err error
				if before, err = rig.Ask(expr, g, querytest.MinCoverage(0), querytest.From(certificate.Exact)); err != nil {
					t.Fatal(err)
				}
				wantSame("from summaries", before, certificate.Summary)
			}
		}
	})
}

// A target without the label `pod` is not waited for, and shows which requests are stale in any case.
func TestWaitingForAPodsMarkersMakesNoRequestStale(t *testing.T) {
	t.Parallel()
	for _, every := range []int{5, 15, 30} {
		for _, delay := range []int{0, 12, 40} {
			t.Run(fmt.Sprint(every, " ", delay), func(t *testing.T) {
				s := newScene(t, `sum(x{job="pod"})`, `sum(x{job="task"})`)
				for _, name := range []string{"pod1", "pod2", "task1", "task2"} {
					const series = "up{instance=%q,job=%q,%[2]s=%[1]q} 1\nx{instance=%[1]q,job=%[2]q,%[2]s=%[1]q} 1"
					s.senders[name] = &sender{series: fmt.Sprintf(series, name, name[:len(name)-1]), every: every, delay: delay}
				}
				s.until(240)
				delete(s.senders, "pod1")
				delete(s.senders, "task1")
				waited := false
				for now := 241; now < 360; now++ {
					s.until(now)
					for _, staleness := range []time.Duration{10 * time.Second, 30 * time.Second, time.Minute, 2 * time.Minute} {
						bound := func(r *query.Request) { r.MaxStaleness = staleness }
						ofPods, err := s.Ask(`sum(x{job="pod"})`, querytest.At(s.Now()), bound)
						ofTasks, anyway := s.Ask(`sum(x{job="task"})`, querytest.At(s.Now()), bound)
						if err != nil && anyway == nil {
							t.Fatalf("at %d, with a bound of %s: %v", now, staleness, err)
						}
						waited = waited || ofPods.Certificate.Watermark < ofTasks.Certificate.Watermark
					}
				}
				if !waited && delay == 0 {
					t.Error("no request has waited")
				}
			})
		}
	}
}
