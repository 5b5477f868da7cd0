package scraper

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/discovery/dns"
	"github.com/prometheus/prometheus/discovery/file"
	httpsd "github.com/prometheus/prometheus/discovery/http"
	"github.com/prometheus/prometheus/discovery/kubernetes"
	"github.com/prometheus/prometheus/discovery/targetgroup"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/scrape"

	"vouch/internal/collector/shardtest"
	"vouch/internal/collector/spool"
	"vouch/internal/collector/stream"
	"vouch/internal/roster/rosterview"
	"vouch/tools/testkit"
)

func TestATargetThatDiscoveryDroppedWhileItsCollectorWasDownEnds(t *testing.T) {
	withSite(t, func(s *site) {
		list := filepath.Join(s.dir, "targets.json")
		s.job.ServiceDiscoveryConfigs = discovery.Configs{&file.SDConfig{Files: []string{list}}}
		s.discover("5s", "/").run(3, "x")
		s.stop()
		s.list()
		s.start()
		s.answer() // That is not enough while the file is missing.
		time.Sleep(time.Minute)
		s.expectMarkers("x", 0)
		if err := os.WriteFile(list, []byte("[]"), 0o600); err != nil {
			t.Fatal(err)
		}
		time.Sleep(3 * time.Second) // The file's targets take a moment to reach the scrape manager.
		s.expectMarkers("x", 0)
		time.Sleep(15 * time.Second)
		s.expectMarkers("x", 1)
		if state := s.cluster.Member("h").State; state != rosterview.Retired {
			t.Errorf("it is %v", state)
		}
	})
}

// answer has the job's sources give some groups.
func (s *site) answer(groups ...*targetgroup.Group) {
	for _, source := range s.sources()["j"] {
		source.note(groups)
	}
}

// withReplacedSource scrapes a target, and then does what the library does at a reload that changes a setting of its source.
func withReplacedSource(t *testing.T, interval string, test func(s *site)) {
	withSite(t, func(s *site) {
		s.job.ServiceDiscoveryConfigs = discovery.Configs{&httpsd.SDConfig{URL: "old"}}
		s.answer(&targetgroup.Group{Targets: []model.LabelSet{{model.AddressLabel: "h"}}})
		s.discover(interval, "/").run(5, "x")
		synctest.Wait() // A reload never comes in the middle of a review.
		s.mu.Lock()
		s.job.ServiceDiscoveryConfigs, s.active = discovery.Configs{&httpsd.SDConfig{URL: "new"}}, nil
		s.mu.Unlock()
		test(s)
	})
}

func TestATargetIsMissedUntilTheSourceThatHasReplacedItsOwnAnswers(t *testing.T) {
	for _, interval := range []string{"1s", "5s", "15s", "1m"} {
		for _, returns := range []bool{true, false} {
			withReplacedSource(t, interval, func(s *site) {
				time.Sleep(20 * time.Minute)
				s.expectMarkers("x", 0)
				s.expectNamed("h", "down")
				s.answer()
				time.Sleep(2 * time.Second)
				if returns {
					s.discover(interval, "/").run(20, "x")
					s.expectEverNamed("h", "gap")
					s.expectMarkers("x", 0)
				} else {
					time.Sleep(time.Minute)
					s.expectMarkers("x", 1)
				}
				s.expectNamed("h", "")
			})
		}
	}
}

func TestATargetThatAReloadHasReallyRemovedEndsAndIsNeverNamed(t *testing.T) {
	for _, interval := range []string{"1s", "5s", "15s", "1m"} {
		withReplacedSource(t, interval, func(s *site) {
			time.Sleep(time.Second)
			s.answer()
			time.Sleep(3 * time.Minute)
			s.expectMarkers("x", 1)
			s.expectEverNamed("h", "")
		})
	}
}

