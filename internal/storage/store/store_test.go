package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/clock"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/storage/store/logwriter"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/internal/wire/refusal"
)

// eager checkpoints after nearly every read of the log, so that it is trimmed within seconds.
func eager(cfg *Config) { cfg.CheckpointEvery = 200 * time.Millisecond }

func barrierReads(cfg *Config) { cfg.BarrierReads = true }

func wantUnavailable(t *testing.T, n *node) {
	t.Helper()
	_, err := n.store.Load().Shards(t.Context())
	if refused, ok := errors.AsType[*refusal.Error](err); !ok || refused.Reason != refusal.Unavailable {
		t.Fatalf("Shards on %s returned %v, want a refusal as unavailable", n.cfg.Name, err)
	}
}

func TestOneNode(t *testing.T) {
	t.Parallel()
	n := startCluster(t, 1, eager)[0]
	saved := n.save("host-", 8)

	t.Run("each batch has its own verdict, in order", func(t *testing.T) {
		s := sample{"twice", time.Now().UnixMilli()}
		cutShort := s.encode()
		verdicts, err := n.store.Load().Submit(t.Context(), [][]byte{
			s.encode(), nil, cutShort[:len(cutShort)-1], s.encodeWith(-1), s.encode(),
		})
		must(t, err)
		var got []string
		for _, v := range verdicts {
			got = append(got, fmt.Sprint(v.Outcome, v.Refused))
		}
		ok, invalid := fmt.Sprint(batch.Saved, 0), fmt.Sprint(batch.Invalid, 0)
		if want := []string{ok, invalid, invalid, fmt.Sprint(batch.Saved, 1), ok}; !slices.Equal(got, want) {
			t.Fatalf("got %+v, want outcomes and refusals %q", verdicts, want)
		}
		saved = append(saved, s)
	})

	t.Run("the folder is locked", func(t *testing.T) {
		if _, err := Open(t.Context(), n.cfg); err == nil {
			t.Fatal("two stores opened one folder")
		}
	})

	// A restart needs none of the log that was trimmed.
	saved = append(saved, n.save("later-", 8)...)
	n.awaitTrimmed(n.store.Load().Status())
	n.stop()
	n.start()
	n.wantAtOnce(saved)

	// With no peer to turn to, a node that has lost its disk says so and does not start afresh.
	n.stop()
	must(t, os.RemoveAll(n.cfg.Dir))
	n.start()
	eventually(t, "the loss shows", func() bool { return n.store.Load().Status().Shards[0].Error != "" })
	wantUnavailable(t, n)
	if _, err := n.store.Load().Submit(t.Context(), [][]byte{saved[0].encode()}); !errors.Is(err, ErrOverloaded) {
		t.Fatalf("Submit returned %v, want ErrOverloaded", err)
	}
}

// The first node relays some of them, as it is one of four.
func TestAPromptVerdictOnARevisionIsHeldAndNeverEarly(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 4, nil)
	var encoded [][]byte
	round := 0
	// On a busy machine the lease can run out before the batches are through the log. That shows nothing, and is done again.
	eventually(t, "all are held while the dead node may have its lease", func() bool {
		if round++; round > 1 {
			nodes[3].start()
			nodes[3].awaitReady()
		}
		var leases []time.Duration // each lasts at least until then
		dying := nodes[3].store.Load()
		for _, h := range dying.handles {
			end, tick, spans := time.Duration(h.confirmed.Load()), time.Duration(h.confirmed.Load()), dying.contacts.Spans()
			for tick > spans.TickAfter(end+time.Millisecond) {
				end += time.Millisecond
			}
			leases = append(leases, end)
		}
		nodes[3].stop()
		var ends []time.Duration
		encoded = nil
		for i := range 20 {
			s := sample{fmt.Sprint("new-", round, "-", i), time.Now().UnixMilli()}
			encoded, ends = append(encoded, s.encode()), append(ends, leases[batch.ShardOf(s.producer, len(leases))])
		}
		return nodes[0].holdsAll(encoded, ends)
	})
	verdicts, err := nodes[0].store.Load().Submit(t.Context(), encoded)
	if err != nil || slices.ContainsFunc(verdicts, func(v batch.Verdict) bool { return v.Outcome != batch.Saved }) {
		t.Errorf("sent again, they get %+v, %v", verdicts, err)
	}
}

