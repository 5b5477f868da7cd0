// Package server puts one server together, and runs it:
//
//	api -> query -> store -> shardlog
//	  \      \-> control ----^
//	   '-> a peer, while this server is not ready
//
// The port opens first, so that a server that is starting can already pass queries on.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"vouch/internal/clock"
	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/program"
	"vouch/internal/query"
	"vouch/internal/query/canary"
	"vouch/internal/query/control"
	"vouch/internal/ruler"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/memory"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/spare"
	"vouch/internal/sched/turns"
	"vouch/internal/server/api"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/server/capacity"
	"vouch/internal/storage/backup"
	"vouch/internal/storage/filestore"
	"vouch/internal/storage/store"
	"vouch/internal/wire/format"
)

type server struct {
	cfg        Config
	log        *slog.Logger
	members    *members
	clock      *clock.Clock
	memory     memory.HeapMonitor
	capacity   capacity.Keeper
	registry   *prometheus.Registry
	archives   *filestore.Store
	restore    *backup.Backup    // nil without --restore, like the next
	bases      map[string]uint64 // its position in each stream
	holdsClaim bool              // the backup is final, and this server has yet to void that
	founding   shardlog.Founding
	formats    formats

	backend    atomic.Pointer[dispatch.Backend]
	served     atomic.Bool // it has caught up with the log at least once
	witnessed  atomic.Bool // see unwitnessed
	backfilled atomic.Bool
	calm       atomic.Bool // see note
	checkup    atomic.Pointer[checkup]
	limits     atomic.Pointer[limits]

	recentOutages recentOutages
}

var errSuperseded = errors.New("the cluster has begun another history")

// Run serves until ctx ends, and then takes a last checkpoint.
//
// Mirrors, leases, caches, the plan and the alerts are all kept by position, and a new history of the log
// uses positions again. So the server then starts afresh, and none of them has to know about histories.
func Run(ctx context.Context, cfg Config, log *slog.Logger) error {
	for {
		s := &server{log: log}
		if err := s.run(ctx, cfg); !errors.Is(err, errSuperseded) {
			return err
		}
		log.Warn("the cluster has begun another history; starting again by itself, as after every restore or recovery")
		cfg.ForceJoin = false
		if s.served.Load() { // The restore is done, and the backup may have been deleted.
			cfg.Restore = ""
		}
	}
}

// run serves within one history.
func (s *server) run(ctx context.Context, cfg Config) error {
	log := s.log
	cfg, err := cfg.complete()
	if err != nil {
		return err
	}
	lock, was, err := cfg.lockFolder(log)
	if err != nil {
		return err
	}
	defer lock.Release()
	s.cfg, s.members, s.clock, s.registry = cfg, newMembers(cfg), cfg.openClock(), prometheus.NewRegistry()
	cfg.Port.Credentials.FallBackOn(s.clusterTime)
	s.checkup.Store(new(checkup))
	s.archives = &filestore.Store{Dir: filepath.Join(cfg.Dir, "archives"), Peers: s.members.otherURLs, OtherZones: s.members.urlsInOtherZones, Client: cfg.Port.Credentials.Client()}
	s.memory.Size, s.memory.Account = cfg.Memory, s.account
	if s.restore, s.bases, err = cfg.openBackup(ctx); err != nil {
		return err
	}
	if s.restore != nil {
		s.clock.Restored(s.restore.Began, s.restore.Leaps[:]...)
		if s.holdsClaim, err = s.takesClaim(was.Format != 0); err != nil {
			return err
		}
	}
	s.resume(was)
	if err := s.meetPeers(ctx, was.Format); err != nil || ctx.Err() != nil {
		return err
	}
	cfg.Port.ConnectionBytes = cfg.Memory.Connections()
	listener, err := cfg.Port.Listen(cfg.Listen)
	if err != nil {
		return fmt.Errorf("%w; stop what uses the address, or choose another --listen", err)
	}
	defer listener.Close()
	cfg.reserve().draw()
	unmarked := cfg.hasLostIdentity()
	if !unmarked {
		if err := s.markFolder(0, 0); err != nil {
			return err
		}
	}
	log.Info("starting", "name", cfg.Name, "release", cfg.Release, "address", cfg.Listen, "servers", len(s.members.all()), "shards", cfg.Shards, "memory", cfg.Memory>>20<<20)
	if cfg.Port.Open && cfg.Port.Credentials == nil {
		log.Warn("this server is open: whoever reaches its ports can read, write and administer; --credentials closes it")
	}
	if cfg.alone() {
		log.Warn("this server is alone and keeps one replica: losing its disk loses the data")
	}

	group, ctx := errgroup.WithContext(ctx)
	// The backend outlives the port, as the last requests need it.
	backendCtx, stopBackend := context.WithCancel(context.WithoutCancel(ctx))
	defer stopBackend()
	group.Go(func() error { defer stopBackend(); return s.serve(ctx, listener) })
	group.Go(func() error {
		if err := s.runBackend(backendCtx); backendCtx.Err() == nil || !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	})
	group.Go(func() error { return s.watchMembers(ctx) })
	group.Go(func() error { s.watchSelf(ctx); return nil })
	group.Go(func() error { s.watchLimits(ctx); return nil })
	group.Go(func() error { s.steerClock(ctx); return nil })
	group.Go(func() error { s.saveClock(ctx); return nil })
	group.Go(func() error { cfg.reserve().keep(ctx); return nil })
	group.Go(func() error {
		if unmarked {
			s.markFolderOnceServed(ctx)
		}
		s.followUpgrade(ctx)
		return nil
	})
	err = group.Wait()
	if errors.Is(err, shardlog.ErrRemoved) && s.Backend() != nil {
		log.Info("drained, and removed from the cluster; its folder can be deleted")
		return nil
	}
	return err
}

