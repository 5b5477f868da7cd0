package browser_test

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
)

const (
	hosts = 60
	// hostile would run, or at least be blocked noisily, if it were ever taken for markup.
	hostile  = `<img src=x onerror=alert(1)>`
	total    = `sum by (depot) (parcels)`
	sketched = `quantile(0.9, parcels)`
)

// TestPagesOfOneServer goes from an empty server, through one with samples, to a dead one.
func TestPagesOfOneServer(t *testing.T) {
	t.Parallel()
	b := newTab(t)
	c := harness.Up(t, "--nodes", "1", "--shards", "2", "--overdue", "10m", "--max-staleness", "10m")
	for page, text := range map[string]string{
		"query": "Every answer comes with a certificate", "fleet": "Nothing has been sent yet",
		"alerts": "There are no alerting rules", "plan": "The plan is empty", "cluster": "The server is ready",
	} {
		b.open(c.Query[0] + "/#/" + page)
		b.expect("main", text)
		b.screenshot(page + "-empty")
	}

	pushHistory(t, c)
	_, err := c.Server(0).PutSet(t.Context(), "parcels", apiv1.Set{Queries: []apiv1.Declared{
		{Expr: total, Range: apiv1.Duration(2 * time.Hour)}, {Expr: sketched, Range: apiv1.Duration(2 * time.Hour)},
	}})
	harness.Must(t, err)
	b.open(c.Query[0] + "/#/plan")
	b.expect("main", "is in force", "exact sum by (depot)", "quantile sketch", "parcels 2")

	ask := func(expr, more string) { b.open(c.Query[0] + "/#/query?expr=" + url.QueryEscape(expr) + more) }
	editing(b, c.Query[0])
	graphs(b, ask)
	failures(b, ask)
	paging(b, c.Query[0])

	b.click("nav a", "Plan")
	harness.Eventually(t, func() error {
		_, err := c.Ask(0, "sum(parcels @ 1)")
		harness.Must(t, err)
		return b.shows("main", "sum(parcels @ 1)", "Summaries cannot answer this query")
	})
	b.screenshot("plan")

	c.Kill("server-0")
	b.expect(".trouble", "Not updated since", "cannot be reached")
	b.expect(".stale", "is in force")
	b.screenshot("plan-error")
	for _, page := range []string{"Fleet", "Alerts", "Cluster"} {
		b.click("nav a", page)
		b.expect(".trouble", "Cannot load this page")
		b.screenshot(page + "-error")
	}
}

// pushHistory gives each host ten minutes of samples.
func pushHistory(t *testing.T, c *harness.Cluster) {
	var samples []harness.Sample
	now := time.Now()
	for i := range hosts {
		series := labels.FromStrings("__name__", "parcels", "instance", fmt.Sprintf("host-%02d", i), "depot", []string{"north", "south", hostile}[i%3])
		for ago := 40; ago >= 0; ago-- {
			samples = append(samples, harness.Sample{Labels: series, T: now.Add(-time.Duration(ago) * 15 * time.Second).UnixMilli(), V: float64(100 + i*(1+i%3) + ago%9)})
		}
	}
	harness.Eventually(t, func() error { return harness.Write(t.Context(), c.Push[0], samples...) })
}

func editing(b tab, server string) {
	b.open(server)
	b.expect("textarea:focus")
	complete := func(typed, offered, then string) {
		b.t.Helper()
		b.keys(typed)
		b.expect("#suggestions li:first-child", offered)
		b.keys(then)
	}
	complete("max_over_t", "(range vector)", kb.Tab)
	complete("parc", "parcels metric", kb.Tab)
	complete("{de", "depot label", kb.ArrowDown+kb.Enter)
	b.keys(`="`)
	b.expect("#suggestions", "north", "south", hostile)
	b.screenshot("query-completing")
	complete("so", "south", kb.Tab)
	b.keys("}")
	b.expect(".mistake", "unclosed left parenthesis")
	b.keys("[1m])" + kb.Enter)
	b.expect("textarea", `max_over_time(parcels{depot="south"}[1m])`)
	b.expectCount("path.line", hosts/3)
	b.expect(".certificate", "Raw samples, since summaries could not answer", "not in the plan", "All 20")
}

func graphs(b tab, ask func(expr, more string)) {
	ask(total, "&range=900")
	b.expect(".legend", "north", "south", hostile)
	b.expect(".watermark", "complete to")
	b.expect(".certificate", "Summaries. They passed every check", "Exact. Nothing was estimated")
	b.click(".legend button", "north")
	b.expectCount("path.line", 1)

	b.do(chromedp.DragAndDropXY(600, 350, 800, 350))
	b.expect("input[type=datetime-local]")
	b.expect(".certificate", "Complete for all of the time asked about")
	b.click("button", "Table")
	b.expectCount("tbody tr", 3)
	b.screenshot("query-table")
	rows, err := b.texts("tbody tr")
	harness.Must(b.t, err)
	address, err := run(b, chromedp.Location())
	harness.Must(b.t, err)
	b.open(address)
	b.expectCount("tbody tr", 3)
	if again, _ := b.texts("tbody tr"); !slices.Equal(slices.Sorted(slices.Values(rows)), slices.Sorted(slices.Values(again))) {
		b.t.Errorf("%s showed %q, and then %q", address, rows, again)
	}

	ask(sketched, "&range=900")
	b.expectCount("path.band", 1)
	b.expect(".certificate", "Estimated. Every value is within 0.5")
	b.click("button", "Verify")
	b.expect(".verification", "Verified", "The largest error is")
	b.screenshot("query-sketch")

	// No server gives a wrong answer on request, so one is spoiled on its way to being verified.
	found, err := eval[int](b, `import('./ui/lib/answer.js').then(async ({ask, grid, verify}) => {
		const answer = await ask({query: %q, ...grid(Date.now() / 1000, 300)});
		const {points} = answer.series[0], [first, second] = points.keys();
		points.set(first, String(points.get(first) * 1.02));
		points.delete(second);
		return (await verify(answer)).differences.length; })`, sketched)
	if found != 2 {
		b.t.Errorf("verifying finds %d of a wrong point and a missing one (%v)", found, err)
	}
}

func failures(b tab, ask func(expr, more string)) {
	ask("no_such_metric", "")
	b.expect(".result", "No series match")
	b.screenshot("query-nothing")
	ask("sum(parcels offset -1m)", "")
	b.expect(".result .notice", "reads past the watermark")
	b.expect(".certificate", "See the warning")
	ask("sum(parcels", "")
	b.expect(".result", "cannot be run", "unclosed left parenthesis")
	b.screenshot("query-error")
	ask("min(parcels)", "&source=summary")
	b.expect(".result", "Refused: summaries do not cover this")
	b.screenshot("query-refused")
	b.click("button", "Answer from raw samples")
	b.expectCount("path.line", 1)
}

func paging(b tab, server string) {
	b.open(server + "/#/fleet")
	b.expect(".pager", "1 to 25 of 60")
	b.press(".pager button:last-child")
	b.expect(".pager", "26 to 50 of 60")
	b.expect("tbody tr:first-child", "host-25")
	b.do(chromedp.Focus(chromedp.CSS("input[type=search]")))
	b.keys("host-4")
	b.expect(".headline", "10 matching producers")
	b.expectCount("tbody tr", 10)
	b.expect("input[type=search]:focus")
}
