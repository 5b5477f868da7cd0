package alerts_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/cli/client"
	"vouch/internal/sched/pause"
	"vouch/tools/harness"
)

var (
	benchRules = flag.Int("rules", 20_000, "alerting rules in the benchmark")
	benchHosts = flag.Int("hosts", 1000, "hosts in the benchmark")
	benchSteps = flag.Int("steps", 6, "steps in each of the benchmark's phases")
	benchFlood = flag.Int("flood", 64, "clients that send one-off queries back to back")
)

const (
	benchStep = 15 * time.Second
	queues    = 20 // of each kind of series, on each host
	services  = 200
)

// BenchmarkRules measures the time from a step being complete to its decision being committed, by
// the servers' own histograms, and the cores that it takes.
//
//	GOMAXPROCS=4 go test -run '^$' -bench Rules -benchtime 1x -timeout 20m -v ./tools/alerts
func BenchmarkRules(b *testing.B) {
	b.Run("faults", benchFaults)
	b.Run("dark", benchDark)
}

// benchDark silences every third host, so that every rule lacks somebody.
func benchDark(b *testing.B) {
	var dark atomic.Bool
	c := loadRules(b, func(host int) bool { return host%3 == 0 && dark.Load() })
	calm := measure(b, "rest", c.Query, func() {})
	going := measure(b, "going-dark", c.Query, func() { dark.Store(true) })
	gone := measure(b, "dark", c.Query, func() {})
	b.ReportMetric(max(going, gone)/calm, "dark/calm-cores")
}

// loadRules starts a cluster with the benchmark's hosts and rules.
func loadRules(b *testing.B, silent func(host int) bool) *harness.Cluster {
	c, ctx := harness.Up(b), b.Context()
	var load sync.WaitGroup
	b.Cleanup(load.Wait)
	for host := range *benchHosts {
		load.Go(func() { pushQueues(ctx, c.Push[0], host, silent) })
	}
	pause.For(ctx, benchStep)
	began := time.Now()
	harness.Must(b, c.Server(0).PutRules(ctx, "many", manyRules(*benchRules)))
	b.Logf("loading took %s", time.Since(began))
	harness.Eventually(b, func() error {
		if r, err := c.Server(0).Rollout(ctx); err != nil || r.Backfilling {
			return fmt.Errorf("%+v, %v", r, err)
		}
		return nil
	})
	b.Logf("planned after %s", time.Since(began))
	pause.For(ctx, 2*benchStep)
	return c
}

// benchFaults measures at rest, in a flood of one-off queries, and as a server is killed.
func benchFaults(b *testing.B) {
	c, ctx := loadRules(b, func(int) bool { return false }), b.Context()
	var load sync.WaitGroup
	b.Cleanup(load.Wait)
	measure(b, "rest", c.Query, func() {})
	var answered atomic.Int64
	flooding, ebb := context.WithCancel(ctx)
	defer ebb()
	for i := range *benchFlood {
		load.Go(func() {
			for flooding.Err() == nil {
				expr := fmt.Sprintf("sum by (queue) (rate(jobs_total[%dms]))", 60_000+rand.IntN(240_000))
				if reply, err := c.Server(i%3).Query(flooding, url.Values{"query": {expr}}); err == nil && reply.Err() == nil {
					answered.Add(1)
				}
			}
		})
	}
	began := time.Now()
	measure(b, "flood", c.Query, func() {})
	b.Logf("the flood got %.0f answers a second", float64(answered.Load())/time.Since(began).Seconds())
	ebb()
	measure(b, "kill", c.Query[1:], func() {
		pause.For(ctx, benchStep/3-time.Second/2) // The worst moment is just before a step.
		c.Kill("server-0")
	})
}

