// Package clocks_test steps the wall clocks of real servers and collectors. The tests' own clock is the true time.
package clocks_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
	"vouch/tools/testkit"
)

func TestMain(m *testing.M) { harness.MainWithClocks(m) }

// A site is a cluster and its Alertmanager.
type site struct {
	*harness.Cluster
	t            *testing.T
	alertmanager string
	scraped      atomic.Int64 // how often its target has been
}

func newSite(t *testing.T, flags ...string) *site {
	t.Parallel()
	address := testkit.Address(testkit.Ports(t))
	harness.Start(t, harness.Installed(t, "prometheus-alertmanager"), "--web.listen-address", address, "--cluster.listen-address", "", "--storage.path", t.TempDir(),
		"--config.file", harness.File(t, "alertmanager.yml", "{route: {receiver: nobody}, receivers: [{name: nobody}]}"))
	return &site{Cluster: harness.Up(t, append(flags, "--shards", "2", "--alertmanager", "http://"+address)...), t: t, alertmanager: "http://" + address}
}

func (s *site) setClock(server string, ahead time.Duration) {
	harness.SetClock(s.t, s.Process(server).Dir, ahead)
}

// push sends a timely sample, which may be turned away for now, but never for good.
func (s *site) push(name string, ahead time.Duration) error {
	sample := harness.Sample{Labels: labels.FromStrings("__name__", name, "instance", name), T: time.Now().Add(ahead).UnixMilli(), V: 1}
	err := harness.Write(s.t.Context(), s.Push[0], sample)
	if err != nil && strings.HasPrefix(err.Error(), "HTTP 4") && !strings.HasPrefix(err.Error(), "HTTP 429") {
		s.t.Fatalf("a timely push was refused for good: %v", err)
	}
	return err
}

// awaitAlert keeps pushing a series until Alertmanager holds an active alert with these labels, given as names and values.
func (s *site) awaitAlert(series string, want ...string) {
	s.t.Helper()
	harness.Eventually(s.t, func() error {
		if series != "" {
			s.push(series, 0)
		}
		reply, _ := harness.Do(s.t.Context(), "GET", s.alertmanager+"/api/v2/alerts", nil)
		var held []struct{ Labels map[string]string }
		json.Unmarshal([]byte(reply.Text), &held)
		for _, a := range held {
			with := maps.Clone(a.Labels)
			maps.Copy(with, labels.FromStrings(want...).Map())
			if maps.Equal(with, a.Labels) {
				return nil
			}
		}
		return fmt.Errorf("no alert has %q: %v", want, held)
	})
}

// expectPage adds a rule, and makes it true.
func (s *site) expectPage(name string) {
	s.t.Helper()
	rules := fmt.Appendf(nil, "groups: [{name: %s, interval: 1s, rules: [{alert: %[1]s, expr: %[1]s > 0}]}]", name)
	harness.Eventually(s.t, func() error { return s.Server(0).PutRules(s.t.Context(), name, rules) })
	s.awaitAlert(name, "alertname", name)
}

// expectFreshness pushes and asks for some seconds. No answer may be staler, by the true time, than was asked for.
func (s *site) expectFreshness(server int, lasting time.Duration) {
	s.t.Helper()
	const maxStaleness, tolerance = 5, 2
	end := time.Now().Add(lasting)
	harness.Eventually(s.t, func() error {
		s.push("steady", 0)
		s.push("early", 55*time.Second)
		asked := float64(time.Now().Unix())
		reply, err := s.Ask(server, "sum(steady)", "max_staleness", strconv.Itoa(maxStaleness))
		if err == nil && reply.Certificate.Watermark < asked-maxStaleness-tolerance {
			s.t.Fatalf("an answer passed that is %.0f s stale", asked-reply.Certificate.Watermark)
		}
		if err == nil && time.Now().Before(end) {
			return fmt.Errorf("it is not yet %s", end)
		}
		return err
	})
}

func (s *site) expectStatus(server, want string) {
	s.t.Helper()
	harness.Eventually(s.t, func() error {
		if text, _ := harness.Run(s.t, harness.Vouch(), "status", "--server", server); !strings.Contains(text, want) {
			return fmt.Errorf("vouch status does not say %q:\n%s", want, text)
		}
		return nil
	})
}

