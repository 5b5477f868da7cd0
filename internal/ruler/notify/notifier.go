package notify

import (
	"context"
	"log/slog"
	"net/http"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/config"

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

	configuring sync.Mutex // guards the rest, and is held to replace the links
	alerting    *config.Config
	found       discovered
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

func (n *Notifier) relink() {
	destinations := map[string]*destination{}
	for _, old := range *n.links.Load() {
		destinations[old.to.destination()] = old.destination
	}
	var links []*link
	for _, to := range alertmanagersOf(n.alerting, n.found) {
		key := to.destination()
		if destinations[key] == nil {
			destinations[key] = new(destination)
		}
		links = append(links, newLink(n, to, destinations[key]))
	}
	n.links.Store(&links)
	pause.Nudge(n.reconfigured)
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
	links := *n.links.Load()
	if len(links) == 0 && len(n.sources()) > 0 { // Alerts must wait for the Alertmanager that it will find.
		heartbeat.Notifies = true
		heartbeat.Mute = "it has discovered no Alertmanager"
		return
	}
	if len(links) == 0 {
		heartbeat.Mute = "it was started without --alertmanager"
		return
	}
	heartbeat.Notifies = true
	for _, l := range links {
		heartbeat.Mute = max(heartbeat.Mute, l.mute())
	}
	n.cfg.Server.ReadLedger(func(ledger *alert.Ledger, _ int64) {
		slowest := links[0].destination.receiptsIn(ledger.Lost)
		for _, l := range links[1:] {
			if own := l.destination.receiptsIn(ledger.Lost); own.Through() < slowest.Through() {
				slowest = own
			}
		}
		heartbeat.Receipts = slowest.After(ledger.Outbox.Receipts.Through())
	})
}

// A destination is the Alertmanagers that are sent the same alerts. They are taken for replicas, so it is enough that one accepts an episode.
type destination struct {
	mu       sync.Mutex
	lost     alert.Span     // the ledger's, when the receipts were made. A recovery gives positions out again
	receipts alert.Receipts // from this server, whether or not the ledger has them yet
}

func (a *destination) receiptsIn(lost alert.Span) alert.Receipts {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.lost != lost {
		return nil
	}
	return a.receipts
}

func (a *destination) add(lost alert.Span, r alert.Receipt) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.lost != lost {
		a.lost = lost
		a.receipts = nil
	}
	a.receipts = a.receipts.With(r)
}
