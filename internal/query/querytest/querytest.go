// Package querytest runs the whole query path in one goroutine, on a simulated clock: real shards
// over real raw stores, a real plan and a real query engine. Only the log is left out: a Rig hands its
// records to the shards itself.
package querytest

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/roster"
	"vouch/internal/roster/moved"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/memory"
	"vouch/internal/storage/history"
	"vouch/internal/storage/mirror/mirrortest"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

const (
	// Label is the producer label.
	Label = "instance"
	// Epoch is a convenient time to start at: a whole number of days.
	Epoch int64 = 20_000 * 24 * 3600_000

	// BucketTimeout is for how long the bucket may be silent.
	BucketTimeout = 2 * time.Second

	tickEvery = 2 * time.Second
)

// A Rig is one server. One goroutine drives it; any may query it.
type Rig struct {
	Budget *exact.Budget
	Engine *query.Engine
	Shards []*shard.Shard
	Limits shard.Limits // take effect at the next tick
	// Fullest, if not nil, is that of query.Config.
	Fullest func(index int, _ shard.Reader, from int64) shard.Reader
	// AfterDistant, if not nil, is called after each read of summaries through a mirror.
	AfterDistant func()
	// BeforeHeld, if not nil, is called before each read of held views.
	BeforeHeld func()
	// Answered, if not nil, is query.Config.Answered.
	Answered func(*query.Request, *query.Answer)
	// WhileWaiting is what the shards' writers do while a query waits for them. At first it is ServeReaders, which brings no new steps.
	WhileWaiting func()
	// Distance is how long a mirror takes to reach its shard, for raw samples and the like.
	Distance time.Duration
	// Lost has the times that shards have lost in format 4.
	Lost         map[int][]batch.Span
	MostRecalled int64 // unless 0; see [query.Config]

	Bucket         *history.Bucket                             // a folder, with no cache
	BeforeRead     atomic.Pointer[func(context.Context) error] // of the bucket
	WithoutStandby bool                                        // as in moved.Move

	t          testing.TB
	config     query.Config
	now        atomic.Int64
	plan       atomic.Pointer[plan.Plan]
	stores     []*rawstore.DB
	dirs       []string // of the stores
	collectors map[string]*collector

	mu      sync.Mutex
	mirrors map[int]*mirrortest.Mirror
	seen    map[string]plan.Query
}

// New returns a rig with an empty plan, whose clock stands at start.
func New(t testing.TB, shards int, start int64) *Rig { return NewWithMemory(t, shards, start, 0) }

// NewWithMemory is New for a server that has only so much.
func NewWithMemory(t testing.TB, shards int, start int64, size memory.Size) *Rig {
	t.Helper()
	r := &Rig{t: t, Limits: roster.DefaultLimits(), collectors: map[string]*collector{}, mirrors: map[int]*mirrortest.Mirror{}, seen: map[string]plan.Query{}}
	for i := range shards {
		r.dirs = append(r.dirs, t.TempDir())
		db, _, err := rawstore.Open(rawstore.Config{Dir: r.dirs[i], ProducerLabel: Label})
		r.must(err)
		r.stores, r.Shards = append(r.stores, db), append(r.Shards, shard.New(Label, db))
	}
	t.Cleanup(r.Close)
	distant := mirrortest.Client(func(i int) *shard.Shard { return r.Shards[i] })
	r.WhileWaiting = r.ServeReaders
	r.Budget = exact.NewBudget(exact.Config{})
	r.Bucket = r.newBucket()
	r.config = query.Config{
		Bucket:        r.Bucket,
		ProducerLabel: Label,
		Shards:        r.mixed,
		Memory:        size,
		Retention:     func() time.Duration { return r.Limits.Keep },
		Summarize:     func() { r.WhileWaiting() },
		Distant: func(ctx context.Context, places []shard.Place, requests []slabs.ReadRequest, responses []slabs.ReadResponse) error {
			err := distant.Read(ctx, places, requests, responses)
			if r.AfterDistant != nil {
				r.AfterDistant()
			}
			return err
		},
		Answered: func(req *query.Request, a *query.Answer) {
			if r.Answered != nil {
				r.Answered(req, a)
			}
		},
		Fullest: func(index int, own shard.Reader, from int64) shard.Reader {
			if r.Fullest != nil {
				return r.Fullest(index, own, from)
			}
			return own
		},
		Plan:         r.plan.Load,
		Saw:          r.saw,
		Budget:       r.Budget,
		MostRecalled: func() int64 { return cmp.Or(r.MostRecalled, math.MaxInt64) },
		Lost:         func(shard int) []batch.Span { return r.Lost[shard] },
		Now:          func() time.Time { return time.UnixMilli(r.Now()) },
	}
	r.Engine = query.New(r.config)
	r.plan.Store(plan.Build(0, nil, Label, nil))
	r.Jump(start)
	r.SetPlan()
	return r
}