func TestAServersBlipMutesNoPage(t *testing.T) {
	s := newSite(t)
	s.expectPage("before")
	for _, server := range []string{"server-0", "server-1", "server-2"} { // One of them leads the alerts' log.
		s.setClock(server, time.Hour)
		time.Sleep(2 * time.Second)
		s.setClock(server, 0)
		time.Sleep(time.Second)
	}
	s.expectStatus(s.Query[0], "server-2 was 1h0m0s ahead")
	s.awaitAlert("", "alertname", "VouchClockWrong", "server", "server-1")
	s.expectPage("after")
}

func TestAClockThatStaysWrongWithAServerDown(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"slow": -10 * time.Minute, "fast": 48 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.expectFreshness(0, 0)
			s.Kill("server-2")
			s.setClock("server-0", ahead)
			s.expectFreshness(0, 12*time.Second)

			s.reboot("server-0")
			s.expectFreshness(0, 3*time.Second)
			s.expectPage("after")
		})
	}
}

// reboot restarts servers that remember nothing of the time.
func (s *site) reboot(servers ...string) {
	for _, server := range servers {
		s.Kill(server)
		os.Remove(filepath.Join(s.Process(server).Dir, "clock.json")) // It may not have been written yet.
	}
	for _, server := range servers {
		s.Restart(server)
	}
}

func TestServersThatCannotTellTheTimeSaySo(t *testing.T) {
	s := newSite(t)
	s.expectFreshness(0, 0)
	s.Kill("server-2")
	s.setClock("server-1", -time.Hour)
	s.reboot("server-0", "server-1")
	s.awaitAlert("steady", "alertname", "VouchTimeUnknown", "server", "server-1")
	s.expectStatus(s.Query[0], "does not know the time")
	if reply, err := s.Ask(1, "sum(steady)"); err == nil {
		t.Errorf("it answered up to %v", reply.Certificate.Watermark)
	}
	s.setClock("server-1", 0)
	s.expectFreshness(1, 0)
}

func TestALoneServerOutlastsBlipsAndARestartInOne(t *testing.T) {
	s := newSite(t, "--nodes", "1")
	s.expectPage("before")
	s.setClock("server-0", -time.Hour)
	s.expectFreshness(0, 8*time.Second)
	s.setClock("server-0", 48*time.Hour)
	s.Kill("server-0")
	s.Restart("server-0")
	s.awaitAlert("steady", "alertname", "VouchTimeUnknown")
	s.setClock("server-0", 0)
	s.expectPage("after")
}

// A target reports the true time, so each sample shows how wrongly it was dated.
func (s *site) startCollector(dir string) *harness.Program {
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintln(w, "true_time", float64(time.Now().UnixMilli())/1000)
		s.scraped.Add(1)
	}))
	s.t.Cleanup(target.Close)
	config := fmt.Sprintf("scrape_configs: [{job_name: j, scrape_interval: 1s, static_configs: [{targets: [%q], labels: {instance: h}}]}]", target.Listener.Addr())
	return harness.Start(s.t, harness.Vouch(), "collector", "--servers", strings.Join(s.Query, ","), "--dir", dir, "--config", harness.File(s.t, "prometheus.yml", config))
}

// scrapeAlone gives a collector the time to give up waiting for the cluster, and to scrape. On a busy machine that takes longer.
func (s *site) scrapeAlone() {
	time.Sleep(9 * time.Second)
	harness.Eventually(s.t, func() error {
		if n := s.scraped.Load(); n < 3 {
			return fmt.Errorf("there have been %d scrapes", n)
		}
		return nil
	})
}

// scrapes waits until the host is complete up to now, and returns the times of all its samples, which must be true.
func (s *site) scrapes() (times []float64) {
	s.t.Helper()
	now := float64(time.Now().Unix())
	harness.Eventually(s.t, func() error {
		reply, err := s.Ask(0, "true_time[1h]", "min_coverage", "0")
		if err != nil {
			return err
		}
		if len(reply.Data.Series) == 0 || reply.Certificate.Watermark < now {
			return fmt.Errorf("the host is not complete: %+v", reply.Certificate)
		}
		for _, point := range reply.Data.Series[0].Values {
			dated := float64(point.Timestamp) / 1000
			if ahead := dated - float64(point.Value); math.Abs(ahead) > 2 {
				s.t.Errorf("a sample is dated %.0f s ahead", ahead)
			}
			times = append(times, dated)
		}
		return nil
	})
	return times
}

