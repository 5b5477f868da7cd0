// Package shardtest gives the collector's tests a cluster of one real shard over a real raw store.
// Only the log is left out: a request is applied as it arrives.
package shardtest

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/clock"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/roster"
	"vouch/internal/roster/quota"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/internal/wire/holdup"
)

// A Fault is what happens to a request.
type Fault int

// The faults.
const (
	None      Fault = iota
	Away            // it never arrives
	ReplyLost       // it is applied, but its sender is not told
	Undecided       // it is not applied, and the verdicts are batch.Unknown
	Lost            // it is acknowledged, and a restore undoes it before the next fault is set
)

var errAway = errors.New("connection refused")

// A Cluster is safe for concurrent use.
type Cluster struct {
	t     testing.TB
	label string

	mu       sync.Mutex // guards the rest
	raw      *rawstore.DB
	shard    *shard.Shard
	doomed   *shard.Shard // takes the requests that are Lost
	plan     *plan.Plan
	served   map[uint64][]*plan.View
	fault    Fault
	delay    time.Duration
	noteless []batch.Span // see DropNotes
	admitted []Admission
	noRelay  bool
	quotas   quota.List
}

// An Admission is a batch, as it arrived, and the verdict on it.
type Admission struct {
	batch.Batch
	Verdict batch.Verdict
	At      time.Time
}

// New returns an empty cluster with the given producer label.
func New(t testing.TB, label string) *Cluster {
	c := &Cluster{t: t, label: label, plan: plan.Build(0, nil, label, nil), served: map[uint64][]*plan.View{}}
	c.Wipe()
	return c
}

// Wipe replaces the shard and its samples with empty ones.
func (c *Cluster) Wipe() {
	c.mu.Lock()
	defer c.mu.Unlock()
	raw := c.openRaw()
	c.raw, c.shard = raw, shard.New(c.label, raw)
	c.apply(nil)
	c.shard.Summaries().SetPlan(c.plan)
}

// SetFault applies to every request from now on.
func (c *Cluster) SetFault(f Fault) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f == Lost && c.fault != Lost {
		c.doomed = c.copyOfShard()
	} else if c.fault == Lost {
		c.shard.Restored(time.Now().UnixMilli())
	}
	c.fault = f
	for i := range c.noteless {
		c.noteless[i].To = min(c.noteless[i].To, time.Now().UnixMilli()-1)
	}
}

// DropNotes takes away the notes on the scrapes from now until a fault is next set or ended. A collector of 0.3 that starts while
// the cluster is away spools them in a format that has none.
func (c *Cluster) DropNotes() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteless = append(c.noteless, batch.Span{From: time.Now().UnixMilli() - 1, To: batch.Forever})
}

// dropNotes takes all of a batch's notes or none, and marks it as partial, as that collector does.
func (c *Cluster) dropNotes(b *batch.Batch) {
	isDropped := func(n batch.Note) bool {
		return slices.ContainsFunc(c.noteless, func(s batch.Span) bool { return s.From < n.T && n.T <= s.To })
	}
	if b.Kind == batch.Resend && slices.ContainsFunc(b.Samples.Notes, isDropped) {
		b.Samples.Notes = nil
		b.Partial = true
	}
}

// copyOfShard has its roster, and none of its samples.
func (c *Cluster) copyOfShard() *shard.Shard {
	s, err := shard.Restore(c.label, c.openRaw(), c.shard.Checkpoint())
	if err != nil {
		c.t.Fatal(err)
	}
	return s
}

func (c *Cluster) openRaw() *rawstore.DB {
	raw, _, err := rawstore.Open(rawstore.Config{Dir: c.t.TempDir(), ProducerLabel: c.label})
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { raw.Close() })
	return raw
}

// SetDelay holds back the replies to requests from now on.
func (c *Cluster) SetDelay(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.delay = d
}

