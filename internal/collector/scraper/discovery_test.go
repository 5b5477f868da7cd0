package scraper

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/discovery/file"
	"github.com/prometheus/prometheus/discovery/kubernetes"

	"vouch/internal/storage/roster"
)

func TestATargetThatDiscoveryDroppedWhileItsCollectorWasDownEnds(t *testing.T) {
	withSite(t, func(s *site) {
		list := filepath.Join(s.dir, "targets.json")
		s.job.ServiceDiscoveryConfigs = discovery.Configs{&file.SDConfig{Files: []string{list}}}
		s.discover("5s", "/").run(3, "x")
		s.stop()
		s.list()
		s.start()
		time.Sleep(time.Minute)
		s.expectMarkers("x", 0)
		if err := os.WriteFile(list, []byte("[]"), 0o600); err != nil {
			t.Fatal(err)
		}
		time.Sleep(3 * time.Second) // The file's targets take a moment to reach the scrape manager.
		s.expectMarkers("x", 0)
		time.Sleep(15 * time.Second)
		s.expectMarkers("x", 1)
		if state := s.cluster.Member("h").State; state != roster.Retired {
			t.Errorf("it is %v", state)
		}
	})
}

func TestASourceOnTheNetworkHasAnsweredOnlyIfItAloneCanHaveFoundATarget(t *testing.T) {
	f := func(found, failed, want bool, sources ...discovery.Config) {
		t.Helper()
		if got := hasAnswered(&config.ScrapeConfig{ServiceDiscoveryConfigs: sources}, found, failed); got != want {
			t.Errorf("got %t", got)
		}
	}
	pods := &kubernetes.SDConfig{}
	f(true, false, true, pods)
	f(false, false, false, pods)
	f(true, true, false, pods)
	f(true, false, false, pods, discovery.StaticConfig{})
	f(false, true, true, discovery.StaticConfig{})
}

// This holds hasFailed to the names that the library gives its metrics.
func TestAFileThatDiscoveryCannotReadIsAFailure(t *testing.T) {
	for content, want := range map[string]bool{`[{"targets": ["h"]}]`: false, "[{": true} {
		dir, registry := t.TempDir(), prometheus.NewRegistry()
		for name, content := range map[string]string{"a.json": content, "b.json": `[{"targets": ["other"]}]`} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		metrics, err := discovery.CreateAndRegisterSDMetrics(registry)
		if err != nil {
			t.Fatal(err)
		}
		manager, source := discovery.NewManager(t.Context(), nil, registry, metrics, discovery.Updatert(time.Millisecond)), file.DefaultSDConfig
		source.Files = []string{filepath.Join(dir, "*.json")}
		if err := manager.ApplyConfig(map[string]discovery.Configs{"j": {&source}}); err != nil {
			t.Fatal(err)
		}
		go func() { _ = manager.Run() }()
		for groups := range manager.SyncCh() {
			if len(groups["j"]) > 0 { // The files are read in order, so a.json has been.
				break
			}
		}
		if got := hasFailed(registry); got != want {
			t.Errorf("with %s, got %t", content, got)
		}
	}
}
