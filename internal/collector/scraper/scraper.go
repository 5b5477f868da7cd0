// Package scraper runs Prometheus's service discovery and scrape loops, and hands their samples to each
// producer's stream.
//
// A scrape loop marks a series stale only if it has itself seen the series, which a restart, a reload or a scrape that fails
// halfway makes it forget. It also marks the series of a target that another loop has taken over. So the loops'
// markers are not used. The sink knows each target's series, keeps them on disk, and says which of them a scrape lacks, and why.
package scraper

import (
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
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/scrape"

	"vouch/internal/collector/stream"
)

const (
	// reloadEvery is the longest that a discovered change waits to be applied.
	reloadEvery = time.Second
	// watchEvery is the longest that the sink then waits to learn of it.
	watchEvery = time.Second
	// passedOnWithin is how long both take, for an answer that discovery too holds back for up to reloadEvery.
	passedOnWithin = 2*reloadEvery + watchEvery
	// lastScrapeGrace is how long stopping waits for the scrapes in flight.
	lastScrapeGrace = time.Second
)

// A Scraper scrapes the targets of a configuration that may change. It is safe for concurrent use.
type Scraper struct {
	sink       *sink
	discoverer *discovery.Manager
	manager    *scrape.Manager

	mu      sync.Mutex // guards the rest, and lets one configuration be applied at a time
	applied *config.Config
	sources watchedSources
}

// Settings are what a scraper goes by, apart from its configuration.
type Settings struct {
	ProducerLabel string
	ReplicaLabels []string // are left out of the external labels, as a gateway leaves them out of what is pushed
	// CutReplica takes those off a scraped series, and returns their values.
	CutReplica func(labels.Labels) (_ labels.Labels, replica string)
	Dir        string // where each target's series are kept from one run to the next
	Logger     *slog.Logger
}

func (s Settings) externalLabels(cfg *config.Config) labels.Labels {
	return labels.NewBuilder(cfg.GlobalConfig.ExternalLabels).Del(s.ReplicaLabels...).Labels()
}

// New returns a scraper that lasts until ctx ends. The caller must call Run. The configuration is from Load.
func New(ctx context.Context, cfg *config.Config, streams *stream.Set, settings Settings) (*Scraper, error) {
	logger := settings.Logger
	registry := prometheus.NewRegistry()
	metrics, err := discovery.CreateAndRegisterSDMetrics(registry)
	if err != nil {
		return nil, fmt.Errorf("cannot discover targets: %w", err)
	}
	s := &Scraper{
		sink:       newSink(streams, settings, settings.externalLabels(cfg)),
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
	if s.manager, err = scrape.NewManager(options, slog.New(loopLog{Handler: logger.Handler(), sink: s.sink}), nil, nil, s.sink, prometheus.NewRegistry()); err != nil {
		return nil, fmt.Errorf("cannot start scraping: %w", err)
	}
	return s, s.Apply(cfg)
}

// Apply replaces the configuration. Targets that stay are not interrupted. After an error, the old one still holds.
func (s *Scraper) Apply(cfg *config.Config) error {
	if !labels.Equal(s.sink.externalLabels(cfg), s.sink.external) {
		return errors.New("external_labels are part of every series' name, and cannot be reloaded; " +
			"restart the collector with the same --dir, and it ends the old series")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.apply(cfg); err != nil {
		if s.applied != nil { // The library keeps as much of a configuration as it could apply.
			err = errors.Join(err, s.apply(s.applied))
		}
		return fmt.Errorf("cannot apply the scrape configuration: %w", err)
	}
	s.applied = cfg
	return nil
}

func (s *Scraper) apply(cfg *config.Config) error {
	if err := s.manager.ApplyConfig(s.sink.renames.Load().applyTo(cfg, s.sink.ProducerLabel)); err != nil {
		return err
	}
	s.sources = s.sources.next(cfg.ScrapeConfigs)
	return s.discoverer.ApplyConfig(s.sources.configs())
}

// watch keeps the sink told of which targets there are, until done is closed. The library has no way to tell it.
func (s *Scraper) watch(done <-chan struct{}) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for {
		select {
		case <-done:
			return
		case <-ticker.C:
			s.review()
		}
	}
}

func (s *Scraper) review() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.renameAmbiguous()
	s.sink.review(s.applied.ScrapeConfigs, s.manager.TargetsActive, s.sources)
}

// Run scrapes until New's context ends.
func (s *Scraper) Run() error {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { _ = s.discoverer.Run() }) // only ever returns the context's error
	done := make(chan struct{})
	watched := make(chan struct{})
	wg.Go(func() {
		defer close(watched)
		s.watch(done)
	})
	err := s.manager.Run(s.discoverer.SyncCh()) // until the discoverer closes its channel
	close(done)
	<-watched // Stopping the manager would look like the removal of every target.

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

// SignOff ends the series of all targets, once Run has returned for the last time.
func (s *Scraper) SignOff() { s.sink.signOff() }
