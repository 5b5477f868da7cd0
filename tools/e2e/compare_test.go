package e2e_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"vouch/internal/cli/compare"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

// Prometheus keeps the first host's series `planted` to itself.
const (
	comparedConfig = `
global: {scrape_interval: 1s, evaluation_interval: 1s, external_labels: {site: north%s}}
rule_files: [%q]
scrape_configs: [{job_name: sorter, static_configs: [{targets: [%s]}]}]
remote_write:
  - url: %s/api/v1/write
    queue_config: {batch_send_deadline: 200ms}
    write_relabel_configs: [{source_labels: [__name__, host], regex: "planted;0", action: drop}]
`
	comparedRules = `
groups:
  - name: sorters
    rules:
      - {record: "job:parcels:sum", expr: sum by (job) (parcels_total)}
      - {alert: Busy, expr: "rate(parcels_total[30s]) > 0", for: 2s}
      - {alert: Never, expr: "queue < 0"}
`
	plantedRules = `groups: [{name: planted, rules: [{alert: Planted, expr: "planted > 0", for: 2s}]}]`
)

func comparedDashboard(t *testing.T, titlesAndQueries ...string) string {
	var panels []any
	for pair := range slices.Chunk(titlesAndQueries, 2) {
		target := map[string]any{"expr": pair[1], "instant": pair[0] == "Instant"}
		panels = append(panels, map[string]any{"title": pair[0], "interval": "1s", "targets": []any{target}})
	}
	text, _ := json.Marshal(map[string]any{"panels": panels, "time": map[string]string{"from": "now-5s"}})
	return harness.File(t, "dashboard.json", string(text))
}

// startSorters returns three hosts as a list of targets. The last fails its scrapes once it is broken.
func startSorters(t *testing.T, broken *atomic.Bool) string {
	var targets []string
	began := time.Now()
	for host := range 3 {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if host == 2 && broken.Load() {
				w.WriteHeader(http.StatusInternalServerError)
				return
			}
			fmt.Fprintf(w, "parcels_total{host=\"%d\"} %d\nqueue{host=\"%[1]d\"} %[3]d\nplanted{host=\"%[1]d\"} 1\n", host, 1e6+time.Since(began).Microseconds(), 1234+host*77)
		}))
		t.Cleanup(s.Close)
		targets = append(targets, fmt.Sprintf("%q", s.Listener.Addr()))
	}
	return strings.Join(targets, ",")
}

func startCompared(t *testing.T, c *harness.Cluster, replica, rules, targets string) (url string) {
	address := testkit.Address(testkit.Ports(t))
	p := harness.Start(t, harness.Installed(t, "prometheus"), "--web.listen-address", address, "--storage.tsdb.path", t.TempDir(),
		"--config.file", harness.File(t, "prometheus.yml", fmt.Sprintf(comparedConfig, replica, rules, targets, c.Push[0])))
	t.Cleanup(func() { p.Stop(syscall.SIGKILL) })
	return "http://" + address
}

// compareAtWatermark goes through the gateway. It compares up to a moment for which Vouch has every host's samples.
func compareAtWatermark(t *testing.T, c *harness.Cluster, args ...string) (report compare.Report, verdicts string, status int) {
	t.Helper()
	var at model.Time
	harness.Eventually(t, func() error {
		reply, err := c.Ask(0, "count(up)", "source", "exact")
		if err == nil {
			at = model.Time(1000*reply.Certificate.Watermark) - 2000
		}
		return err
	})
	command := exec.Command(harness.Vouch(), append([]string{"compare", "--json", "--server", c.Push[0], "--range", "5s", "--time", at.String()}, args...)...)
	output, err := command.Output()
	if failed, ok := errors.AsType[*exec.ExitError](err); ok && len(output) == 0 {
		t.Fatalf("compare %q: %s", args, failed.Stderr)
	}
	harness.Must(t, json.Unmarshal(output, &report))
	var all []string
	for _, it := range report.Items {
		var episodes []string
		for _, e := range it.Episodes {
			episodes = append(episodes, " "+string(e.Verdict))
		}
		all = append(all, fmt.Sprintf("%s=%s%s", it.Name, it.Verdict, strings.Join(episodes, "")))
	}
	return report, strings.Join(all, ", "), command.ProcessState.ExitCode()
}

// awaitVerdicts waits until the range that is compared has moved into a state of the fleet.
func awaitVerdicts(t *testing.T, c *harness.Cluster, want string, wantStatus int, notes []string, args ...string) {
	t.Helper()
	harness.Eventually(t, func() error {
		report, verdicts, status := compareAtWatermark(t, c, args...)
		text, _ := json.Marshal(report)
		if verdicts != want || status != wantStatus {
			return fmt.Errorf("compare exits with %d after\n%s\nand should with %d after\n%s\n%s", status, verdicts, wantStatus, want, text)
		}
		return lacks(string(text), notes...)
	})
}

