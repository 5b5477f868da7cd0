package e2e_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
)

func (c shared) prints(t *testing.T, holder string, args []string, parts ...string) {
	t.Helper()
	var output string
	harness.Eventually(t, func() error {
		output = c.vouch(t, holder, args...)
		return lacks(output, parts...)
	})
	t.Logf("vouch %q:\n%s", args, output)
}

func (c shared) testQueryLog(t *testing.T) {
	harness.Eventually(t, func() error {
		_, reply := c.as(t, "teams/ours/read").do("GET", c.Push[0]+"/api/v1/query?max_staleness=1ms&query=ours_total", nil, "X-Grafana-User", "viewer-7", "X-Dashboard-Uid", "checkout")
		return lacks(reply, `"refused":"stale"`)
	})
	const caller = "team=ours token=team-read user=viewer-7 dashboard=checkout from=127.0.0.1:"
	c.prints(t, "teams/ours/read", []string{"queries"}, caller, "(stale: the data is", "SLOW", "ours_alert")
	c.prints(t, "admin", []string{"status"}, "queries were refused in the last minute", "as stale")
	var logs []byte
	for i := range c.Query {
		log, _ := os.ReadFile(filepath.Join(c.Dir, fmt.Sprintf("server-%d.log", i)))
		logs = append(logs, log...)
	}
	harness.Must(t, lacks(string(logs), `msg="slow query"`, "team=ours token=team-read"))
}

func (c shared) testDrop(t *testing.T) {
	c.prints(t, "admin", []string{"usage"}, "ours", "zebra", "2 alerts, 4 recordings")
	c.prints(t, "teams/ours/read", []string{"usage", "ours_total"}, "2 dashboards", "ours-set", "checkout")
	c.prints(t, "teams/ours/admin", []string{"drop", "--yes", "common"}, "ours_alert", "needs an admin token")
	c.prints(t, "admin", []string{"drop", `common{team="zebra"}`}, "matches 1 series", "zebra_alert", "through total:common", "give --yes")
	c.prints(t, "admin", []string{"drop"}, "Nothing is being dropped")
	c.prints(t, "admin", []string{"drop", "--yes", `common{team="zebra"}`}, noError)
	c.await(t, "read", "count(common)", `"1"]`, `"absent_count":0`)
	c.prints(t, "admin", []string{"drop", "--undo", `{team="zebra",__name__="common"}`}, noError)
	c.await(t, "read", "count(common)", `"2"]`, `"absent_count":0`)
}

func TestACollectorsLeakStaysDroppedThroughARestart(t *testing.T) {
	t.Parallel()
	var scrapes atomic.Int64
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintf(w, "scrapes %[1]d\nleak{id=\"%[1]d\"} 1\nleak 1\n", scrapes.Add(1))
	}))
	defer target.Close()
	c := harness.Up(t, "--nodes", "1", "--shards", "1")
	config := fmt.Sprintf("scrape_configs: [{job_name: j, scrape_interval: 1s, static_configs: [{targets: ['%s']}]}]", target.Listener.Addr())
	harness.Start(t, harness.Vouch(), "collector", "--servers", c.Query[0], "--dir", t.TempDir(), "--config", harness.File(t, "prometheus.yml", config))
	awaitValue(t, c, 0, 2, "count(leak)")
	succeeds(t, c, []string{"drop", "--yes", "leak"}, "count(leak)")
	awaitValue(t, c, 0, 0, "count(leak) or vector(0)")
	before := askRaw(t, c.Query[0], "series", "match[]", "leak")

	c.Kill("server-0")
	c.Restart("server-0")
	awaitValue(t, c, 0, 1, fmt.Sprintf("scrapes > bool %d", scrapes.Load()+3))
	harness.Must(t, lacks(askRaw(t, c.Query[0], "query", "query", `count({job="j"})`), `"absent_count":0`))
	if after := askRaw(t, c.Query[0], "series", "match[]", "leak"); after != before {
		t.Errorf("the leak had %s, and has %s", before, after)
	}
}

// Each push follows the reply at once, and so comes before the shard's next tick.
func TestADropAndItsUndoingHoldFromTheirReplies(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1", "--shards", "2")
	push := func(value float64) {
		sample := harness.Sample{Labels: labels.FromStrings("__name__", "leak", "instance", "host", "round", fmt.Sprint(value)), T: time.Now().UnixMilli(), V: value}
		harness.Eventually(t, func() error { return harness.Write(t.Context(), c.Push[0], sample) })
	}
	push(1)
	for round := range 3 {
		succeeds(t, c, []string{"drop", "--yes", "leak"})
		push(float64(1000 + round))
		succeeds(t, c, []string{"drop", "--undo", "leak"})
		push(float64(2 + round))
	}
	awaitValue(t, c, 0, 1+2+3+4, "sum(max_over_time(leak[10m]))", "min_coverage", "0")
}