// Declare makes a new version of the plan from instant queries with a step of 5s.
func (c *Cluster) Declare(exprs ...string) {
	var queries []plan.Query
	for _, expr := range exprs {
		queries = append(queries, plan.Query{Expr: expr, Step: 5 * time.Second})
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.plan = plan.Build(c.plan.Version+1, queries, c.label, c.plan)
	c.shard.Summaries().SetPlan(c.plan)
}

// Founded is as for uplink.Uplink.
func (c *Cluster) Founded() int { return format.Current }

// ProducerLabel is as for uplink.Uplink.
func (c *Cluster) ProducerLabel() string { return c.label }

// HeldUp is as for uplink.Uplink. This cluster never refuses.
func (c *Cluster) HeldUp(holdup.Sender) {}

// ProducersPerServer is as for uplink.Uplink.
func (c *Cluster) ProducersPerServer() int { return 0 }

// Clock is the machine's.
func (c *Cluster) Clock() *clock.Clock { return nil }

// Send is as for uplink.Uplink.
func (c *Cluster) Send(ctx context.Context, encoded [][]byte) ([]batch.Verdict, error) {
	c.mu.Lock()
	verdicts, err := c.receive(encoded)
	delay := c.delay
	c.mu.Unlock()
	if !pause.For(ctx, delay) {
		return nil, ctx.Err()
	}
	return verdicts, err
}

func (c *Cluster) receive(encoded [][]byte) ([]batch.Verdict, error) {
	switch c.fault {
	case Away:
		return nil, errAway
	case Undecided:
		return slices.Repeat([]batch.Verdict{{Outcome: batch.Unknown}}, len(encoded)), nil
	case Lost:
		kept := c.shard
		defer func() { c.shard = kept }()
		c.shard = c.doomed
		return c.apply(encoded), nil
	case ReplyLost:
		c.apply(encoded)
		return nil, errAway
	default:
		defer c.relay()
		return c.apply(encoded), nil
	}
}

// SetTeams tells the shard of teams, by their selectors.
func (c *Cluster) SetTeams(selectors ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.quotas = quota.EncodeWithTeams(quota.Basis{}, nil, selectors)
}

// HoldTurns keeps back what servers relay between producers, until release is called. A real server takes a moment for that.
func (c *Cluster) HoldTurns() (release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noRelay = true
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.noRelay = false
	}
}

// relay does what a server does for the series whose up is another producer's.
func (c *Cluster) relay() {
	if c.noRelay {
		return
	}
	for _, b := range c.shard.Roster().RelayTurns([]*rosterview.View{c.shard.Roster()}, batch.Never) {
		c.apply([][]byte{b.AppendTo(nil)})
	}
}

// apply makes two records, a tick and the batches, and then lets the shard finish its background work.
func (c *Cluster) apply(encoded [][]byte) (verdicts []batch.Verdict) {
	now := time.Now()
	position := c.shard.Position()
	c.shard.Begin(position+1, now.UnixMilli())
	limits := roster.DefaultLimits()
	limits.Quotas = c.quotas
	c.shard.Tick(limits, false)
	c.shard.Begin(position+2, now.UnixMilli())
	for _, e := range encoded {
		if len(e) > batch.MaxBytes {
			c.t.Errorf("a batch has %d bytes", len(e))
		}
		if h, _ := batch.HeaderOf(e); batch.IsProbe(h, e) {
			verdicts = append(verdicts, batch.Verdict{Outcome: batch.Saved})
			continue
		}
		a := Admission{At: now}
		err := a.Decode(slices.Clone(e))
		if err == nil {
			c.dropNotes(&a.Batch)
			a.Verdict, _, err = c.shard.Admit(&a.Batch)
		}
		c.check(err)
		verdicts, c.admitted = append(verdicts, a.Verdict), append(c.admitted, a)
	}
	c.check(c.shard.Publish())
	c.check(c.shard.Summaries().CatchUp())
	return verdicts
}

func (c *Cluster) check(err error) {
	if err != nil {
		c.t.Errorf("the shard failed: %v", err)
	}
}

// Plan is as for uplink.Uplink.
func (c *Cluster) Plan(_ context.Context, producer string) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fault == Away {
		return nil, errAway
	}
	version, views := c.shard.Views(producer)
	c.served[version] = views
	return plan.Encode(version, views), nil
}

// Served returns the views that Plan last gave for a version.
func (c *Cluster) Served(version uint64) []*plan.View {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.served[version]
}

// ServeHTTP serves the part of a server's API that collectors use.
func (c *Cluster) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reply, err := c.serve(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = w.Write(reply)
}

