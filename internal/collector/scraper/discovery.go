package scraper

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/discovery/file"

	// Each of these registers its section of a scrape configuration.
	_ "github.com/prometheus/prometheus/discovery/consul"
	_ "github.com/prometheus/prometheus/discovery/dns"
	_ "github.com/prometheus/prometheus/discovery/http"
	_ "github.com/prometheus/prometheus/discovery/kubernetes"
)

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
