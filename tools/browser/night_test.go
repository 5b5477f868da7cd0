package browser_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"vouch/tools/harness"
)

const nightRules = `groups: [{name: g, interval: 1s, rules: [{alert: HostDead, expr: 'count by (zone) (up == 0) > 1',
  annotations: {runbook_url: '{{ $externalURL }}/runbook/incomplete'}}]}]`

type notification struct {
	GeneratorURL string
	Annotations  map[string]string
}

// A zone's exporters stop. Whoever is paged follows the links, and knows only the gateway's address.
func TestAPageAtNight(t *testing.T) {
	t.Parallel()
	var paged atomic.Pointer[notification]
	pager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var all []notification
		json.NewDecoder(r.Body).Decode(&all)
		for _, n := range all {
			if strings.HasSuffix(n.Annotations["runbook_url"], "incomplete") {
				paged.Store(&n)
			}
		}
	}))
	defer pager.Close()
	b, c := newTab(t), harness.Up(t, "--nodes", "1", "--shards", "2", "--alertmanager", pager.URL)
	harness.Must(t, c.Server(0).PutRules(t.Context(), "night", []byte(nightRules)))
	var dark atomic.Bool
	var targets []string
	for i := range 6 {
		exporter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "text/plain; version=0.0.4")
			if i < 2 && dark.Load() {
				w.WriteHeader(http.StatusInternalServerError)
			}
			fmt.Fprintln(w, "load 1")
		}))
		defer exporter.Close()
		targets = append(targets, fmt.Sprintf("{targets: ['%s'], labels: {zone: z%d}}", exporter.Listener.Addr(), i/2))
	}
	config := "scrape_configs: [{job_name: node, scrape_interval: 1s, static_configs: [" + strings.Join(targets, ",") + "]}]"
	harness.Start(t, harness.Vouch(), "collector", "--servers", c.Query[0], "--dir", t.TempDir(), "--config", harness.File(t, "prometheus.yml", config))
	prints := func(want string, args ...string) {
		harness.Eventually(t, func() error {
			if out, err := c.Vouch(append(args, "--server", c.Push[0])...); !strings.Contains(fmt.Sprint(out, err), want) {
				return fmt.Errorf("%s lacks %q: %s, %v", args, want, out, err)
			}
			return nil
		})
	}
	prints("123456", "query", "sum(load) + 123450")
	dark.Store(true)
	prints("the result is 4.", "query", "sum(load)")
	prints("samples of 2 producers are missing now", "status")
	prints("failing", "status")
	harness.Eventually(t, func() error {
		if paged.Load() == nil {
			return fmt.Errorf("nobody is paged")
		}
		return nil
	})

	viaGateway := strings.NewReplacer(c.Query[0], c.Push[0]).Replace
	b.open(viaGateway(paged.Load().Annotations["runbook_url"]))
	b.expect("body", "min_coverage")
	b.open(viaGateway(paged.Load().GeneratorURL))
	b.expect(".result tbody", "z0", "2")
	b.open(c.Push[0] + "/#/fleet")
	b.expect(".headline.bad", "2 of 6 producers are missing samples")
	b.expect("tbody", "failing")
	b.screenshot("night-fleet")
	b.open(c.Push[0] + "/#/query?view=table&expr=sum(load)")
	b.expect(".result", `All 2 producers with zone="z0" are failing since`, "the result is 4.", `Add zone!="z0" to leave them out`)
	b.screenshot("night-refusal")
	b.open(c.Push[0] + "/#/query?view=table&expr=sum(load)+%23+min_coverage=0")
	b.expect(".result tbody", "4")
}
