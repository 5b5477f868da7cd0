package notify

import (
	"context"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	_ "github.com/prometheus/prometheus/discovery/consul" // Each of these registers its section of a configuration.
	_ "github.com/prometheus/prometheus/discovery/dns"
	_ "github.com/prometheus/prometheus/discovery/file"
	_ "github.com/prometheus/prometheus/discovery/http"
	_ "github.com/prometheus/prometheus/discovery/kubernetes"
	"github.com/prometheus/prometheus/discovery/targetgroup"
)

// discovered has the targets of each of a configuration's entries under alertmanagers, by its place there.
type discovered map[string][]*targetgroup.Group

// sourcesOf returns what has to be discovered, by the same keys. Static targets are known at once.
func sourcesOf(alerting *config.Config) map[string]discovery.Configs {
	sources := map[string]discovery.Configs{}
	for i, cfg := range alerting.AlertingConfig.AlertmanagerConfigs {
		for _, source := range cfg.ServiceDiscoveryConfigs {
			if _, static := source.(discovery.StaticConfig); !static {
				sources[strconv.Itoa(i)] = append(sources[strconv.Itoa(i)], source)
			}
		}
	}
	return sources
}

func (n *Notifier) sources() map[string]discovery.Configs {
	n.configuring.Lock()
	defer n.configuring.Unlock()
	return sourcesOf(n.alerting)
}

// discover follows the configuration's sources, and returns once those have changed or ctx has ended.
func (n *Notifier) discover(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var updates <-chan map[string][]*targetgroup.Group
	sources := n.sources()
	if len(sources) > 0 {
		registry := prometheus.NewRegistry()
		metrics, _ := discovery.CreateAndRegisterSDMetrics(registry) // An empty registry refuses nothing.
		manager := discovery.NewManager(ctx, n.cfg.Logger, registry, metrics, discovery.Updatert(time.Second))
		_ = manager.ApplyConfig(sources)         // It logs a source that cannot start, and never fails.
		running.Go(func() { _ = manager.Run() }) // It ends only with ctx.
		updates = manager.SyncCh()
	}
	for {
		select {
		case found, open := <-updates:
			if open {
				n.takeDiscovered(sources, found)
			}
		case <-n.newSources:
			return
		case <-ctx.Done():
			return
		}
	}
}

// takeDiscovered leaves the links alone unless some address has come or gone.
func (n *Notifier) takeDiscovered(from map[string]discovery.Configs, found discovered) {
	n.configuring.Lock()
	defer n.configuring.Unlock()
	if !reflect.DeepEqual(from, sourcesOf(n.alerting)) {
		return
	}
	n.found, n.invalid = found, invalidTarget(n.alerting, found)
	isLinked := func(l *link, to *alertmanager) bool { return l.to.url == to.url && l.to.cfg == to.cfg }
	if !slices.EqualFunc(*n.links.Load(), alertmanagersOf(n.alerting, found), isLinked) {
		n.relink()
	}
}
