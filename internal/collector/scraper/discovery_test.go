package scraper

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/discovery/file"
	"github.com/prometheus/prometheus/discovery/kubernetes"

	"vouch/internal/collector/shardtest"
	"vouch/internal/collector/spool"
	"vouch/internal/collector/stream"
	"vouch/internal/storage/roster"
	"vouch/tools/testkit"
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

// This runs the library's own discovery, which passes on the same empty list before an answer as after it.
func TestASourceOnTheNetworkThatAnswersWithNoTargetsHasAnswered(t *testing.T) {
	var well atomic.Bool
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if well.Load() {
			fmt.Fprint(w, "[]")
		}
		asked.Add(1)
	}))
	defer server.Close()
	cfg, err := config.Load(fmt.Sprintf("scrape_configs: [{job_name: j, static_configs: [], http_sd_configs: [{url: %q, refresh_interval: 1s}]}]", server.URL), nil)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	logger := slog.New(slog.DiscardHandler)
	sp, err := spool.Open(t.TempDir(), 1<<20, 0, logger)
	if err != nil {
		t.Fatal(err)
	}
	streams := stream.Start(shardtest.New(t, "instance"), sp, logger)
	defer streams.Stop(0)
	s, err := New(ctx, cfg, streams, Settings{ProducerLabel: "instance", Dir: t.TempDir(), Logger: logger})
	if err != nil {
		t.Fatal(err)
	}
	answered, eventually := func() bool { return hasAnswered(s.sources.inDoubt(cfg.ScrapeConfigs[0], true), false, true) }, testkit.Within(time.Minute)
	eventually(t, "it is asked", func() bool { return asked.Load() > 0 })
	if answered() {
		t.Error("a bad reply is an answer")
	}
	well.Store(true)
	eventually(t, "it has answered", answered)
	if err := s.Apply(cfg); err != nil || !answered() {
		t.Errorf("a reload has made it doubtful again (%v)", err)
	}
}
