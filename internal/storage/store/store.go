package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"vouch/internal/clock"
	"vouch/internal/durable"
	"vouch/internal/log/shardlog"
	"vouch/internal/promql/plan"
	"vouch/internal/roster"
	"vouch/internal/roster/quota"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/share"
	"vouch/internal/sched/spare"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/backup"
	"vouch/internal/storage/mirror"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/remoteraw"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/store/contact"
	"vouch/internal/storage/store/inventory"
	"vouch/internal/storage/store/logwriter"
	"vouch/internal/storage/store/retention"
	"vouch/internal/storage/store/uptime"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/internal/wire/holdup"
)

const heartbeatTopic = "heartbeat"

// Config describes a node's store. Shards and ProducerLabel must be the same on every node.
type Config struct {
	Name          string // unique in the cluster
	Dir           string
	Log           *shardlog.Log // must have the Streams, and outlive the store
	Shards        int
	ProducerLabel string
	Limits        shard.Limits
	Budget        slabs.Budget // of the plan, in each shard; zero for the default
	Spare         *spare.Cores // tells whether cores are idle; may be nil
	Turns         *turns.Queue // for summaries, and for other servers' exact queries; nil if the store need not share them

	Pressure      func() roster.Pressure // on this server's memory; may be nil
	Quotas        func() quota.List      // this server's; may be nil
	ExemplarBytes int                    // in each shard
	WindowBytes   int64                  // that long windows may keep from step to step, in each shard; zero for the default
	RemoteBytes   int64                  // of other servers' raw samples that queries may hold; zero for the default

	Peers func() map[string]string // each store's base URL by name, this node's included
	// Answering, if not nil, returns a context that ends when a peer's HTTP port next fails a probe.
	Answering func(name string) context.Context
	Notes     contact.Notes // may be nil
	// Isolated, if not nil, reports whether the server is cut off from so much of the cluster that senders may not reach it.
	Isolated func() bool
	HoldUps  *holdup.Set // what gateways have reported; it may be nil
	// OtherStreams are not the store's. Each gets an empty entry when a receipt shows a loss, as it may have lost as much.
	OtherStreams []string
	// LacksMajority, if not nil, says whether most of a stream's owners seem to be gone.
	LacksMajority func(stream string) bool
	// Dispensable, if not nil, says whether the cluster is working without this node.
	Dispensable func() bool
	// Rival, if not nil, is shardlog.Log.Rival.
	Rival  func() string
	Client *http.Client // for fetching from peers; nil for the default

	Retention       time.Duration // zero keeps samples of any age
	RetentionBytes  int64         // for all shards together; zero sets no limit
	History         History
	ScrubRate       int64         // bytes a second, for all shards together; zero for the default
	CheckpointEvery time.Duration // zero for two minutes

	RetentionFrom, RetentionBytesFrom retention.Origin
	Joined                            bool // the server is no founder

	Restore *backup.Backup // that the log follows on from, if any

	// BarrierReads makes each query wait for a round trip through the log, and hold no lease.
	BarrierReads bool

	InUse  *format.InUse // may be nil
	Logger *slog.Logger
	Clock  *clock.Clock
}

// Streams names the log's streams, one to a shard.
func Streams(shards int) []string {
	names := make([]string, shards)
	for i := range names {
		names[i] = fmt.Sprintf("shard-%d", i)
	}
	return names
}

// A Store is this node's replica or mirror of every shard. It is an http.Handler for the paths under PathPrefix.
type Store struct {
	dividing sync.Mutex // lets the disk hold only one wider shard of a backup at a time

	cfg     Config
	history string
	handles []*handle
	mux     *http.ServeMux
	lock    fileutil.Releaser

	plan               atomic.Pointer[plan.Plan]
	workroom           *slabs.Workroom
	overQuotaTurns     chan struct{} // held while a record with over-quota batches is applied
	pressure           pressure
	relays, prefetches atomic.Int32 // under way
	unrelayed          share.Crowd  // the hosts for which there were too many relays
	verdicts           [len(outcomeNames)]atomic.Uint64
	held               heldVerdicts
	refusingUntil      atomic.Int64 // one of our gateways has lately turned senders away

	readers   atomic.Pointer[[]shard.Reader] // replaced whenever a handle changes hands
	readersMu sync.Mutex                     // orders those replacements

	copyingConverted sync.Mutex // held by the replica that does

	unsavedLosses unsavedLosses
	letterhead    receipt
	losses        chan batch.Span // that are yet to be put in the logs

	bucketFailure failures
	keptForOthers atomic.Int64

	retention       *retention.Policy
	loggedRetention time.Duration // belongs to the compactions

	contacts    *contact.Contacts
	suspensions *contact.Suspensions
	directory   inventory.Directory
	routes      atomic.Pointer[routes]
	client      *http.Client
	responses   *mirror.Client
	holders     *mirror.Holders
	answers     answerRooms
	raw         *remoteraw.Client
	rawReads    rawstore.ReadWatch // of all replicas, which share a disk
	groupCommit logwriter.GroupCommit

	closing context.Context
	stop    context.CancelFunc
	running sync.Mutex // held by Run
}

