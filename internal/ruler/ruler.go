package ruler

import (
	"context"
	"log/slog"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/config"

	"vouch/internal/clock"
	"vouch/internal/log/statelog"
	"vouch/internal/query"
	"vouch/internal/query/control"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/ruler/notify"
	"vouch/internal/ruler/rule"
	"vouch/internal/ruler/whatif"
	"vouch/internal/storage/filestore"
	"vouch/internal/wire/format"
	"vouch/internal/wire/holdup"
	"vouch/internal/wire/refusal"
)

// Stream is the name of the log's stream that this package keeps to itself.
const Stream = "alerts"

// readWait is enough for the log to hold an election.
const readWait = 3 * time.Second

// Settings are what an operator gives all of a cluster's servers alike.
type Settings struct {
	Files         []string // patterns
	Alertmanagers []string // URLs
	ConfigFile    string   // a Prometheus configuration, for its external labels and `alerting`
	ExternalURL   string
	Plain         bool // notifications are just what Prometheus would send
}

// Config ties a ruler to its server. All of it is required.
type Config struct {
	Settings
	Name    string
	Members func() []string // all servers' names
	// Peers names the other servers, with those that are joining. It is nil if the ruler is to take itself for alone.
	// Their reports must be passed to Hear several times a second, and Ask has one fetched soon.
	Peers        func() []string
	Ask          func(peer string)
	BarrierReads bool // queries hold no lease on the rules
	// GoneGateways, if not nil, lists those that have stopped reporting to this server.
	GoneGateways func() []holdup.Gateway
	// ServerAlerts, if not nil, returns those that the server raises about itself and its teams.
	ServerAlerts func(externalURL string) []alert.Alert
	// Awake, if not nil, says after when a lease must have begun, for no pause of this machine to have ended it.
	Awake        func(ctx context.Context, term time.Duration) time.Time
	Log          statelog.Log
	ArchiveFiles *filestore.Store
	Control      *control.Control
	Engine       *query.Engine
	Options      query.Options // the cluster's defaults
	Overdue      time.Duration // of a producer
	// Late is --max-late, and Retention and Horizon are as for the engine.
	Late      time.Duration
	Retention func() time.Duration
	Horizon   func() int64
	// Able is false while the server had better leave its share of the rules to others.
	Able     func() bool
	InUse    *format.InUse // may be nil
	Clock    *clock.Clock
	Registry prometheus.Registerer
	Logger   *slog.Logger
}

// A Ruler is safe for concurrent use.
type Ruler struct {
	cfg       Config
	stream    statelog.Stream
	breaks    []uint64 // the stream's
	notifier  *notify.Notifier
	whatIf    *whatif.Engine
	evaluator *evaluate.Evaluator
	metrics   metrics
	opened    time.Time
	barrier   atomic.Uint64 // the ruler is ready once it has applied this position

	rules        atomic.Pointer[rule.Set] // nil until it is ready
	defaults     atomic.Pointer[rule.Defaults]
	global       atomic.Pointer[config.GlobalConfig]
	lease        rulesLease
	weigher      weigher
	reservations reservations
	warnOfRoom   sync.Once
	confirmed    atomic.Int64              // since opened: when the last record of its own that it has applied was sent
	sightless    atomic.Bool               // the shards could not be read at the last try
	share        atomic.Pointer[[]*slot]   // the rules that it owns
	stoodIn      atomic.Pointer[time.Time] // when it last logged that it stands in for another

	refused      atomic.Pointer[alert.Alert] // nil unless samples were refused lately
	filesRefused atomic.Bool
	otherRulers  otherRulers

	excused                    atomic.Pointer[[]alert.Alert] // see noteExcused
	serversAway, hostsReplaced streak                        // only for that

	health     sync.Map // of recording rules: a Health by *recording.Rule
	recordings recordings
	tended     atomic.Bool
	recountAt  int64    // when it may next count a block again; belongs to pin
	unarchived sync.Map // by the serial of a term, why its steps are not being archived
	watched    sync.Map // likewise, the shards' positions up to which this server has reported its revisions

	queues
	released tray
	freed    chan struct{} // that has a slot

	position atomic.Uint64 // the ledger's, for queries that are not to wait for the lock

	mu      sync.RWMutex // guards the rest; only the follower changes the ledger
	ledger  *alert.Ledger
	history alert.History // for cuts
	applied chan struct{} // closed and replaced whenever the ledger moves
	backlog int           // decisions and records since the last snapshot
}

// New shows the engine the ruler's series. Nothing else happens until Run.
func New(cfg Config) (*Ruler, error) {
	alerting, err := cfg.alertingConfig()
	if err != nil {
		return nil, err
	}
	cfg.ExternalURL = strings.TrimSuffix(cfg.ExternalURL, "/")
	r := &Ruler{
		cfg: cfg, stream: statelog.Stream{Log: cfg.Log, Name: Stream},
		opened: time.Now(), ledger: alert.NewLedger(), applied: make(chan struct{}),
		whatIf: whatif.New(cfg.Engine),
		queues: newQueues(), freed: make(chan struct{}, 1),
	}
	r.lease.reports = map[string]report{}
	r.lease.wanted = make(chan struct{}, 1)
	r.lease.held.Store(new(holding))
	r.breaks = r.stream.Breaks()
	r.share.Store(new([]*slot))
	r.evaluator = evaluate.New(r.whatIf, cfg.Options, cfg.ExternalURL)
	r.evaluator.TeamOf = r.teamOf
	r.metrics = newMetrics(r)
	r.notifier = r.newNotifier()
	r.takeAlerting(alerting)
	r.takeDefaults(alerting)
	r.barrier.Store(math.MaxUint64)
	cfg.Engine.Derive(r)
	return r, nil
}

