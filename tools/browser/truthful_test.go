package browser_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
)

func TestNoTabIsGreenWhileAnswersAreTooOld(t *testing.T) {
	t.Parallel()
	b, c := openDemo(t, "--nodes", "1", "--overdue", "10m", "--max-staleness", "30s")
	c.Kill("host-1")
	b.expect(".panel", "The data is too old")
	harness.Must(t, b.shows(".headline.warn", "waiting for saltmarsh"))
	b.open(c.Demo + "/#/alerts?search=ServiceFailing")
	b.expect(".headline")
	if b.shows(".headline.good") == nil {
		t.Error("the Alerts tab is green")
	}

	b.click("nav a", "Fleet")
	b.expect(".headline.warn", "of 3 producers") // The Alerts tab may still be showing a warning of its own.
	c.Kill("server-0")
	b.expect(".trouble", "Not updated since")
	b.expectCount(".trouble .notice", 1)
}

func TestAHostWithAGapIsNotAlsoCountedComplete(t *testing.T) {
	t.Parallel()
	b, c := openDemo(t, "--nodes", "1")
	c.Kill("host-1")
	b.expect(".panel:first-child", "2 hosts complete, 1 missing")
	b.expect(".headline", "host-1 has stopped", "this gap will stay")
	c.Restart("host-1")
	b.expect(".headline", "3 hosts reporting")
	b.open(c.Demo)
	b.expect(".panel:first-child", "2 hosts complete, 1 missing")
}

// pushClock sends the time as a value until the test ends, so that no two moments have the same answer.
func pushClock(t *testing.T, c *harness.Cluster, instance string, every time.Duration) {
	push := func() error {
		now := time.Now().UnixMilli()
		return harness.Write(t.Context(), c.Push[0], harness.Sample{Labels: labels.FromStrings("__name__", instance+"_clock", "instance", instance), T: now, V: float64(now)})
	}
	harness.Eventually(t, push)
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for ; t.Context().Err() == nil; time.Sleep(every) {
			_ = push() // It fails while the test has the server frozen.
		}
	}()
}

func TestTheQueryTabSaysWhichAnswerItShows(t *testing.T) {
	t.Parallel()
	b, c := newTab(t), harness.Up(t, "--nodes", "1", "--shards", "2", "--overdue", "10m", "--max-staleness", "10m")
	pushClock(t, c, "a", 300*time.Millisecond)
	pushClock(t, c, "b", 1700*time.Millisecond)
	harness.Eventually(t, func() error {
		reply, err := c.Ask(0, "a_clock offset 2s and on () b_clock offset 2s")
		if err == nil && len(reply.Data.Series) == 0 {
			err = errors.New("the clocks are not complete yet")
		}
		return err
	})
	ask := func(expr, more string) {
		b.open(c.Query[0] + "/#/query?min_coverage=0&expr=" + url.QueryEscape(expr) + more)
	}
	markup := func(selector string) string {
		b.expect(selector)
		all, err := eval[string](b, `[...document.querySelectorAll(%q)].map(e => e.outerHTML).join()`, selector)
		harness.Must(t, err)
		return all
	}

	for more, shown := range map[string]string{"&view=table": "tbody tr", "&view=table&expr2=b_clock": "tbody tr", "&range=60&step=1&expr2=time()": "text.middle"} {
		ask("a_clock", more)
		first := markup(shown)
		time.Sleep(3 * time.Second) // The reader looks at it.
		_, err := eval[bool](b, `!!(navigator.clipboard.writeText = async text => { window.copied = text })`)
		harness.Must(t, err)
		b.click("button", "Copy link")
		address, err := eval[string](b, `copied`)
		harness.Must(t, err)
		b.open(address)
		if again := markup(shown); again != first {
			t.Errorf("%s shows %q, for %q", address, again, first)
		}
	}

	ask("a_clock", "&range=1e9&step=1e9")
	b.expect(".result", "No series match at any step up to")
	b.expect(".certificate", "The last step is at")

	ask(`up{a="日本語"} +* 2`, "")
	b.expect(".result", "ine 1, character 14")

	ask("a_clock", "&view=table")
	b.expect("tbody", "a_clock")
	server := c.Process("server-0").Pid
	harness.Must(t, syscall.Kill(server, syscall.SIGSTOP))
	defer syscall.Kill(server, syscall.SIGCONT)
	b.keys("-" + kb.Enter)
	b.expect(".result", "is not replying")
	b.expectCount("tbody, .certificate", 0)
}

func TestAnAlertShowsItsTextAndKeepsItsColumnsInView(t *testing.T) {
	t.Parallel()
	b, c := newTab(t), harness.Up(t, "--nodes", "1", "--shards", "2")
	harness.Must(t, c.Server(0).PutRules(t.Context(), "rules.yml", fmt.Appendf(nil, `groups: [{name: g, interval: 1s, rules: [
  {alert: Described, expr: vouch_server_up, annotations: {description: Mend the belt.}},
  {alert: Long, expr: vector(1), labels: {path: %s}, annotations: {summary: %[1]s}}]}]`, strings.Repeat("x", 300))))
	b.open(c.Query[0] + "/#/alerts")
	b.expect(".headline", "2 rules are firing")
	b.expect("tbody", "Mend the belt.")
	if hidden, err := eval[bool](b, `[...document.querySelectorAll('.scroll')].some(e => e.scrollWidth > e.clientWidth)`); hidden || err != nil {
		t.Errorf("some columns are out of view (%v)", err)
	}
	b.click("a.expr", "vouch_server_up")
	b.expect(".certificate", "None had to be waited for")
}

func TestThePagesOwnPollIsNoRecurringQuery(t *testing.T) {
	t.Parallel()
	b, c := newTab(t), harness.Up(t, "--nodes", "1", "--shards", "2")
	b.open(c.Query[0] + "/#/plan")
	harness.Eventually(t, func() error {
		_, err := harness.Do(t.Context(), http.MethodGet, c.Query[0]+"/api/v1/targets?health=down", nil)
		harness.Must(t, err)
		_, err = c.Ask(0, "sum(parcels @ 1)")
		harness.Must(t, err)
		return b.shows("main", "sum(parcels @ 1)")
	})
	if b.shows("main", "== 0") == nil {
		t.Error("the Plan tab lists the Fleet tab's query")
	}
}
