package e2e_test

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/sched/pause"
	"vouch/tools/harness"
)

func TestAPrometheusFederatesAndHearsWhatIsMissing(t *testing.T) {
	t.Parallel()
	const hosts = 12
	rules := harness.File(t, "rules.yml", `groups: [{name: g, interval: 1s, rules: [{record: "all:load", expr: sum(load)}]}]`)
	c := harness.Up(t, "--nodes", "1", "--shards", "2", "--overdue", "4s", "--rules", rules, "--alertmanager", "http://127.0.0.1:1")
	var alive atomic.Int64
	alive.Store(hosts)
	var pushing sync.WaitGroup
	t.Cleanup(pushing.Wait)
	pushing.Go(func() {
		for pause.For(t.Context(), 500*time.Millisecond) {
			var samples []harness.Sample
			for i := range alive.Load() {
				for name, v := range map[string]float64{"up": 1, "load": 2} {
					samples = append(samples, harness.Sample{Labels: labels.FromStrings("__name__", name, "job", "j", "instance", fmt.Sprint("h", i)), T: time.Now().UnixMilli()/500*500 + 7, V: v})
				}
			}
			_ = harness.Write(t.Context(), c.Push[0], samples...) // What is lost is named, and the test waits for that to end.
		}
	})
	get := func(path string) string {
		reply, err := harness.Do(t.Context(), "GET", c.Push[0]+path, nil)
		if err != nil {
			return err.Error()
		}
		return reply.Status + " " + reply.Text
	}
	await := func(params string, parts ...string) (reply string) {
		t.Helper()
		harness.Eventually(t, func() error { reply = get("/federate?" + params); return lacks(reply, parts...) })
		return reply
	}
	ended := labels.FromStrings("__name__", "ended", "job", "other", "instance", "e")
	harness.Eventually(t, func() error {
		at := time.Now().UnixMilli()
		return harness.Write(t.Context(), c.Push[0], harness.Sample{Labels: ended, T: at - 2000, V: 1}, harness.Sample{Labels: ended, T: at - 1000, V: math.Float64frombits(value.StaleNaN)})
	})
	const all = `match[]=load&match[]=all:load&match[]=ended&match[]={__name__="load",instance="h0"}`
	reply := await(all, `load{instance="h11",job="j"} 2 `, "07\n", `all:load{instance=""} 24 `, "\nvouch_federate_clean 1")
	if strings.Count(reply, "\nload{") != hosts || strings.Contains(reply, "ended") {
		t.Errorf("each series that goes on is to come once:\n%s", reply)
	}
	await("match[]=nothing", "200 OK", "\nvouch_federate_clean 1")
	await("", "400", "match[]")
	await("match[]=sum(load)", "400")
	await("match[]=load&unconfirmed=allow", "400")

	_, prometheus := startPrometheus(t, t.TempDir(), fmt.Sprintf(`scrape_configs: [{job_name: federate, scrape_interval: 2s, honor_labels: true,
  metrics_path: /federate, params: {"match[]": [load, "all:load"]}, static_configs: [{targets: [%q]}]}]`, strings.TrimPrefix(c.Push[0], "http://")))
	sees := func(expr string) { t.Helper(); resultOf(t, prometheus, "query", url.Values{"query": {expr}}) }
	sees(`sum(load{job="j"}) == 24 and sum(all:load{instance=""}) == 24 and sum(vouch_federate_clean) == 1`)

	alive.Store(hosts - 1)
	sees(`vouch_federate_absent{producer="h11"} and on () vouch_federate_clean == 0 and on () up{job="federate"} == 1`)
	await("match[]=all:load", `producer="h11"`, "\nvouch_federate_clean 0")
	await("match[]=load&min_coverage=1", "503", "h11")
	await(`match[]=load{instance="h11"}`, "503", "h11")

	alive.Store(hosts / 2)
	sees(`up{job="federate"} == 0`)
	await("match[]=load", "503", "min_coverage=0")
	await("match[]=all:load", "503")
	await("match[]=load&min_coverage=0", `load{instance="h0",job="j"} 2 `, "\nvouch_federate_absent_producers 6")

	harness.Must(t, errors.Join(
		lacks(get("/api/v1/alertmanagers"), `"activeAlertmanagers":[{"url":"http://127.0.0.1:1/api/v2/alerts"}]`),
		lacks(get("/api/v1/status/runtimeinfo"), `"hostname":"server-0"`, `"reloadConfigSuccess":true`, `"storageRetention":"15d"`),
		lacks(get("/api/v1/targets/metadata"), "404", "Vouch does not serve", "/api/v1/metadata"),
	))
}
