package notify

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/config"

	"vouch/internal/query/reading"
	"vouch/internal/ruler/alert"
	"vouch/internal/sched/pause"
)

// Config ties a notifier to its server.
type Config struct {
	Name        string
	ExternalURL string
	Plain       bool // notifications are just what Prometheus would send
	Server      Server
	Registry    prometheus.Registerer
	Logger      *slog.Logger
}

// A Server is what a notifier speaks for.
type Server interface {
	// ReadLedger calls read, during which the ledger does not change. It does not while the server lacks the rules or the time.
	ReadLedger(read func(l *alert.Ledger, now int64))
	// Unconfirmed is how far the ledger may lie behind the stream, and current says that this is little.
	Unconfirmed() (behind time.Duration, current bool)
	// NeverReady reports whether the server has lacked the rules or the time for long, ever since it started.
	NeverReady() bool
	// OwnAlerts returns the alerts that this server raises by itself, past the log.
	OwnAlerts() []alert.Alert
	// Asked returns the query that has an alert's results at the time of its step, and in which reading.
	Asked(*alert.Occurrence) (expr string, in reading.Kind)
}

// A Notifier is safe for concurrent use.
type Notifier struct {
	cfg          Config
	connect      func(*config.AlertmanagerConfig) (*http.Client, error)
	sent, errors *prometheus.CounterVec
	alone        atomic.Bool // see watchOthers
	links        atomic.Pointer[[]*link]
	reconfigured chan struct{}
	newSources   chan struct{}

	configuring  sync.Mutex // guards the rest, and is held to replace the links
	alerting     *config.Config
	found        discovered
	invalid      error                              // see invalidTarget
	destinations map[alert.Destination]*destination // also those of which discovery lists no Alertmanager
}

// New returns a notifier without Alertmanagers.
func New(cfg Config) *Notifier {
	counter := func(name, help string) *prometheus.CounterVec {
		return promauto.With(cfg.Registry).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"alertmanager"})
	}
	n := &Notifier{
		cfg:          cfg,
		connect:      newClient,
		sent:         counter("prometheus_notifications_sent_total", "Alerts that an Alertmanager has accepted."),
		errors:       counter("prometheus_notifications_errors_total", "Alerts that an Alertmanager has failed to take. They are sent again."),
		reconfigured: make(chan struct{}, 1),
		newSources:   make(chan struct{}, 1),
		alerting:     new(config.Config),
	}
	n.links.Store(new([]*link))
	return n
}

// Configure takes the Alertmanagers, external labels and relabelling of a configuration.
// Each Alertmanager is then sent everything afresh.
func (n *Notifier) Configure(alerting *config.Config) {
	n.configuring.Lock()
	defer n.configuring.Unlock()
	if !reflect.DeepEqual(sourcesOf(n.alerting), sourcesOf(alerting)) {
		n.found = nil
		pause.Nudge(n.newSources)
	}
	n.alerting = alerting
	n.relink()
}

// Sets returns how many sets of Alertmanagers the configuration has.
func (n *Notifier) Sets() int {
	n.configuring.Lock()
	defer n.configuring.Unlock()
	return len(n.alerting.AlertingConfig.AlertmanagerConfigs)
}

func (n *Notifier) relink() {
	before := n.destinations
	n.destinations = map[alert.Destination]*destination{}
	sources := sourcesOf(n.alerting)
	for i, cfg := range n.alerting.AlertingConfig.AlertmanagerConfigs {
		static, invalid := urlsOf(cfg, nil)
		if len(sources[strconv.Itoa(i)]) > 0 || len(static) > 0 || invalid != nil {
			id := destinationOf(cfg)
			n.destinations[id] = cmp.Or(before[id], &destination{id: id})
		}
	}
	n.invalid = invalidTarget(n.alerting, n.found)
	var links []*link
	for _, to := range alertmanagersOf(n.alerting, n.found) {
		links = append(links, newLink(n, to, n.destinations[destinationOf(to.cfg)]))
	}
	inherit(links, *n.links.Load())
	n.links.Store(&links)
	pause.Nudge(n.reconfigured)
}

// inherit lets new links end what old ones have said to the same Alertmanagers, perhaps under other labels.
// The two never run at the same time.
func inherit(successors, old []*link) {
	successors, old = slices.Clone(successors), slices.Clone(old)
	for _, anyDestination := range []bool{false, true} { // One address may be in several.
		successors = slices.DeleteFunc(successors, func(successor *link) bool {
			i := slices.IndexFunc(old, func(l *link) bool {
				return l.to.url == successor.to.url && (anyDestination || l.destination == successor.destination)
			})
			if i >= 0 {
				successor.said = old[i].said
				old = slices.Delete(old, i, i+1)
			}
			return i >= 0
		})
	}
}

// Run works until ctx ends.
func (n *Notifier) Run(ctx context.Context) {
	var watcher sync.WaitGroup
	watcher.Go(func() { n.watchOthers(ctx) })
	watcher.Go(func() {
		for ctx.Err() == nil {
			n.discover(ctx)
		}
	})
	for ctx.Err() == nil {
		n.runLinks(ctx)
	}
	watcher.Wait() // Deferred, this would hold up a panic for ever, in a server that looks well and pages nobody.
}

// runLinks returns once the links have been replaced, and their last posts can no longer arrive.
func (n *Notifier) runLinks(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	links := n.links.Load()
	for _, l := range *links {
		running.Go(func() { l.run(ctx) })
	}
	for ctx.Err() == nil && n.links.Load() == links {
		select {
		case <-n.reconfigured:
		case <-ctx.Done():
		}
	}
}

// Wake says that an alert has fired or ended.
func (n *Notifier) Wake() {
	for _, l := range *n.links.Load() {
		pause.Nudge(l.news)
	}
}

// Report fills in a heartbeat's part on notifications.
func (n *Notifier) Report(heartbeat *alert.Record) {
	n.configuring.Lock()
	links, destinations, invalid := *n.links.Load(), n.destinations, n.invalid
	n.configuring.Unlock()
	if len(destinations) == 0 {
		heartbeat.Mute = "it was started without --alertmanager"
		return
	}
	heartbeat.Notifies = true
	for _, l := range links {
		heartbeat.Mute = max(heartbeat.Mute, l.mute())
	}
	for _, d := range destinations {
		if !slices.ContainsFunc(links, func(l *link) bool { return l.destination == d }) { // Its alerts wait for the one that it will find.
			heartbeat.Mute = "it has discovered no Alertmanager"
		}
	}
	if invalid != nil {
		heartbeat.Mute = invalid.Error()
	}
	n.cfg.Server.ReadLedger(func(ledger *alert.Ledger, _ int64) {
		each := map[alert.Destination]alert.Receipts{}
		for id, d := range destinations {
			each[id] = d.receiptsIn(ledger.Lost)
		}
		heartbeat.Receipts, heartbeat.ReceiptsOf = ledger.Outbox.News(each)
		for _, l := range links {
			if ledger.Labellings.Lacks(l.labelling, ledger.Now) && !slices.Contains(heartbeat.Labellings, l.labelling) {
				heartbeat.Labellings = append(heartbeat.Labellings, l.labelling)
			}
		}
	})
}

// URLs returns those to which alerts are posted, sorted.
func (n *Notifier) URLs() (all []string) {
	for _, l := range *n.links.Load() {
		all = append(all, l.to.url.Redacted())
	}
	slices.Sort(all)
	return slices.Compact(all)
}
