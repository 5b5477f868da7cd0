package e2e_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"vouch/internal/api"
	"vouch/tools/harness"
)

var tenPushes = regexp.MustCompile(`vouch_collector_pushes_total\{code="204"\} \d\d`)

func TestAPairOfPrometheusServersIsCountedOnce(t *testing.T) {
	t.Parallel()
	prometheus := harness.Installed(t, "prometheus")
	c, ctx := harness.Up(t, "--gateways", "2"), t.Context()
	const perTenSeconds = `sum(count_over_time(scraper[10s]))`
	_, err := c.Server(0).PutSet(ctx, "pair", api.Set{Queries: []api.Declared{{Expr: perTenSeconds, Step: api.Duration(time.Second), Range: api.Duration(5 * time.Minute)}}})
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
