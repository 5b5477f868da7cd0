package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
)

var tenPushes = regexp.MustCompile(`vouch_collector_pushes_total\{code="204"\} \d\d`)

func TestAPairOfPrometheusServersIsCountedOnce(t *testing.T) {
	t.Parallel()
	prometheus := harness.Installed(t, "prometheus")
	c, ctx := harness.Up(t, "--gateways", "2"), t.Context()
	const perTenSeconds = `sum(count_over_time(scraper[10s]))`
	_, err := c.Server(0).PutSet(ctx, "pair", apiv1.Set{Queries: []apiv1.Declared{{Expr: perTenSeconds, Step: apiv1.Duration(time.Second), Range: apiv1.Duration(5 * time.Minute)}}})
	harness.Must(t, err)

	// The target tells each replica its own number, so the saved samples show where they came from.
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "scraper %s\n", r.FormValue("replica"))
	}))
	defer target.Close()
	start := func(replica int) *harness.Program {
		return harness.Start(t, prometheus, "--web.listen-address", "127.0.0.1:0", "--storage.tsdb.path", t.TempDir(),
			"--config.file", harness.File(t, "prometheus.yml", fmt.Sprintf(`
global: {scrape_interval: 1s, external_labels: {__replica__: r%d}}
scrape_configs:
  - job_name: j
    params: {replica: ["%[1]d"]}
    static_configs: [{targets: [%q]}]
remote_write:
  - url: %s/api/v1/write
    queue_config: {batch_send_deadline: 200ms}
`, replica, strings.TrimPrefix(target.URL, "http://"), c.Push[replica])))
	}

	first := start(0)
	awaitValue(t, c, 0, 0, "scraper")
	start(1)
	harness.Eventually(t, func() error {
		page, _ := harness.Do(ctx, "GET", c.Push[1]+"/metrics", nil)
		if !tenPushes.MatchString(page.Text) {
			return errors.New("the second replica has not pushed ten times")
		}
		return nil
	})
	awaitValue(t, c, 1, 1, "count(scraper)")
	first.Stop(syscall.SIGKILL)
	awaitValue(t, c, 2, 1, "min_over_time(scraper[5s])")

	value, _, _, err := promClient(t, c.Query[0]).Query(ctx, "scraper[5m]", time.Time{})
	harness.Must(t, err)
	series := value.(model.Matrix)
	if len(series) != 1 || series[0].Metric["__replica__"] != "" {
		t.Fatalf("saved: %v", series)
	}
	samples := series[0].Values
	handover := slices.IndexFunc(samples, func(s model.SamplePair) bool { return s.Value == 1 })
	for i := 1; i < len(samples); i++ {
		if gap := samples[i].Timestamp - samples[i-1].Timestamp; gap < 400 || i == handover && gap > 1600 || (i < handover) != (samples[i].Value == 0) {
			t.Fatalf("the replicas are mixed, or the failover left a hole, at sample %d of %v", i, samples)
		}
	}

	end := samples[len(samples)-1].Timestamp.Time().Truncate(time.Second)
	span := promv1.Range{Start: end.Add(-10 * time.Second), End: end, Step: time.Second}
	value, _, _, err = promClient(t, c.Query[0]).QueryRange(ctx, perTenSeconds, span)
	harness.Must(t, err)
	for _, p := range value.(model.Matrix)[0].Values {
		if p.Value > 11 {
			t.Errorf("%s is %v", perTenSeconds, p)
		}
	}
}

// A pair is two senders of the same series, half an interval apart or less. Like Prometheus, each
// sends in order, and again until it is acknowledged.
type pair struct {
	c     *harness.Cluster
	start int64
	acked [2]atomic.Int64 // scrapes
}

const pairInterval, pairPhase, pairHosts = 500, 200, 32