func TestAHostsScrapesKeepTheTrueTime(t *testing.T) {
	s, dir := newSite(t), filepath.Join(t.TempDir(), "host")
	harness.SetClock(t, dir, -5*time.Minute)
	s.startCollector(dir)
	s.scrapes()
	for _, ahead := range []time.Duration{150 * time.Second, 0, time.Hour, 0, -30 * time.Second} {
		harness.SetClock(t, dir, ahead)
		time.Sleep(3 * time.Second)
	}
	previous, end := math.Inf(1), float64(time.Now().Unix())
	for _, at := range append(s.scrapes(), end) {
		if at-previous > 2.9 {
			t.Errorf("%.1f s have no scrape", at-previous)
		}
		previous = at
	}
	s.awaitAlert("", "alertname", "VouchClockWrong", "host", "h")
	for _, server := range s.Query { // The collector has told only one of them.
		s.expectStatus(server, "host h was 30s behind")
	}
}

func TestSendersSpeakAgainstAJumpOfAllServers(t *testing.T) {
	for _, sender := range []string{"a collector", "a pusher"} {
		t.Run(sender, func(t *testing.T) {
			s := newSite(t)
			if sender == "a collector" {
				s.startCollector(t.TempDir())
				s.scrapes()
			} else {
				s.expectFreshness(0, 0)
			}
			for _, p := range s.Processes { // The gateway is among them.
				harness.SetClock(t, p.Dir, time.Hour)
			}
			harness.Eventually(t, func() error {
				if sender == "a pusher" {
					s.push("steady", 0)
				}
				for i := range s.Query {
					if status, err := s.Server(i).Status(t.Context()); err != nil || !strings.Contains(status.TimeUnknown, "the collectors' have not") {
						return fmt.Errorf("server %d says %q, %v", i, status.TimeUnknown, err)
					}
				}
				return nil
			})
			for _, p := range s.Processes {
				harness.SetClock(t, p.Dir, 0)
			}
			s.expectPage("after")
		})
	}
}

func TestAHostThatStartsWrongAndAloneSavesNothingMisdated(t *testing.T) {
	s, dir := newSite(t, "--nodes", "1"), filepath.Join(t.TempDir(), "host")
	s.Kill("server-0")
	harness.SetClock(t, dir, -5*time.Minute)
	s.startCollector(dir)
	s.scrapeAlone()
	back := float64(time.Now().Unix())
	s.Restart("server-0")
	if times := s.scrapes(); times[0] > back {
		t.Errorf("no scrape is saved from before %.0f: %.0f", back, times)
	}
}

func TestTheSpoolOfAnEarlierRunThatWasWrongAndAloneIsCorrected(t *testing.T) {
	s, dir := newSite(t, "--nodes", "1"), filepath.Join(t.TempDir(), "host")
	s.Kill("server-0")
	harness.SetClock(t, dir, -5*time.Minute)
	wrong := s.startCollector(dir)
	s.scrapeAlone()
	wrong.Stop(syscall.SIGTERM)
	harness.SetClock(t, dir, 0)
	back := float64(time.Now().Unix())
	s.Restart("server-0")
	s.startCollector(dir)
	if times := s.scrapes(); times[0] > back {
		t.Errorf("no scrape is saved from before %.0f: %.0f", back, times)
	}
}

// Should the machine reboot before the cluster is back, that note is all that speaks against the spool.
func TestARunThatIsAloneNotesAJumpOfItsClock(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "host")
	harness.SetClock(t, dir, -5*time.Minute)
	harness.Start(t, harness.Vouch(), "collector", "--servers", "http://"+testkit.Address(testkit.Ports(t)), "--dir", dir,
		"--config", harness.File(t, "prometheus.yml", "scrape_configs: []"))
	await := func(want string) {
		harness.Eventually(t, func() error {
			if text, _ := os.ReadFile(filepath.Join(dir, "lone-runs")); !strings.Contains(string(text), want) {
				return fmt.Errorf("it has noted %q", text)
			}
			return nil
		})
	}
	await(`"Suspect":false`)
	harness.SetClock(t, dir, 0)
	await(`"Suspect":true`)
}