// HoldViews replaces the engine by one that has the shards hold what the plan lacks, as a server's does. Without it, that is
// read from raw samples. It returns the count of its reads of held views.
func (r *Rig) HoldViews() *atomic.Int64 {
	holders, reads := mirrortest.Holders(func(i int) *shard.Shard { return r.Shards[i] }), new(atomic.Int64)
	r.config.Held = func(ctx context.Context, places []shard.Place, requests []slabs.ReadRequest, responses []slabs.ReadResponse) error {
		reads.Add(1)
		if r.BeforeHeld != nil {
			r.BeforeHeld()
		}
		return holders.Read(ctx, places, requests, responses)
	}
	r.Engine = query.New(r.config)
	return reads
}

// LackLastShard replaces the engine by one that has nothing of the last shard for a request that allows unconfirmed reads.
func (r *Rig) LackLastShard() {
	r.config.ShardsFor = func(ctx context.Context, need shard.Need) (_ []shard.Reader, doubt string, _ error) {
		readers, err := r.mixed(ctx)
		if err == nil && need.Unconfirmed {
			readers[len(readers)-1], doubt = shard.Omitted, "it has nothing of a shard"
		}
		return readers, doubt, err
	}
	r.Engine = query.New(r.config)
}

// Close frees the raw stores before the test ends.
func (r *Rig) Close() {
	for _, db := range r.stores {
		r.must(db.Close())
	}
	r.stores = nil
}

func (r *Rig) must(err error) {
	if err != nil {
		r.t.Helper()
		r.t.Fatal(err)
	}
}

// Now is the simulated time.
func (r *Rig) Now() int64 { return r.now.Load() }

// Jump sets the clock and ticks once. The shards take a long jump for an outage of their own, so nobody
// becomes absent through it.
func (r *Rig) Jump(to int64) {
	r.now.Store(to)
	for _, s := range r.Shards {
		s.Begin(s.Position()+1, to)
		s.Tick(r.Limits, false)
		r.must(s.Publish())
	}
}

// AdvanceWithoutTick lets less time pass than lies between two ticks.
func (r *Rig) AdvanceWithoutTick() { r.now.Add(tickEvery.Milliseconds() / 2) }

// Advance lets time pass, with ticks all along, so that silent producers become absent.
func (r *Rig) Advance(d time.Duration) {
	for ; d > 0; d -= tickEvery {
		r.Jump(r.Now() + min(d, tickEvery).Milliseconds())
	}
}

// Send gives a batch a record of its own.
func (r *Rig) Send(b *batch.Batch) batch.Verdict {
	r.t.Helper()
	s := r.ShardOf(b.Producer)
	var refused history.Refusal
	if days := s.Moving().Days; days != nil && b.MayBeOld() && len(b.Samples.Times) > 0 { // A store does the same.
		var err error
		refused, err = s.Reading(days, batch.Forever).Sift(r.t.Context(), b, s.Format())
		r.must(err)
		b.Plan = days.Changed
	}
	s.Begin(s.Position()+1, r.Now())
	v, _, err := s.Admit(b)
	v.Refused, v.Detail = v.Refused+refused.Samples, cmp.Or(refused.Detail, v.Detail)
	r.must(err)
	r.must(s.Publish())
	return v
}

