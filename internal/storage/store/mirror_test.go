package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"vouch/internal/log/placement"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/summary"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/slabs/block"
	"vouch/internal/wire/batch"
)

func (n *node) holds(index int) bool { return n.store.Load().handles[index].kept.Load() }

// mirrorOf returns a node that has no replica of a producer's shard, and those that have.
func mirrorOf(nodes []*node, producer string) (mirror *node, owners []*node) {
	for _, n := range nodes {
		if n.holds(batch.ShardOf(producer, n.cfg.Shards)) {
			owners = append(owners, n)
		} else {
			mirror = n
		}
	}
	return mirror, owners
}

func TestAcknowledgedRevisionsAreInEveryMirrorThatAnswers(t *testing.T) {
	t.Parallel()
	for name, adjust := range map[string]func(*Config){"leases": nil, "barriers": barrierReads} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startCluster(t, 5, adjust)
			for i := range 15 {
				saved := nodes[i%5].save(fmt.Sprint("host-", i, "-"), 1)
				for _, n := range nodes {
					n.wantAtOnce(saved)
				}
			}

			// A mirror that gets no feed must have stopped answering by the time of the ack.
			cutOff, owners := mirrorOf(nodes, "new-0")
			if cutOff == nil || len(owners) != 3 {
				t.Fatalf("the shard has %d replicas on five nodes", len(owners))
			}
			cutOff.link.cut()
			saved := owners[0].save("new-", 1)
			wantUnavailable(t, cutOff)
			cutOff.link.mend()
			cutOff.wantAtOnce(saved)
		})
	}
}

// count returns how many samples a node's summaries of sum(m) have at the last whole second.
func (n *node) count() (total uint64, err error) {
	at := partial.Floor(time.Now().UnixMilli(), 1000) - 1000
	for range 1000 {
		if total, err = n.countAt(at); err != errLate {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	return total, err
}

var errLate = errors.New("the summaries are late")

func (n *node) countAt(at int64) (total uint64, err error) {
	s := n.store.Load()
	readers, err := s.Shards(n.t.Context())
	if err != nil {
		return 0, err
	}
	g, responses := engine.Grid{Start: at, End: at}, make([]slabs.ReadResponse, 1)
	requests := []slabs.ReadRequest{{View: planOf(1, "sum(m)").Entries[0].ID, Grid: g, MayDefer: batch.Forever}}
	responses[0].Reset()
	var distant []shard.Place
	for i, r := range readers {
		if core, ok := r.(*shard.Shard); ok {
			if err := core.Summaries().Read(&requests[0], r.Position(), &responses[0]); err != nil {
				return 0, err
			}
		} else {
			distant = append(distant, shard.Place{Shard: i, Position: r.Position()})
		}
	}
	if err := s.ReadDistant(n.t.Context(), distant, requests, responses); err != nil {
		return 0, err
	} else if !responses[0].Whole() {
		return 0, errLate
	}
	var m block.Merger
	m.Reset(summary.Sum, g)
	for _, b := range responses[0].Blocks {
		must(n.t, m.Add(b, nil))
	}
	states, err := m.Step(0)
	must(n.t, err)
	if len(states) > 0 {
		total = states[0].Count()
	}
	return total, nil
}

func TestAMirrorOutlivesAllButOneOfItsOwners(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 6, func(cfg *Config) { cfg.Limits.Overdue = 200 * time.Millisecond })
	mirror, owners := mirrorOf(nodes, "host-0")
	saved := mirror.save("host-", 8)
	for i, gone := range owners[:2] {
		gone.stop()
		saved = append(saved, mirror.save(fmt.Sprint("after-", i, "-"), 4)...)
		mirror.wantAtOnce(saved)
		eventually(t, "the summaries have every producer", func() bool {
			n, err := mirror.count()
			return err == nil && n == uint64(len(saved))
		})
	}
}

// stateMachines lets the log move shards as a server does.
type stateMachines []*node

func (k stateMachines) Ready(stream, member string) bool {
	index := slices.Index(Streams(k[0].cfg.Shards), stream)
	return index < 0 || slices.Contains(k[0].store.Load().Replicas(index), member)
}

func (stateMachines) Amend(*placement.Health) {}

func (k stateMachines) Busy(member string) bool {
	return slices.ContainsFunc(k, func(n *node) bool { return n.cfg.Name == member && n.store.Load().Owned() > 0 })
}

func TestShardsMoveWhileEveryNodeAnswers(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 4, eager)
	leaving := nodes[slices.IndexFunc(nodes[1:], func(n *node) bool { return n.store.Load().Owned() == 2 })+1]
	saved := nodes[0].save("before-", 8)
	for _, n := range nodes {
		if n.store.Load().Owned() == 2 {
			n.awaitTrimmed(n.store.Load().Status())
		}
	}

	cuts := map[*node][]uint64{}
	for _, n := range nodes {
		for _, r := range n.readers() {
			cuts[n] = append(cuts[n], r.Position())
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	var balancing sync.WaitGroup
	defer balancing.Wait()
	defer cancel()
	for _, n := range nodes {
		balancing.Go(func() { n.cfg.Log.Balance(ctx, stateMachines(nodes)) })
	}
	must(t, nodes[0].cfg.Log.Leave(ctx, leaving.cfg.Name))
	staying := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n == leaving })
	eventually(t, "the shards have moved", func() bool {
		saved = append(saved, staying[len(saved)%3].save(fmt.Sprint("during-", len(saved), "-"), 1)...)
		for _, n := range staying {
			n.wantAtOnce(saved)
		}
		return leaving.store.Load().Owned() == 0
	})
	for _, n := range staying {
		if n.store.Load().Owned() != 2 {
			t.Errorf("%s has not got both shards", n.cfg.Name)
		}
	}
	for n, cut := range cuts {
		for i, r := range *n.store.Load().readers.Load() {
			at := cut[i]
			if (r == nil || !r.Roster().Keeps(at)) && n.store.Load().Former(shard.Place{Shard: i, Position: at}) == nil {
				t.Errorf("%s has lost its cut at %d of shard %d", n.cfg.Name, at, i)
			}
		}
	}
	if _, err := os.Stat(leaving.store.Load().handles[0].replica.dir); err == nil {
		t.Error("the old copy is still on disk")
	}
}

