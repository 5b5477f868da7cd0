package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"vouch/internal/cli/demo/line"
	"vouch/internal/collector"
	"vouch/internal/wire/access"
)

const scrapeConfig = `global:
  scrape_interval: 5s
scrape_configs:
  - job_name: tallowmere
    static_configs:
      - targets: [%q]
        labels: {instance: %s, region: %s, depot: %s, service: %s}
`

// Run serves the host's metrics and collects them into the cluster, until ctx ends. Its
// counters start from zero each time, as a real host's do.
func (h Host) Run(ctx context.Context, dir string, servers []string, credentials *access.Credentials, log *slog.Logger) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("/metrics", h.exporter())
	var serving sync.WaitGroup
	defer serving.Wait()
	exporter := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	defer exporter.Close()
	serving.Go(func() { exporter.Serve(listener) }) // If it fails, so do the scrapes, and `up` says so.

	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	file := filepath.Join(dir, "scrape.yml")
	config := fmt.Appendf(nil, scrapeConfig, listener.Addr(), h.Name, h.depot.region, h.depot.name, h.service.name)
	if err := os.WriteFile(file, config, 0o644); err != nil {
		return err
	}
	uplink := line.Over(credentials.Client().Transport)
	if err := uplink.Offer(mux, "http://"+listener.Addr().String(), dir, h.depot.name); err != nil {
		return err
	}
	return collector.Run(ctx, collector.Config{
		Servers: servers, ConfigFile: file, Dir: dir, Port: access.Port{Credentials: credentials}, Client: &http.Client{Transport: uplink}, Logger: log,
	})
}

// exporter runs the workload up to the moment of each scrape, so an idle host costs nothing.
func (h Host) exporter() http.Handler {
	registry := prometheus.NewRegistry()
	w := newWorkload(h, registry, rand.Uint64())
	serve := promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
	var mu sync.Mutex // guards w and last
	last := time.Now()
	return http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		now := time.Now()
		w.advance(now, min(now.Sub(last), time.Minute)) // A paused host served nothing meanwhile.
		last = now
		serve.ServeHTTP(rw, r)
	})
}
