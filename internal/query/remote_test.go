package query_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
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
	"vouch/internal/query/querytest"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/mirror"
	"vouch/internal/storage/remoteraw"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/refusal"
)

// A spreadRig has an engine that holds a rig's first shard and reaches the others over HTTP, and
// one to compare with that holds them all and evaluates each query whole.
type spreadRig struct {
	*querytest.Rig
	spread, whole *query.Engine

	requests, bytes atomic.Int64
	// meddle sees each request first, and may wrap its writer.
	meddle atomic.Pointer[func(owner int, w http.ResponseWriter, r *http.Request) http.ResponseWriter]
}

const owners = 3

func newSpreadRig(t *testing.T, shards int, now int64) *spreadRig {
	r := &spreadRig{Rig: querytest.New(t, shards, now)}
	var urls []string
	for i := range owners {
		h := remoteraw.NewHandler(func(_ context.Context, i int, _ uint64) (*shard.Shard, error) { return r.Shards[i], nil }, exact.Config{Slots: 1}, nil)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			r.requests.Add(1)
			if meddle := r.meddle.Load(); meddle != nil {
				w = (*meddle)(i, w, req)
			}
			h.ServeHTTP(tap{w, func(p []byte) []byte { r.bytes.Add(int64(len(p))); return p }}, req)
		}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	transport := &http.Transport{MaxIdleConnsPerHost: 32}
	t.Cleanup(transport.CloseIdleConnections)
	client := &remoteraw.Client{HTTP: &http.Client{Transport: transport}, Owners: func(i int) []string {
		return slices.Concat(urls[i%owners:], urls[:i%owners])
	}}
	readers := r.Readers()
	for i := 1; i < shards; i++ {
		readers[i] = mirror.New(mirror.Config{Index: i, ProducerLabel: querytest.Label, Raw: client, Status: r.Shards[i].Status})
	}
	var catchingUp sync.Mutex
	r.spread = r.engine(func(context.Context) (_ []shard.Reader, err error) {
		catchingUp.Lock()
		defer catchingUp.Unlock()
		for i := 1; i < shards; i++ {
			deltas, _ := r.Shards[i].Roster().Deltas(nil, readers[i].Position())
			for _, d := range deltas {
				err = errors.Join(err, readers[i].(*mirror.Shard).Apply(d))
			}
		}
		return readers, err
	})
	r.whole = r.engine(func(context.Context) ([]shard.Reader, error) { return r.Readers(), nil })
	r.whole.ScatterFrom(math.MaxInt64)
	return r
}

func (r *spreadRig) engine(shards func(context.Context) ([]shard.Reader, error)) *query.Engine {
	empty := plan.Build(0, nil, querytest.Label, nil)
	return query.New(query.Config{
		Summarize:     r.ServeReaders,
		ProducerLabel: querytest.Label, Shards: shards, Plan: func() *plan.Plan { return empty },
		Budget: exact.NewBudget(exact.Config{Slots: 4}), Now: func() time.Time { return time.UnixMilli(r.Now()) },
	})
}

// A tap sees, and may change, what is written.
type tap struct {
	http.ResponseWriter
	see func([]byte) []byte
}

func (t tap) Write(p []byte) (int, error) { return t.ResponseWriter.Write(t.see(p)) }
func (t tap) Unwrap() http.ResponseWriter { return t.ResponseWriter }

// compare puts a query to both engines at one cut, and returns how many numbers they agree on.
func (r *spreadRig) compare(t *testing.T, expr string, g engine.Grid) (numbers int) {
	t.Helper()
	req := query.Request{Expr: expr, Grid: g, Options: query.Defaults()}
	req.Source, req.MinCoverage, req.MaxStaleness = certificate.Exact, 0, time.Hour
	got, err := r.spread.Query(t.Context(), req)
	req.Cut = got.Certificate.Cut
	want, wantErr := r.whole.Query(t.Context(), req)
	if _, refused := errors.AsType[*refusal.Error](err); refused || (err == nil) != (wantErr == nil) {
		t.Errorf("%s: %v, want %v", expr, err, wantErr)
		return 0
	}
	n, wanted := querytest.Flatten(got.Value), querytest.Flatten(want.Value)
	if wrong := n.Differences(wanted, 0); len(wrong) > 0 {
		t.Errorf("%s: %s", expr, n.Describe(wanted, wrong[0]))
	}
	if len(got.Warnings) != len(want.Warnings) || len(got.Infos) != len(want.Infos) {
		t.Errorf("%s: annotations %q %q, want %q %q", expr, got.Warnings, got.Infos, want.Warnings, want.Infos)
	}
	return len(n)
}

