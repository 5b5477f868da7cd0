package scraper

import (
	"cmp"
	"context"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/discovery/file"
	"github.com/prometheus/prometheus/discovery/http"
	"github.com/prometheus/prometheus/discovery/targetgroup"

	// Each of these registers its section of a scrape configuration.
	_ "github.com/prometheus/prometheus/discovery/consul"
	_ "github.com/prometheus/prometheus/discovery/dns"
	_ "github.com/prometheus/prometheus/discovery/kubernetes"
)

// A watchedSource is one that tells when it has first answered, be that with no targets.
type watchedSource struct {
	discovery.Config
	answered *atomic.Bool
}

type watchedDiscoverer struct {
	discovery.Discoverer
	answered *atomic.Bool
}

func (s watchedSource) NewDiscoverer(options discovery.DiscovererOptions) (discovery.Discoverer, error) {
	d, err := s.Config.NewDiscoverer(options)
	return watchedDiscoverer{d, s.answered}, err
}

func (d watchedDiscoverer) Run(ctx context.Context, up chan<- []*targetgroup.Group) {
	found := make(chan []*targetgroup.Group)
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { d.Discoverer.Run(ctx, found) })
	for {
		select {
		case groups := <-found:
			select {
			case up <- groups:
				d.answered.Store(true)
			case <-ctx.Done():
			}
		case <-ctx.Done():
			return
		}
	}
}

// watchedSources are those of one configuration.
type watchedSources []watchedSource

// watch returns what to give the library for a source. That goes on using a discoverer whose source stays the same.
func (w *watchedSources) watch(source discovery.Config, before watchedSources) discovery.Config {
	switch source.(type) {
	case discovery.StaticConfig, *file.SDConfig:
		return source
	}
	watched := watchedSource{source, cmp.Or(w.find(source), before.find(source), new(atomic.Bool))}
	*w = append(*w, watched)
	return watched
}

func (w watchedSources) find(source discovery.Config) *atomic.Bool {
	if i := slices.IndexFunc(w, func(s watchedSource) bool { return reflect.DeepEqual(s.Config, source) }); i >= 0 {
		return w[i].answered
	}
	return nil
}

// inDoubt returns a job in which the sources that have answered count as static. After an error of any discovery,
// only an answer by HTTP is sure to be whole.
func (w watchedSources) inDoubt(job *config.ScrapeConfig, failed bool) *config.ScrapeConfig {
	sources := slices.Clone(job.ServiceDiscoveryConfigs)
	for i, source := range sources {
		_, whole := source.(*http.SDConfig)
		if answered := w.find(source); answered != nil && answered.Load() && (whole || !failed) {
			sources[i] = discovery.StaticConfig{}
		}
	}
	return &config.ScrapeConfig{ServiceDiscoveryConfigs: sources}
}

// hasAnswered reports whether a job's targets are all that it has, and not just those found so far. The library
// gives the same empty list for a source that has no targets as for one that has yet to answer, or cannot be reached.
// found says that the job has some target, if only one that is dropped. failed says that some discovery has had an error.
func hasAnswered(job *config.ScrapeConfig, found, failed bool) bool {
	return !slices.ContainsFunc(job.ServiceDiscoveryConfigs, func(source discovery.Config) bool {
		switch source := source.(type) {
		case discovery.StaticConfig:
			return false
		case *file.SDConfig:
			return failed || len(source.Files) == 0 || slices.ContainsFunc(source.Files, matchesNothing)
		default:
			return failed || !found || len(job.ServiceDiscoveryConfigs) > 1
		}
	})
}

func matchesNothing(pattern string) bool {
	files, _ := filepath.Glob(pattern) // A bad pattern matches none.
	return len(files) == 0
}

// hasFailed reports whether any discovery has ever had an error, which only its metrics tell.
func hasFailed(metrics prometheus.Gatherer) bool {
	families, err := metrics.Gather()
	for _, family := range families {
		name := family.GetName()
		if strings.HasPrefix(name, "prometheus_sd_") && (strings.Contains(name, "_fail") || strings.HasSuffix(name, "_read_errors_total")) {
			for _, m := range family.GetMetric() {
				if m.GetCounter().GetValue()+m.GetGauge().GetValue() > 0 {
					return true
				}
			}
		}
	}
	return err != nil
}
