package upgrades_test

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
)

var makeWith = flag.String("make", "", "write the fixture of this `binary`, which must be in a folder that is named for its commit")

// Every sender has a sample each second, whose value is the number of its round.
const (
	rounds         = 60
	roundsInBackup = 45
	gapFrom, gapTo = 12, 32 // the rounds that one host misses
	importedCount  = 100
)

// facts are what a fixture says of its own making. Times are Unix seconds.
type facts struct {
	Start, End               int64
	ScrapesInBackup, Scrapes int64 // at least so many
	AlertBegan               string
}

const fixtureRules = `groups:
- name: fixture
  rules:
  - record: pushed:sum
    expr: sum(pushed{instance="plain"})
  - alert: Pushing
    expr: max_over_time(pushed{instance="plain"}[1h]) > 0
`

// TestMakeFixture is run once for each release that ends a format, and its fixture is never made again:
//
//	mkdir /tmp/COMMIT && git archive COMMIT | tar -x -C /tmp/COMMIT && go -C /tmp/COMMIT build ./cmd/vouch
//	go test ./tools/upgrades -run MakeFixture -make /tmp/COMMIT/vouch
//
// Two servers restart on the way, so each replica has its checkpoint elsewhere. In the end the servers are killed
// with a tail in their logs, and the collector goes on scraping into its spool.
func TestMakeFixture(t *testing.T) {
	if *makeWith == "" {
		t.Skip("needs -make")
	}
	s := newSite(t, *makeWith)
	var scrapes atomic.Int64
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "scraped", scrapes.Add(1)) }))
	defer target.Close()
	s.found()
	collector := s.startCollector(fmt.Sprintf("scrape_configs: [{job_name: node, scrape_interval: 1s, static_configs: [{targets: [%q], labels: {instance: target}}]}]", target.Listener.Addr()))
	s.vouch("rules", "apply", harness.File(t, "fixture.yml", fixtureRules))
	s.importHistory("history", 3000*time.Second)

	f := facts{Start: time.Now().Unix()}
	for round := 1; round <= rounds; round++ {
		time.Sleep(time.Until(time.Unix(f.Start+int64(round), 4e8)))
		s.pushRound(round, f.Start+int64(round))
		switch round {
		case roundsInBackup:
			f.ScrapesInBackup = scrapes.Load() - 10
			s.vouch("backup", filepath.Join(s.dir, "backup"))
		case roundsInBackup + 3, roundsInBackup + 8:
			i := round % 2
			s.servers[i].Stop(syscall.SIGTERM)
			s.startServer(i)
		}
	}
	f.AlertBegan = regexp.MustCompile(`"activeAt":"[^"]*"`).FindString(s.awaitPage("/api/v1/alerts", "Pushing"))
	s.killServers()
	time.Sleep(10 * time.Second)
	f.Scrapes = scrapes.Load() - 1
	collector.Stop(syscall.SIGTERM)
	f.End = time.Now().Unix()
	s.pack("senders", f)
}

func (s *site) killServers() {
	for i, server := range s.servers {
		server.Stop(syscall.SIGKILL)
		harness.Must(s.t, os.RemoveAll(filepath.Join(s.dir, fmt.Sprint("server-", i), "reserve"))) // It is megabytes of random bytes.
	}
}

// pack writes the site and some facts about it as a fixture.
func (s *site) pack(kind string, facts any) {
	t := s.t
	text, err := json.Marshal(facts)
	harness.Must(t, errors.Join(err, os.WriteFile(filepath.Join(s.dir, "facts.json"), text, 0o644)))
	out, err := os.Create("testdata/" + kind + "-of-" + filepath.Base(filepath.Dir(s.binary)) + ".zip")
	harness.Must(t, err)
	packed := zip.NewWriter(out)
	harness.Must(t, errors.Join(packed.AddFS(os.DirFS(s.dir)), packed.Close(), out.Close()))
}

// pushRound returns once each pusher's sample is acknowledged.
func (s *site) pushRound(round int, at int64) {
	push := func(after int64, pairs ...string) {
		sample := harness.Sample{Labels: labels.FromStrings(pairs...), T: at*1000 + after, V: float64(round)}
		up := harness.Sample{Labels: labels.NewBuilder(sample.Labels).Set("__name__", "up").Labels(), T: sample.T, V: 1}
		harness.Eventually(s.t, func() error { return harness.Write(s.t.Context(), s.gateway(), sample, up) })
	}
	push(0, "__name__", "pushed", "job", "app", "instance", "plain")
	if round < gapFrom || round > gapTo {
		push(0, "__name__", "pushed", "job", "app", "instance", "has-a-gap")
	}
	push(0, "__name__", "paired", "job", "app", "instance", "pair", "__replica__", "a")
	push(300, "__name__", "paired", "job", "app", "instance", "pair", "__replica__", "b")

	export := fmt.Appendf(nil, `{"resourceMetrics": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "app"}},
		{"key": "service.instance.id", "value": {"stringValue": "otlp"}}]},
		"scopeMetrics": [{"metrics": [{"name": "exported", "gauge": {"dataPoints": [{"timeUnixNano": "%d", "asDouble": %d}]}}]}]}]}`, at*1e9, round)
	harness.Eventually(s.t, func() error {
		reply, err := harness.Do(s.t.Context(), "POST", s.gateway()+"/v1/metrics", export, "Content-Type", "application/json")
		if err == nil && reply.StatusCode != http.StatusOK {
			err = errors.New(reply.Text)
		}
		return err
	})
}

func (s *site) importHistory(host string, age time.Duration) {
	var text strings.Builder
	for i := range int64(importedCount) {
		fmt.Fprintf(&text, "imported{job=\"app\",instance=%q} %d %d\n", host, i+1, time.Now().Add(-age).Unix()+15*i)
	}
	blocks := s.t.TempDir()
	_, err := harness.Run(s.t, harness.Installed(s.t, "promtool"), "tsdb", "create-blocks-from", "openmetrics", harness.File(s.t, "history", text.String()+"# EOF\n"), blocks)
	harness.Must(s.t, err)
	s.vouch("import", blocks, "--bookmark", filepath.Join(s.t.TempDir(), "bookmark"))
}
