package main

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"vouch/internal/collector/pushtest"
	"vouch/internal/sched/pause"
)

// collectors share the hosts among them. One for each would not fit on a machine.
const collectors = 20

func timeCollectors(ctx context.Context, t *target) (cost, error) {
	var scrapes atomic.Int64
	start := time.Now()
	exporter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host, _ := strconv.Atoi(r.URL.Path[1:])
		expose(w, pushtest.Scrape{Host: host, Turn: int(time.Since(start) / interval)})
		scrapes.Add(1)
	}))
	defer exporter.Close()
	for n := range collectors {
		config := fmt.Appendf(nil, "scrape_configs:\n- job_name: scanner\n  scrape_interval: %s\n  static_configs:\n", interval)
		for host := n; host < *hosts; host += collectors {
			config = fmt.Appendf(config, "  - {targets: [%q], labels: {instance: host-%d, __metrics_path__: /%[2]d}}\n", exporter.Listener.Addr(), host)
		}
		dir := filepath.Join(t.dir, fmt.Sprint("collector-", n))
		if err := os.WriteFile(dir+".yml", config, 0o600); err != nil {
			return cost{}, err
		}
		if err := t.launch("collector", "--servers", t.Query[0], "--config", dir+".yml", "--dir", dir); err != nil {
			return cost{}, err
		}
	}
	pause.For(ctx, *warmup)
	scrapes.Store(0)
	c := t.during(func() { pause.For(ctx, *duration) })
	c.samples = float64(scrapes.Load() * pushtest.SeriesOfHost)
	return c, t.expect(ctx, "count(node_load1)", *hosts)
}

func expose(w http.ResponseWriter, scrape pushtest.Scrape) {
	w.Header().Set("Content-Type", "text/plain; version=0.0.4")
	text := bufio.NewWriter(w)
	defer text.Flush()
	for _, series := range scrape.Series() {
		text.WriteString(series.Labels[0].Value + "{")
		for _, l := range series.Labels[1:] {
			if l.Name != "instance" && l.Name != "job" {
				text.WriteString(l.Name + `="` + l.Value + `",`)
			}
		}
		fmt.Fprintln(text, "}", series.Samples[0].Value)
	}
}
