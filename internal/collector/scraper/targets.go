package scraper

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/scrape"

	"vouch/internal/wire/apiv1"
)

// Targets lists what has been discovered. A target's labels are those of its series, external ones included.
func (s *Scraper) Targets() apiv1.Targets {
	all, builder := apiv1.Targets{Active: []apiv1.Target{}, Dropped: []apiv1.DroppedTarget{}}, labels.NewBuilder(labels.EmptyLabels())
	for pool, targets := range s.manager.TargetsActive() {
		for _, t := range targets {
			described := s.describe(pool, t, builder)
			described.DiscoveredLabels = t.DiscoveredLabels(builder)
			all.Active = append(all.Active, described)
		}
	}
	for pool, targets := range s.manager.TargetsDropped() {
		for _, t := range targets {
			all.Dropped = append(all.Dropped, apiv1.DroppedTarget{Pool: pool, DiscoveredLabels: t.DiscoveredLabels(builder)})
		}
	}
	slices.SortFunc(all.Active, func(a, b apiv1.Target) int {
		return cmp.Or(cmp.Compare(a.Pool, b.Pool), labels.Compare(a.Labels, b.Labels))
	})
	slices.SortStableFunc(all.Dropped, func(a, b apiv1.DroppedTarget) int { return cmp.Compare(a.Pool, b.Pool) })
	return all
}

// Failing lists the targets whose last scrape failed, without their discovered labels.
func (s *Scraper) Failing() (failing []apiv1.Target) {
	for pool, targets := range s.manager.TargetsActive() {
		for _, t := range targets {
			if t.Health() == scrape.HealthBad {
				failing = append(failing, s.describe(pool, t, labels.NewBuilder(labels.EmptyLabels())))
			}
		}
	}
	return failing
}

func (s *Scraper) describe(pool string, t *scrape.Target, builder *labels.Builder) apiv1.Target {
	described := apiv1.Target{
		Labels: s.sink.withExternal(t.Labels(builder), builder), Pool: pool, URL: t.URL().String(),
		Health: string(t.Health()), LastScrape: t.LastScrape(), Seconds: t.LastScrapeDuration().Seconds(),
		Interval: t.GetValue(model.ScrapeIntervalLabel), Timeout: t.GetValue(model.ScrapeTimeoutLabel),
	}
	if err := t.LastError(); err != nil {
		described.LastError = err.Error()
	}
	return described
}
