package absence_test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
	"vouch/tools/faults/produced"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

var (
	lasting  = flag.Duration("for", 55*time.Second, "how long the healthy fleet runs; from 6m, and in CI, other tests wait for series to end")
	interval = flag.Duration("interval", 2*time.Second, "between the healthy fleet's scrapes and exports")
)

// A service is pods that are deployed and scaled. Time is counted in intervals.
type service struct {
	name  string
	least int // pods; it scales up by two, and back
	start func(id string) (stop func())

	pods    []pod // oldest first
	started int
}

type pod struct {
	id   string
	stop func()
}

// pace sleeps for so many intervals, and reports whether the run goes on.
func pace(ctx context.Context, intervals float64) bool {
	return pause.For(ctx, time.Duration(intervals*float64(*interval)))
}

func (s *service) add(n int) {
	for range n {
		id := fmt.Sprint(s.name, "-", s.started)
		s.pods, s.started = append(s.pods, pod{id, s.start(id)}), s.started+1
	}
}

func (s *service) remove(i int) {
	s.pods[i].stop()
	s.pods = append(s.pods[:i], s.pods[i+1:]...)
}

// operate scales the service up, deploys it a quarter at a time, and scales it down, over and over.
func (s *service) operate(ctx context.Context, ledger *produced.Ledger) (deploys int) {
	for pace(ctx, rand.Float64()) {
		s.add(2)
		pace(ctx, 8)
		for left := len(s.pods); left > 0 && pace(ctx, 1); {
			n := min(left, len(s.pods)/4+1)
			s.add(n)
			pace(ctx, 1.5) // They become ready.
			for ; n > 0; n, left = n-1, left-1 {
				ledger.Replaced(s.pods[0].id)
				s.remove(0)
			}
		}
		deploys++
		for range 2 {
			if pace(ctx, 1) {
				s.remove(rand.IntN(len(s.pods)))
			}
		}
		pace(ctx, 15)
	}
	return deploys
}

// reading gives a gauge's value and its parts. Those of "rows" give way to others every few intervals.
func reading(name string, born time.Time) (float64, []string) {
	parts := []string{"a", "b", "c"}
	if name == "rows" {
		batch := int(time.Since(born) / (*interval * 7 / 2))
		parts = []string{strconv.Itoa(batch), strconv.Itoa(batch + 1)}
	}
	return float64(rand.IntN(1e6)), parts
}

var gauges = []string{"level", "rows"}

// startPrometheus starts one that writes by four queues, and returns how to start a pod that it finds and scrapes.
func startPrometheus(t *testing.T, writeTo string) func(job string) func(id string) func() {
	dir, born := t.TempDir(), new(sync.Map)
	pods := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		since, _ := born.Load(r.URL.Path[1:])
		for _, name := range gauges {
			v, parts := reading(name, since.(time.Time))
			for _, part := range parts {
				fmt.Fprintf(w, "%s{part=%q} %v\n", name, part, v)
			}
		}
	}))
	t.Cleanup(pods.Close)
	harness.Start(t, harness.Installed(t, "prometheus"), "--web.listen-address", testkit.Address(testkit.Ports(t)), "--storage.tsdb.path", t.TempDir(),
		"--config.file", harness.File(t, "prometheus.yml", fmt.Sprintf(`
global: {scrape_interval: %dms}
scrape_configs: [{job_name: pods, file_sd_configs: [{files: [%s/*.json]}]}]
remote_write: [{url: %s/api/v1/write, queue_config: {min_shards: 4}, metadata_config: {send: false}}]
`, interval.Milliseconds(), dir, writeTo)))
	return func(job string) func(string) func() {
		return func(id string) func() {
			born.Store(id, time.Now())
			file := filepath.Join(dir, id+".json")
			text, _ := json.Marshal([]map[string]any{{"targets": []string{pods.Listener.Addr().String()},
				"labels": map[string]string{"__metrics_path__": "/" + id, "instance": id, "job": job}}})
			if err := os.WriteFile(file+".new", text, 0o644); err != nil || os.Rename(file+".new", file) != nil {
				t.Errorf("cannot write %s: %v", file, err)
			}
			return func() { os.Remove(file) }
		}
	}
}