// meetPeers catches settings that differ from the cluster's before they reach the disk or the log.
//
// While a server runs in a format that this one cannot serve in, one whose folder has yet to be converted waits, and can still go back.
func (s *server) meetPeers(ctx context.Context, folderFormat int) error {
	const triesPerWarning = 120
	for tries := 0; ; tries++ {
		var probes errgroup.Group
		for _, p := range s.members.others() {
			probes.Go(func() error {
				err := p.probe(ctx, s.cfg.Settings, "", s.clock)
				if errors.Is(err, errOlderPeer) && folderFormat >= format.OldestLive {
					return nil
				}
				return err
			})
		}
		err := probes.Wait()
		if !errors.Is(err, errOlderPeer) {
			return err
		}
		if tries%triesPerWarning == 0 {
			s.log.Error("this server waits, and has changed nothing, because an older version is running; this upgrade needs one restart of all servers", "err", err)
		}
		if !pause.For(ctx, probeEvery) {
			return nil
		}
	}
}

func (s *server) serve(ctx context.Context, listener net.Listener) error {
	s.registry.MustRegister(gauges{s}, format.BuildInfo(s.cfg.Release), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.cfg.Port.Credentials.Export(s.registry)
	handler := api.New(api.Config{Node: s, Clock: s.clock, Defaults: s.cfg.Defaults, Timeout: s.cfg.QueryTimeout, Registry: s.registry, Port: s.cfg.Port, Flags: s.cfg.Flags, Founder: s.cfg.Joined == nil,
		Consent: func(to int) error { return s.markFolder(to, 0) }, Founding: &s.founding, Witnessed: &s.witnessed, Files: s.archives, SeriesOf: s.capacity.SeriesOf, SlowQuery: s.cfg.SlowQuery, Logger: s.log, ReplyBytes: s.cfg.Memory.Replies(), BodyBytes: s.cfg.Memory.Bodies()})
	port := s.cfg.Port.Named(s.cfg.Listen)
	for _, m := range s.cfg.Members {
		port = port.Named(m.Addr)
	}
	return port.Serve(ctx, handler, listener, s.log)
}

func (s *server) runBackend(ctx context.Context) (err error) {
	cfg, b := s.cfg, &dispatch.Backend{Clock: s.clock, Capacity: &s.capacity, InUse: &s.formats.inUse}
	if b.Log, err = s.openLog(ctx); err != nil {
		return fmt.Errorf("cannot open the log: %w", err)
	}
	defer func() {
		if errors.Is(err, errSuperseded) { // A log that has failed is closed in the same way, but would only fail again.
			err = cmp.Or(b.Log.Err(), err)
		}
		err = errors.Join(err, b.Log.Close())
	}()
	if err := s.spendClaim(ctx); err != nil {
		return err
	}
	if err := s.beginInFounded(b.Log.History().Cluster); err != nil {
		return err
	}
	restored, err := s.readStates(ctx, b.Log)
	if errors.Is(err, shardlog.ErrClosed) {
		return errSuperseded
	} else if err != nil {
		return err
	}

	cores := spare.New()
	cfg.Exact.Turns = turns.ForProcess()
	gate := s.newGate()
	cfg.Exact.Cores = max(1, runtime.GOMAXPROCS(0)-1)
	cfg.Exact.Busy = func() bool { return cfg.Exact.Turns.IsCrowded() && cores.Busy() }
	cfg.Exact.Overloaded = gate.Overloaded
	cfg.Exact.Crowded = gate.HasCrowd
	cfg.Exact.Idle = cores.Idle
	if cfg.Exact.Slots == 0 {
		cfg.Exact.IdleSlots = runtime.GOMAXPROCS(0) - 1
	}
	budget := exact.NewBudget(cfg.Exact)
	days := cfg.history()
	b.Store, err = store.Open(ctx, store.Config{
		Name: cfg.Name, Dir: filepath.Join(cfg.Dir, "store"), Log: b.Log, OtherStreams: []string{control.Stream, ruler.Stream},
		Peers: s.members.urls, Answering: s.members.answering, Notes: s, Isolated: s.isolated, HoldUps: &b.HoldUps,
		LacksMajority: s.lacksMajority, Dispensable: s.dispensable, Rival: b.Log.Rival, Client: cfg.Port.Credentials.Client(),
		Shards: cfg.Shards, ProducerLabel: cfg.ProducerLabel, Limits: cfg.limits(), Spare: cores, Turns: cfg.Exact.Turns,
		Budget: cfg.planBudget(len(s.members.all()), s), Pressure: s.pressureOnShards, Quotas: s.capacity.Quotas, RemoteBytes: cfg.Memory.Replies(),
		ExemplarBytes: int(cfg.Memory.Exemplars()) / cfg.shardsHeld(len(s.members.all())),
		WindowBytes:   cfg.Memory.Windows() / int64(cfg.shardsHeld(len(s.members.all()))),
		RetentionFrom: cfg.originOf("retention"), RetentionBytesFrom: cfg.originOf("retention-bytes"), Joined: cfg.Joined != nil,
		History: days, Retention: cfg.Retention, RetentionBytes: cfg.RetentionBytes, ScrubRate: cfg.ScrubRate, Restore: s.restore, BarrierReads: cfg.BarrierReads, InUse: b.InUse, Clock: s.clock, Logger: s.log,
	})
	if errors.Is(err, shardlog.ErrClosed) {
		return errSuperseded
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.Store.Close()) }()

	b.Control = control.New(control.Config{
		Log: b.Log, ProducerLabel: cfg.ProducerLabel, OnPlan: b.Store.SetPlan, Turns: cfg.Exact.Turns, LearnAfter: cfg.LearnAfter, InUse: b.InUse, Clock: s.clock, Logger: s.log,
		Memory: cfg.Memory, ShardsHeld: func() int { return cfg.shardsHeld(len(s.members.all())) },
		OverBudget: func(ctx context.Context) (func(plan.ID) string, error) { return b.Engine.OverBudget(ctx) },
	})
	checker := canary.New(s.registry, s.log)
	var bugs atomic.Uint64
	promauto.With(s.registry).NewCounterFunc(prometheus.CounterOpts{Name: "vouch_query_panics_total", Help: "Queries and views that have met a bug in Vouch."},
		func() float64 { return float64(bugs.Load() + program.Panics.Load()) })
	b.Engine = query.New(query.Config{
		OnBug: func(expr string, bug *query.Bug) {
			bugs.Add(1)
			s.log.Error("a query has panicked, and only it has failed; report this as a bug", "expr", fmt.Sprintf("%.1000s", expr), "panic", bug.Value, "stack", string(bug.Stack))
			b.Control.Blame(expr)
		},
		ProducerLabel: cfg.ProducerLabel, Shards: shardsOf(b), ShardsFor: shardsFor(b), Distant: b.Store.ReadDistant, Held: b.Store.ReadHeld, Former: b.Store.Former, Fullest: b.Store.Fullest,
		Horizon: b.Store.Horizon, Lost: b.Store.Lost, Unwitnessed: s.unwitnessed(b), Retention: b.Store.Retention, History: b.Log.History().String(),
		Plan: b.Control.Plan, Saw: b.Control.Saw, WhyDropped: b.Control.WhyDropped, Answered: checker.Offer,
		Bucket: days.Bucket, IsHome: s.isHome, Budget: budget, Gate: gate, Turns: cfg.Exact.Turns, Memory: cfg.Memory, Now: s.clock.Now,
	})
	promauto.With(s.registry).NewCounterFunc(prometheus.CounterOpts{Name: "vouch_query_prefetches_total", Help: "Times that a query's new steps were fetched before a client asked for them."},
		func() float64 { return float64(b.Engine.Prefetched()) })
	b.Ruler, err = ruler.New(ruler.Config{
		ServerAlerts: s.limitAlerts,
		Settings:     cfg.Alerting, Name: cfg.Name, Log: b.Log, Control: b.Control,
		Members: s.members.voters, Peers: s.members.otherNames, Ask: s.members.probeSoon, BarrierReads: cfg.BarrierReads, Awake: b.Store.Awake, ArchiveFiles: s.archives,
		Engine: b.Engine, Options: cfg.Defaults, Overdue: cfg.Limits.Overdue, Late: cfg.Limits.Late, Retention: b.Store.Retention, Horizon: b.Store.Horizon,
		Able: s.ableForRules, GoneGateways: b.HoldUps.Gone, InUse: b.InUse, Clock: s.clock, Registry: s.registry, Logger: s.log,
	})
	if err != nil {
		return err
	}
	b.Teams.Cores = cfg.cores
	b.Keepers = stateMachines{s, b.Store, store.Streams(cfg.Shards)}
	keepGateways := rememberGateways(cfg.Dir, &b.HoldUps)
	s.backend.Store(b)

	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	for stream, state := range restored {
		running.Go(func() { // This needs a majority, and a server must be able to say that it has none.
			err := statelog.Stream{Log: b.Log, Name: stream}.RestoreSnapshot(ctx, s.bases[stream], state)
			if err != nil && !errors.Is(err, shardlog.ErrClosed) {
				stop(fmt.Errorf("cannot restore %s: %w", stream, err))
			}
		})
	}
	running.Go(func() { b.Log.Balance(ctx, b.Keepers) })
	running.Go(func() { s.watchHealth(ctx, b.Log) })
	// Every server follows the plan and the rules, and no answer is right without them. So a record there that it does not know stops it.
	running.Go(func() { stop(b.Control.Run(ctx)) })
	running.Go(func() { stop(b.Ruler.Run(ctx)) })
	running.Go(func() { b.Engine.Run(ctx, cores) })
	running.Go(func() { s.memory.Run(ctx, plan.BaseStep) })
	running.Go(func() { s.keepCapacity(ctx, b) })
	running.Go(func() { memory.JoinPages(ctx, s.memory.Size) })
	running.Go(func() {
		const largeView = 16 << 20 // bytes at work
		spare.AddThreads(ctx, func() bool { return budget.Usage().Samples > 0 || program.Working.Used() > largeView })
	})
	running.Go(func() { keepGateways(ctx) })
	running.Go(func() { s.reloadOnSignal(ctx, b.Ruler) })
	running.Go(func() { checker.Run(ctx, b.Engine, b.Ruler.ReportMismatch) })
	running.Go(func() { b.Store.SettleDisputes(ctx, b.Ruler.ReportMismatch) })
	running.Go(func() { s.warmUp(ctx, b) })
	running.Go(func() {
		select {
		case <-b.Log.Superseded():
			stop(errSuperseded)
		case <-ctx.Done():
		}
	})
	return cmp.Or(b.Store.Run(ctx), context.Cause(ctx))
}

