// Package collector gets samples into the cluster: it scrapes targets, takes pushes, or both.
// A gateway is a collector that only takes pushes. Its proxy also passes the servers' API on.
//
//	scraper -> stream, one for each producer -> uplink -> servers
//	              |  spool, while they are away    ^
//	receive ---------------------------------------'
package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/collector/proxy"
	"vouch/internal/collector/receive"
	"vouch/internal/collector/uplink"
	"vouch/internal/wire/access"
	"vouch/internal/wire/format"
)

// Config says what a collector does. It needs Listen, ConfigFile or both.
type Config struct {
	Servers    []string     // URLs of some of the cluster's servers; the rest are learned
	Listen     string       // where to take pushes and API requests, and to serve health and metrics
	OTLPGRPC   string       // where to take OTLP over gRPC too; it needs Listen
	Status     string       // where to serve only health and metrics
	ConfigFile string       // what to scrape: global and scrape_configs, as in prometheus.yml
	Dir        string       // for the spool and the targets' series; needed for scraping only
	SignOff    bool         // retire its series when it stops, as on a host that is not coming back
	SpoolLimit int64        // in bytes; 0 means DefaultSpoolLimit
	Port       access.Port  // its credentials are also those for the servers
	Client     *http.Client // for reaching the servers; nil means one with the port's credentials
	Release    string       // of this build
	Logger     *slog.Logger

	Linger time.Duration // how long it may go on scraping once it is told to stop, while samples wait in the spool

	Pages map[string]http.Handler // by pattern, for anyone who reaches Listen

	ConfigVars map[string]string // for each ${name} in ConfigFile
	Reload     <-chan os.Signal  // has ConfigFile read again

	receive.Settings      // without ReplicaLabels, it has the default ones
	AllowChanges     bool // a gateway without credentials passes on more than reads
	AllowDeletion    bool // it passes on everything, also requests that delete data
}

// DefaultSpoolLimit holds days of a typical host's samples.
const DefaultSpoolLimit = 256 << 20

// shutdownGrace is how long a collector that is told to stop waits for its last verdicts.
const shutdownGrace = 3 * time.Second

// Run collects until ctx ends, and then takes a few seconds to deliver what it holds.
func Run(ctx context.Context, cfg Config) error {
	if cfg.Listen == "" && cfg.ConfigFile == "" {
		return errors.New("the collector has nothing to do; give it an address for pushes, a scrape configuration, or both")
	}
	if cfg.OTLPGRPC != "" && cfg.Listen == "" {
		return errors.New("--otlp-grpc is for a gateway; give --listen too")
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	if len(cfg.ReplicaLabels) == 0 {
		cfg.ReplicaLabels = receive.DefaultReplicaLabels
	}
	if err := cfg.checkAccess(); err != nil {
		return err
	}
	link, err := uplink.New(cfg.Servers, cmp.Or(cfg.Client, cfg.Port.Credentials.Client()), cfg.Logger)
	if err != nil {
		return err
	}
	cfg.Port.Credentials.FallBackOn(func() (time.Time, bool) { return link.Clock().Now(), !link.Clock().Unchecked() })
	if cfg.Dir != "" {
		link.Remember(filepath.Join(cfg.Dir, clusterFile))
	}
	// The uplink outlives its users, who need it to finish.
	var wg sync.WaitGroup
	linkCtx, stopLink := context.WithCancel(context.WithoutCancel(ctx))
	defer wg.Wait()
	defer stopLink()
	if cfg.Dir != "" {
		file := filepath.Join(cfg.Dir, "receipt")
		link.LoadReceipt(file)
		wg.Go(func() { link.SaveReceipts(linkCtx, file) })
	}
	wg.Go(func() { link.Run(linkCtx) })

	group, ctx := errgroup.WithContext(ctx)
	status := newStatus(link, &targets{cfg: cfg})
	status.registry.MustRegister(format.BuildInfo(cfg.Release))
	cfg.Port.Credentials.Export(status.registry)
	wg.Go(func() { status.targets.reloadOnSignal(ctx) })
	if cfg.Listen != "" {
		pushes := receive.Handler(link, cfg.Settings)
		api := proxy.New(link.Servers, cfg.Port.Credentials, status.registry)
		wg.Go(func() { api.Run(linkCtx) })
		if cfg.servesOthers() {
			machine, _ := os.Hostname() // Without it, the address must do.
			wg.Go(func() { link.ReportServed(linkCtx, machine+"/"+cfg.Listen) })
		}
		own := status.routes(pushes, cfg.Pages)
		gateway := guard(cfg, own, withAPI(cfg, toOwnCluster(link, api), own))
		group.Go(func() error { return listen(ctx, cfg, cfg.Listen, gateway) })
		if cfg.OTLPGRPC != "" {
			forGRPC := cfg
			forGRPC.Port.HTTP2 = true
			group.Go(func() error { return listen(ctx, forGRPC, cfg.OTLPGRPC, receive.OverGRPC(gateway)) })
		}
	}
	if cfg.Status != "" {
		group.Go(func() error {
			own := status.routes(http.NotFoundHandler(), nil)
			return listen(ctx, cfg, cfg.Status, guard(cfg, own, own))
		})
	}
	if cfg.ConfigFile != "" {
		wg.Go(func() { status.targets.reportErrors(ctx, link) })
		group.Go(func() error { return scrapeUntilDelivered(ctx, cfg, link, status) })
	}
	return group.Wait()
}

// servesOthers is false for a host's own collector, whose silence is the host's even if it also takes pushes.
func (c Config) servesOthers() bool {
	return c.ConfigFile == "" && (c.Port.Credentials == nil || c.Port.Credentials.Grant().Has(access.Write))
}

// checkAccess catches at once what the servers would refuse for ever.
func (c Config) checkAccess() error {
	credentials := c.Port.Credentials
	if credentials == nil {
		return nil
	}
	if !credentials.Grant().Has(access.Host) {
		return errors.New("a collector needs a token that writes; give it a host's or a gateway's folder from `vouch certs`")
	}
	for _, url := range c.Servers {
		if !strings.HasPrefix(url, credentials.Scheme()) {
			return fmt.Errorf("credentials are never sent in the clear; give %s as an https:// URL", url)
		}
	}
	return nil
}

// listen serves a port until ctx ends. The handler must come from guard.
func listen(ctx context.Context, cfg Config, address string, handler http.Handler) error {
	listener, err := cfg.Port.Listen(address)
	if err != nil {
		return fmt.Errorf("cannot listen: %w", err)
	}
	cfg.Logger.Info("listening", "address", listener.Addr().String())
	return cfg.Port.Named(address).Serve(ctx, handler, listener, cfg.Logger)
}
