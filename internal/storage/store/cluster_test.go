package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/log/shardlog"
	"vouch/internal/promql/plan"
	"vouch/internal/roster"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// timeout bounds every wait in these tests. It detects a hang, not slowness.
const timeout = 90 * time.Second

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var eventually = testkit.Within(timeout)

// A node is a member of the log, and a store that can be stopped and started beside it.
type node struct {
	t                testing.TB
	cfg              Config
	store            atomic.Pointer[Store]
	link             link
	snapshots        atomic.Int32 // requests for them
	refusesSnapshots atomic.Bool
	prefetches       atomic.Int32
	stuck            atomic.Bool  // it answers none of those
	pace             atomic.Int64 // how long it takes to send each byte of one
}

// startCluster returns once every node is ready. adjust may be nil.
func startCluster(t testing.TB, size int, adjust func(*Config)) []*node {
	var nodes []*node
	var members []shardlog.Member
	urls := map[string]string{}
	for i := range size {
		name := string(rune('a' + i))
		n := &node{t: t, cfg: Config{
			Name: name, Dir: t.TempDir(), Shards: 2, ProducerLabel: "instance", Limits: roster.DefaultLimits(), Peers: func() map[string]string { return urls },
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name),
		}}
		n.link.mend()
		n.cfg.Client = &http.Client{Transport: &n.link}
		if adjust != nil {
			adjust(&n.cfg)
		}
		server := httptest.NewServer(n)
		t.Cleanup(server.Close)
		urls[name] = server.URL
		nodes, members = append(nodes, n), append(members, shardlog.Member{Name: name, Addr: testkit.LogAddress(t)})
	}

	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	errs := make([]error, size)
	var wg sync.WaitGroup
	for i, n := range nodes {
		cfg := shardlog.Config{Name: n.cfg.Name, Dir: t.TempDir(), Members: members, Streams: Streams(n.cfg.Shards), Founding: new(shardlog.Founding)}
		defer cfg.Founding.Order()()
		wg.Go(func() {
			if n.cfg.Log, errs[i] = shardlog.Open(ctx, cfg); errs[i] == nil {
				t.Cleanup(func() { n.cfg.Log.Close() })
			}
		})
	}
	wg.Wait()
	must(t, errors.Join(errs...))
	for _, n := range nodes {
		n.start()
		t.Cleanup(n.stop)
	}
	for _, n := range nodes {
		n.awaitReady()
	}
	return nodes
}

func (n *node) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if strings.HasSuffix(req.URL.Path, "/snapshot") {
		n.snapshots.Add(1)
		if n.refusesSnapshots.Load() {
			http.NotFound(w, req)
			return
		}
		w = slowWriter{w, time.Duration(n.pace.Load())}
	}
	if strings.HasSuffix(req.URL.Path, "/prefetch") {
		n.prefetches.Add(1)
		if n.stuck.Load() {
			_, _ = io.Copy(io.Discard, req.Body) // Only then is a hang-up noticed.
			<-req.Context().Done()
		}
	}
	if s := n.store.Load(); s != nil {
		s.ServeHTTP(w, req)
	} else {
		http.Error(w, "stopped", http.StatusServiceUnavailable)
	}
}

type slowWriter struct {
	http.ResponseWriter
	pace time.Duration
}

func (w slowWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w slowWriter) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * w.pace)
	return w.ResponseWriter.Write(p)
}

func (n *node) start() {
	n.t.Helper()
	s, err := Open(n.t.Context(), n.cfg)
	must(n.t, err)
	s.SetPlan(planOf(1, "sum(m)"))
	n.store.Store(s)
	go func() { // Close waits for it.
		if err := s.Run(context.Background()); err != nil {
			n.t.Error(err)
		}
	}()
}

func planOf(version uint64, expr string) *plan.Plan {
	return plan.Build(version, []plan.Query{{Expr: expr, Step: time.Second, Range: time.Minute}}, "instance", nil)
}

func (n *node) stop() {
	if s := n.store.Swap(nil); s != nil {
		must(n.t, s.Close())
	}
}

func (n *node) awaitReady() {
	n.t.Helper()
	eventually(n.t, n.cfg.Name+" is ready", n.store.Load().Ready)
}

