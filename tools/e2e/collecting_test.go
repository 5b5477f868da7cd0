package e2e_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

// exporter serves one gauge, and returns its host:port.
func exporter(t *testing.T) string {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintln(w, "parcels 7")
	}))
	t.Cleanup(s.Close)
	return s.Listener.Addr().String()
}

// A scraping is a collector with a configuration file and a status port.
type scraping struct {
	*harness.Program
	t            *testing.T
	file, status string
}

func startScraping(t *testing.T, c *harness.Cluster, config string, flags ...string) scraping {
	address := testkit.Address(testkit.Ports(t))
	s := scraping{t: t, file: harness.File(t, "prometheus.yml", config), status: "http://" + address}
	s.Program = harness.Start(t, append([]string{harness.Vouch(), "collector", "--servers", c.Query[0], "--dir", t.TempDir(),
		"--config", s.file, "--status", address}, flags...)...)
	return s
}

func (s scraping) write(config string) {
	harness.Must(s.t, os.WriteFile(s.file, []byte(config), 0o644))
}

func (s scraping) awaits(method, path string, status int, parts ...string) {
	s.t.Helper()
	harness.Eventually(s.t, func() error {
		reply, err := harness.Do(s.t.Context(), method, s.status+path, nil)
		if err != nil {
			return err
		}
		return lacks(reply.Status+reply.Text, append(parts, fmt.Sprint(status, " ", http.StatusText(status)))...)
	})
}

// jobs takes names and their addresses in turn.
func jobs(pairs ...string) string {
	config := []byte("global: {scrape_interval: 1s, external_labels: {site: north}}\nscrape_configs:\n")
	for i := 0; i < len(pairs); i += 2 {
		config = fmt.Appendf(config, "- {job_name: %s, static_configs: [{targets: [%q]}]}\n", pairs[i], pairs[i+1])
	}
	return string(config)
}

func TestACollectorReloadsAndKeepsItsConfigurationIfTheNewOneIsBad(t *testing.T) {
	t.Parallel()
	c, first, second := harness.Up(t, "--nodes", "1"), exporter(t), exporter(t)
	s := startScraping(t, c, jobs("first", first))
	awaitValue(t, c, 0, 7, `parcels{job="first"}`)

	for bad, why := range map[string]string{
		"scrape_configs: [{job_name: x, ec2_sd_configs: [{}]}]":         "agent mode",
		jobs() + "- {job_name: first, tls_config: {ca_file: /nowhere}}": "/nowhere",
		strings.Replace(jobs("first", first), "north", "south", 1):      "external_labels",
	} {
		s.write(bad)
		s.awaits("POST", "/-/reload", 500, "as it was", why)
	}
	s.Signal(syscall.SIGHUP)
	s.awaits("GET", "/metrics", 200, "vouch_collector_reload_failed 1")
	s.awaits("GET", "/api/v1/targets", 200, first, `"health":"up"`)

	s.write(jobs("first", first, "second", second))
	s.awaits("POST", "/-/reload", 200)
	awaitValue(t, c, 0, 14, `sum(parcels)`)

	// The series of a job that is deleted end, so nobody is named for them.
	s.write(jobs("second", second))
	s.Signal(syscall.SIGHUP)
	awaitValue(t, c, 0, 7, `sum(parcels)`)
	if reply, err := c.Ask(0, `sum(parcels)`); err != nil || len(reply.Warnings) > 0 {
		t.Errorf("the answer is not clean: %v %+v", err, reply)
	}
	s.awaits("GET", "/metrics", 200, "vouch_collector_reload_failed 0")
}

func TestSIGHUPHasAServerReloadItsRules(t *testing.T) {
	t.Parallel()
	rules := harness.File(t, "rules.yml", "groups: [{name: g, rules: [{alert: Always, expr: vector(1)}]}]")
	c := harness.Up(t, "--nodes", "1", "--rules", rules)
	harness.Must(t, syscall.Kill(c.Process("gateway-0").Pid, syscall.SIGHUP))
	harness.Must(t, syscall.Kill(c.Process("server-0").Pid, syscall.SIGHUP))
	harness.Eventually(t, func() error { return lacks(string(contentOf(t, c.Dir, "server-0.log")), "reloaded the rule files") })
	if reply, err := harness.Do(t.Context(), "GET", c.Push[0]+"/api/v1/rules", nil); err != nil || lacks(reply.Text, "Always") != nil {
		t.Errorf("through the gateway: %v %s", err, reply.Text)
	}
}

func TestAHostsExportersShareItsTokenAndEveryServerSaysWhyOneIsDown(t *testing.T) {
	t.Parallel()
	c, node, app, dead := harness.Up(t, "--secure"), exporter(t), exporter(t), testkit.Address(testkit.Ports(t))
	certs(t, c.Credentials, "--hosts", "127.0.0.1")
	s := startScraping(t, c, jobs("node", node, "app", app, "dead", dead), "--credentials", filepath.Join(c.Credentials, "hosts/127.0.0.1"))
	awaitValue(t, c, 0, 14, fmt.Sprintf(`sum(parcels{instance=~"%s|%s"})`, node, app))
	s.awaits("GET", "/-/ready", 200)
	s.awaits("GET", "/api/v1/targets?scrapePool=dead", 200, `"activeTargetCount":1`, "connection refused")

	reader := anonymous(t, c).withToken(c.Credentials, "read")
	awaitDown := func(base string, count int, parts ...string) {
		t.Helper()
		harness.Eventually(t, func() error {
			_, reply := reader.do("GET", base+"/api/v1/targets?health=down", nil)
			return lacks(reply, append(parts, fmt.Sprintf(`"activeTargetCount":%d`, count))...)
		})
	}
	for _, base := range append(c.Query, c.Push[0]) {
		awaitDown(base, 1, "connection refused", `"scrapeUrl":"http://`+dead, `"site":"north"`)
	}
	var all struct{ Data apiv1.Targets }
	harness.Must(t, json.Unmarshal([]byte(reader.gets(200, "GET", c.Query[1]+"/api/v1/targets?offset=1&limit=1", nil)), &all))
	if all.Data.Count != 3 || len(all.Data.Active) != 1 {
		t.Errorf("the second of three pages is %+v", all.Data)
	}

	_, port, _ := net.SplitHostPort(node)
	s.write(jobs("node", node, "app", app, "dead", dead, "another", "localhost:"+port))
	s.awaits("POST", "/-/reload", 200)
	s.awaits("GET", "/-/ready", 503, "refuses this collector", "localhost:"+port)

	s.Stop(syscall.SIGKILL)
	awaitDown(c.Query[0], 3, "no collector has said why")
}
