package browser_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
	"vouch/tools/testkit"
)

func TestTheFleetPageSaysWhyATargetIsDown(t *testing.T) {
	t.Parallel()
	b, c := newTab(t), harness.Up(t, "--nodes", "1", "--shards", "2")
	config := "scrape_configs: [{job_name: node, scrape_interval: 1s, static_configs: [{targets: ['" + testkit.Address(testkit.Ports(t)) + "']}]}]"
	harness.Start(t, harness.Vouch(), "collector", "--servers", c.Query[0], "--dir", t.TempDir(), "--config", harness.File(t, "prometheus.yml", config))
	b.open(c.Query[0] + "/#/fleet")
	b.expect(".targets", "1 target is down", "job node", "connection refused")
	b.screenshot("fleet-targets")
}

func TestTheSeriesPageSaysWhatHasGrown(t *testing.T) {
	t.Parallel()
	b, c := newTab(t), harness.Up(t, "--nodes", "1", "--shards", "2")
	var samples []harness.Sample
	add := func(metric, host string, n int, agos ...time.Duration) {
		for i := range n {
			for _, ago := range agos {
				series := labels.FromStrings("__name__", metric, "instance", host, "id", fmt.Sprint(i))
				samples = append(samples, harness.Sample{Labels: series, T: time.Now().Add(-ago).UnixMilli()})
			}
		}
	}
	add("steady", "host-1", 100, 61*time.Minute, 0)
	add("leaking", "host-2", 40, 0)
	add("ended", "host-1", 7, 61*time.Minute)
	harness.Eventually(t, func() error { return harness.Write(t.Context(), c.Push[0], samples...) })

	b.open(c.Query[0] + "/#/series")
	b.expect(".headline", "140 series", "was 107, 1 h ago")
	b.expect("tbody tr:first-child", "steady 100 –", "host-1 100 −7", "id 100 –")
	b.screenshot("series")
	b.open(c.Query[0] + "/#/series?order=growth")
	b.expect("tbody tr:first-child", "leaking 40 +40", "host-2 40 +40")
	b.click("tbody a", "leaking")
	b.expect(".headline", "40 matching series")
}
