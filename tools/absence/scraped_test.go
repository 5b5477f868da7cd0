package absence_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"

	"vouch/tools/harness"
)

// A target exposes what it is given, and fails while that is nothing.
type target struct {
	page atomic.Value
	argv []string // of its collector
}

func (t trial) target(id, page string) *target {
	x := new(target)
	x.page.Store(page)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if page := x.page.Load(); page != "" {
			w.Header().Set("Content-Type", "text/plain; version=0.0.4")
			fmt.Fprintln(w, page)
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(server.Close)
	config := fmt.Sprintf("scrape_configs: [{job_name: %s, scrape_interval: 1s, static_configs: [{targets: [%q], labels: {instance: %[1]s}}]}]", id, server.Listener.Addr())
	x.argv = []string{harness.Vouch(), "collector", "--servers", t.Query[0], "--dir", t.TempDir(), "--config", harness.File(t, "prometheus.yml", config)}
	return x
}

func (t trial) watermark(expr string) int {
	return int(t.ask(expr, "source=exact").Certificate.Watermark) - int(t.start.Unix())
}

func scrapeFails(t trial) {
	const named = `sf failing {__name__="sf"}`
	t.plan(`sum(sf)`)
	x := t.target("sf", "sf 1\nsf_ended 1")
	harness.Start(t, x.argv...)
	t.await(`sum(sf_ended)`, "1")
	x.page.Store("sf 1")
	t.await(`sum(sf_ended) or vector(0)`, "0", strict)
	x.page.Store("")
	t.await(`sum(sf) or vector(0)`, "incomplete; "+named)
	during := t.watermark(`up{job="sf"}`)
	t.wantByNextStep(`up{job="sf"}`, "0", strict)
	t.want(`sum(sf_ended) or vector(0)`, "0", strict)
	x.page.Store("sf 1")
	t.await(`sum(sf)`, "1", strict)
	t.want(`sum(sf)`, "incomplete; "+named, t.at(during))
	t.want(`max_over_time(sf[30d])`, "1; "+named, strict)
}

func collectorStops(t trial) {
	x := t.target("cs", "cs 1")
	first := harness.Start(t, x.argv...)
	t.await(`count_over_time(cs[3s])`, "3")
	first.Stop(syscall.SIGTERM)
	during := t.now() + 5
	t.await(`sum(cs) or vector(0)`, "incomplete; cs absent")
	second := harness.Start(t, append(x.argv, "--sign-off")...)
	t.await(`count_over_time(cs[3s])`, "3", strict)
	t.want(`sum(cs)`, "incomplete; cs gap", t.at(during))
	second.Stop(syscall.SIGTERM)
	t.await(`sum(count_over_time(cs[2s])) or vector(0)`, "0", strict)
	t.want(`sum(cs)`, "incomplete; cs gap", t.at(during))
}