var recurring = []string{
	`sum by (job) (level)`,
	`sum(level{job="cart"})`,
	`sum(level{job="feed"})`,
	`max by (job, part) (level)`,
	`sum(sum_over_time(rows{job="shop"}[30s]))`,
	`sum(sum_over_time(rows{job="mail"}[30s]))`,
	`sum by (job) (count_over_time(up[1m]))`,
	`sum by (job) (sum_over_time(level[30m]))`,
}

// watch asks each query in turn, as a rule and as a panel.
func watch(ctx context.Context, t *testing.T, c *harness.Cluster) (answers []produced.Answer) {
	const step, span = 5000, 120_000
	seconds := func(ms int64) []string { return []string{fmt.Sprintf("%.3f", float64(ms)/1000)} }
	for n := 0; pause.For(ctx, 35*time.Millisecond); n++ {
		now := time.Now().UnixMilli()
		a := produced.Answer{Expr: recurring[n/2%len(recurring)], Start: now, End: now, MinCoverage: 0.9, MaxStaleness: 60_000, Asked: now}
		params := url.Values{"query": {a.Expr}, "certificate": {"full"}, "time": seconds(now)}
		if n%2 == 1 {
			a.Start, a.End, a.Step = now-now%step-span, now-now%step, step
			params["start"], params["end"], params["step"] = seconds(a.Start), seconds(a.End), seconds(step)
		}
		reply, err := c.Server(n%len(c.Query)).Query(t.Context(), params)
		harness.Must(t, err)
		a.Body, a.Returned = reply.JSON, time.Now().UnixMilli()
		answers = append(answers, a)
	}
	return answers
}

// TestAHealthyFleet shows that Vouch does not stay right by refusing. Prometheus marks the series of its pods stale.
// The SDK's pods just stop, so they are named from then on, and it is the others that must not suffer.
func TestAHealthyFleet(t *testing.T) {
	t.Parallel()
	c, ledger := harness.Up(t), produced.New()
	tap := httptest.NewServer(&produced.Tap{Ledger: ledger, Gateway: c.Push[0], Habits: produced.Habits{Every: interval.Milliseconds()}})
	t.Cleanup(tap.Close)
	scraped := startPrometheus(t, tap.URL)
	exporting := func(job string) func(string) func() {
		return func(id string) func() {
			born := time.Now()
			return startSDK(t, tap.URL, job, id, *interval, gauges, func(name string) (float64, []string) { return reading(name, born) })
		}
	}
	services := []*service{{name: "cart", least: 3, start: scraped("cart")}, {name: "shop", least: 12, start: scraped("shop")},
		{name: "feed", least: 20, start: exporting("feed")}, {name: "mail", least: 24, start: exporting("mail")}}
	var set apiv1.Set
	for _, expr := range recurring {
		set.Queries = append(set.Queries, apiv1.Declared{Expr: expr, Step: apiv1.Duration(5 * time.Second), Range: apiv1.Duration(2 * time.Minute)})
	}
	_, err := c.Server(0).PutSet(t.Context(), "fleet", set)
	harness.Must(t, err)
	for _, s := range services {
		s.add(s.least)
	}
	pace(t.Context(), 3)
	trial{t, c, time.Now()}.await(`count(count by (job) (count_over_time(level[1h]) > 2))`, "4")

	ctx, stop := context.WithTimeout(t.Context(), *lasting)
	defer stop()
	var operators sync.WaitGroup
	for _, s := range services {
		operators.Go(func() { t.Logf("%s had %d deploys and %d pods", s.name, s.operate(ctx, ledger), s.started) })
	}
	answers := watch(ctx, t, c)
	operators.Wait()
	time.Sleep(8 * time.Second) // What was produced by then leaves Prometheus within its batch_send_deadline.

	var wrong, refused int
	for _, a := range answers {
		if bytes.Contains(a.Body, []byte(`"refused"`)) && refused%20 == 0 {
			t.Logf("%s: %s", a.Expr, a.Body)
		}
		refused += bytes.Count(a.Body, []byte(`"refused"`))
		if err := ledger.Check(a); err != nil {
			wrong++
			if wrong&(wrong-1) == 0 { // A few are enough.
				t.Errorf("%.2500s", err)
			}
		}
	}
	tally := ledger.Tally()
	t.Logf("wrong:%d %v", wrong, tally)
	if tally[produced.Answered]*1000 < len(answers)*999 || tally[produced.Clean] < len(answers)/4 {
		t.Error("too few were answered, or too few clean")
	}
}