func TestOnlyTheTargetsOfAReplacedSourceMayReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w watchedSources
		reload := func(sources ...discovery.Config) {
			w = w.next([]*config.ScrapeConfig{{JobName: "j", ServiceDiscoveryConfigs: sources}})
		}
		in := func(namespaces ...string) discovery.Config {
			return &kubernetes.SDConfig{NamespaceDiscovery: kubernetes.NamespaceDiscovery{Names: namespaces}}
		}
		answer := func(source int, namespace string) {
			w["j"][source].note([]*targetgroup.Group{{Source: "pod/" + namespace + "/p", Targets: []model.LabelSet{{namespaceLabel: model.LabelValue(namespace)}}}})
		}
		expect := func(want ...string) {
			t.Helper()
			got := slices.DeleteFunc([]string{"a", "b", "c"}, func(name string) bool { return !w.mayReturn("j", part{namespaceLabel, name}) })
			if !slices.Equal(got, want) {
				t.Errorf("those of %v may, want %v", got, want)
			}
		}
		reload(in("a", "b"), in("c"))
		answer(0, "a")
		answer(0, "b")
		answer(1, "c")
		reload(in("a", "b"), in("c"), in())
		expect()
		reload(in("a", "b", "empty"), in("c"))
		expect("a", "b")
		reload(in("a", "b", "empty"), in("c"))
		expect("a", "b")
		reload(in("a", "empty"), in("c"))
		expect("a")
		answer(0, "a")
		expect("a") // The answer has yet to reach the scrape manager.
		time.Sleep(passedOnWithin)
		expect()
		reload(in("a", "empty"))
		expect()
	})
}

// discoverBy runs the library's own discovery for a job, and returns its sources.
func discoverBy(t *testing.T, job string) watchedSources {
	cfg, err := config.Load("scrape_configs: [{job_name: j, "+job+"}]", nil)
	if err != nil {
		t.Fatal(err)
	}
	registry, sources := prometheus.NewRegistry(), watchedSources{}.next(cfg.ScrapeConfigs)
	metrics, err := discovery.CreateAndRegisterSDMetrics(registry)
	if err != nil {
		t.Fatal(err)
	}
	if err := discovery.NewManager(t.Context(), nil, registry, metrics).ApplyConfig(sources.configs()); err != nil {
		t.Fatal(err)
	}
	return sources
}

// Each of these has two parts, and only the small one answers at first.
func TestASourceHasAnsweredOnlyOnceAllOfItsPartsHave(t *testing.T) {
	for name, c := range map[string]struct{ label, job string }{
		"services":   {serviceLabel, "consul_sd_configs: [{server: HOST, datacenter: d, services: [small, big]}]"},
		"catalog":    {serviceLabel, "consul_sd_configs: [{server: HOST, datacenter: d, tags: [web]}]"},
		"namespaces": {namespaceLabel, "kubernetes_sd_configs: [{role: pod, api_server: 'http://HOST', namespaces: {names: [small, big]}}]"},
	} {
		t.Run(name, func(t *testing.T) {
			ready := make(chan struct{})
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				query := r.URL.Query()
				if query.Has("sendInitialEvents") {
					w.WriteHeader(http.StatusBadRequest) // The client then asks for a list.
					return
				} else if query.Has("index") || query.Has("watch") {
					<-t.Context().Done()
				} else if strings.Contains(r.URL.Path, "big") {
					select {
					case <-ready:
					case <-t.Context().Done():
					}
				}
				maps.Copy(w.Header(), http.Header{"Content-Type": {"application/json"}, "X-Consul-Index": {"1"}, "X-Consul-Lastcontact": {"0"}})
				switch dir, last := path.Split(r.URL.Path); last {
				case "services":
					fmt.Fprint(w, `{"small": ["web"], "big": ["web"], "other": []}`)
				case "pods":
					fmt.Fprintf(w, `{"kind": "PodList", "apiVersion": "v1", "items": [{"metadata": {"name": "p", "namespace": %q}}]}`, path.Base(dir))
				default:
					fmt.Fprint(w, "[]")
				}
			}))
			t.Cleanup(server.Close)
			sources, eventually := discoverBy(t, strings.Replace(c.job, "HOST", server.Listener.Addr().String(), 1)), testkit.Within(time.Minute)
			eventually(t, "the small part has answered", func() bool { return sources.haveAnswered("j", part{c.label, "small"}) })
			if sources.haveAnswered("j", part{}) || sources.haveAnswered("j", part{c.label, "big"}) {
				t.Error("that is taken for the whole answer")
			}
			close(ready)
			eventually(t, "all have answered", func() bool { return sources.haveAnswered("j", part{}) })
		})
	}
}