func (n *node) replicaOf(producer string) *replica {
	return n.store.Load().handles[batch.ShardOf(producer, n.cfg.Shards)].replica
}

// stall stops a shard's follower, as a long pause would, while the node believes all is well.
func (n *node) stall(producer string, other *node) (resume func()) {
	r, ahead := n.replicaOf(producer), other.replicaOf(producer)
	r.peers.mu.Lock() // The follower needs it for every tick.
	from := ahead.status().Position
	eventually(n.t, "the follower has met a tick", func() bool {
		return ahead.status().Position >= max(from, r.status().Position)+3
	})
	return sync.OnceFunc(r.peers.mu.Unlock)
}

// A sample of the metric m. Its value is its time.
type sample struct {
	producer string
	t        int64
}

func (s sample) encode() []byte { return s.encodeWith(float64(s.t)) }

func (s sample) encodeWith(value float64) []byte {
	b := batch.Batch{Producer: s.producer, Kind: batch.Push}
	b.Samples.Add(labels.FromStrings("__name__", "m", "instance", s.producer), []promql.FPoint{{T: s.t, F: value}}, nil)
	return b.AppendTo(nil)
}

// offer submits a sample once, and reports whether it was acknowledged.
func (n *node) offer(s sample) bool {
	store := n.store.Load()
	if store == nil {
		return false
	}
	verdicts, err := store.Submit(n.t.Context(), [][]byte{s.encode()})
	if errors.Is(err, ErrOverloaded) || err == nil && verdicts[0].Outcome == batch.Unknown {
		return false
	}
	if err != nil || verdicts[0].Outcome != batch.Saved || verdicts[0].Refused > 0 {
		n.t.Errorf("%s answered %v with %+v, %v", n.cfg.Name, s, verdicts, err)
	}
	return true
}

// save has some new producers' first samples acknowledged. Each is a revision.
func (n *node) save(prefix string, count int) []sample {
	n.t.Helper()
	var saved []sample
	for i := range count {
		s := sample{fmt.Sprint(prefix, i), time.Now().UnixMilli()}
		eventually(n.t, "a sample is acknowledged", func() bool { return n.offer(s) })
		saved = append(saved, s)
	}
	return saved
}

// samples returns what the node's queries would find just now.
func (n *node) samples() map[sample]bool {
	n.t.Helper()
	return n.samplesOf(*n.store.Load().readers.Load()...)
}

func (n *node) samplesOf(readers ...shard.Reader) map[sample]bool {
	n.t.Helper()
	found := map[sample]bool{}
	for _, r := range readers {
		q, err := r.At(r.Position(), math.MaxInt64).Querier(math.MinInt64, math.MaxInt64)
		must(n.t, err)
		defer q.Close()
		set := q.Select(n.t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "m"))
		for set.Next() {
			for it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone; {
				t, v := it.At()
				found[sample{set.At().Labels().Get("instance"), t}] = v == float64(t)
			}
		}
		must(n.t, set.Err())
	}
	return found
}

// wantAtOnce waits only until the node agrees to answer queries. It must then hold the samples.
func (n *node) wantAtOnce(want []sample) {
	n.t.Helper()
	n.readers()
	found := n.samples()
	for _, s := range want {
		if !found[s] {
			n.t.Fatalf("%s answers queries without %v, which was acknowledged", n.cfg.Name, s)
		}
	}
}

// readers waits until the node answers queries, and returns what it would answer one from.
func (n *node) readers() (readers []shard.Reader) {
	n.t.Helper()
	eventually(n.t, n.cfg.Name+" answers queries", func() bool {
		var err error
		readers, err = n.store.Load().Shards(n.t.Context())
		return err == nil
	})
	return readers
}

// awaitTrimmed waits until no stream has what follows the given status's positions.
func (n *node) awaitTrimmed(past apiv1.StoreStatus) {
	n.t.Helper()
	for i, stream := range Streams(n.cfg.Shards) {
		eventually(n.t, stream+" is trimmed", func() bool {
			first, err := n.cfg.Log.First(n.t.Context(), stream)
			return err == nil && first > past.Shards[i].Position+1
		})
	}
}
