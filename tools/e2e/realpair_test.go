package e2e_test

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"vouch/tools/harness"
	"vouch/tools/testkit"
)

// A replica is one of a pair of Prometheus servers, labelled as the Prometheus Operator does it.
type replica struct {
	*harness.Program
	t                       *testing.T
	name, exporter, gateway string
	config, data            string
}

func (r *replica) configure(team string) {
	harness.Must(r.t, os.WriteFile(r.config, fmt.Appendf(nil, `
global:
  scrape_interval: 1s
  external_labels: {prometheus: monitoring/k8s, prometheus_replica: %s}
scrape_configs:
  - job_name: node
    static_configs: [{targets: [%q], labels: {team: %s}}]
remote_write:
  - url: %s/api/v1/write
    queue_config: {min_shards: 4, batch_send_deadline: 200ms}
`, r.name, r.exporter, team, r.gateway), 0o600))
}

func (r *replica) start() {
	r.Program = harness.Start(r.t, harness.Installed(r.t, "prometheus"), "--web.listen-address", "127.0.0.1:0", "--storage.tsdb.path", r.data, "--config.file", r.config)
}

func (r *replica) relabel(team string) {
	r.configure(team)
	r.Signal(syscall.SIGHUP)
}

// explain logs how some times are answered now, and what each replica has sent.
func explain(t *testing.T, c *harness.Cluster, expr string, times []model.Time) {
	const mostTimes = 6
	show := func(expr string, at model.Time) {
		if reply, err := c.Ask(1, expr, "time", at.String(), "certificate", "full", "min_coverage", "0"); reply != nil {
			t.Logf("%s at %v: %s", expr, at, reply.JSON)
		} else {
			t.Logf("%s at %v: %v", expr, at, err)
		}
	}
	for _, at := range times[:min(len(times), mostTimes)] {
		show(expr, at)
	}
	for _, sender := range []string{"", `,__sender__=~".+"`} {
		show(`{__name__=~"up|node_time_seconds|promhttp_metric_handler_requests_total",code=~"|200"`+sender+`}[10m]`, model.Now())
	}
}

// hasEveryScrape reports whether a replica's scrapes before and after a time have succeeded, and were punctual. On busy cores they may time out.
func hasEveryScrape(ups model.Matrix, at model.Time) bool {
	const widestGap = 1500
	return slices.ContainsFunc(ups, func(up *model.SampleStream) bool {
		next := slices.IndexFunc(up.Values, func(p model.SamplePair) bool { return p.Timestamp > at })
		if next < 1 {
			return false
		}
		before, after := up.Values[next-1], up.Values[next]
		return before.Value == 1 && after.Value == 1 && after.Timestamp-before.Timestamp <= widestGap
	})
}

// Every clean answer must count the one host once, while it is asked for and in the history.
func TestARealPairSurvivesAFailoverAndARelabelling(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--gateways", "2")
	exporter := testkit.Address(testkit.Ports(t))
	harness.Start(t, harness.Installed(t, "prometheus-node-exporter"), "--web.listen-address", exporter,
		"--collector.disable-defaults", "--collector.cpu", "--collector.meminfo", "--collector.time")
	var a, b replica
	for i, r := range []*replica{&a, &b} {
		*r = replica{t: t, name: fmt.Sprint("k8s-", i), exporter: exporter, gateway: c.Push[i], config: harness.File(t, "prometheus.yml", ""), data: t.TempDir()}
		r.configure("old")
	}

	const hosts, requests = `count(node_time_seconds) or vector(0)`, `promhttp_metric_handler_requests_total{code="200"}`
	var counts []model.SamplePair // of the clean answers
	var suspect []model.Time
	defer func() {
		if t.Failed() {
			explain(t, c, hosts, suspect)
		}
	}()
	await := func(condition string) {
		t.Helper()
		harness.Eventually(t, func() error {
			if v, warnings, _, err := promClient(t, c.Push[0]).Query(t.Context(), hosts, time.Time{}); err == nil && len(warnings) == 0 {
				counts = append(counts, model.SamplePair{Timestamp: v.(model.Vector)[0].Timestamp, Value: v.(model.Vector)[0].Value})
			}
			v, _, _, err := promClient(t, c.Push[0]).Query(t.Context(), condition, time.Time{})
			if err == nil && len(v.(model.Vector)) == 0 {
				return fmt.Errorf("%s is not true", condition)
			}
			return err
		})
	}
	scrapes := func(r *replica, team string) string {
		return fmt.Sprintf(`count_over_time(up{__sender__=~".*%s",team=%q}[4s]) >= 4`, r.name, team)
	}

	a.start()
	await(scrapes(&a, "old"))
	began := model.Now()
	b.start()
	await(scrapes(&b, "old"))
	a.Stop(syscall.SIGKILL)
	await(fmt.Sprintf(`node_time_seconds > %d`, time.Now().Unix()+4))
	a.start()
	await(scrapes(&a, "old"))
	relabelled := model.Now()
	b.relabel("new")
	await(scrapes(&b, "new"))
	a.relabel("new")
	await(scrapes(&a, "new"))
	settled := model.Now()
	await(fmt.Sprintf(`node_time_seconds{team="new"} > %d unless on () up{team="old"}`, settled.Unix()+2))

	ups, _, _, err := promClient(t, c.Query[1]).Query(t.Context(), `up{__sender__=~".+"}[10m]`, time.Time{})
	harness.Must(t, err)
	for at := began; at <= settled; at += 500 {
		v, warnings, _, err := promClient(t, c.Query[1]).Query(t.Context(), hosts, at.Time())
		if err == nil && len(warnings) == 0 {
			counts = append(counts, model.SamplePair{Timestamp: at, Value: v.(model.Vector)[0].Value})
		} else if agree := at < relabelled-2000 || at > settled-1000; agree && hasEveryScrape(ups.(model.Matrix), at) {
			suspect = append(suspect, at)
			t.Errorf("the replicas agree at %v, and one has every scrape, but the answer is not clean: %v %v", at, warnings, err)
		}
	}
	// A Prometheus that relabels a target may itself have it twice, until its old scrape loop has ended.
	for _, p := range counts {
		if p.Timestamp < began || p.Value == 1 {
			continue
		}
		own := func(r *replica) bool {
			expr := fmt.Sprintf(`count_over_time(((count(node_time_seconds{__sender__=~".*%s"}) or vector(0)) == %v)[1s:10ms])`, r.name, p.Value)
			v, _, _, err := promClient(t, c.Query[1]).Query(t.Context(), expr, (p.Timestamp + 10).Time())
			return err == nil && len(v.(model.Vector)) > 0
		}
		if explained := p.Value == 2 && slices.ContainsFunc([]*replica{&a, &b}, own); !explained || p.Timestamp < relabelled {
			suspect = append(suspect, p.Timestamp)
			t.Errorf("a clean answer counts %v hosts at %v; the labels began to change at %v", p.Value, p.Timestamp, relabelled)
		}
	}
	awaitValue(t, c, 2, 0, "sum(resets("+requests+"[10m]))", "min_coverage", "0")
	awaitValue(t, c, 2, 1, `max_over_time(count_over_time(node_time_seconds{team="old"}[10s])[10m:1s]) <= bool 11`, "min_coverage", "0")
}
