package coverage_test

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
)

// A kubernetes is scraped once a minute. Its pods are producers that are replaced under new names, and its one kubelet
// stays, and has series for each pod.
type kubernetes struct {
	*querytest.Rig
	pods, series int // of a pod, and again of the kubelet for it
	podLife      int // in minutes
	generations  int // after so many, a pod stays; 0 for no end
	minute       int
	lastPush     []promql.Series
	// silent reports whether a pod sends nothing in this minute. It may be nil.
	silent func(pod, generation int) bool
}

const services = 4

var overPods = []string{
	`sum by (service) (rate(requests{route="0"}[5m]))`,
	`sum by (route) (requests{service="0"})`,
	`sum by (service) (up)`,
	`sum by (service) (memory{route="1"})`,
}

func (k *kubernetes) play(minutes int) {
	for range minutes {
		k.Advance(time.Minute)
		k.minute++
		all := []promql.Series{k.sample(1, "__name__", "up", "instance", "kubelet", "job", "kubelet")}
		for pod := range k.pods {
			age := k.minute + pod*k.podLife/k.pods
			generation := min(age/k.podLife, cmp.Or(k.generations, math.MaxInt))
			age -= generation * k.podLife
			if age == 0 && k.minute > 1 {
				all = k.appendPod(all, pod, generation-1, math.Float64frombits(value.StaleNaN))
			}
			all = k.appendPod(all, pod, generation, float64(age))
		}
		k.Push(all...)
		k.lastPush = all
	}
}

func (k *kubernetes) appendPod(all []promql.Series, pod, generation int, v float64) []promql.Series {
	name, service := fmt.Sprint("pod-", pod, "-", generation), fmt.Sprint(pod%services)
	for route := range k.series {
		all = append(all, k.sample(v, "__name__", "memory", "instance", "kubelet", "job", "kubelet", "service", service, "pod", name, "route", fmt.Sprint(route)))
	}
	if k.silent != nil && k.silent(pod, generation) {
		return all
	}
	for route := range k.series {
		all = append(all, k.sample(v, "__name__", "requests", "instance", name, "job", "app", "service", service, "route", fmt.Sprint(route)))
	}
	if !value.IsStaleNaN(v) {
		v = 1
	}
	return append(all, k.sample(v, "__name__", "up", "instance", name, "job", "app", "service", service))
}

func (k *kubernetes) sample(v float64, names ...string) promql.Series {
	return promql.Series{Metric: labels.FromStrings(names...), Floats: []promql.FPoint{{T: k.Now(), F: v}}}
}

func (k *kubernetes) lastMinutes(n int64) engine.Grid {
	return engine.Grid{Start: k.Now() - n*60_000, End: k.Now(), Step: 60_000}
}

// BenchmarkTurnover reports a server's live heap for each live series, hour by hour, while every pod is replaced each hour.
func BenchmarkTurnover(b *testing.B) {
	for b.Loop() {
		k := &kubernetes{Rig: querytest.New(b, 2, epoch), pods: 120, series: 100, podLife: 60}
		var declared []plan.Query
		for _, expr := range overPods {
			declared = append(declared, plan.Query{Expr: expr, Step: time.Minute, Range: 30 * time.Minute})
		}
		k.Declare(declared...)
		for hour := 1; hour <= 8; hour++ {
			var most uint64
			for range 12 {
				k.play(5)
				k.Backfill()
				k.Checkpoint()
				for _, expr := range overPods {
					if _, err := k.Ask(expr, k.lastMinutes(30)); err != nil {
						b.Fatal(err)
					}
				}
				var m runtime.MemStats
				runtime.GC()
				runtime.GC() // Pools last for one.
				runtime.ReadMemStats(&m)
				most = max(most, m.HeapAlloc)
			}
			b.ReportMetric(float64(most)/float64(2*k.pods*k.series), fmt.Sprint("hour", hour, "-B/series"))
		}
	}
}

// seriesInMemory counts those in the rosters.
func (k *kubernetes) seriesInMemory() (n int) {
	for _, s := range k.Shards {
		for _, m := range s.Roster().Members(nil) {
			n += m.Series
		}
	}
	return n
}