// holdsAll submits batches promptly until all are held or all leases have ended. None may be saved before its own has.
func (n *node) holdsAll(encoded [][]byte, leaseEnds []time.Duration) bool {
	for now() < slices.Max(leaseEnds) {
		verdicts, err := n.store.Load().SubmitWith(n.t.Context(), encoded, Haste{Promptly: true})
		for i, v := range verdicts {
			if left := leaseEnds[i] - now(); v.Outcome == batch.Saved && left > 0 {
				n.t.Fatalf("batch %d is saved while the lease has %v left: %+v", i, left, verdicts)
			}
		}
		if err == nil && !slices.ContainsFunc(verdicts, func(v batch.Verdict) bool { return v.Outcome != batch.Held }) {
			return true
		}
		time.Sleep(10 * time.Millisecond)
	}
	return false
}

func TestASilentNodeLosesItsLeaseWithoutWaitingForItsTerm(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, nil)
	nodes[2].stop()
	r := nodes[0].replicaOf("host")
	hold, unpublished := r.peers.hold(), r.status().Position+10
	eventually(t, "no lease is left to run out", func() bool {
		r.peers.mu.Lock()
		defer r.peers.mu.Unlock()
		return r.peers.leases.ReleaseTime(hold, unpublished) == 0
	})
}

func TestAcknowledgedRevisionsAreOnEveryNodeThatAnswers(t *testing.T) {
	t.Parallel()
	for name, adjust := range map[string]func(*Config){"leases": nil, "barriers": barrierReads} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startCluster(t, 3, adjust)
			for i := range 30 {
				saved := nodes[i%3].save(fmt.Sprint("host-", i, "-"), 1)
				for _, n := range nodes {
					n.wantAtOnce(saved)
				}
			}

			// A node that has stopped following must have stopped answering by the time of the ack.
			a, c := nodes[0], nodes[2]
			resume := c.stall("new-0", a)
			defer resume()
			saved := a.save("new-", 1)
			if name == "leases" && !c.store.Load().Ready() {
				t.Error("the ack waited for the lease to run out, though a promise would have done")
			}
			wantUnavailable(t, c)
			resume()
			c.wantAtOnce(saved)
		})
	}
}

func TestSlowShardDoesNotCostOthersTheirVerdicts(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, nil)
	a := nodes[0]
	var byShard [2]sample
	for _, s := range a.save("host-", 8) {
		byShard[batch.ShardOf(s.producer, 2)] = s
	}
	defer a.stall(byShard[0].producer, nodes[1])()

	verdicts, err := a.store.Load().Submit(t.Context(), [][]byte{byShard[0].encode(), byShard[1].encode()})
	must(t, err)
	if verdicts[0].Outcome != batch.Unknown || verdicts[1].Outcome != batch.Saved {
		t.Fatalf("got %+v, want Unknown and Saved", verdicts)
	}
}

func TestNodeWithoutAQuorumStopsAnswering(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, nil)
	for _, n := range nodes[1:] {
		n.stop()
		must(t, n.cfg.Log.Close())
	}
	a := nodes[0]
	if a.offer(sample{"host", time.Now().UnixMilli()}) {
		t.Fatal("acknowledged a sample alone")
	}
	eventually(t, "the leases run out", func() bool { return !a.store.Load().Ready() })
	wantUnavailable(t, a)
}

func TestNodeRecoversFromAPeer(t *testing.T) {
	t.Parallel()
	harms := map[string]func(t *testing.T, dir string){
		"old":   func(*testing.T, string) {},
		"wiped": func(t *testing.T, dir string) { must(t, os.RemoveAll(dir)) },
		"damaged": func(t *testing.T, dir string) {
			segments, _ := filepath.Glob(filepath.Join(dir, "*", "segment-*"))
			if len(segments) == 0 {
				t.Fatal("found nothing to damage")
			}
			for _, path := range segments {
				must(t, os.Truncate(path, 10))
			}
		},
	}
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startCluster(t, 3, eager)
			a, b, c := nodes[0], nodes[1], nodes[2]
			saved := c.save("before-", 8)
			c.stop()
			harm(t, c.cfg.Dir)
			saved = append(saved, a.save("meanwhile-", 8)...)
			a.awaitTrimmed(a.store.Load().Status())

			c.start()
			c.wantAtOnce(saved)
			if a.snapshots.Load()+b.snapshots.Load() == 0 {
				t.Fatal("no snapshot was fetched: the test proves nothing")
			}
			a.wantAtOnce(c.save("after-", 8))
		})
	}
}

