package scraper

import (
	"cmp"
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/discovery/consul"
	"github.com/prometheus/prometheus/discovery/kubernetes"
	"github.com/prometheus/prometheus/discovery/targetgroup"
)

// A watchedSource is one whose answers are noted on their way to the library. That passes on the
// same empty list for a source that has no targets as for one that has yet to answer, or cannot be reached.
type watchedSource struct {
	discovery.Config
	*answers
}

type watchedDiscoverer struct {
	discovery.Discoverer
	source watchedSource
}

func (s watchedSource) NewDiscoverer(options discovery.DiscovererOptions) (discovery.Discoverer, error) {
	d, err := s.Config.NewDiscoverer(options)
	return watchedDiscoverer{d, s}, err
}

func (d watchedDiscoverer) Run(ctx context.Context, up chan<- []*targetgroup.Group) {
	found := make(chan []*targetgroup.Group)
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { d.Discoverer.Run(ctx, found) })
	switch source := d.source.Config.(type) {
	case *consul.SDConfig:
		wg.Go(func() { d.source.awaitServices(ctx, source) })
	case *kubernetes.SDConfig:
		wg.Go(func() { d.source.awaitEmptyLists(ctx, source) })
	}
	for {
		select {
		case groups, open := <-found:
			if !open { // A static source has no more to say.
				return
			}
			select {
			case up <- groups:
				d.source.note(groups)
			case <-ctx.Done():
			}
		case <-ctx.Done():
			return
		}
	}
}

// A jobSource is a source of one job. Jobs share the answers of sources that are alike, as they share the library's discoverer.
type jobSource struct {
	watchedSource
	// inherited are the parts of the sources that left the job by the reload which brought this one. To the library, a change
	// of any setting makes another source, and it drops the old one's targets at once, though the new one may well have them too.
	inherited map[part]bool
}

// watchedSources are those of one configuration, by job.
type watchedSources map[string][]jobSource

// next returns the sources of the configuration that follows. The library goes on using a discoverer whose source stays the same.
func (w watchedSources) next(jobs []*config.ScrapeConfig) watchedSources {
	next := watchedSources{}
	for _, job := range jobs {
		before := w[job.JobName]
		left := map[part]bool{}
		for _, old := range before {
			if !slices.ContainsFunc(job.ServiceDiscoveryConfigs, old.is) {
				maps.Copy(left, old.inherited)
				old.addListed(left)
			}
		}
		next[job.JobName] = nil
		for _, source := range job.ServiceDiscoveryConfigs {
			watched := jobSource{watchedSource{source, cmp.Or(next.find(source), w.find(source), newAnswers())}, left}
			if i := slices.IndexFunc(before, func(old jobSource) bool { return old.is(source) }); i >= 0 {
				watched.inherited = before[i].inherited
			}
			next[job.JobName] = append(next[job.JobName], watched)
		}
	}
	return next
}

func (s watchedSource) is(source discovery.Config) bool { return reflect.DeepEqual(s.Config, source) }

func (w watchedSources) find(source discovery.Config) *answers {
	for _, sources := range w {
		for _, s := range sources {
			if s.is(source) {
				return s.answers
			}
		}
	}
	return nil
}

// configs returns what to give the library.
func (w watchedSources) configs() map[string]discovery.Configs {
	configs := map[string]discovery.Configs{}
	for job, sources := range w {
		configs[job] = nil
		for _, s := range sources {
			configs[job] = append(configs[job], s.watchedSource)
		}
	}
	return configs
}

// mayReturn reports whether a target may be gone only because a reload has replaced its source with one that has yet to answer.
func (w watchedSources) mayReturn(job string, of part) bool {
	by := time.Now().Add(-passedOnWithin)
	return slices.ContainsFunc(w[job], func(s jobSource) bool { return s.inherited[of] && !s.hasAnswered(of, by) })
}

// haveAnswered reports whether a job's sources would by now have found a target, if they had it.
func (w watchedSources) haveAnswered(job string, of part) bool {
	return !slices.ContainsFunc(w[job], func(s jobSource) bool {
		_, lacking := filesOf(s.Config) // After a reboot, its folder may have yet to be mounted or filled.
		return lacking || !s.hasAnswered(of, time.Now())
	})
}