func TestCompareFindsAPlantedDifferenceAndAWithheldHost(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1")
	var broken atomic.Bool
	rules := harness.File(t, "rules.yml", comparedRules)
	prometheus := "--prometheus=" + startCompared(t, c, "", rules, startSorters(t, &broken))
	healthy := comparedDashboard(t, "Rates", "rate(parcels_total[30s])", "Instant", "sum(parcels_total)", "Median", "quantile(0.5, queue)", "Recorded", "job:parcels:sum")
	succeeds(t, c, []string{"plan", "apply", "sorters", healthy})
	succeeds(t, c, []string{"rules", "apply", rules})
	awaitValue(t, c, 0, 3, "count(count_over_time(up[1m]) > 12)")

	awaitVerdicts(t, c, "Rates=same, Instant=same, Median=same, Recorded=same, job:parcels:sum=same, Busy=same same same same, Never=same", 0,
		[]string{"Vouch's summaries are up to", "results that Prometheus has recorded"}, prometheus, healthy, rules)
	awaitVerdicts(t, c, "Rates=same, Instant=same, Median=same, Recorded=same, job:parcels:sum=same", 0, []string{"loaded as rules.yml"}, prometheus, healthy)

	planted, plantedAlert := comparedDashboard(t, "Planted", "sum(planted)"), harness.File(t, "planted.yml", plantedRules)
	awaitVerdicts(t, c, "Planted=different, Planted=different different same same", 1, []string{`"prometheus":"3","vouch":"2"`}, prometheus, planted, plantedAlert)
	awaitVerdicts(t, c, "Planted=same", 0, nil, prometheus, "--tolerance", "0.4", planted)
	awaitVerdicts(t, c, "Queue=different", 1, []string{`"vouch":"missing"`}, prometheus, "--match", `{site="south"}`, comparedDashboard(t, "Queue", "sum(queue)"))
	awaitVerdicts(t, c, "Clash=failed", 1, []string{"no answer from Vouch"}, prometheus, comparedDashboard(t, "Clash", "queue + on () queue"))

	for complaint, args := range map[string][]string{
		"give --prometheus":        {healthy},
		"cannot query":             {"--prometheus", testkit.Address(testkit.Ports(t)), healthy},
		"has sent no target":       {prometheus, "--sender", "nobody", healthy},
		"--tolerance must":         {prometheus, "--tolerance", "NaN", healthy},
		"not between 1970 and now": {prometheus, "--time", "9999999999", healthy},
		"found no query":           {prometheus, harness.File(t, "empty.yml", "")},
	} {
		if output, err := c.Vouch(append([]string{"compare"}, args...)...); err == nil || !strings.Contains(output, complaint) {
			t.Errorf("compare %q gives %v and %q, and should complain of %q", args, err, output, complaint)
		}
	}
	harness.Eventually(t, func() error {
		output, _ := c.Vouch("compare", prometheus, "--range", "5s", "--time", model.Now().Add(-4*time.Second).String(), healthy, planted, plantedAlert)
		return lacks(output, `DIFFERENT  panel "Planted"`, "3 in Prometheus and 2 in Vouch", "and in Vouch never", "2 different")
	})

	broken.Store(true) // Prometheus goes on drawing that host's rate, and Vouch does not.
	rates := comparedDashboard(t, "Rates", "rate(parcels_total[1m])", "Others", `queue{host!="2"}`, "Dark", `rate(parcels_total{host="2"}[1m])`)
	busy := harness.File(t, "busy.yml", `groups: [{name: busy, rules: [{alert: Busy, expr: "rate(parcels_total[1m]) > 0"}]}]`)
	awaitVerdicts(t, c, "Rates=withheld, Others=same, Dark=withheld, Busy=withheld same same withheld", 0, nil, prometheus, rates, busy)
}

func TestCompareTakesAPairBySender(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1")
	targets, rules := startSorters(t, new(atomic.Bool)), harness.File(t, "rules.yml", "")
	parcels, planted := comparedDashboard(t, "Parcels", "sum(parcels_total)"), comparedDashboard(t, "Planted", "sum(planted)")
	urls := map[string]string{}
	for _, name := range []string{"a", "b"} {
		urls[name] = "--prometheus=" + startCompared(t, c, ", __replica__: "+name, rules, targets)
	}
	awaitValue(t, c, 0, 6, `count(count_over_time(up{__sender__=~".+"}[1m]) > 10)`)
	differs := 0
	for name, prometheus := range urls {
		if report, _, status := compareAtWatermark(t, c, prometheus, parcels); status == 1 {
			differs++
			harness.Must(t, lacks(fmt.Sprint(report.Notes), "give --sender "+name))
		}
		awaitVerdicts(t, c, "Parcels=same, Planted=different", 1, nil, prometheus, "--sender", name, parcels, planted)
	}
	if differs == 0 {
		t.Error("each scrape is shown from one replica, yet both replicas have the same answers as Vouch")
	}
}