// The log is trimmed past a large snapshot while that is on its way, and would be past the next.
func TestAShardArrivesThoughItTakesLongerThanTheLogIsKept(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, eager)
	a, b, c := nodes[0], nodes[1], nodes[2]
	c.stop()
	history, points := batch.Batch{Producer: "old", Kind: batch.Push}, make([]promql.FPoint, 150_000)
	for i, start := 0, time.Now().Add(-time.Hour).UnixMilli(); i < len(points); i++ {
		points[i] = promql.FPoint{T: start + int64(i), F: rand.Float64()}
	}
	history.Samples.Add(labels.FromStrings("__name__", "history", "instance", "old"), points, nil)
	eventually(t, "the history is saved", func() bool {
		verdicts, err := a.store.Load().Submit(t.Context(), [][]byte{history.AppendTo(nil)})
		return err == nil && verdicts[0].Outcome == batch.Saved
	})
	saved := a.save("host-", 4)
	a.awaitTrimmed(a.store.Load().Status())

	a.pace.Store(int64(9 * time.Microsecond))
	b.pace.Store(a.pace.Load())
	c.start()
	c.wantAtOnce(saved)
}

func TestPausedNodeFindsTheLogTrimmed(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, eager)
	a, b, c := nodes[0], nodes[1], nodes[2]
	resume := c.stall("host-0", a)
	defer resume()
	saved := a.save("host-", 8)
	a.awaitTrimmed(a.store.Load().Status())
	resume()
	c.wantAtOnce(saved)
	if a.snapshots.Load()+b.snapshots.Load() == 0 {
		t.Fatal("no snapshot was fetched: the test proves nothing")
	}
}

func TestACopyThatWasBeingDeletedIsGoneAfterARestart(t *testing.T) {
	t.Parallel()
	var remains string
	startCluster(t, 1, func(cfg *Config) {
		remains = filepath.Join(cfg.Dir, "shard-0.moved")
		must(t, os.Mkdir(remains, 0o777))
	})
	if _, err := os.Stat(remains); err == nil {
		t.Error("it still takes room")
	}
}

func TestAReplicaStopsAtWhatALaterBuildWrote(t *testing.T) {
	t.Parallel()
	n := startCluster(t, 1, func(cfg *Config) { cfg.Shards = 5 })[0]
	newerRecord, newerBatch := (&logrecord.Record{}).Encode(), batch.Probe("a")
	newerRecord[0] = format.Current + 1
	newerBatch[0] = 99
	newerFlag := (&logrecord.Record{Flags: 1 << 15}).Encode()
	newerLimit := bytes.Replace((&logrecord.Record{Flags: logrecord.IsTick}).Encode(), []byte("Retire"), []byte("Future"), 1)
	newerLayout := append([]byte{format.Current}, "nonsense"...)
	for shard, data := range [][]byte{newerRecord, (&logrecord.Record{Batches: [][]byte{newerBatch}}).Encode(), newerFlag, newerLimit, newerLayout} {
		_, err := n.cfg.Log.Append(t.Context(), Streams(5)[shard], data)
		must(t, err)
		eventually(t, "the replica says why it has stopped", func() bool {
			return strings.Contains(n.store.Load().Status().Shards[shard].Error, "upgrade the older side")
		})
	}
	wantUnavailable(t, n)
}

func TestShardOutlivesItsDiskFailing(t *testing.T) {
	t.Parallel()
	// The shard's folder is a link. Pointing it at a device fails every write, even for root.
	var folder string
	point := func(target string) {
		must(t, os.Symlink(target, folder+".new"))
		must(t, os.Rename(folder+".new", folder))
	}
	disk := t.TempDir()
	n := startCluster(t, 1, func(cfg *Config) {
		eager(cfg)
		folder = filepath.Join(cfg.Dir, Streams(1)[0])
		point(disk)
	})[0]
	saved := n.save("host-", 8)

	point(os.DevNull)
	eventually(t, "the failure shows", func() bool { return n.store.Load().Status().Shards[0].State == apiv1.ShardFailed })
	wantUnavailable(t, n)

	point(disk)
	n.wantAtOnce(saved)
	n.wantAtOnce(n.save("later-", 8))
}

// Producers push through any node, in and out of order, while stores restart, some of them wiped.
func TestRestartsUnderLoad(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, eager)
	acked := make([][]sample, 16)
	done := make(chan struct{})
	var producers sync.WaitGroup
	stopProducers := sync.OnceFunc(func() { close(done); producers.Wait() })
	defer stopProducers()
	for p := range acked {
		producers.Go(func() {
			rng := rand.New(rand.NewPCG(uint64(p), 0))
			for {
				s := sample{fmt.Sprint("host-", p), time.Now().UnixMilli()}
				if rng.IntN(20) == 0 {
					s.t -= rng.Int64N(5 * 3600_000)
				}
				if nodes[rng.IntN(3)].offer(s) {
					acked[p] = append(acked[p], s)
				}
				select {
				case <-done:
					return
				case <-time.After(5 * time.Millisecond):
				}
			}
		})
	}
	for round := range 6 {
		n := nodes[round%3]
		n.awaitTrimmed(n.store.Load().Status())
		n.stop()
		if round%2 == 1 {
			must(t, os.RemoveAll(n.cfg.Dir))
		}
		n.start()
		n.awaitReady()
	}
	stopProducers()

	// A revision on each shard brings every node past all that came before it.
	want := slices.Concat(append(acked, nodes[0].save("last-", 8))...)
	for _, n := range nodes {
		n.wantAtOnce(want)
		if !maps.Equal(n.samples(), nodes[0].samples()) {
			t.Errorf("%s and a hold different samples", n.cfg.Name)
		}
	}
	t.Logf("%d samples were acknowledged", len(want))
	if len(want) < 100 {
		t.Error("too few to prove anything")
	}
}

