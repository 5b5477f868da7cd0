// Package host is one machine of the fleet: the real collector, between an exporter whose samples
// can be computed again and a link that misbehaves and keeps a log of what crosses it.
//
//	exporter <- scrapes -- collector -- batches -> link -> servers
//	   '-> log of what was served, sent and acknowledged <-'
package host

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"vouch/internal/collector"
	"vouch/tools/scale/world"
)

// The signals that a host obeys.
const (
	Cut     = syscall.SIGUSR1 // the link carries nothing
	Mend    = syscall.SIGUSR2
	Rollout = syscall.SIGHUP // no plan is fetched until the host's turn
)

// Config says how a host runs.
type Config struct {
	Servers  []string
	Gateways []string // if there are any, the host has an agent that pushes to them, and no collector
	Dir      string
	History  time.Duration // to be loaded at the first start
	Pace     int64         // how many scrapes of history go into one
}

const scrapeConfig = `global: {scrape_interval: %dms}
scrape_configs:
  - job_name: host
    static_configs:
      - targets: [%q]
        labels: {instance: %s, region: %s, depot: %s, service: %s}
`

// Run runs the host until ctx ends.
func Run(ctx context.Context, h world.Host, cfg Config) error {
	log, fresh, err := openLog(cfg.Dir)
	if err != nil {
		return err
	}
	defer log.file.Close()
	log.add(Started, 0)
	if !fresh {
		cfg.History = 0
	}
	link := newLink(h, log)
	var wg sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer wg.Wait()
	defer cancel()
	wg.Go(func() { link.replay(ctx) })
	wg.Go(func() { obey(ctx, link) })
	if len(cfg.Gateways) > 0 {
		log.add(Pushes, 0)
		return link.push(ctx, cfg)
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	server := &http.Server{Handler: newExporter(h, cfg, log, link.acked.Load), ReadHeaderTimeout: time.Minute}
	defer server.Close()
	wg.Go(func() { server.Serve(listener) }) // If it fails, the ledger shows the scrapes missed.

	file := filepath.Join(cfg.Dir, "scrape.yml")
	if err := os.WriteFile(file, fmt.Appendf(nil, scrapeConfig, world.Interval, listener.Addr(), h.Name, h.Region, h.Depot, h.Service), 0o644); err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})).With("host", h.Name)
	return collector.Run(ctx, collector.Config{Servers: cfg.Servers, Client: &http.Client{Transport: link}, ConfigFile: file, Dir: cfg.Dir, Logger: logger})
}

func obey(ctx context.Context, l *link) {
	signals := make(chan os.Signal, 3)
	signal.Notify(signals, Cut, Mend, Rollout)
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-signals:
			if s == Rollout {
				l.planAfter.Store(time.Now().Add(l.host.RolloutDelay()).UnixMilli())
			} else {
				l.cut.Store(s == Cut)
			}
		}
	}
}