func TestOneSourcesAnswerDoesNotStandForAnothers(t *testing.T) {
	f := func(want bool, answering int, all ...discovery.Config) {
		t.Helper()
		sources := watchedSources{}.next([]*config.ScrapeConfig{{JobName: "j", ServiceDiscoveryConfigs: all}})
		for _, source := range sources["j"][:answering] {
			source.note([]*targetgroup.Group{{Source: "node/h", Targets: []model.LabelSet{{model.AddressLabel: "h"}}}})
		}
		if got := sources.haveAnswered("j", part{}); got != want {
			t.Errorf("got %t", got)
		}
	}
	nodes, static, url := &kubernetes.SDConfig{Role: kubernetes.RoleNode}, discovery.StaticConfig{}, &httpsd.SDConfig{}
	f(true, 0, static)
	f(false, 0, nodes)
	f(true, 1, nodes)
	f(false, 1, static, nodes)
	f(false, 1, nodes, url)
	f(true, 2, nodes, url)
}

func TestANameThatCannotBeResolvedIsNoAnswer(t *testing.T) {
	source := watchedSource{&dns.SDConfig{Names: []string{"a", "b"}}, newAnswers()}
	for _, name := range source.Config.(*dns.SDConfig).Names {
		if source.hasAnswered(part{}, time.Now()) {
			t.Errorf("it has answered without %s", name)
		}
		source.note([]*targetgroup.Group{{Source: name}})
	}
	if !source.hasAnswered(part{}, time.Now()) {
		t.Error("it has not answered")
	}
}

func TestAFileThatDiscoveryCannotReadIsAFailure(t *testing.T) {
	for content, want := range map[string]bool{`[{"targets": ["h"]}]`: true, "[]": true, "[{": false, "": false} {
		dir := t.TempDir()
		for name, content := range map[string]string{"a.json": content, "b.json": `[{"targets": ["other"]}]`} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		sources := discoverBy(t, fmt.Sprintf("file_sd_configs: [{files: [%q]}]", filepath.Join(dir, "*.json")))
		testkit.Within(time.Minute)(t, "the last file has been read", func() bool {
			return sources.haveAnswered("j", part{fileLabel, filepath.Join(dir, "b.json")})
		})
		if got := sources.haveAnswered("j", part{}); got != want {
			t.Errorf("with %q, got %t", content, got)
		}
	}
}

