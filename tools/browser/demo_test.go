package browser_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"vouch/internal/wire/access"
	"vouch/tools/harness"
)

// openDemo shows three hosts, of which host-1 alone is in saltmarsh.
func openDemo(t *testing.T, flags ...string) (tab, *harness.Cluster) {
	b := newTab(t)
	c := harness.Up(t, append(flags, "--hosts", "3", "--shards", "2")...)
	harness.Eventually(t, func() error {
		_, err := harness.Do(t.Context(), http.MethodGet, c.Demo, nil)
		return err
	})
	b.open(c.Demo)
	b.expect(".headline", "3 hosts reporting")
	b.expectCount(".panel .badge.good", 6)
	b.expect(".panel:first-child", "saltmarsh", "From summaries", "3 hosts complete")
	b.screenshot("demo")
	return b, c
}

// The host stays late for longer than the test can take, so that a slow browser cannot miss it.
func TestALateHostIsWaitedFor(t *testing.T) {
	t.Parallel()
	b, c := openDemo(t, "--nodes", "1", "--overdue", "10m", "--max-staleness", "10m")
	b.press(`[aria-label="Cut off saltmarsh"]`)
	b.expect(".headline", "waiting for saltmarsh")
	b.open(c.Demo + "/#/fleet?by=depot")
	b.expect(".headline", "1 of 3 producers is late", "held back by host-1.")
	b.screenshot("fleet-late")
}

// TestBreakingTheDemo follows an outage of one depot through every page.
func TestBreakingTheDemo(t *testing.T) {
	t.Parallel()
	b, c := openDemo(t, "--overdue", "15s")
	b.press(`[aria-label="Cut off saltmarsh"]`)
	b.expect(`[aria-label="Reconnect saltmarsh"]`)
	b.open(c.Demo + "/#/fleet?by=depot")
	b.expect(".headline", "1 of 3 producers is missing", "Nobody holds it back")
	b.press(`a[href*=saltmarsh]`)
	b.expect(".headline", "1 of 1 matching producer is missing")
	b.expect("tbody", "host-1 absent")

	b.click("nav a", "Alerts")
	b.expect(".rules", "firing DepotDark", "No host of saltmarsh", "unknown ServiceFailing", "withheld, because samples of host-1 are missing")
	b.screenshot("alerts")

	b.click("nav a", "Tallowmere")
	b.expect(".headline", "goes on without saltmarsh")
	b.expect(".panel:first-child", "1 group withheld", "2 hosts complete, 1 missing")
	b.expect(".panel:first-child rect.withheld")
	b.screenshot("demo-cut")
	b.click(".panel a", "Requests by depot")
	b.expect(".certificate", "1 missing, and 2 complete", "host-1 absent", `depot="saltmarsh"`, "none of its producers")
	b.click("button", "Verify")
	b.expect(".verification", "Verified", "no difference")
	b.screenshot("query-withheld")
	b.click("button", "Table")
	b.expect("tbody tr:first-child", "saltmarsh", "withheld")

	b.click("nav a", "Tallowmere")
	b.press(`[aria-label="Reconnect saltmarsh"]`)
	b.expect(".headline", "3 hosts reporting")
	b.expectCount(".panel .badge.good", 6)
	b.expectCount(".withheld", 0)
	b.press("aside select + button")
	b.expect("aside", "Nothing was counted twice")
	if b.shows("aside", "sent 0 samples") == nil || b.shows("aside", "with 0 of") == nil {
		t.Error("the replay sent nothing that was acknowledged")
	}

	b.click("nav a", "Cluster")
	b.expect(".headline", "All 3 servers are ready")
	b.expect("main", "server-2 ready Yes 2 of 2", "The exact budget")
	b.screenshot("cluster")
	c.Kill("server-0")
	b.expect(".headline", "1 of 3 servers is not ready", "server-0 is unreachable", "Every shard is still served")
	b.expect("main", "server-1 (this one) ready No", "server-0: unreachable")
	b.screenshot("cluster-degraded")
	c.Kill("server-1")
	b.expect(".headline", "A majority is lost", "shard-0, shard-1", "bring back 1 of server-0, server-1")
	b.expect("main", "nobody unknown")
	b.screenshot("cluster-down")
}

func TestTokens(t *testing.T) {
	t.Parallel()
	b := newTab(t)
	c := harness.Up(t, "--secure", "--hosts", "2", "--nodes", "1", "--shards", "1")
	signIn := func(role access.Role) {
		t.Helper()
		token, err := os.ReadFile(filepath.Join(c.FolderOf(access.ForRole(role)), access.TokenFile))
		harness.Must(t, err)
		b.expect("input[type=password]:focus")
		b.keys(strings.TrimSpace(string(token)) + "\r")
	}
	b.open(c.Query[0] + "/#/fleet")
	b.expect("main", "needs a token")
	signIn(access.Write)
	b.expect("main", "That token was refused", "is a write token")
	b.screenshot("signin")
	signIn(access.Read)
	b.expect(".headline", "All 2 producers are on time")
	b.click("nav a", "Cluster")
	b.expect(".headline", "The server is ready", "one replica")

	t.Log("A server has none of the demo.")
	b.expectCount("nav a", 6)
	for _, path := range []string{"/ui/demo/dashboard.js", "/demo/hosts"} {
		admin, err := access.Load(c.FolderOf(access.ForRole(access.Admin)))
		harness.Must(t, err)
		resp, err := admin.Client().Get(c.Query[0] + path)
		harness.Must(t, err)
		resp.Body.Close()
		if resp.StatusCode != http.StatusNotFound {
			t.Errorf("a server answers %s with %s", path, resp.Status)
		}
	}

	t.Log("The demo lends nobody its certificate.")
	b.open(c.Demo)
	b.expect("main", "needs a token")
	for _, path := range []string{"api/v1/fleet", "demo/hosts", "debug/pprof/"} {
		if status, err := eval[int](b, `fetch(%q).then(reply => reply.status)`, path); status != http.StatusUnauthorized {
			t.Errorf("without a token, %s gives %d, %v", path, status, err)
		}
	}
	signIn(access.Read)
	b.press(`[aria-label="Cut off saltmarsh"]`)
	b.expect("aside", "needs an admin token")
	b.click("button", "Sign out")
	signIn(access.Admin)
	b.press(`[aria-label="Cut off saltmarsh"]`)
	b.expect(`[aria-label="Reconnect saltmarsh"]`)
}