// MatchFailures does what a server does several times a second, and returns how many batches that took.
func (r *Rig) MatchFailures() (sent int) {
	readers, err := r.mixed(context.Background())
	r.must(err)
	var rosters []*rosterview.View
	for _, reader := range readers {
		rosters = append(rosters, reader.Roster())
	}
	for _, s := range r.Shards {
		for _, b := range s.Roster().RelayTurns(rosters, batch.Never) {
			r.Send(&b)
			sent++
		}
	}
	return sent
}

// Readers returns the shards themselves, and no mirrors.
func (r *Rig) Readers() []shard.Reader {
	readers := make([]shard.Reader, len(r.Shards))
	for i, s := range r.Shards {
		readers[i] = s
	}
	return readers
}

// mixed gives the first shard as it is and the others through mirrors, so that every test covers both.
func (r *Rig) mixed(context.Context) ([]shard.Reader, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	readers := r.Readers()
	for i := 1; i < len(readers); i++ {
		if r.mirrors[i] == nil {
			r.mirrors[i] = mirrortest.New(Label, func() *shard.Shard {
				time.Sleep(r.Distance)
				return r.Shards[i]
			})
		}
		if err := r.mirrors[i].CatchUp(r.Shards[i]); err != nil {
			return nil, err
		}
		readers[i] = r.mirrors[i]
	}
	return readers, nil
}

// ShardOf returns a producer's shard.
func (r *Rig) ShardOf(producer string) *shard.Shard {
	return r.Shards[batch.ShardOf(producer, len(r.Shards))]
}

// save sends series in a batch that must be taken whole.
func (r *Rig) save(b *batch.Batch, series []promql.Series) batch.Verdict {
	r.t.Helper()
	for _, s := range series {
		if len(s.Floats)+len(s.Histograms) > 0 {
			b.Samples.Add(s.Metric, s.Floats, s.Histograms)
		}
	}
	v := r.Send(b)
	if v.Outcome != batch.Saved || v.Refused > 0 {
		r.t.Fatalf("the batch of producer %q was not saved: %+v", b.Producer, v)
	}
	return v
}

// Push saves series as a gateway would, in one batch for each producer.
func (r *Rig) Push(series ...promql.Series) {
	r.t.Helper()
	r.push(series, false)
}

// Import saves series as an import would.
func (r *Rig) Import(series ...promql.Series) {
	r.t.Helper()
	r.push(series, true)
}

func (r *Rig) push(series []promql.Series, imported bool) {
	r.t.Helper()
	all := byProducer(series)
	for _, id := range slices.Sorted(maps.Keys(all)) {
		r.save(&batch.Batch{Producer: id, Kind: batch.Push, Imported: imported}, all[id])
	}
}

func byProducer(series []promql.Series) map[string][]promql.Series {
	all := map[string][]promql.Series{}
	for _, s := range series {
		id := s.Metric.Get(Label)
		all[id] = append(all[id], s)
	}
	return all
}

// Retire takes a producer off the roster, as an operator would.
func (r *Rig) Retire(producer string) {
	r.t.Helper()
	r.save(&batch.Batch{Producer: producer, Kind: batch.Retire}, nil)
}

// Delete gives every shard a record that deletes a selector's samples in a span. It returns the selector's matchers.
func (r *Rig) Delete(selector string, span batch.Span) []*labels.Matcher {
	r.t.Helper()
	matchers, err := engine.ParseSelector(selector)
	r.must(err)
	for _, s := range r.Shards {
		s.Begin(s.Position()+1, r.Now())
		r.must(errors.Join(s.Delete(matchers, span), s.Publish()))
	}
	return matchers
}

// SetPlan replaces the plan with one of these queries, and leaves their history to Backfill.
func (r *Rig) SetPlan(queries ...plan.Query) {
	old := r.plan.Load()
	p := plan.Build(old.Version+1, queries, Label, old)
	for _, s := range r.Shards {
		s.Summaries().SetPlan(p)
	}
	r.plan.Store(p)
}

