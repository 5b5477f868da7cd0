package apiv1

import (
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

// Targets is the data of /api/v1/targets: Prometheus's, but for its last field.
type Targets struct {
	Active  []Target        `json:"activeTargets"`
	Dropped []DroppedTarget `json:"droppedTargets"`
	Count   int             `json:"activeTargetCount"` // on all pages
}

// A Target is Prometheus's. A server knows its URL and its pool only while it fails, and nothing of its discovery.
type Target struct {
	Labels           labels.Labels `json:"labels"`
	DiscoveredLabels labels.Labels `json:"discoveredLabels"`
	Pool             string        `json:"scrapePool"`
	URL              string        `json:"scrapeUrl"`
	Health           string        `json:"health"` // up, down or unknown
	LastError        string        `json:"lastError"`
	LastScrape       time.Time     `json:"lastScrape"`
	Seconds          float64       `json:"lastScrapeDuration"`
	Interval         string        `json:"scrapeInterval,omitempty"`
	Timeout          string        `json:"scrapeTimeout,omitempty"`
}

// A DroppedTarget was discovered, and then dropped by relabeling.
type DroppedTarget struct {
	DiscoveredLabels labels.Labels `json:"discoveredLabels"`
	Pool             string        `json:"scrapePool"`
}

// ScrapeErrorsPath is where a collector posts the targets that are failing, every ScrapeErrorsEvery.
// A collector with none posts nothing.
const (
	ScrapeErrorsPath  = "/internal/v1/scrape-errors"
	ScrapeErrorsEvery = 30 * time.Second
)
