package browser_test

import (
	"testing"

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
