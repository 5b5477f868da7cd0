package e2e_test

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"vouch/internal/cli/client"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

// TestFirstFiveMinutes does what the README says to.
func TestFirstFiveMinutes(t *testing.T) {
	t.Parallel()
	const expr = "sum by (region) (rate(http_requests_total[1m]))"
	c := harness.Up(t, "--hosts", "4")
	harness.Eventually(t, func() error { return lacks(c.Up.Output(), "In another terminal") })
	harness.Must(t, lacks(c.Up.Output(), "3 replicas", `{region="`, "summary, under plan", "4 complete"))

	succeeds(t, c, []string{"query", "--range=5m", expr}, "SHAPE", "summary, under plan", "passed")
	succeeds(t, c, []string{"verify", "--range=5m", expr}, "0 beyond the bound")
	succeeds(t, c, []string{"verify", `quantile(0.9, dispatch_queue_parcels{region=~".+"})`}, "Compared 1 point", "0 beyond the bound")
	succeeds(t, c, []string{"status"}, "server-2", "4 live")
	var reply client.Reply
	harness.Must(t, json.Unmarshal([]byte(succeeds(t, c, []string{"query", "--json", "--source=exact", "count(up)"})), &reply))
	if reply.Certificate.Source != "exact" || reply.Data.Series[0].Values[0].Value != 4 {
		t.Errorf("count(up) = %+v", reply)
	}

	const dashboard, rules = "../../examples/tallowmere-dashboard.json", "../../examples/tallowmere-rules.yml"
	succeeds(t, c, []string{"plan", "explain", dashboard, rules}, "Summaries will answer 9 of 9 queries")
	succeeds(t, c, []string{"plan", "apply", "regions", dashboard, "--var", "region=north", "--var", "region=coast"}, "12 queries")
	succeeds(t, c, []string{"plan", "show"}, "regions", "tallowmere")
	succeeds(t, c, []string{"plan", "show", "regions"}, `region=~"coast"}[1m]`)
	succeeds(t, c, []string{"plan", "delete", "regions"})
	if output := succeeds(t, c, []string{"plan", "show"}); strings.Contains(output, "regions") {
		t.Errorf("the deleted set is still there:\n%s", output)
	}

	c.Kill("host-2")
	harness.Eventually(t, func() error {
		output, _ := c.Vouch("query", "count(up)")
		return lacks(output, "1 absent", `"host-2"`)
	})
	succeeds(t, c, []string{"status"}, "1 absent, 3 live", "host-2")
}

func TestBadCommandsSayWhatToDo(t *testing.T) {
	t.Parallel()
	refused := func(want string, args ...string) {
		t.Helper()
		output, err := harness.Run(t, append([]string{harness.Vouch()}, args...)...)
		if err == nil || !strings.Contains(output, want) {
			t.Errorf("vouch %q ended with %v, want a failure that says %q:\n%s", args, err, want, output)
		}
	}
	dir, port := t.TempDir(), testkit.Ports(t)
	refused("unknown command", "down")
	refused("see `vouch up --help`", "up", "--dri", dir)
	refused(`"dir" not set`, "up")
	refused("--nodes must be from 1", "up", "--dir", dir, "--nodes", "0")
	refused("--port must be from 1", "up", "--dir", dir, "--port", "65500")
	refused("--min-coverage must be from 0 to 1", "up", "--dir", dir, "--min-coverage", "90")
	refused("--retention", "server", "--dir", dir, "--retention", "forever")
	refused("is not like server-0=", "server", "--dir", dir, "--members", "10.0.0.1:9090")
	refused("does not include this server's --name", "server", "--dir", dir, "--members", "a=10.0.0.1:9090")
	refused("--alertmanager", "server", "--dir", dir, "--listen", testkit.Address(port), "--alertmanager", "10.0.0.9:9093")
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("commands that were refused left %v", left)
	}
	refused("nothing to do", "collector")
	refused("scrape_confgs", "collector", "--dir", dir, "--config", harness.File(t, "bad.yml", "scrape_confgs: []"))
	refused("usage: vouch query", "query", "sum", "(up)")
	refused("start one with `vouch up`", "query", "up", "--server", testkit.Address(port))
	refused("rules.yml", "plan", "apply", "a", harness.File(t, "rules.yml", "groups: [{name: a, rules: [{alert: A, expr: 'sum('}]}]"))

	busy, err := net.Listen("tcp", testkit.Address(port+201))
	harness.Must(t, err)
	defer busy.Close()
	refused(fmt.Sprintf("port %d is not free", port+201), "up", "--dir", dir, "--port", strconv.Itoa(port))

	c := harness.Up(t, "--nodes", "1", "--shards", "2")
	harness.Eventually(t, func() error { return lacks(c.Up.Output(), "keeps one replica") })
	refused("parse error", "query", "sum(", "--server", c.Query[0])
	refused("not a number from 0 to 1", "query", "up", "--min-coverage", "90%", "--server", c.Query[0])
	refused("is it a Vouch server", "query", "up", "--server", c.Query[0]+"/elsewhere")
	refused("stop the `vouch up` that runs there", "up", "--dir", c.Dir, "--port", strconv.Itoa(port))
	refused("stop the server that uses it", c.Process("server-0").Argv[1:]...)
	c.Up.Stop(syscall.SIGTERM)
	again := []string{"up", "--dir", c.Dir, "--port", strconv.Itoa(c.Port)}
	refused("resume it with --nodes 1", append(again, "--nodes", "3")...)
	refused("start it with --shards 2 --producer-label instance", append(again, "--shards", "2", "--producer-label", "host")...)
	c.Resume()
}
