package browser_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
	"vouch/tools/testkit"
)

// holds waits until a script gives true.
func (b tab) holds(script string) {
	b.t.Helper()
	harness.Eventually(b.t, func() error {
		if ok, err := eval[bool](b, "%s", script); !ok {
			page, _ := b.texts("body")
			return fmt.Errorf("this is not so: %s (%v) in:\n%s", script, err, page)
		}
		return nil
	})
}

func (b tab) resize(width, height int64) {
	b.t.Helper()
	_, err := chromedp.Call(b.ctx, emulation.SetDeviceMetricsOverride, emulation.SetDeviceMetricsOverrideParams{Width: width, Height: height, DeviceScaleFactor: 1})
	harness.Must(b.t, err)
}

func (b tab) copyLink() string {
	b.t.Helper()
	b.holds(`!!(navigator.clipboard.writeText = async text => { window.copied = text })`)
	b.click("button", "Copy link")
	address, err := eval[string](b, `copied`)
	harness.Must(b.t, err)
	return address
}

// picture is the lines of the graph, and the certificate beside it, without the advice on summaries.
func (b tab) picture() string {
	b.t.Helper()
	b.expect("path.line")
	all, err := eval[string](b, `[...document.querySelectorAll('path.line')].map(p => p.getAttribute('d')).join() +
		[...document.querySelectorAll('.certificate :is(.row, dd:not(:first-of-type), details code)')].map(e => e.textContent)`)
	harness.Must(b.t, err)
	return all
}

func TestAGraphMarksWhatLacksAHostAndItsLinkShowsTheSame(t *testing.T) {
	t.Parallel()
	b, c := newTab(t), harness.Up(t, "--nodes", "1", "--shards", "2", "--overdue", "10m", "--max-staleness", "10m")
	end := time.Now().Truncate(15 * time.Second)
	push := func(from, to int) {
		for ago := from; ago >= to; ago-- {
			var samples []harness.Sample
			for host, region := range map[string]string{"a": "north", "b": "north", "c": "south"} {
				if host != "b" || ago < 15 || ago > 20 {
					series := labels.FromStrings("__name__", "x", "instance", host, "region", region)
					samples = append(samples, harness.Sample{Labels: series, T: end.UnixMilli() - int64(ago)*15_000, V: 1})
				}
			}
			harness.Must(t, harness.Write(t.Context(), c.Push[0], samples...))
		}
	}
	push(60, 4)
	graph := c.Query[0] + "/#/query?range=480&step=15&expr=" + url.QueryEscape("sum by (region) (count_over_time(x[30s]))")
	b.open(graph)
	b.expect(".result", "lack a host")
	b.expectCount("path.line", 2)
	if rings, err := eval[string](b, `String([...document.querySelectorAll('path.lacking')].map(p => p.getAttribute('d').split('M').length - 1))`); rings != "6,0" {
		t.Errorf("the lines have %s rings (%v)", rings, err)
	}
	b.screenshot("query-lacking")

	b.click(".legend button", "north")
	b.expectCount("path.line", 1)
	b.expect(".certificate", "short of the time asked")
	shown, address := b.picture(), b.copyLink()
	push(3, 0)
	b.open(address)
	if again := b.picture(); again != shown {
		t.Errorf("%s shows\n%s\nfor\n%s", address, again, shown)
	}
	b.holds(`!!(fetch = (real => (path, options) => options.body?.has?.('cut') && !options.body.has('min_coverage')
		? new Response('{"error": "", "certificate": {"refused": "cut_expired"}}', {status: 422}) : real(path, options))(fetch))`)
	b.holds(`!!(location.hash += '&again=1')`)
	b.expect(".notice", "This link is too old")
	if lines, _, _ := strings.Cut(shown, "Certificate"); !strings.HasPrefix(b.picture(), lines+"Certificate") {
		t.Error("a link whose cut has expired shows other points")
	}
	b.click("button", "Run")
	b.holds(`!location.hash.includes('cut=')`)

	b.open(graph)
	b.expect("path.line")
	b.do(chromedp.Focus(chromedp.CSS("select[name=range]")))
	b.keys(kb.ArrowDown)
	b.keys(kb.ArrowDown)
	b.holds(`location.hash.includes('range=3600') && document.activeElement.name === 'range'`)
	b.open(graph + "&end=1e30")
	b.expect(".result", "no time")
}

func TestThePastIsNotBlamedOnThePresent(t *testing.T) {
	t.Parallel()
	b, c := newTab(t), harness.Up(t, "--nodes", "1", "--shards", "2", "--overdue", "2s")
	end := time.Now().Truncate(15 * time.Second)
	var samples []harness.Sample
	for ago := range int64(160) {
		for _, host := range []string{"dead", "other"} {
			samples = append(samples, harness.Sample{Labels: labels.FromStrings("__name__", "x", "instance", host), T: end.UnixMilli() - (164-ago)*15_000, V: 1})
		}
	}
	harness.Must(t, harness.Write(t.Context(), c.Push[0], samples...))
	harness.Must(t, c.Server(0).PutRules(t.Context(), "rules.yml", []byte(`groups: [{name: g, interval: 1s, rules: [
  {alert: Endless, expr: vector(1)/0, annotations: {message: Mend the belt., dashboard: belts-7}}]}]`)))
	b.open(c.Query[0] + "/#/alerts")
	b.expect("tbody", "+Inf", "message: Mend the belt.", "dashboard: belts-7")
	b.open(c.Query[0] + "/#/series")
	b.expect(".headline", "3 series", "The count was 0, 1 h ago")

	b.open(c.Query[0] + "/#/fleet")
	b.expect("tbody", "dead absent")
	b.open(fmt.Sprint(c.Query[0], "/#/query?range=300&expr=sum(x)&end=", end.Add(-25*time.Minute).Unix()))
	b.expect(".certificate .badge", "Complete")
}