func (r *spreadRig) pushHosts(rng *rand.Rand, hosts int, after, through int64) {
	for i := range hosts {
		r.Push(querytest.RandomHost(rng, fmt.Sprint("h", i), after, through)...)
	}
}

func TestAnExactAnswerIsTheSameWhereverItsShardsAre(t *testing.T) {
	t.Parallel()
	const start, end = querytest.Epoch, querytest.Epoch + 6*60_000
	rng, r, answered := rand.New(rand.NewPCG(4, 0)), newSpreadRig(t, 4, end), 0
	r.pushHosts(rng, 10, start, end)
	for i := range 500 {
		expr, g := querytest.RandomExpr(rng, 1+rng.IntN(3)), engine.Grid{Start: end - 120_000, End: end - 60_000, Step: 15_000}
		switch i % 5 {
		case 0, 1:
			g = querytest.At(g.End)
		case 2:
			expr = fmt.Sprintf("(%s) or load @ end()", expr) // This is not scattered, so it selects.
		}
		answered += min(1, r.compare(t, expr, g))
	}
	if answered < 200 || r.requests.Load() < 1000 {
		t.Errorf("only %d answers had any number in them, after %d requests", answered, r.requests.Load())
	}
}

func TestExactAnswersStayRightWhileWritesGoOnAndOwnersFail(t *testing.T) {
	t.Parallel()
	t.Run("a call for each shard", func(t *testing.T) { checkWhileOwnersFail(t, 4) })
	t.Run("shards share calls", func(t *testing.T) { checkWhileOwnersFail(t, 7) })
}

func checkWhileOwnersFail(t *testing.T, shards int) {
	t.Parallel()
	const start, end = querytest.Epoch, querytest.Epoch + 6*60_000
	rng, r := rand.New(rand.NewPCG(5, 0)), newSpreadRig(t, shards, end)
	r.pushHosts(rng, 8, end-60_000, end)
	var sound, faults atomic.Int64
	meddle := func(owner int, w http.ResponseWriter, req *http.Request) http.ResponseWriter {
		if owner == int(sound.Load()) {
			return w
		}
		return tap{w, func(p []byte) []byte {
			switch n := faults.Add(1); {
			case n%40 == 0:
				<-req.Context().Done()
			case n%3 == 0:
				return p[:len(p)/2]
			case n%3 == 1:
				p[len(p)/2]++
			}
			return p
		}}
	}
	r.meddle.Store(&meddle)
	for round := range int64(owners) {
		var clients sync.WaitGroup
		var numbers atomic.Int64
		sound.Store(round)
		for _, expr := range []string{"avg by (job) (load)", "sum(rate(requests_total[1m])) / count(queue)", "queue @ end()", "sum(rate(latency[1m]))", "topk(3, load)"} {
			clients.Go(func() {
				for range 6 {
					numbers.Add(int64(r.compare(t, expr, engine.Grid{Start: start, End: end, Step: 30_000})))
				}
			})
		}
		for after := end - (round+2)*60_000; after < end-(round+1)*60_000; after += 15_000 { // These come late.
			r.pushHosts(rng, 8, after, after+15_000)
		}
		clients.Wait()
		if numbers.Load() == 0 {
			t.Error("no answer had any number in it")
		}
	}
	if faults.Load() < 100 {
		t.Errorf("only %d replies were meddled with", faults.Load())
	}
}

func listValues(t *testing.T, e *query.Engine, name string, matchers ...*labels.Matcher) []string {
	t.Helper()
	raw, err := e.Lookup(t.Context(), [][]*labels.Matcher{matchers}, 0, math.MaxInt64)
	if err != nil {
		t.Fatal(err)
	}
	q, _ := raw.Querier(math.MinInt64, math.MaxInt64)
	defer q.Close()
	values, _, err := q.LabelValues(t.Context(), name, nil, matchers...)
	if err != nil {
		t.Fatal(err)
	}
	return values
}

