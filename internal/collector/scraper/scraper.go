// Package scraper runs Prometheus's service discovery and scrape loops, and hands their samples to each
// producer's stream.
package scraper

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/scrape"

	"vouch/internal/collector/stream"
)

const (
	// reloadEvery is the longest that a discovered change waits to be applied.
	reloadEvery = time.Second
	// lastScrapeGrace is how long stopping waits for the scrapes in flight.
	lastScrapeGrace = time.Second
)

// A Scraper scrapes the targets of a configuration that may change. It is safe for concurrent use.
type Scraper struct {
	sink       *sink
	discoverer *discovery.Manager
	manager    *scrape.Manager

	mu   sync.Mutex // guards jobs, and lets one configuration be applied at a time
	jobs []*config.ScrapeConfig
}

// New returns a scraper that lasts until ctx ends. The caller must call Run. The configuration is from Load.
func New(ctx context.Context, cfg *config.Config, producerLabel string, streams *stream.Set, logger *slog.Logger) (*Scraper, error) {
	registry := prometheus.NewRegistry()
	metrics, err := discovery.CreateAndRegisterSDMetrics(registry)
	if err != nil {
		return nil, fmt.Errorf("cannot discover targets: %w", err)
	}
	s := &Scraper{
		sink:       newSink(streams, producerLabel, cfg.GlobalConfig.ExternalLabels),
		discoverer: discovery.NewManager(ctx, logger, registry, metrics, discovery.Updatert(reloadEvery)),
	}
	if s.discoverer == nil {
		return nil, errors.New("cannot discover targets: its metrics cannot be registered")
	}
	options := &scrape.Options{
		PassMetadataInContext:    true, // for the target
		AppendMetadata:           true,
		DiscoveryReloadOnStartup: true,
		DiscoveryReloadInterval:  model.Duration(reloadEvery),
	}
	if s.manager, err = scrape.NewManager(options, logger, nil, nil, s.sink, registry); err != nil {
		return nil, fmt.Errorf("cannot start scraping: %w", err)
	}
	return s, s.Apply(cfg)
}

// Apply replaces the configuration. Targets that stay are not interrupted.
func (s *Scraper) Apply(cfg *config.Config) error {
	if !labels.Equal(cfg.GlobalConfig.ExternalLabels, s.sink.external) {
		return errors.New("external_labels are part of every series' name, and cannot be reloaded; " +
			"stop the collector, with --sign-off so that the old series end, and start it again")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	next := *cfg
	next.ScrapeConfigs = withEmptied(cfg.ScrapeConfigs, s.jobs)
	s.jobs = next.ScrapeConfigs
	sources := map[string]discovery.Configs{}
	for _, job := range s.jobs {
		sources[job.JobName] = job.ServiceDiscoveryConfigs
	}
	if err := errors.Join(s.manager.ApplyConfig(&next), s.discoverer.ApplyConfig(sources)); err != nil {
		return fmt.Errorf("cannot apply the scrape configuration: %w", err)
	}
	return nil
}

// withEmptied keeps each job that has been deleted, but with no targets. Prometheus marks the series of a
// removed target stale, and not those of a removed job, which the cluster would go on waiting for.
func withEmptied(jobs, before []*config.ScrapeConfig) []*config.ScrapeConfig {
	all := slices.Clone(jobs)
	for _, old := range before {
		if !slices.ContainsFunc(jobs, func(job *config.ScrapeConfig) bool { return job.JobName == old.JobName }) {
			emptied := *old
			emptied.ServiceDiscoveryConfigs = nil
			all = append(all, &emptied)
		}
	}
	return all
}

// Run scrapes until New's context ends.
func (s *Scraper) Run() error {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { _ = s.discoverer.Run() })    // only ever returns the context's error
	err := s.manager.Run(s.discoverer.SyncCh()) // until the discoverer closes its channel

	// The library cannot interrupt a scrape. One that hangs is left to its timeout, and then discarded.
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		s.manager.Stop()
	}()
	select {
	case <-stopped:
	case <-time.After(lastScrapeGrace):
	}
	return err
}