func TestShardsTakeUpThePlanAndBackfillIt(t *testing.T) {
	t.Parallel()
	n := startCluster(t, 1, nil)[0]
	await := func(want uint64) {
		eventually(t, fmt.Sprint("plan ", want, " is backfilled"), func() bool {
			cores, err := n.store.Load().Shards(t.Context())
			return err == nil && !slices.ContainsFunc(cores, func(core shard.Reader) bool {
				version, _ := core.(*shard.Shard).Views("host-0")
				return version != want || core.Status().Backfilling
			})
		})
	}
	n.save("host-", 8)
	await(1)
	n.store.Load().SetPlan(planOf(2, "max(m)"))
	await(2)
}

func TestSnapshotRequests(t *testing.T) {
	t.Parallel()
	n := startCluster(t, 1, eager)[0]
	r := n.store.Load().handles[0].replica
	eventually(t, "there is a checkpoint", func() bool { return r.checkpointed() > 0 })
	for query, want := range map[string]string{
		"shards/2/snapshot?first=1":       "400",
		"shards/-1/snapshot?first=1":      "400",
		"shards/0/snapshot":               "400",
		"shards/0/snapshot?first=1000000": "404",
	} {
		eventually(t, query+" gets "+want, func() bool { // It is 503 while a checkpoint is being replaced.
			snapshot, err := r.store.open(t.Context(), "a", http.MethodGet, query, nil)
			if err == nil {
				snapshot.Close()
			}
			return err != nil && strings.HasPrefix(err.Error(), want)
		})
	}
}

// BenchmarkShards is what a query pays before it may read, on an idle cluster of three with eight shards.
func BenchmarkShards(b *testing.B) {
	for name, barrier := range map[string]bool{"lease": false, "barrier": true} {
		b.Run(name, func(b *testing.B) {
			s := startCluster(b, 3, func(cfg *Config) { cfg.Shards, cfg.BarrierReads = 8, barrier })[0].store.Load()
			for b.Loop() {
				_, err := s.Shards(b.Context())
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkRevision is the wait for one revision's ack, there too.
func BenchmarkRevision(b *testing.B) {
	for name, barrier := range map[string]bool{"lease": false, "barrier": true} {
		b.Run(name, func(b *testing.B) {
			n := startCluster(b, 3, func(cfg *Config) { cfg.Shards, cfg.BarrierReads = 8, barrier })[0]
			for i := 0; b.Loop(); i++ {
				b.StopTimer()
				time.Sleep(logwriter.RecordSpacing)
				b.StartTimer()
				n.save(fmt.Sprint("host-", i, "-"), 1)
			}
		})
	}
}

// steeredClocks returns the clocks of servers whose wall clocks are that far ahead, once they have heard each other.
func steeredClocks(skews map[string]time.Duration) map[string]*clock.Clock {
	clocks, machine := map[string]*clock.Clock{}, clock.Machine()
	for name, skew := range skews {
		clocks[name] = clock.NewServer(name, func() (wall, monotonic time.Duration) {
			wall, monotonic = machine()
			return wall + skew, monotonic
		})
	}
	for name, c := range clocks {
		for other := range clocks {
			if other != name {
				c.Hear(other, clocks[other].Read(), 0)
			}
		}
		c.Steer(len(clocks))
	}
	return clocks
}

func TestOneWrongClockDoesNotMoveAShards(t *testing.T) {
	t.Parallel()
	for name, off := range map[string]time.Duration{"ahead": 48 * time.Hour, "behind": -48 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clocks := steeredClocks(map[string]time.Duration{"a": 0, "b": off, "c": 0})
			nodes := startCluster(t, 3, func(cfg *Config) {
				cfg.Clock = clocks[cfg.Name]
			})
			for _, n := range nodes {
				n.wantAtOnce(n.save(n.cfg.Name, 4)) // It fails on a sample that is refused as too old, or too new.
			}
		})
	}
}