func TestAPatternThatMatchesNoFileKeepsNoTargetThatAReloadHasRemoved(t *testing.T) {
	dir := t.TempDir()
	kept, none := filepath.Join(dir, "kept.json"), filepath.Join(dir, "*.yml")
	if err := os.WriteFile(kept, []byte(`[{"targets": ["h"]}]`), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, patterns := range [][]string{{kept, none}, {none}} {
		synctest.Test(t, func(t *testing.T) {
			source, removed := watchedSource{&file.SDConfig{Files: patterns}, newAnswers()}, part{fileLabel, "removed.json"}
			sources := watchedSources{"j": {{source, map[part]bool{removed: true}}}}
			source.note([]*targetgroup.Group{{Source: kept + ":0"}})
			time.Sleep(time.Minute)
			if mistyped := len(patterns) == 1; sources.mayReturn("j", removed) != mistyped {
				t.Errorf("with %v, it is awaited: %t", patterns, !mistyped)
			}
			if sources.haveAnswered("j", part{}) {
				t.Errorf("with %v, the targets of an earlier run end, though a folder may be missing", patterns)
			}
		})
	}
}

func TestATargetOfAnEarlierRunHasTheNamespaceThatItsJobCopies(t *testing.T) {
	const copies = "{source_labels: [__meta_kubernetes_namespace], target_label: ns}"
	for rules, want := range map[string]part{
		copies:                                   {namespaceLabel, "a"},
		"{action: labelmap}, " + copies:          {namespaceLabel, "a"},
		copies + ", {action: labelmap}":          {},
		copies + ", {target_label: ns}":          {},
		"{source_labels: [x], target_label: ns}": {},
	} {
		cfg, err := config.Load("scrape_configs: [{job_name: j, relabel_configs: ["+rules+"]}]", nil)
		if err != nil {
			t.Fatal(err)
		}
		if got := partByLabels(cfg.ScrapeConfigs[0], labels.FromStrings("ns", "a")); got != want {
			t.Errorf("with %s, got %v", rules, got)
		}
	}
}

// This runs the library's own discovery, which passes on the same empty list before an answer as after it.
func TestASourceOnTheNetworkThatAnswersWithNoTargetsHasAnswered(t *testing.T) {
	var well atomic.Bool
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if well.Load() {
			fmt.Fprint(w, "[]")
		}
		asked.Add(1)
	}))
	defer server.Close()
	cfg, err := config.Load(fmt.Sprintf("scrape_configs: [{job_name: j, static_configs: [], http_sd_configs: [{url: %q, refresh_interval: 1s}]}]", server.URL), nil)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	logger := slog.New(slog.DiscardHandler)
	sp, err := spool.Open(t.TempDir(), 1<<20, 0, logger)
	if err != nil {
		t.Fatal(err)
	}
	streams := stream.Start(shardtest.New(t, "instance"), sp, logger)
	defer streams.Stop(0)
	s, err := New(ctx, cfg, streams, Settings{ProducerLabel: "instance", Dir: t.TempDir(), Logger: logger})
	if err != nil {
		t.Fatal(err)
	}
	answered, eventually := func() bool { return s.sources.haveAnswered("j", part{}) }, testkit.Within(time.Minute)
	eventually(t, "it is asked", func() bool { return asked.Load() > 0 })
	if answered() {
		t.Error("a bad reply is an answer")
	}
	well.Store(true)
	eventually(t, "it has answered", answered)
	if err := s.Apply(cfg); err != nil || !answered() {
		t.Errorf("a reload has made it doubtful again (%v)", err)
	}
}

func TestATargetWhoseLabelsChangeIsNeverCountedTwice(t *testing.T) {
	for _, turn := range []time.Duration{2 * time.Second, 8 * time.Second, 14 * time.Second} {
		for _, c := range []struct {
			fails   int
			restart bool
		}{{}, {fails: 2}, {restart: true}} {
			withSite(t, func(s *site) {
				s.job.ServiceDiscoveryConfigs = discovery.Configs{discovery.StaticConfig{}}
				old := s.discover("15s", "/")
				old.run(5, "x")
				old.interval = 3 * time.Second
				old.run(1, "x")
				set := labels.FromStrings("instance", "h", "job", "j", "team", "t", "__address__", "h", "__metrics_path__", "/", "__scrape_interval__", "15s")
				renamed := &loop{site: s, target: scrape.NewTarget(set, s.job, nil, nil), interval: 15 * time.Second}
				if c.restart {
					s.stop()
					s.start()
				}
				s.list(renamed.target)
				time.Sleep(turn)
				first := time.Now().UnixMilli()
				renamed.fail(c.fails)
				renamed.run(5, "x")
				for _, name := range []string{"x", "up"} {
					s.expectMarkers(name, 1)
					if all := s.cluster.Saved()[named(name).String()].Floats; all[len(all)-1].T != first {
						t.Errorf("%s ends %d ms after the first scrape under the new labels", name, all[len(all)-1].T-first)
					}
				}
				s.expectNamed("h", "")
				if c.fails == 0 {
					s.expectEverNamed("h", "")
				}
			})
		}
	}
}