func (p *pair) send(t *testing.T, replica int) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	gateway := p.c.Push[replica]
	var sending sync.WaitGroup
	sending.Go(func() {
		for ctx.Err() == nil {
			at := p.start + p.acked[replica].Load()*pairInterval + int64(replica)*pairPhase
			var scrape []harness.Sample
			for host := range pairHosts {
				names := labels.FromStrings("__name__", "paired", "instance", fmt.Sprint("h", host), "__replica__", fmt.Sprint(replica))
				scrape = append(scrape, harness.Sample{Labels: names, T: at, V: float64(replica)})
			}
			if at <= time.Now().UnixMilli() && harness.Write(ctx, gateway, scrape...) == nil {
				p.acked[replica].Add(1)
			} else {
				time.Sleep(20 * time.Millisecond)
			}
		}
	})
	stop = func() { cancel(); sending.Wait() }
	t.Cleanup(stop)
	return stop
}

// await returns once the replicas have had their scrapes acknowledged up to a second from now.
func (p *pair) await(t *testing.T, replicas ...int) {
	t.Helper()
	want := (time.Now().UnixMilli()-p.start)/pairInterval + 3
	harness.Eventually(t, func() error {
		for _, replica := range replicas {
			if acked := p.acked[replica].Load(); acked < want {
				return fmt.Errorf("replica %d is stuck at %d of %d", replica, acked, want)
			}
		}
		return nil
	})
}

func TestAPairIsCountedOnceWhileServersFail(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "4", "--gateways", "2", "--shards", "4")
	const count = "sum(count_over_time(paired[10s]))"
	_, err := c.Server(0).PutSet(t.Context(), "pair", apiv1.Set{Queries: []apiv1.Declared{{Expr: count, Step: apiv1.Duration(time.Second), Range: apiv1.Duration(10 * time.Minute)}}})
	harness.Must(t, err)
	p := &pair{c: c, start: time.Now().UnixMilli()}
	stopFirst := p.send(t, 0)
	p.await(t, 0)
	stopSecond := p.send(t, 1)
	p.await(t, 0, 1)

	// The leader dies with a server, and the held samples are in the checkpoints that follow.
	c.Kill("server-0")
	stopFirst()
	p.await(t, 1)
	if output, err := harness.Run(t, harness.Vouch(), "backup", t.TempDir(), "--server", c.Query[1]); err != nil {
		t.Fatal(output)
	}
	c.Restart("server-0")
	c.Crash()
	harness.Must(t, os.RemoveAll(c.Process("server-0").Dir))
	c.Resume()
	p.await(t, 1)

	// It comes back with its backlog while another server is frozen, and then the other replica dies.
	frozen := c.Process("server-2").Pid
	harness.Must(t, syscall.Kill(frozen, syscall.SIGSTOP))
	stopFirst = p.send(t, 0)
	p.await(t, 0, 1)
	harness.Must(t, syscall.Kill(frozen, syscall.SIGCONT))
	stopSecond()
	p.await(t, 0)
	stopFirst()

	last := p.start + (p.acked[0].Load()-1)*pairInterval
	for server := range c.Query {
		awaitValue(t, c, server, pairHosts, fmt.Sprintf("count(max_over_time(timestamp(paired)[1m:1s]) >= %.3f)", float64(last-pairInterval/2)/1000), "min_coverage", "0")
		saved := awaitSeries(t, c, server, "paired[10m]", "min_coverage", "0")
		for _, s := range saved {
			previous := p.start - pairInterval
			for _, sample := range s.Values {
				if gap := int64(sample.Timestamp) - previous; gap <= pairInterval/2 || gap > pairInterval*3/2 {
					t.Fatalf("server %d: %s has a gap of %d ms at %v: %v", server, s.Metric, gap, sample.Timestamp, s.Values)
				}
				previous = int64(sample.Timestamp)
			}
		}
		if len(saved) != pairHosts {
			t.Fatalf("server %d has %d series", server, len(saved))
		}
	}
	succeeds(t, c, []string{"verify", "--min-coverage=0", "--range=5m", "--step=1s", count}, "identical")
}