// A link is a node's way to the others' HTTP ports.
type link struct {
	mu   sync.Mutex
	open context.Context
	end  context.CancelFunc
}

func (l *link) mend() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open, l.end = context.WithCancel(context.Background())
}

func (l *link) cut() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.end()
}

func (l *link) RoundTrip(req *http.Request) (*http.Response, error) {
	l.mu.Lock()
	open := l.open
	l.mu.Unlock()
	if open.Err() != nil {
		return nil, open.Err()
	}
	ctx, cancel := context.WithCancel(req.Context())
	context.AfterFunc(open, cancel)
	return http.DefaultTransport.RoundTrip(req.WithContext(ctx))
}

func TestAPeersReplyBringsItsHorizonAndNeedsItsHistory(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 2, nil)
	asking, asked := nodes[0].store.Load(), nodes[1].store.Load()
	const path = "shards/0/views"

	asked.directory.RaiseHorizon(42) // No inventory has it: they give their replicas' own.
	_, err := asking.exchange(t.Context(), "b", http.MethodGet, path, nil)
	if err != nil || asking.Horizon() != 42 {
		t.Errorf("after a reply, the horizon is %d (%v)", asking.Horizon(), err)
	}

	unknown := &Store{cfg: asking.cfg, history: "another/history"}
	unknown.routes.Store(asking.routes.Load())
	unknown.connect()
	for _, path := range []string{path, "shards/0/feed?after=0", "shards/0/snapshot?first=1", "shards/0/backup"} {
		if _, err := unknown.open(t.Context(), "b", http.MethodGet, path, nil); err == nil || !strings.Contains(err.Error(), "another/history") {
			t.Errorf("%s from another history: %v", path, err)
		}
	}
}

func TestAReadWithoutAWatermarkHasTheTimelySamplesToo(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 4, nil)
	mirror, owners := mirrorOf(nodes, "host-0")
	s := owners[0].save("host-", 1)[0]
	for range 20 {
		s.t += 1000 // Ahead of the clock, so that no answer has covered it, and its ack waits for nobody.
		eventually(t, "a sample is acknowledged", func() bool { return owners[0].offer(s) })
		for _, n := range []*node{mirror, owners[1]} {
			acked := owners[0].store.Load().Status().Shards[batch.ShardOf(s.producer, n.cfg.Shards)].Position
			var readers []shard.Reader
			eventually(t, n.cfg.Name+" answers", func() bool {
				var err error
				readers, _, err = n.store.Load().ShardsFor(t.Context(), shard.Need{All: true, Timely: true})
				return err == nil
			})
			if at := readers[batch.ShardOf(s.producer, len(readers))].Position(); at < acked {
				t.Fatalf("%s reads at position %d, and the sample was acknowledged by %d", n.cfg.Name, at, acked)
			}
		}
	}
}

// BenchmarkAckOfANamedProducer times samples that revise nothing, and yet wait for the mirrors.
func BenchmarkAckOfANamedProducer(b *testing.B) {
	_, owners := mirrorOf(startCluster(b, 5, nil), "host-0")
	last := owners[0].save("host-", 1)[0]
	send := func(after int64) {
		last.t += after
		if !owners[0].offer(last) {
			b.Fatal("it was not acknowledged")
		}
	}
	for _, after := range []int64{500, 500, 500, 500, 15_000, 500, 500} { // The gap is named.
		send(after)
	}
	for b.Loop() {
		send(500)
	}
}