func TestSeriesThatHaveEndedLeaveMemoryAfterTwoHours(t *testing.T) {
	t.Parallel()
	k := &kubernetes{Rig: querytest.New(t, 2, epoch), pods: 4, series: 20, podLife: 20}
	mostInTwoHours := func() (most int) {
		for range 120 {
			k.play(1)
			most = max(most, k.seriesInMemory())
		}
		return most
	}
	k.play(120)
	before, podsGone := mostInTwoHours(), k.pods*120/k.podLife
	if more := mostInTwoHours() - before; more > podsGone+k.series { // The kubelet forgets several pods at once.
		t.Errorf("two more hours have left %d more series, want only the up of %d pods", more, podsGone)
	}
}

// certified describes the answers at two coverages, with whom they name and what they withhold.
func (k *kubernetes) certified(t *testing.T, expr string, g engine.Grid, source certificate.Source) string {
	var text strings.Builder
	for _, least := range []float64{0.9, 1} {
		a, err := k.Ask(expr, g, querytest.MinCoverage(least), querytest.From(source))
		if err != nil {
			t.Fatalf("%s: %v", expr, err)
		}
		fmt.Fprintln(&text, a.Value, a.Certificate.Withheld)
		for _, p := range a.Certificate.Producers.Absent {
			fmt.Fprintln(&text, p.ID, p.Through)
		}
	}
	return text.String()
}

// named lists the producers that an answer about everybody lacks now.
func (k *kubernetes) named(t *testing.T) (ids string) {
	a, err := k.Ask(`count({job!=""})`, querytest.At(k.Now()), querytest.MinCoverage(0))
	if err != nil {
		t.Fatal(err)
	}
	var all []string
	for _, p := range a.Certificate.Producers.Absent {
		all = append(all, p.ID)
	}
	return fmt.Sprint(all)
}

func TestForgettingEarlyChangesNoAnswer(t *testing.T) {
	for name, silent := range map[string]func(minute, pod, generation int) bool{
		"a service is dark for a while":     func(minute, pod, _ int) bool { return pod%services == 0 && 24 < minute && minute < 29 },
		"a pod dies as it is replaced":      func(minute, pod, generation int) bool { return pod == 0 && generation == 0 && minute > 19 },
		"a pod dies as another is replaced": func(minute, pod, _ int) bool { return pod == 0 && minute > 31 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k := &kubernetes{Rig: querytest.New(t, 2, epoch), pods: 8, series: 18, podLife: 20, generations: 2}
			k.silent = func(pod, generation int) bool { return silent(k.minute, pod, generation) }
			k.play(15)
			oldPush := k.lastPush
			k.play(35)
			g, before, want := k.lastMinutes(40), k.seriesInMemory(), map[string]string{}
			g.End -= 5 * g.Step
			var declared []plan.Query
			for _, expr := range overPods {
				want[expr] = k.certified(t, expr, g, certificate.Exact)
				declared = append(declared, plan.Query{Expr: expr, Step: time.Minute, Range: 3 * time.Hour})
			}
			k.play(115)
			namedNow := k.named(t)
			if now := k.seriesInMemory(); 2*now > before {
				t.Fatalf("%d of %d series are left", now, before)
			}
			for _, when := range []string{"once they are forgotten", "after a resend", "later", "after a restart"} {
				switch when {
				case "after a resend":
					k.Push(oldPush...)
				case "later":
					k.play(8)
				case "after a restart":
					k.Restart()
				}
				if got := k.named(t); got != namedNow {
					t.Fatalf("%s, the present names %s, want %s", when, got, namedNow)
				}
				k.Declare(declared...)
				for _, expr := range overPods {
					for _, source := range []certificate.Source{certificate.Exact, certificate.Summary} {
						if got := k.certified(t, expr, g, source); got != want[expr] {
							t.Fatalf("%s, %s from %s gives\n%s\nwant\n%s", when, expr, source, got, want[expr])
						}
					}
				}
			}
		})
	}
}
