package ruler

import (
	"os"
	"path/filepath"
	"testing"
)

func TestScrapeJobsMayDiscoverInWaysThatVouchLacks(t *testing.T) {
	path := filepath.Join(t.TempDir(), "prometheus.yml")
	err := os.WriteFile(path, []byte(`scrape_configs:
- {job_name: a, docker_sd_configs: [{host: "unix:///none"}], scheme: &scheme https}
- {job_name: b, ec2_sd_configs: [{}], file_sd_configs: &files [{files: [a.json]}]}
global:
  external_labels:
    site: |2-
        north
      east
alerting: {alertmanagers: [{scheme: *scheme, file_sd_configs: *files}]}
`), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	cfg, err := Settings{ConfigFile: path}.alertingConfig()
	if err != nil {
		t.Fatal(err)
	}
	if am := cfg.AlertingConfig.AlertmanagerConfigs[0]; am.Scheme != "https" || len(am.ServiceDiscoveryConfigs) != 1 {
		t.Errorf("got %+v", am)
	}
	if site := cfg.GlobalConfig.ExternalLabels.Get("site"); site != "  north\neast" {
		t.Errorf("the site is %q", site)
	}
}