func TestShardsThatAreElsewhereAreAskedTogether(t *testing.T) {
	t.Parallel()
	const shards, end = 6, querytest.Epoch
	r := newSpreadRig(t, shards, end)
	r.pushHosts(rand.New(rand.NewPCG(6, 0)), 60, end-60_000, end)
	for name, ask := range map[string]func() int{
		"pieces":  func() int { return r.compare(t, "sum(load)", querytest.At(end)) },
		"selects": func() int { return r.compare(t, "load @ end()", querytest.At(end)) },
		"lookups": func() int {
			return len(listValues(t, r.spread, "instance", labels.MustNewMatcher(labels.MatchEqual, "depot", "d1")))
		},
	} {
		var arrived atomic.Int64
		calls := int64(shards - 1)
		if name == "pieces" { // Small ones share a call to each owner.
			calls = owners
		}
		all := make(chan struct{})
		meddle := func(_ int, w http.ResponseWriter, _ *http.Request) http.ResponseWriter {
			if arrived.Add(1) == calls {
				for tries := 0; r.spread.ExactUsage().Running > 0; tries++ {
					time.Sleep(time.Millisecond)
					if tries == 5000 {
						t.Errorf("%s keep their slot while they wait for other servers", name)
						break
					}
				}
				close(all)
			}
			select { // One shard alone has too few owners to get past this.
			case <-all:
			case <-time.After(10 * time.Second):
				t.Errorf("%s wait for one shard before they ask the next", name)
			}
			return w
		}
		r.meddle.Store(&meddle)
		if ask() == 0 {
			t.Errorf("%s gave nothing", name)
		}
	}
}

func TestSmallShardsOfOneOwnerShareACall(t *testing.T) {
	t.Parallel()
	const shards, end = 10, querytest.Epoch
	r := newSpreadRig(t, shards, end)
	r.pushHosts(rand.New(rand.NewPCG(6, 0)), 60, end-60_000, end)
	if n := r.compare(t, "sum(load)", querytest.At(end)); n != 1 || r.requests.Load() >= shards-1 {
		t.Errorf("it has %d numbers after %d calls", n, r.requests.Load())
	}
}

func TestAnAggregationShipsItsResultAndNotItsSamples(t *testing.T) {
	t.Parallel()
	const start, end = querytest.Epoch, querytest.Epoch + 10*60_000
	r := newSpreadRig(t, 2, end)
	r.pushHosts(rand.New(rand.NewPCG(7, 0)), 200, start, end)
	shipped := func(expr string, step int64) int64 {
		r.bytes.Store(0)
		r.compare(t, expr, engine.Grid{Start: start, End: end, Step: step})
		return r.bytes.Load()
	}
	samples := shipped("requests_total or load @ 0", 15_000)
	for _, op := range []string{"sum", "avg", "max", "count"} {
		if n := shipped(op+" by (code) (rate(requests_total[1m]))", 15_000); n*20 > samples {
			t.Errorf("%s ships %d bytes, where the samples are %d", op, n, samples)
		}
	}
	if n := shipped("max_over_time(sum(rate(requests_total[1m]))[5m:15s])", 60_000); n*20 > samples {
		t.Errorf("a subquery ships %d bytes, where the samples are %d", n, samples)
	}
	if n := shipped("rate(requests_total[10m])", 1000); n > samples*11/10 {
		t.Errorf("steps finer than the scrapes ship %d bytes, where the samples are %d", n, samples)
	}
}

func TestAShardIsSkippedOnlyIfItsRosterRulesItOut(t *testing.T) {
	t.Parallel()
	const then, day = querytest.Epoch, 24 * 3600_000
	r := newSpreadRig(t, 4, then)
	var old []promql.Series
	for i := range 20 {
		old = append(old, promql.Series{Metric: labels.FromStrings("__name__", "old", "instance", fmt.Sprint("h", i)), Floats: []promql.FPoint{{T: then, F: 1}}})
	}
	r.Push(old...)
	want := func(expr string, at int64, numbers int, mostRequests int64) {
		t.Helper()
		r.requests.Store(0)
		if n := r.compare(t, expr, querytest.At(at)); n != numbers || r.requests.Load() > mostRequests {
			t.Errorf("%s has %d numbers after %d requests, want %d after at most %d", expr, n, r.requests.Load(), numbers, mostRequests)
		}
	}
	const many = math.MaxInt64
	want("old", then, 20, many)
	want("old", then-1, 0, 0)
	want("sum(nothing) or vector(1)", then, 1, 0)
	want(`absent(old{instance="h99"})`, then, 1, 0)
	r.Jump(then + time.Hour.Milliseconds())
	r.Advance(time.Minute)
	r.Retire("h3")
	want("old", then+5*60_000-1, 20, many)
	want("old", then+5*60_000, 0, 0)

	r.Jump(then + day + 3600_000)
	r.Advance(20 * time.Second) // They are retired.
	r.Jump(then + 2*day)
	r.Advance(2 * time.Minute)
	if members, _ := r.whole.Fleet(t.Context()); len(members) > 0 {
		t.Fatalf("the roster has yet to forget %d producers", len(members))
	}
	want("old", then+5*60_000-1, 20, many)
	want("old", then+5*60_000, 0, 0)
	if hosts := listValues(t, r.spread, "instance", labels.MustNewMatcher(labels.MatchEqual, "__name__", "old")); len(hosts) != 20 {
		t.Errorf("the forgotten hosts are %v", hosts)
	}
}
