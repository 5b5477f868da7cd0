package browser_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
)

func TestTheWaysToLookAtAnAnswer(t *testing.T) {
	t.Parallel()
	b, c := newTab(t), harness.Up(t, "--nodes", "1", "--shards", "2", "--overdue", "10m", "--max-staleness", "10m")
	pushHistory(t, c)
	pushBuckets(t, c)
	ask := func(expr, more string) {
		b.open(c.Query[0] + "/#/query?range=600&expr=" + url.QueryEscape(expr) + more)
	}

	ask("many", "&view=table")
	b.expect(".result", "300 series", "1 to 25 of 300")
	b.press(".pager button:last-child")
	b.expect(".pager", "26 to 50 of 300")
	b.screenshot("query-paged")
	b.click("button", "Stacked")
	b.expect(".result", "total would be too low")

	ask(total, "&step=60")
	b.expectCount("path.line", 3)
	if points, err := eval[int](b, `document.querySelector('path.line').getAttribute('d').split('L').length`); points < 9 || points > 11 {
		t.Errorf("ten minutes have %d points at a step of one (%v)", points, err)
	}
	b.click("button", "Add a query")
	b.keys("1000" + kb.Enter)
	b.expect(".legend", `1: {depot="north"}`, "2: 1000")
	b.expectCount(".certificate h2", 2)
	b.click("button", "Stacked")
	b.expectCount("path.layer", 4)
	b.expect(".chart svg", "10k") // No series alone reaches 5k.
	b.screenshot("query-stacked")
	b.click("button", "Remove")
	b.expectCount("path.layer", 3)

	_, err := eval[bool](b, `{ const past = document.querySelector('select.history'); past.value = 'many'; past.dispatchEvent(new Event('change')) }`)
	harness.Must(t, err)
	b.expect("textarea", "many")

	ask("wait_bucket", "&view=heatmap")
	b.expect(".chart svg", "≤ 0.1", "≤ ∞", "The strongest colour is 40")
	b.screenshot("query-heatmap")
	native, err := eval[string](b, `import('./ui/lib/heatmap.js').then(({buckets}) => JSON.stringify(buckets([1, 2].map(() =>
		({labels: {}, points: new Map([[9, {buckets: [[0, '2', '4', '5'], [0, '1', '2', '3']]}]])}))).map(s => [s.name, ...s.points])))`)
	if want := `[["≤ 2",[9,"6"]],["≤ 4",[9,"10"]]]`; native != want {
		t.Errorf("two native histograms give %s, want %s (%v)", native, want, err)
	}
}

// pushBuckets gives a histogram whose 40 observations move to slower buckets, and a metric with many series.
func pushBuckets(t *testing.T, c *harness.Cluster) {
	var samples []harness.Sample
	for ago := range 41 {
		at := time.Now().Add(-time.Duration(ago) * 15 * time.Second).UnixMilli()
		fast := min(40, 4*ago) // All are fast for most of the ten minutes, so some such step is still in view much later.
		for le, count := range map[string]int{"0.1": fast * fast / 40, "0.5": fast, "2.5": min(40, fast+20), "+Inf": 40} {
			samples = append(samples, harness.Sample{Labels: labels.FromStrings("__name__", "wait_bucket", "instance", "gate", "le", le), T: at, V: float64(count)})
		}
		for i := range 300 {
			samples = append(samples, harness.Sample{Labels: labels.FromStrings("__name__", "many", "instance", "gate", "id", fmt.Sprint(i)), T: at})
		}
	}
	harness.Must(t, harness.Write(t.Context(), c.Push[0], samples...))
}

func TestHelpAndRunbooksAreAtHand(t *testing.T) {
	t.Parallel()
	b, c := newTab(t), harness.Up(t, "--nodes", "1", "--shards", "2")
	harness.Must(t, c.Server(0).PutRules(t.Context(), "rules.yml", []byte(`groups: [{name: g, interval: 1s, rules: [
  {alert: Good, expr: vector(1), annotations: {runbook_url: "https://example.com/{{ $value }}"}},
  {alert: Hostile, expr: vector(1), annotations: {runbook_url: "javascript:alert(1)"}}]}]`)))
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprint(w, "# HELP wait Seconds at the gate.\n# TYPE wait summary\nwait_count 7\nwait_sum 7\n")
	}))
	t.Cleanup(target.Close)
	config := "scrape_configs: [{job_name: gate, scrape_interval: 1s, static_configs: [{targets: ['" + target.Listener.Addr().String() + "']}]}]"
	harness.Start(t, harness.Vouch(), "collector", "--servers", c.Query[0], "--dir", t.TempDir(), "--config", harness.File(t, "prometheus.yml", config))

	b.open(c.Query[0] + "/#/alerts")
	b.expect(".headline", "2 rules are firing")
	b.expectCount("a.runbook", 1)
	b.expect(`a.runbook[href="https://example.com/1"]`)
	b.screenshot("alerts-runbook")
	harness.Eventually(t, func() error {
		reply, err := c.Ask(0, "wait_count")
		if err == nil && len(reply.Data.Series) == 0 {
			err = fmt.Errorf("nothing has been scraped")
		}
		return err
	})
	b.open(c.Query[0] + "/#/query?view=table&expr=sum(wait_count)")
	b.expect(".help", "wait_count (summary) Seconds at the gate.")
	b.screenshot("query-help")
}

func TestTotalsLeaveOutTheStepsAtWhichAGroupIsWithheld(t *testing.T) {
	t.Parallel()
	b, c := newTab(t), harness.Up(t, "--nodes", "1", "--shards", "2", "--max-staleness", "10m")
	end := time.Now().Truncate(15 * time.Second).Add(-30 * time.Second)
	for ago := 40; ago >= 0; ago-- {
		var samples []harness.Sample
		for _, host := range []string{"a", "b"} {
			if host == "a" || ago < 10 || ago > 20 {
				samples = append(samples, harness.Sample{Labels: labels.FromStrings("__name__", "x", "instance", host), T: end.UnixMilli() - int64(ago)*15_000, V: 1})
			}
		}
		harness.Must(t, harness.Write(t.Context(), c.Push[0], samples...))
	}
	b.open(fmt.Sprint(c.Query[0], "/#/query?range=480&step=15&view=stacked&expr=x&end=", end.Unix()))
	b.expectCount("rect.withheld", 1)
	if runs, err := eval[string](b, `String([...document.querySelectorAll('path.layer')].map(p => p.getAttribute('d').split('M').length - 1))`); runs != "2,2" {
		t.Errorf("the layers have %s runs, and each should break at the gap (%v)", runs, err)
	}
}
