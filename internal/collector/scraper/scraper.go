// Package scraper runs Prometheus's scrape loops, with static and file discovery, and hands their
// samples to each producer's stream.
package scraper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	_ "github.com/prometheus/prometheus/discovery/file" // registers file_sd_configs
	"github.com/prometheus/prometheus/scrape"

	"vouch/internal/collector/stream"
)

const (
	// reloadEvery is the longest that a discovered change waits to be applied.
	reloadEvery = time.Second
	// lastScrapeGrace is how long stopping waits for the scrapes in flight.
	lastScrapeGrace = time.Second
	// sampleLimit is the default sample_limit: as many series as a cluster lets a producer have by default.
	sampleLimit = 200_000
)

// Load reads a configuration in the format of prometheus.yml.
func Load(file string, logger *slog.Logger) (*config.Config, error) {
	cfg, err := config.LoadFile(file, false, logger)
	if err != nil {
		return nil, fmt.Errorf("cannot load the scrape configuration: %w", err)
	}
	if len(cfg.RemoteWriteConfigs)+len(cfg.RemoteReadConfigs)+len(cfg.RuleFiles)+len(cfg.AlertingConfig.AlertmanagerConfigs) > 0 {
		logger.Warn("a collector uses only global and scrape_configs; the rest is ignored", "file", file)
	}
	// Prometheus's default is no limit, which lets one target take all of its host's memory.
	cfg.GlobalConfig.SampleLimit = cmp.Or(cfg.GlobalConfig.SampleLimit, sampleLimit)
	for _, job := range cfg.ScrapeConfigs {
		job.SampleLimit = cmp.Or(job.SampleLimit, sampleLimit)
	}
	return cfg, nil
}

// Run scrapes until ctx ends.
func Run(ctx context.Context, cfg *config.Config, producerLabel string, streams *stream.Set, logger *slog.Logger) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	registry := prometheus.NewRegistry()
	discoverer, err := newDiscoverer(ctx, cfg, registry, logger)
	if err != nil {
		return fmt.Errorf("cannot discover targets: %w", err)
	}
	wg.Go(func() { _ = discoverer.Run() }) // only ever returns ctx's error

	options := &scrape.Options{
		PassMetadataInContext:    true, // for the target
		AppendMetadata:           true,
		DiscoveryReloadOnStartup: true,
		DiscoveryReloadInterval:  model.Duration(reloadEvery),
	}
	sink := newSink(streams, producerLabel, cfg.GlobalConfig.ExternalLabels)
	manager, err := scrape.NewManager(options, logger, nil, nil, sink, registry)
	if err == nil {
		err = manager.ApplyConfig(cfg)
	}
	if err != nil {
		return fmt.Errorf("cannot start scraping: %w", err)
	}
	err = manager.Run(discoverer.SyncCh()) // until the discoverer closes its channel

	// The library cannot interrupt a scrape. One that hangs is left to its timeout, and then discarded.
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		manager.Stop()
	}()
	select {
	case <-stopped:
	case <-time.After(lastScrapeGrace):
	}
	return err
}

func newDiscoverer(ctx context.Context, cfg *config.Config, registry prometheus.Registerer, logger *slog.Logger) (*discovery.Manager, error) {
	jobs, err := cfg.GetScrapeConfigs()
	if err != nil {
		return nil, err
	}
	metrics, err := discovery.CreateAndRegisterSDMetrics(registry)
	if err != nil {
		return nil, err
	}
	manager := discovery.NewManager(ctx, logger, registry, metrics, discovery.Updatert(reloadEvery))
	if manager == nil {
		return nil, errors.New("its metrics cannot be registered")
	}
	sources := map[string]discovery.Configs{}
	for _, job := range jobs {
		sources[job.JobName] = job.ServiceDiscoveryConfigs
	}
	return manager, manager.ApplyConfig(sources)
}