// measure starts and ends between two steps, so that it can count on every decision.
func measure(b *testing.B, phase string, servers []string, fault func()) (cores float64) {
	start := time.Now().Truncate(benchStep).Add(benchStep + 2*benchStep/3)
	pause.For(b.Context(), time.Until(start))
	before := scrape(b, servers)
	fault()
	pause.For(b.Context(), time.Until(start.Add(time.Duration(*benchSteps)*benchStep)))
	after := scrape(b, servers)
	gained := func(name string) float64 { return after[name] - before[name] }

	cores = gained("process_cpu_seconds_total") / time.Since(start).Seconds()
	const delay = "vouch_rule_decision_seconds"
	shares, total := map[float64]float64{}, gained(delay+"_count")
	for name := range after {
		if le, ok := strings.CutPrefix(name, delay+`_bucket{le="`); ok {
			bound, _ := strconv.ParseFloat(strings.TrimSuffix(le, `"}`), 64)
			shares[bound] = gained(name) / total
		}
	}
	bounds := slices.Sorted(maps.Keys(shares))
	under := func(q float64) float64 {
		return bounds[slices.IndexFunc(bounds, func(le float64) bool { return shares[le] >= q })]
	}
	b.ReportMetric(under(0.99), phase+"-p99-s")
	b.Logf("%s: mean %.3fs, p50 <= %gs, p99 <= %gs, all <= %gs; %g from exact data; servers: %.2f cores, %.0f MiB", phase,
		gained(delay+"_sum")/total, under(0.5), under(0.99), under(1), gained("vouch_rule_exact_evaluations_total"),
		cores, after["process_resident_memory_bytes"]/(1<<20))
	checks := func(outcome string) float64 { return gained(`vouch_canary_checks_total{outcome="` + outcome + `"}`) }
	b.Logf("%s: the canary agreed %g times and skipped %g, in %.2fs", phase, checks("agreed"), checks("skipped"), gained("vouch_canary_seconds_total"))
	if checks("differed") > 0 {
		b.Errorf("%s: the canary found %g differences", phase, checks("differed"))
	}
	decided := gained("vouch_rule_steps_decided_total") / float64(len(servers))
	if want := float64(*benchRules * *benchSteps); total != want || decided != want || after["vouch_rule_steps_skipped_total"] > 0 {
		b.Errorf("%s: %g steps were evaluated and %g decided, of %g", phase, total, decided, want)
	}
	alerts, err := client.Client{URL: servers[0]}.Alerts(b.Context())
	harness.Must(b, err)
	b.Logf("%s: %g steps decided, %d alerts active", phase, decided, len(alerts))
	return cores
}

// scrape adds up the servers' metrics.
func scrape(b *testing.B, servers []string) map[string]float64 {
	sums := map[string]float64{}
	for _, server := range servers {
		page, err := harness.Do(b.Context(), "GET", server+"/metrics", nil)
		harness.Must(b, err)
		for line := range strings.Lines(page.Text) {
			name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
			if v, err := strconv.ParseFloat(text, 64); err == nil {
				sums[name] += v
			}
		}
	}
	return sums
}

// manyRules are all different: five shapes for each queue of each service. One in 200 is about the
// whole fleet, and a few hundred alerts are active at any time.
func manyRules(n int) []byte {
	shapes := []string{
		`sum(rate(jobs_total{%s}[1m])) < 0.1`,
		`sum(rate(failures_total{%[1]s}[2m])) / sum(rate(jobs_total{%[1]s}[2m])) > 0.05`,
		`depth{%s} > 990`,
		`max by (depot) (avg_over_time(depth{%s}[2m])) > 995`,
		`absent(depth{%s})`,
	}
	file := bytes.NewBufferString("groups:\n")
	for i := range n {
		service, j := i/(queues*len(shapes)), i%(queues*len(shapes))
		matchers := fmt.Sprintf(`queue="%d",service="s%d"`, j%queues, service%services)
		if service == 0 {
			matchers = fmt.Sprintf(`queue="%d"`, j%queues)
		}
		if j == 0 {
			fmt.Fprintf(file, "- name: s%d\n  rules:\n", service)
		}
		fmt.Fprintf(file, "  - {alert: R%d, expr: '%s', for: 30s, annotations: {summary: 'It is {{ $value }}.'}}\n", i, fmt.Sprintf(shapes[j/queues], matchers))
	}
	return file.Bytes()
}

// pushQueues is one host, which starts with five minutes of history.
func pushQueues(ctx context.Context, gateway string, host int, silent func(host int) bool) {
	var series []labels.Labels
	for queue := range queues {
		for _, name := range []string{"jobs_total", "failures_total", "depth"} {
			series = append(series, labels.FromStrings("__name__", name, "queue", fmt.Sprint(queue),
				"instance", fmt.Sprint("host-", host), "service", fmt.Sprint("s", host%services), "depot", fmt.Sprint("d", host%7)))
		}
	}
	var unsent []harness.Sample
	first := time.Now().Add(rand.N(benchStep))
	for n, at := 0.0, first.Add(-5*time.Minute); pause.For(ctx, time.Until(at)) && !silent(host); n, at = n+1, at.Add(benchStep) {
		for i, l := range series {
			unsent = append(unsent, harness.Sample{Labels: l, T: at.UnixMilli(), V: []float64{150 * n, n, 1000 * rand.Float64()}[i%3]})
		}
		for !at.Before(first) && len(unsent) > 0 && ctx.Err() == nil {
			if harness.Write(ctx, gateway, unsent...) == nil {
				unsent = unsent[:0]
			}
		}
	}
}