func (c *Cluster) serve(r *http.Request) ([]byte, error) {
	switch r.URL.Path {
	case "/internal/v1/cluster":
		_, err := c.Plan(r.Context(), "") // fails while the cluster is away
		return []byte(`{"serving": true, "producer_label": "` + c.label + `"}`), err
	case "/internal/v1/plan":
		return c.Plan(r.Context(), r.FormValue("producer"))
	case apiv1.ImportGapsPath, apiv1.ImportProbePath:
		return []byte(`{"status": "success", "data": {}}`), nil
	case apiv1.ScrapeErrorsPath, holdup.Path:
		return nil, nil
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	encoded, err := batch.SplitRequest(body)
	c.check(err)
	verdicts, err := c.Send(r.Context(), encoded)
	return batch.AppendVerdicts(nil, verdicts), err
}

// Admitted returns every batch that has reached the shard, in order.
func (c *Cluster) Admitted() []Admission {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.admitted)
}

// Member returns a producer's line of the roster, or the zero Member.
func (c *Cluster) Member(producer string) rosterview.Member {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.shard.Roster().Members(nil) {
		if m.ID == producer {
			return m
		}
	}
	return rosterview.Member{}
}

// Repaired reports whether the shard, and not a collector, computed the latest partials of any live producer.
func (c *Cluster) Repaired() bool { return c.read(always).Repaired > 0 }

var always = batch.Span{From: batch.Never, To: batch.Forever}

func (c *Cluster) read(times batch.Span) rosterview.Completeness { return c.readOf(everything, times) }

func (c *Cluster) readOf(series *labels.Matcher, times batch.Span) rosterview.Completeness {
	c.mu.Lock()
	defer c.mu.Unlock()
	reading := rosterview.Completeness{Watermark: batch.Forever}
	scope := rosterview.NewScope([]rosterview.Selector{rosterview.NewSelector([]*labels.Matcher{series})})
	_, err := c.shard.Roster().Read(scope, c.shard.Position(), rosterview.Demand{Reads: times}, &reading)
	c.check(err)
	return reading
}

// Named returns the state in which an answer about everything, at any time, would name a producer, or "".
func (c *Cluster) Named(producer string) (state string) { return c.NamedIn(producer, always) }

// Watermark is that of an answer about everything.
func (c *Cluster) Watermark() int64 { return c.read(always).Watermark }

// NamedIn is like Named, for an answer that reads some times.
func (c *Cluster) NamedIn(producer string, times batch.Span) (state string) {
	reading := c.read(times)
	for a := range reading.Absent {
		if a.ID == producer {
			state, _ = a.Describe()
		}
	}
	return state
}

// NamedAt reports whether an answer for one step names a producer. One that was retired before that step is not named.
func (c *Cluster) NamedAt(producer string, step int64) bool {
	return c.NamedFor(everything, producer, step)
}

// NamedFor is like NamedAt, for an answer about only some series.
func (c *Cluster) NamedFor(series *labels.Matcher, producer string, step int64) bool {
	times := batch.Span{From: step - 1, To: step}
	reading := c.readOf(series, times)
	reading.Narrow(times, step)
	for a := range reading.Absent {
		if a.ID == producer {
			return true
		}
	}
	return false
}

// Pages reports whether the rules would now take a target of a producer to be down, for its silence.
func (c *Cluster) Pages(producer string) bool {
	reading := c.read(always)
	now := time.Now().UnixMilli()
	c.mu.Lock()
	defer c.mu.Unlock()
	for a := range reading.Absent {
		for _, m := range a.Missing {
			if s := c.shard.Roster().Silence(a, m); a.ID == producer && s.From <= now && now < s.To {
				return true
			}
		}
	}
	return false
}

var everything = labels.MustNewMatcher(labels.MatchNotEqual, "__name__", "")

// Saved returns the raw samples, stale markers included, by the text of their labels.
func (c *Cluster) Saved() map[string]promql.Series {
	c.mu.Lock()
	defer c.mu.Unlock()
	querier, err := c.raw.Querier(math.MinInt64, math.MaxInt64)
	c.check(err)
	if err != nil {
		return nil
	}
	defer querier.Close()
	saved := map[string]promql.Series{}
	set := querier.Select(context.Background(), true, nil, everything)
	for set.Next() {
		s := engine.AppendSamples(promql.Series{Metric: set.At().Labels()}, set.At().Iterator(nil))
		saved[s.Metric.String()] = s
	}
	c.check(set.Err())
	return saved
}