func TestFailingScrapesAreBlamedAndLeaveTheFleetInView(t *testing.T) {
	t.Parallel()
	b, c := newTab(t), harness.Up(t, "--nodes", "1", "--shards", "2")
	var broken atomic.Bool
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		if broken.Load() {
			w.WriteHeader(http.StatusInternalServerError)
		}
		fmt.Fprintln(w, "mock_temp 70")
	}))
	t.Cleanup(target.Close)
	port, targets := testkit.Ports(t), fmt.Sprintf("{targets: [%q], labels: {instance: oven}}", target.Listener.Addr())
	for i := range 3 {
		targets += fmt.Sprintf(", {targets: [%q], labels: {instance: unplugged-%d}}", testkit.Address(port+i), i)
	}
	config := harness.File(t, "prometheus.yml", "scrape_configs: [{job_name: node, scrape_interval: 1s, static_configs: ["+targets+"]}]")
	harness.Start(t, harness.Vouch(), "collector", "--servers", c.Query[0], "--dir", t.TempDir(), "--config", config)
	harness.Must(t, c.Server(0).PutRules(t.Context(), "rules.yml", []byte(`groups: [{name: g, interval: 1s, rules: [{alert: Hot, expr: sum(mock_temp) > 50}]}]`)))
	b.open(c.Query[0] + "/#/alerts")
	b.expect(".rules", "firing Hot")
	broken.Store(true)
	b.expect(".rules", "withheld, because the scrapes of oven fail")
	b.click(".rules p a", "oven")
	b.expect("tbody", "oven failing")

	b.resize(1280, 800)
	b.open(c.Query[0] + "/#/fleet")
	b.expect(".targets", "4 targets are down")
	b.holds(`[...document.querySelectorAll('.toolbar, .card:not(.targets) tbody tr:first-child')].filter(e => e.getBoundingClientRect().bottom < innerHeight).length === 2`)
	b.screenshot("fleet-many-targets")
	b.do(chromedp.Focus(chromedp.CSS("input[type=search]")))
	b.keys("oven")
	b.expect(".targets", "1 target is down", "500")
}

func TestOddNamesSlowQueriesAndTheRunbookCanBeRead(t *testing.T) {
	t.Parallel()
	b, c := newTab(t), harness.Up(t, "--nodes", "1", "--shards", "2", "--slow-query", "1ms")
	odd := labels.FromStrings("__name__", "x", "instance", strings.Repeat("long", 75), "note", "a\u202eb")
	harness.Must(t, harness.Write(t.Context(), c.Push[0], harness.Sample{Labels: odd, T: time.Now().UnixMilli()}))
	b.open(c.Query[0] + "/#/fleet")
	b.expect("tbody", "longlong", `note a\u202eb`)
	b.holds(`[...document.querySelectorAll('.scroll')].every(e => e.scrollWidth <= e.clientWidth)`)

	const slow = "count_over_time(vector(1)[5d:1s])"
	_, err := harness.Do(t.Context(), http.MethodGet, c.Query[0]+"/api/v1/query?query="+url.QueryEscape(slow), nil, "X-Grafana-User", "viewer-7")
	harness.Must(t, err)
	b.open(c.Query[0] + "/#/cluster")
	b.expect(".querylog", "slow", slow, "user viewer-7")
	b.screenshot("cluster-queries")

	b.open(c.Query[0] + "/runbook/VouchTeamNearLimit")
	b.expect("main h3", "VouchTeamNearLimit")
	b.screenshot("runbook")
	b.click(`main a[href="teams.md#limits"]`, "")
	b.expect("h2:target", "Limits")
	b.expect("main table", "--max-series")
	b.expectCount(`main a[href^="../"]`, 0)

	b.resize(375, 700)
	b.open(c.Query[0] + "/#/series")
	b.expect("tbody", "longlong")
	b.holds(`document.documentElement.scrollWidth <= innerWidth`)
	b.holds(`!!(fetch = (real => (path, options) => path.includes('cardinality') ? new Response('{"error": "it needs too much memory"}', {status: 422}) : real(path, options))(fetch))`)
	b.do(chromedp.Focus(chromedp.CSS("select[name=since]")))
	b.keys(kb.ArrowDown)
	b.expect("main", "Cannot count", "It needs too much memory", "By metric")
	b.expect("tbody", "x 1")
	b.holds(`document.activeElement.name === 'since'`)
}
