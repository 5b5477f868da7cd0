package scraper

import (
	"context"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/scrape"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/collector/stream"
)

// A Manual is a scraper whose caller plays discovery and the scrape loops, as a simulation does.
type Manual struct {
	sink    *sink
	sources watchedSources
}

// NewManual starts with the targets that an earlier run left in the folder.
func NewManual(streams *stream.Set, settings Settings) *Manual {
	return &Manual{sink: newSink(streams, settings, labels.EmptyLabels())}
}

// AppenderV2 begins a scrape of the target in ctx; see scrape.ContextWithTarget.
func (m *Manual) AppenderV2(ctx context.Context) storage.AppenderV2 { return m.sink.AppenderV2(ctx) }

// Review says which targets the only job has. One goroutine is to call it every second.
func (m *Manual) Review(job *config.ScrapeConfig, active []*scrape.Target) {
	jobs := []*config.ScrapeConfig{job}
	m.sources = m.sources.next(jobs)
	m.sink.review(jobs, func() map[string][]*scrape.Target { return map[string][]*scrape.Target{job.JobName: active} }, m.sources)
}