// Check reports what would make New fail. Rule files would not: a mistake in one leaves the old
// rules running, and must not keep a server from restarting.
func (s Settings) Check() error {
	_, err := s.alertingConfig()
	return err
}

// CheckFiles reports what is wrong with the rule files.
func (s Settings) CheckFiles() error {
	files, err := readFiles(s.Files, rule.Defaults{})
	if err != nil {
		return err
	}
	return check(rule.NewSet(files))
}

// Run works until ctx ends. It fails as statelog's Follow does, and the ledger is then of no further use.
func (r *Ruler) Run(ctx context.Context) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	wg.Go(func() {
		statelog.Barrier(ctx, func() (uint64, error) { return r.append(ctx, &entry{}) }, r.barrier.Store)
	})
	for _, loop := range []func(context.Context){r.renewLease, r.recordMembers, r.watchFiles, r.schedule, r.work, r.commit, r.recheck, r.notifier.Run, r.upkeep, r.checkRecordings, r.keepRecordings, r.pin, r.tendFiles, r.watchRefusals, r.whatIf.Run} {
		wg.Go(func() { loop(ctx) })
	}
	return r.follow(ctx)
}

// WhatIf returns the engine that takes the rules' readings.
func (r *Ruler) WhatIf() *whatif.Engine { return r.whatIf }

// Ready reports whether the ruler has everything that was done before Run.
func (r *Ruler) Ready() bool { return r.rules.Load() != nil }

// Current returns a copy of the state of all rules, with everything that was committed before the call.
// Its error is a *refusal.Error.
func (r *Ruler) Current(ctx context.Context) (*alert.Ledger, error) {
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	if _, err := r.write(ctx, alert.Record{}); err != nil {
		return nil, refusal.New(refusal.Unavailable, "%s cannot confirm that its alerts are current (%v); retry, or ask another server", r.cfg.Name, err)
	}
	return r.Ledger(), nil
}

// Ledger is like Current, but asks nobody, and so may be behind.
func (r *Ruler) Ledger() *alert.Ledger {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.ledger.Clone()
}

// BuiltinAlerts returns those of a ledger's alerts that come from no rule.
func (r *Ruler) BuiltinAlerts(l *alert.Ledger) (all []alert.Alert) {
	now := r.now()
	if b := l.UnknownRules(now); b.Cause != "" {
		all = append(all, b.Alert(r.cfg.ExternalURL))
	}
	if l.Mismatch.Fires(now) {
		all = append(all, l.Mismatch.Alert(r.cfg.ExternalURL))
	}
	return append(all, r.ownAlerts()...)
}

// ReportMismatch raises VouchSummaryWrong.
func (r *Ruler) ReportMismatch(ctx context.Context, expr, cut, detail string) error {
	const most = 4096 // bytes of an annotation
	clip := func(s string) string { return s[:min(len(s), most)] }
	_, err := r.write(ctx, alert.Record{Mismatch: &alert.Mismatch{Server: r.cfg.Name, Query: clip(expr), Cut: cut, Detail: clip(detail)}})
	return err
}

func (r *Ruler) state(id rule.ID) *alert.State {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.ledger.States[id]
}

// await returns once ok, which is called with the lock held, is true of the ledger.
func (r *Ruler) await(ctx context.Context, ok func(*alert.Ledger) bool) error {
	for {
		r.mu.RLock()
		done := r.Ready() && ok(r.ledger)
		applied := r.applied
		r.mu.RUnlock()
		if done {
			return ctx.Err()
		}
		select {
		case <-applied:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// awaitAlerting is where a loop sleeps while there is nothing to alert on. It reports false once ctx has ended.
func (r *Ruler) awaitAlerting(ctx context.Context) bool {
	return r.await(ctx, func(l *alert.Ledger) bool { return len(l.States) > 0 }) == nil
}

func (r *Ruler) append(ctx context.Context, e *entry) (uint64, error) {
	e.Format, e.Time = format.Stamp(r.cfg.InUse.Format()), r.now()
	e.Leaps = r.cfg.Clock.Read().Leaps
	return r.stream.Append(ctx, statelog.EncodeQuickly(e))
}

// write returns once the ledger has applied a record, and so everything committed before it.
func (r *Ruler) write(ctx context.Context, record alert.Record) (position uint64, err error) {
	sent := time.Now()
	if position, err = r.append(ctx, &entry{Record: record}); err != nil {
		return 0, err
	}
	if err = r.await(ctx, func(l *alert.Ledger) bool { return l.Position >= position }); err == nil {
		r.confirmed.Store(int64(sent.Sub(r.opened)))
		r.lease.renew(sent)
	}
	return position, err
}

// unconfirmed is how far the ledger may lie behind the stream.
func (r *Ruler) unconfirmed() time.Duration {
	return time.Since(r.opened) - time.Duration(r.confirmed.Load())
}

// confirmedLately reports whether the ledger is known to be current.
func (r *Ruler) confirmedLately() bool {
	return r.confirmed.Load() != 0 && r.unconfirmed() < alert.Silence*time.Millisecond
}

// notifying reports whether this server is the notifying server, by a ledger that is known to be current.
func (r *Ruler) notifying() bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	live, _ := r.ledger.Live()
	return r.confirmedLately() && len(live) > 0 && live[0] == r.cfg.Name
}