// Backfill runs until the summaries cover every declared range.
func (r *Rig) Backfill() {
	r.t.Helper()
	for _, s := range r.Shards {
		r.must(s.Summaries().CatchUp())
	}
}

// ServeReaders stands in for the shards' writers. A query hears of any error when it reads raw samples in the end.
func (r *Rig) ServeReaders() {
	for _, s := range r.Shards {
		_ = s.Summaries().ServeReaders()
	}
}

// Declare is SetPlan and Backfill.
func (r *Rig) Declare(queries ...plan.Query) {
	r.t.Helper()
	r.SetPlan(queries...)
	r.Backfill()
}

func (r *Rig) saw(key string, q plan.Query, _ bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.seen[key] = q
}

// Seen returns what the engine has proposed for learning since the last call.
func (r *Rig) Seen() []plan.Query {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer clear(r.seen)
	return slices.SortedFunc(maps.Values(r.seen), plan.Query.Compare)
}

// Checkpoint saves the raw stores.
func (r *Rig) Checkpoint() {
	for _, db := range r.stores {
		mark, err := db.Mark()
		r.must(err)
		r.must(errors.Join(mark.Save(rawstore.State{}), db.Compact(context.Background())))
	}
}

// Stores returns the raw stores, by shard.
func (r *Rig) Stores() []*rawstore.DB { return r.stores }

// LiveSeries counts those whose labels the raw stores keep in memory.
func (r *Rig) LiveSeries() (n uint64) {
	for _, db := range r.stores {
		n += db.Series()
	}
	return n
}

// Retain checkpoints the raw stores, and restarts with a limit on the age of their samples.
func (r *Rig) Retain(retention time.Duration) {
	r.Checkpoint()
	for i, db := range r.stores {
		err := db.Close()
		r.must(err)
		r.stores[i], _, err = rawstore.Open(rawstore.Config{Dir: r.dirs[i], ProducerLabel: Label, Retention: retention})
		r.must(err)
		r.must(r.stores[i].Compact(context.Background()))
	}
	r.Restart()
	for i, s := range r.Shards {
		if floor := r.stores[i].DueFloor(); floor > 0 {
			s.Begin(s.Position()+1, r.Now())
			s.Expire(floor, floor)
			r.must(s.Publish())
		}
	}
}

// Restart restores every shard from a checkpoint, and leaves its summaries to Backfill. No query may be running.
func (r *Rig) Restart() { r.RestartWith(func(*slabs.Summaries) {}) }

// RestartWith lets load give each shard its saved summaries.
func (r *Rig) RestartWith(load func(*slabs.Summaries)) {
	r.t.Helper()
	r.Shards = slices.Clone(r.Shards)
	clear(r.mirrors)
	for i, old := range r.Shards {
		s, err := shard.Restore(Label, r.stores[i], old.Checkpoint())
		r.must(err)
		if s.Moving() != (moved.State{}) {
			s.SetBucket(r.Bucket, i, len(r.Shards))
		}
		load(s.Summaries())
		s.Summaries().SetPlan(r.plan.Load())
		r.Shards[i] = s
	}
}

// An Option changes a request from the defaults.
type Option func(*query.Request)

// From asks for one source.
func From(source certificate.Source) Option { return func(r *query.Request) { r.Source = source } }

// MinCoverage sets the request's min_coverage.
func MinCoverage(share float64) Option { return func(r *query.Request) { r.MinCoverage = share } }

// Ask puts a query to the engine.
func (r *Rig) Ask(expr string, g engine.Grid, options ...Option) (*query.Answer, error) {
	req := query.Request{Expr: expr, Grid: g, Options: query.Defaults()}
	for _, o := range options {
		o(&req)
	}
	return r.Engine.Query(r.t.Context(), req)
}

// At is the grid of an instant query.
func At(t int64) engine.Grid { return engine.Grid{Start: t, End: t} }
