// Package host is one machine of the fleet: the real collector, between an exporter whose samples
// can be computed again and a link that misbehaves and keeps a log of what crosses it.
//
//	exporter <- scrapes -- collector -- batches -> link -> servers
//	   '-> log of what was served, sent and acknowledged <-'
package host

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/collector"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/access"
	"vouch/tools/scale/api"
	"vouch/tools/scale/world"
)

// The signals that a process of hosts obeys.
const (
	Cut    = syscall.SIGUSR1 // their links carry nothing
	Mend   = syscall.SIGUSR2
	Reload = syscall.SIGHUP // ScheduleFile has changed
)

// ScheduleFile is in Config.Dir. It holds the world.Schedule by which links are cut and plans held back.
const ScheduleFile = "schedule.json"

// Config says how hosts run.
type Config struct {
	Servers     []string
	Gateways    []string      // if there are any, a host has an agent that pushes to them, and no collector
	Dir         string        // each host has a folder in it
	Credentials string        // the folder of `vouch certs`, with a token for each host
	History     time.Duration // to be loaded at the first start
	Pace        int64         // how many scrapes of history go into one
}

// A network is what the links of a process's hosts have in common.
type network struct {
	fleet    *world.Fleet
	cut      atomic.Bool
	schedule atomic.Pointer[world.Schedule]
}

const scrapeConfig = `global: {scrape_interval: %dms}
scrape_configs:
  - job_name: host
    static_configs:
      - targets: [%q]
        labels: {instance: %s, region: %s, depot: %s, service: %s}
`

// Run runs some hosts until ctx ends. Each has a collector and connections of its own. Their starts are spread over a time.
func Run(ctx context.Context, f *world.Fleet, hosts []world.Host, cfg Config, spread time.Duration) error {
	n, signals := &network{fleet: f}, make(chan os.Signal, 3)
	signal.Notify(signals, Cut, Mend, Reload)
	n.reload(cfg.Dir)
	group, ctx := errgroup.WithContext(ctx)
	for i, h := range hosts {
		group.Go(func() error {
			if !pause.For(ctx, spread*time.Duration(i)/time.Duration(len(hosts))) {
				return nil
			}
			return n.run(ctx, h, cfg)
		})
	}
	for {
		select {
		case <-ctx.Done():
			return group.Wait()
		case s := <-signals:
			if s == Reload {
				n.reload(cfg.Dir)
			} else {
				n.cut.Store(s == Cut)
			}
		}
	}
}

func (n *network) reload(dir string) {
	var s world.Schedule
	text, _ := os.ReadFile(filepath.Join(dir, ScheduleFile))
	json.Unmarshal(text, &s) // Before the first run there is none.
	n.schedule.Store(&s)
}

func (n *network) run(ctx context.Context, h world.Host, cfg Config) error {
	cfg.Dir = filepath.Join(cfg.Dir, h.Name)
	wire, err := dial(h, cfg)
	if err != nil {
		return err
	}
	log, fresh, err := openLog(cfg.Dir)
	if err != nil {
		return err
	}
	defer log.file.Close()
	log.add(Started, 0)
	if !fresh {
		cfg.History = 0
	}
	link := &link{network: n, host: h, log: log, wire: wire, replays: make(chan replay, 1)}
	var wg sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer wg.Wait()
	defer cancel()
	wg.Go(func() { link.replay(ctx) })
	if len(cfg.Gateways) > 0 {
		log.add(Pushes, 0)
		return link.push(ctx, cfg)
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	server := &http.Server{Handler: newExporter(h, cfg, link), ReadHeaderTimeout: time.Minute}
	defer server.Close()
	wg.Go(func() { server.Serve(listener) }) // If it fails, the ledger shows the scrapes missed.

	file := filepath.Join(cfg.Dir, "scrape.yml")
	if err := os.WriteFile(file, fmt.Appendf(nil, scrapeConfig, world.Interval, listener.Addr(), h.Name, h.Region, h.Depot, h.Service), 0o644); err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})).With("host", h.Name)
	return collector.Run(ctx, collector.Config{Servers: cfg.Servers, Client: &http.Client{Transport: link}, ConfigFile: file, Dir: cfg.Dir, Logger: logger})
}

func dial(h world.Host, cfg Config) (http.RoundTripper, error) {
	base := http.DefaultTransport.(*http.Transport).Clone()
	base.MaxIdleConnsPerHost = 128 // As a collector's own client has.
	if cfg.Credentials == "" {
		return base, nil
	}
	credentials, err := access.Load(filepath.Join(cfg.Credentials, access.ForHost(h.Name).Folder))
	return api.Transport(credentials, base), err
}
