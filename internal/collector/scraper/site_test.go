package scraper

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/discovery/file"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/scrape"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/collector/shardtest"
	"vouch/internal/collector/spool"
	"vouch/internal/collector/stream"
	"vouch/internal/wire/batch"
)

// A site is a collector with one job, on a fake clock, in front of a real shard. The test plays the scrape loops.
type site struct {
	*testing.T
	cluster *shardtest.Cluster
	dir     string
	job     *config.ScrapeConfig
	sink    *sink
	stop    func()

	mu      sync.Mutex // guards the rest
	watched watchedSources
	active  []*scrape.Target
}

func withSite(t *testing.T, test func(s *site)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(1700 * time.Millisecond) // off the boundaries, where the fake clock starts
		cluster, done := shardtest.New(t, "instance"), make(chan struct{})
		var wg sync.WaitGroup
		defer wg.Wait()
		defer close(done)
		wg.Go(func() { // A shard whose log is silent takes it that it has been away, and declares nobody absent.
			for {
				select {
				case <-done:
					return
				case <-time.After(500 * time.Millisecond):
					_, _ = cluster.Send(t.Context(), nil) // It fails in an outage.
				}
			}
		})
		test(newSite(t, cluster))
	})
}

func newSite(t *testing.T, cluster *shardtest.Cluster) *site {
	s := &site{T: t, cluster: cluster, dir: t.TempDir(), job: &config.ScrapeConfig{JobName: "j", ServiceDiscoveryConfigs: discovery.Configs{&file.SDConfig{}}}}
	s.start()
	t.Cleanup(func() { s.stop() })
	return s
}

func (s *site) start() {
	logger := slog.New(slog.DiscardHandler)
	sp, err := spool.Open(filepath.Join(s.dir, "spool"), 1<<20, time.Now().UnixMilli(), logger)
	if err != nil {
		s.Fatal(err)
	}
	streams := stream.Start(s.cluster, sp, logger)
	s.sink = newSink(streams, Settings{ProducerLabel: "instance", Dir: filepath.Join(s.dir, "targets"), Logger: logger}, labels.EmptyLabels())
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(watchEvery):
			}
			s.sink.review([]*config.ScrapeConfig{s.job}, func() map[string][]*scrape.Target {
				s.mu.Lock()
				defer s.mu.Unlock()
				return map[string][]*scrape.Target{"j": s.active}
			}, s.sources())
		}
	})
	s.stop = sync.OnceFunc(func() {
		cancel()
		wg.Wait()
		streams.Stop(time.Second)
	})
}

// sources returns those of the job, as they are after a reload if the test has changed them.
func (s *site) sources() watchedSources {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watched = s.watched.next([]*config.ScrapeConfig{s.job})
	return s.watched
}

// discover makes the target h the only one, with a new loop.
func (s *site) discover(interval, path string) *loop { return s.discoverAs("h", interval, path) }

func (s *site) discoverAs(instance, interval, path string) *loop {
	set := labels.FromStrings("instance", instance, "job", "j", "__address__", "h", "__metrics_path__", path, "__scrape_interval__", interval)
	l := &loop{site: s, target: scrape.NewTarget(set, s.job, nil, nil)}
	l.interval, _ = time.ParseDuration(interval)
	s.list(l.target)
	return l
}

func (s *site) list(targets ...*scrape.Target) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active = targets
}

type loop struct {
	*site
	target   *scrape.Target
	interval time.Duration
	takes    time.Duration
}

// An exposed is a series of a page. Its name may have a producer after an @.
type exposed struct {
	name  string
	stamp int64 // 0 if it has none
	zero  bool  // else its value is 1
}

func page(names ...string) (all []exposed) {
	for _, name := range names {
		all = append(all, exposed{name: name})
	}
	return all
}

func named(name string) labels.Labels {
	metric, producer, other := strings.Cut(name, "@")
	if !other {
		return labels.FromStrings("__name__", metric, "instance", "h", "job", "j")
	}
	return labels.FromStrings("__name__", metric, "instance", producer, "job", "pushed")
}

func (l *loop) named(name string) labels.Labels {
	if strings.Contains(name, "@") {
		return named(name)
	}
	return labels.NewBuilder(named(name)).Set("instance", l.target.GetValue("instance")).
		Set("team", l.target.GetValue("team")).Set("rack", l.target.GetValue("rack")).Labels()
}

// scrape does what the library does, which writes no stale markers for this sink, and then waits until the next is due.
func (l *loop) scrape(up float64, page []exposed) {
	now := time.Now()
	a := l.sink.AppenderV2(scrape.ContextWithTarget(context.Background(), l.target))
	time.Sleep(l.takes)
	add := func(name string, t int64, v float64) {
		if _, err := a.Append(0, l.named(name), 0, t, v, nil, nil, storage.AOptions{}); err != nil {
			l.Fatal(err)
		}
	}
	for _, e := range page {
		if e.stamp < now.Add(10*time.Minute).UnixMilli() {
			add(e.name, cmp.Or(e.stamp, now.UnixMilli()), map[bool]float64{false: 1}[e.zero])
		}
	}
	l.target.Report(now, l.takes, nil)
	add("up", now.UnixMilli(), up)
	add("scrape_samples_post_metric_relabeling", now.UnixMilli(), float64(len(page)))
	if err := a.Commit(); err != nil {
		l.Fatal(err)
	}
	time.Sleep(time.Until(now.Add(l.interval)))
}

func (l *loop) run(scrapes int, names ...string) {
	for range scrapes {
		l.scrape(1, page(names...))
	}
}

func (l *loop) fail(scrapes int) {
	for range scrapes {
		l.scrape(0, nil)
	}
}

// finish is the last commit of a loop that has been stopped.
func (l *loop) finish() { l.scrape(math.Float64frombits(value.StaleNaN), nil) }

// expectNamed checks how an answer about the last moments names a producer.
func (s *site) expectNamed(producer, want string) {
	s.Helper()
	synctest.Wait()
	now := time.Now().UnixMilli()
	if got := s.cluster.NamedIn(producer, batch.Span{From: now - 6000, To: now}); got != want {
		s.Errorf("%s is now named as %q, want %q", producer, got, want)
	}
}

func (s *site) expectEverNamed(producer, want string) {
	s.Helper()
	synctest.Wait()
	if got := s.cluster.Named(producer); got != want {
		s.Errorf("%s is named as %q for some time, want %q", producer, got, want)
	}
}

// expectGone checks whether an instant query now lacks a series.
func (s *site) expectGone(name string, want bool) {
	s.Helper()
	synctest.Wait()
	all := s.cluster.Saved()[named(name).String()].Floats
	if last := all[len(all)-1]; (value.IsStaleNaN(last.F) || last.T <= ago(5*time.Minute)) != want {
		s.Errorf("%s ends with %v", name, last)
	}
}

func (s *site) expectMarkers(name string, want int) {
	s.Helper()
	synctest.Wait()
	all := s.cluster.Saved()[named(name).String()].Floats
	if got := len(slices.DeleteFunc(all, func(p promql.FPoint) bool { return !value.IsStaleNaN(p.F) })); got != want {
		s.Errorf("%s has %d stale markers, want %d", name, got, want)
	}
}