// Open claims cfg.Dir and returns at once. Run loads the shards.
func Open(ctx context.Context, cfg Config) (*Store, error) {
	if cfg.Name == "" || cfg.Shards < 1 {
		return nil, errors.New("a store needs a name and at least one shard")
	}
	cfg.CheckpointEvery = cmp.Or(cfg.CheckpointEvery, 2*time.Minute)
	cfg.ScrubRate = cmp.Or(cfg.ScrubRate, DefaultScrubRate)
	cfg.Budget = cmp.Or(cfg.Budget, slabs.DefaultBudget())
	cfg.Turns = cmp.Or(cfg.Turns, turns.ForProcess())
	cfg.Spare = cmp.Or(cfg.Spare, spare.New())
	cfg.Client = cmp.Or(cfg.Client, http.DefaultClient)
	if err := durable.MkdirAll(cfg.Dir, 0o777); err != nil {
		return nil, fmt.Errorf("cannot create the store's folder: %w", err)
	}
	lock, _, err := fileutil.Flock(filepath.Join(cfg.Dir, "lock"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; is another server using it? %w", cfg.Dir, err)
	}

	if err := adoptFolder(ctx, cfg); err != nil {
		return nil, errors.Join(err, lock.Release())
	}
	s := &Store{cfg: cfg, history: cfg.Log.History().String(), lock: lock, overQuotaTurns: newOverQuotaTurns()}
	s.retention = retention.New(cfg.Dir, retention.Flags{Age: cfg.Retention, Bytes: cfg.RetentionBytes, AgeFrom: cfg.RetentionFrom, BytesFrom: cfg.RetentionBytesFrom, Joined: cfg.Joined})
	s.loggedRetention = cfg.Retention
	s.losses, s.letterhead = make(chan batch.Span, 1), letterheadOf(&cfg)
	s.unsavedLosses.load(cfg.Dir)
	s.workroom = slabs.NewWorkroom(s.cfg.Budget)
	s.closing, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	for i, stream := range Streams(cfg.Shards) {
		s.handles = append(s.handles, newHandle(s, i, stream))
		s.handles[i].replica.noteClosed()
	}
	s.suspensions = contact.NewSuspensions(clock.Machine())
	s.contacts = contact.New(contact.Config{Name: cfg.Name, Log: cfg.Log, Topic: s.topic(heartbeatTopic), Notes: cfg.Notes, Absent: cfg.Log.AbsentAtRecovery(), BarrierReads: cfg.BarrierReads, Revoke: s.revoke}, s.suspensions)
	s.readers.Store(new(make([]shard.Reader, cfg.Shards)))
	s.routes.Store(new(s.chooseRoutes()))
	s.mux = s.newMux()
	s.connect()
	return s, nil
}

// Run follows the log until ctx ends or Close is called, and then takes a last checkpoint.
// It outlasts trouble with a shard, which shows in Status, and fails only if it cannot start.
func (s *Store) Run(ctx context.Context) error {
	s.running.Lock()
	defer s.running.Unlock()
	if s.closing.Err() != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.closing, cancel)()

	for topic, hear := range map[string]func([][]byte){inventory.Topic: s.hearInventories, heartbeatTopic: s.contacts.HearHeartbeats, promiseTopic: s.givePromises} {
		stopListening, err := s.cfg.Log.ListenAll(s.topic(topic), hear)
		if err != nil {
			return fmt.Errorf("cannot listen to the other stores: %w", err)
		}
		defer stopListening()
	}

	var wg sync.WaitGroup
	wg.Go(func() { s.contacts.Run(ctx) })
	wg.Go(func() { s.takeInventory(ctx) })
	s.awaitClock(ctx)
	for _, t := range s.handles {
		wg.Go(func() { t.place(ctx) })
	}
	wg.Go(func() { s.inTurn(ctx, compactEvery, (*replica).compact) })
	wg.Go(func() { s.inTurn(ctx, time.Second, (*replica).repair) })
	wg.Go(func() { s.scrub(ctx) })
	wg.Go(func() { s.runBucket(ctx) })
	wg.Go(func() { s.recordLosses(ctx) })
	wg.Go(func() { s.matchFailures(ctx) })
	wg.Go(func() { s.inTurn(ctx, s.cfg.CheckpointEvery/4, (*replica).trim) })
	wg.Wait()
	return nil
}

func (s *Store) revoke(peer string, through time.Duration) {
	for _, t := range s.handles {
		t.replica.peers.revoke(peer, through)
	}
}

// inTurn does a chore for one shard at a time, going round once in each period.
func (s *Store) inTurn(ctx context.Context, period time.Duration, chore func(*replica, context.Context)) {
	// Nodes start at different shards, so that they seldom work on the same one at once.
	for i := rand.IntN(len(s.handles)); pause.For(ctx, period/time.Duration(len(s.handles))); i++ {
		chore(s.handles[i%len(s.handles)].replica, ctx)
	}
}

// Close stops Run, waits for it and for the queries that are still reading, and frees the folder.
// Call it once.
func (s *Store) Close() error {
	s.stop()
	s.running.Lock()
	defer s.running.Unlock()
	return s.lock.Release()
}

// SetPlan has every shard take up p, as soon as it has caught up with its log.
func (s *Store) SetPlan(p *plan.Plan) {
	s.plan.Store(p)
	for _, t := range s.handles {
		pause.Nudge(t.replica.planChanged)
	}
}

func (s *Store) setReader(index int, r shard.Reader) {
	s.readersMu.Lock()
	defer s.readersMu.Unlock()
	readers := slices.Clone(*s.readers.Load())
	readers[index] = r
	s.readers.Store(&readers)
}

const never = uptime.Never

func now() time.Duration { return uptime.Now() }