func (s *server) reloadOnSignal(ctx context.Context, r *ruler.Ruler) {
	for {
		select {
		case <-s.cfg.Reload:
		case <-ctx.Done():
			return
		}
		if err := r.Reload(ctx); err != nil {
			s.log.Warn("cannot reload; keeping the rules as they were; correct the files and reload again", "err", err)
		} else {
			s.log.Info("reloaded the rule files")
		}
	}
}

func (s *server) openLog(ctx context.Context) (_ *shardlog.Log, err error) {
	cfg := shardlog.Config{
		Name: s.cfg.Name, Dir: filepath.Join(s.cfg.Dir, "log"), Streams: s.cfg.streams(), Bases: s.bases, Founding: &s.founding,
		Light: []string{control.Stream, ruler.Stream}, Joined: s.cfg.Joined, OnPlacement: s.members.follow,
		Checkpointed: store.Streams(s.cfg.Shards), Dispensable: s.dispensable, InUse: &s.formats.inUse,
		TLS: s.cfg.Port.Credentials.WithMembers(), ConsentToRecovery: s.cfg.ForceJoin, TrustVolume: s.cfg.TrustVolume, UnsafeNoSync: s.cfg.UnsafeNoSync, Clock: s.clock, Logger: s.log,
	}
	if s.restore != nil {
		cfg.Cluster, _, _ = strings.Cut(s.restore.History, "/")
		cfg.Final = s.holdsClaim
	}
	if s.cfg.alone() {
		cfg.Members = []shardlog.Member{{Name: s.cfg.Name, Zone: s.cfg.Zone}}
		return shardlog.Open(ctx, cfg)
	}
	if cfg.Listen, err = logAddr(s.cfg.Listen); err != nil {
		return nil, err
	}
	for _, m := range s.cfg.Members {
		addr, err := logAddr(m.Addr)
		if err != nil {
			return nil, err
		}
		member := shardlog.Member{Name: m.Name, Addr: addr}
		if m.Name == s.cfg.Name {
			member.Zone = s.cfg.Zone
		}
		cfg.Members = append(cfg.Members, member)
	}
	return shardlog.Open(ctx, cfg)
}
