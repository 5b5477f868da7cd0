package alerts_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"vouch/tools/harness"
	"vouch/tools/testkit"
)

func TestAlertmanagersAreDiscovered(t *testing.T) {
	t.Parallel()
	program, targets := harness.Installed(t, "prometheus-alertmanager"), harness.File(t, "targets.json", "[]")
	config := fmt.Sprintf("alerting: {alertmanagers: [{file_sd_configs: [{files: [%q], refresh_interval: 1s}]}]}", targets)
	c := harness.Up(t, "--nodes", "1", "--shards", "1", "--alerting-config", harness.File(t, "prometheus.yml", config))
	harness.Must(t, c.Server(0).PutRules(t.Context(), "r", []byte("groups: [{name: g, interval: 1s, rules: [{alert: Always, expr: vector(1)}]}]")))
	awaitText := func(url, want string) {
		t.Helper()
		harness.Eventually(t, func() error {
			if reply, err := harness.Do(t.Context(), "GET", url, nil); !strings.Contains(reply.Text, want) {
				return fmt.Errorf("%s lacks %q: %s, %v", url, want, reply.Text, err)
			}
			return nil
		})
	}
	awaitText(c.Query[0]+"/api/v1/status/cluster", "has discovered no Alertmanager")
	for range 2 { // The second takes the first one's place.
		address := testkit.Address(testkit.Ports(t))
		harness.Start(t, program, "--web.listen-address", address, "--cluster.listen-address=", "--storage.path", t.TempDir(),
			"--config.file", harness.File(t, "alertmanager.yml", "{route: {receiver: nobody}, receivers: [{name: nobody}]}"))
		harness.Must(t, os.WriteFile(targets, fmt.Appendf(nil, `[{"targets": [%q]}]`, address), 0o600))
		awaitText("http://"+address+"/api/v2/alerts", "Always")
	}
}
