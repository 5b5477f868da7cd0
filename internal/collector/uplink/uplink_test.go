package uplink

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/clock"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

// A network serves the hosts a, b and c in process, so that the tests can run on a fake clock.
// A host answers each batch with its own sequence number, unless its condition says otherwise.
type network struct {
	mu         sync.Mutex
	conditions map[string]condition
	requests   []string    // the host that each request with batches went to
	joined     []string    // URLs, besides those of a, b and c
	owners     [][]int     // by shard, if the cluster names them
	batches    int         // in all requests
	relayed    int         // batches that came to a host which does not own their shard
	shown      []string    // the receipts of the last such request. Each is the name of the host that gave it
	heldUp     holdup.List // by all reports
}

const largeRequest = 20 << 10

type condition struct {
	delay      time.Duration
	largeDelay time.Duration // in its place, for a large request
	status     int
	outcome    batch.Outcome
	clock      *told  // nil if it says nothing of the time
	busy       bool   // it is ready, and says so without the delay
	pressed    bool   // it says that late samples wait for its cores
	starting   bool   // it describes the cluster, but is not serving yet
	revision   uint64 // the batch with this number waits five seconds for a lease, unless it is 0
	receipt    string // if it is not the host's name
	behind     uint64 // the batch with this number at once gets no verdict, unless it is 0
	lost       uint64 // the batch with this number waits as long for a shard with no majority, and gets no verdict, unless it is 0
}

var (
	paused      = condition{delay: time.Hour}
	unready     = condition{status: http.StatusServiceUnavailable}
	partitioned = condition{outcome: batch.Unknown}
)

func (n *network) set(c condition, hosts ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, host := range hosts {
		n.conditions[host] = c
	}
}

// take returns the requests since it was last called.
func (n *network) take() (hosts []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	hosts, n.requests = n.requests, nil
	return hosts
}

// awaited returns for how many senders the cluster has been told to wait, after the next report.
func (n *network) awaited() int64 {
	time.Sleep(2 * holdUpsEvery)
	n.mu.Lock()
	defer n.mu.Unlock()
	senders := map[holdup.Sender]bool{}
	for s := range n.heldUp.All {
		if s.Awaited {
			senders[s] = true
		}
	}
	return int64(len(senders))
}

func (n *network) RoundTrip(req *http.Request) (*http.Response, error) {
	n.mu.Lock()
	c, owners, servers := n.conditions[req.URL.Host], n.owners, append([]string{"http://a", "http://b", "http://c"}, n.joined...)
	if req.URL.Path == holdup.Path {
		defer n.mu.Unlock()
		list, err := io.ReadAll(req.Body)
		n.heldUp += holdup.List(list)
		return httptest.NewRecorder().Result(), err
	}
	if req.Method == http.MethodPost {
		n.requests = append(n.requests, req.URL.Host)
		n.shown = req.Header.Values(batch.ReceiptHeader)
	}
	n.mu.Unlock()
	if c.largeDelay > 0 && req.ContentLength > largeRequest {
		c.delay = c.largeDelay
	}
	if c.busy && req.URL.Path == "/-/ready" {
		c.delay = 0
	}
	pause.For(req.Context(), c.delay)
	if req.Context().Err() != nil {
		return nil, req.Context().Err()
	}
	w, reading := httptest.NewRecorder(), clock.Reading{}
	if c.clock != nil {
		reading.Wall = c.clock.tell(w.Header(), req.URL.Host)
	}
	switch {
	case c.status != 0:
		w.WriteHeader(c.status)
	case req.Method == http.MethodGet:
		_ = json.NewEncoder(w).Encode(map[string]any{"producer_label": "host", "serving": !c.starting, "servers": servers, "turnover": len(servers), "owners": owners, "clock": reading})
	default:
		body, _ := io.ReadAll(req.Body)
		encoded, err := batch.SplitRequest(body)
		if err != nil {
			return nil, err
		}
		var verdicts []batch.Verdict
		for _, e := range encoded {
			var b batch.Batch
			if err := b.Decode(e); err != nil {
				return nil, err
			}
			n.mu.Lock()
			n.batches++
			if n.owners != nil && !slices.Contains(n.owners[batch.ShardOf(b.Producer, len(n.owners))], slices.Index(servers, "http://"+req.URL.Host)) {
				n.relayed++
			}
			n.mu.Unlock()
			outcome := max(c.outcome, batch.Saved)
			if waits := b.Seq == c.revision && b.Seq > 0; waits && req.URL.Query().Has("promptly") {
				outcome = batch.Held
			} else if waits {
				pause.For(req.Context(), 5*time.Second)
			}
			if b.Seq == c.behind && b.Seq > 0 {
				outcome = batch.Unknown
			}
			if b.Seq == c.lost && b.Seq > 0 {
				outcome = batch.Unknown
				pause.For(req.Context(), 5*time.Second)
			}
			verdicts = append(verdicts, batch.Verdict{Outcome: outcome, Seq: b.Seq})
		}
		w.Header().Set(batch.ReceiptHeader, cmp.Or(c.receipt, req.URL.Host))
		w.Header().Set(batch.TurnoverHeader, fmt.Sprint(len(servers)))
		if c.pressed {
			w.Header().Set(batch.PressedHeader, "1")
		}
		_, _ = w.Write(batch.AppendVerdicts(nil, verdicts))
	}
	return w.Result(), nil
}

// run gives the test an uplink that was told of host a only, and the host that it sends to.
func run(t *testing.T, test func(t *testing.T, u *Uplink, n *network, preferred string)) {
	runFrom(t, condition{}, test)
}

func runFrom(t *testing.T, first condition, test func(t *testing.T, u *Uplink, n *network, preferred string)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{conditions: map[string]condition{"a": first, "b": first, "c": first}}
		u, err := New([]string{"http://a/"}, &http.Client{Transport: n}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		defer wg.Wait()
		defer cancel()
		wg.Go(func() { u.Run(ctx) })
		<-u.Connected()
		mustSave(t, u, 0)
		time.Sleep(spacing)
		test(t, u, n, n.take()[0])
	})
}

func numbered(seq uint64) []byte {
	return (&batch.Batch{Producer: fmt.Sprint(seq), Seq: seq}).AppendTo(nil)
}

// mustSave sends a batch, and returns how long that took on the fake clock.
func mustSave(t *testing.T, u *Uplink, seq uint64) time.Duration {
	t.Helper()
	start := time.Now()
	v, err := u.Send(t.Context(), [][]byte{numbered(seq)})
	if err != nil || v[0].Outcome != batch.Saved || v[0].Seq != seq {
		t.Errorf("batch %d: got %v, %v", seq, v, err)
	}
	return time.Since(start)
}

// load sends a batch every millisecond, without waiting for the ones before.
func load(t *testing.T, u *Uplink, batches uint64) {
	var wg sync.WaitGroup
	for seq := range batches {
		wg.Go(func() { mustSave(t, u, seq) })
		time.Sleep(time.Millisecond)
	}
	wg.Wait()
}

func TestAnIdleUplinkSendsAtOnceAndABusyOneCoalesces(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		if took := mustSave(t, u, 1); took != 0 {
			t.Errorf("an idle uplink waited %s", took)
		}
		load(t, u, 1500)
		if requests := len(n.take()); requests < 37 || requests > 40 {
			t.Errorf("1.5s of batches took %d requests", requests)
		}
	})
}

func TestABacklogDoesNotWaitForTheNextRequestOfABusyUplink(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, _ *network, _ string) {
		var busy sync.WaitGroup
		defer busy.Wait()
		busy.Go(func() { load(t, u, 1000) })
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		for seq := range uint64(10) {
			if _, err := u.Send(AsBacklog(t.Context()), [][]byte{numbered(seq)}); err != nil {
				t.Error(err)
			}
		}
		if took := time.Since(began); took > 10*spacing {
			t.Errorf("ten pushes, one after another, took %s", took)
		}
	})
}

func TestQueuedPushesWaitForOneBeatAtMostAndShareItsRequest(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		const pushes = 800
		var wg sync.WaitGroup
		for seq := range uint64(pushes) {
			wg.Go(func() {
				began := time.Now()
				_, err := u.Send(AsQueued(t.Context()), [][]byte{numbered(seq)})
				if took := time.Since(began); err != nil || seq > 20 && (took > eagerBeat || !time.Now().Truncate(eagerBeat).Equal(time.Now())) {
					t.Errorf("push %d took %s, until %s: %v", seq, took, time.Now(), err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		wg.Wait()
		if requests, beats := len(n.take()), int(pushes*time.Millisecond/eagerBeat); requests > beats+2 {
			t.Errorf("%d beats had %d requests", beats, requests)
		}
	})
}

func TestManyLargeBatchesKeepTheirOrder(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		var encoded [][]byte
		for seq := range uint64(9) {
			encoded = append(encoded, (&batch.Batch{Seq: seq, Producer: string(make([]byte, orderBytes/4))}).AppendTo(nil))
		}
		verdicts, err := u.Send(t.Context(), encoded)
		if requests := len(n.take()); err != nil || len(verdicts) != 9 || requests != 3 {
			t.Fatalf("%d verdicts in %d requests: %v", len(verdicts), requests, err)
		}
		for i, v := range verdicts {
			if v.Seq != uint64(i) {
				t.Errorf("verdict %d is for batch %d", i, v.Seq)
			}
		}
	})
}

func TestABadServerIsLeftForALearnedOne(t *testing.T) {
	for c, cost := range map[condition]time.Duration{paused: silentAfter, unready: 0, partitioned: 0} {
		run(t, func(t *testing.T, u *Uplink, n *network, preferred string) {
			n.set(c, preferred)
			if took := mustSave(t, u, 1); took != cost {
				t.Errorf("%+v: the first batch took %s", c, took)
			}
			mustSave(t, u, 2)
			if hosts := n.take(); len(hosts) != 3 || hosts[1] == preferred || hosts[2] != hosts[1] {
				t.Errorf("%+v: requests went to %v", c, hosts)
			}
		})
	}
}

func TestTheUplinkReturnsToItsOwnServer(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		settled := func() string {
			time.Sleep(2 * refreshEvery)
			n.take()
			mustSave(t, u, 1)
			return n.take()[0]
		}
		own := settled()
		n.set(unready, own)
		mustSave(t, u, 2)
		n.set(condition{}, own)
		if host := settled(); host != own {
			t.Errorf("it stays with %s, and not %s", host, own)
		}
	})
}

func TestAGatewayOfQueuesReturnsToItsOwnServerWithinSeconds(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		pushFor := func(d time.Duration) (lastHost string) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Second / 4) {
				if _, err := u.Send(AsQueued(t.Context()), [][]byte{numbered(1)}); err != nil {
					t.Error(err)
				}
			}
			hosts := n.take()
			return hosts[len(hosts)-1]
		}
		own := pushFor(2 * refreshEvery)
		for range 5 {
			n.set(unready, own)
			pushFor(3 * returnEvery)
			n.set(condition{}, own)
			if host := pushFor(returnEvery + 3*time.Second); host != own {
				t.Fatalf("it stays with %s, and not %s", host, own)
			}
		}
	})
}

func TestANewServerIsKnownBeforeTheOldOnesHaveGone(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		n.mu.Lock()
		n.joined = []string{"http://d"}
		n.mu.Unlock()
		mustSave(t, u, 1)
		time.Sleep(3 * time.Second)
		n.set(unready, "a", "b", "c")
		_, _ = u.Send(t.Context(), [][]byte{numbered(2)}) // It tries only three.
		mustSave(t, u, 2)
	})
}

func TestALateReplyDoesNotBringTheUplinkBackToAServerThatHasHandedOver(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, slow string) {
		n.set(condition{delay: 800 * time.Millisecond}, slow)
		n.mu.Lock()
		n.joined = []string{"http://d"}
		n.owners = [][]int{{3}}
		n.mu.Unlock()
		load(t, u, 5000)
		if hosts := n.take(); hosts[len(hosts)-1] != "d" {
			t.Errorf("it still sends to %s", hosts[len(hosts)-1])
		}
	})
}

// A host's batch may come five seconds after its seal, and the host is absent after ten.
func TestTwoFrozenServersMakeNobodyOverdue(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		for _, s := range u.servers.fromPreferred()[:2] {
			n.set(paused, s.url[len("http://"):])
		}
		if took := mustSave(t, u, 1); took >= 5*time.Second {
			t.Errorf("the batch took %s", took)
		}
	})
}

func TestAFrozenServerDoesNotKeepAProducerFromOthersThatComeBack(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, preferred string) {
		const away = 6 * time.Second
		n.set(unready, "a", "b", "c")
		n.set(paused, preferred)
		time.AfterFunc(away, func() {
			n.set(condition{}, "a", "b", "c")
			n.set(paused, preferred)
		})
		if took := mustSave(t, u, 1); took > away+4*time.Second {
			t.Errorf("the batch took %s", took)
		}
	})
}

func TestASlowAckInAFailoverIsWaitedFor(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		n.set(condition{delay: 7 * time.Second}, "a", "b", "c")
		if took := mustSave(t, u, 1); took != 7*time.Second {
			t.Errorf("the batch took %s", took)
		}
	})
}

func TestARevisionDoesNotHoldUpTheOthersInItsRequest(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		const revision = 5
		n.set(condition{revision: revision}, "a", "b", "c")
		var wg sync.WaitGroup
		for seq := range uint64(30) {
			wg.Go(func() {
				if took := mustSave(t, u, seq); (took >= 5*time.Second) != (seq == revision) {
					t.Errorf("batch %d took %s", seq, took)
				}
			})
			time.Sleep(time.Millisecond)
		}
		wg.Wait()
	})
}

func TestOnlyTheHeldBatchOfAPushIsSentAgain(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		n.set(condition{revision: 3}, "a", "b", "c")
		mustSave(t, u, 0) // The next two share a request.
		n.batches = 0
		n.take()
		var wg sync.WaitGroup
		wg.Go(func() { mustSave(t, u, 1) })
		got, err := u.Send(t.Context(), [][]byte{numbered(2), numbered(3), numbered(4)})
		wg.Wait()
		want := []batch.Verdict{{Outcome: batch.Saved, Seq: 2}, {Outcome: batch.Saved, Seq: 3}, {Outcome: batch.Saved, Seq: 4}}
		if later := len(n.take()) - 1; !slices.Equal(got, want) || later == 0 || n.batches != 4+later {
			t.Errorf("got %v, %v, after %d batches and %d more requests", got, err, n.batches, later)
		}
	})
}

func TestAnOverloadedClusterGetsFewCopiesAndAFrozenServerIsStillLeftAsSoon(t *testing.T) {
	for name, pace := range map[string]time.Duration{"a gateway": 200 * time.Millisecond, "a host": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
				const requests = 400
				n.set(condition{delay: 7 * time.Second, busy: true}, "a", "b", "c")
				var wg sync.WaitGroup
				for range requests {
					wg.Go(func() { mustSave(t, u, 1) })
					time.Sleep(pace)
				}
				wg.Wait()
				if copies := len(n.take()) - requests; copies > requests*6/100+hedgeBurst { // Asking for the list of servers earns a little too.
					t.Errorf("%d requests had %d copies", requests, copies)
				}
				for u.first.hedges.spend() {
				}
				n.set(condition{}, "a", "b", "c")
				n.set(paused, u.servers.fromPreferred()[0].url[len("http://"):])
				if took := mustSave(t, u, 1); took > silentAfter+maxAllowance {
					t.Errorf("with the budget spent, a frozen server costs %s", took)
				}
			})
		})
	}
}

func TestPressedServersGetNoCopiesAndAFrozenOneIsStillLeftAsSoon(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		const requests = 50
		n.set(condition{delay: 7 * time.Second, busy: true, pressed: true}, "a", "b", "c")
		var wg sync.WaitGroup
		for sent := -requests; sent < requests; sent++ {
			if sent == 0 { // It has heard by now.
				n.take()
			}
			wg.Go(func() { mustSave(t, u, 1) })
			time.Sleep(200 * time.Millisecond)
		}
		wg.Wait()
		if copies := len(n.take()) - requests; copies != 0 {
			t.Errorf("%d requests had %d copies", requests, copies)
		}
		n.set(condition{}, "a", "b", "c")
		n.set(paused, u.servers.fromPreferred()[0].url[len("http://"):])
		if took := mustSave(t, u, 1); took > silentAfter+maxAllowance+probeEvery {
			t.Errorf("a frozen server costs %s", took)
		}
	})
}

func TestABusyServerIsNotHedged(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, preferred string) {
		var wg sync.WaitGroup
		wg.Go(func() { load(t, u, 6000) })
		for _, delay := range []time.Duration{500, 1000, 1500, 2000} {
			n.set(condition{delay: delay * time.Millisecond}, preferred)
			time.Sleep(time.Second)
		}
		wg.Wait()
		for _, host := range n.take() {
			if host != preferred {
				t.Fatalf("a replica went to %s", host)
			}
		}
	})
}

func TestAHostStopsSendingCopiesToAClusterThatIsSlow(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		send := func(batches int) (requests int, last time.Duration) {
			for range batches {
				time.Sleep(5 * time.Second)
				last = mustSave(t, u, 1)
			}
			return len(n.take()), last
		}
		n.set(condition{delay: 2500 * time.Millisecond}, "a", "b", "c")
		if requests, _ := send(10); requests > 11 {
			t.Errorf("ten batches took %d requests", requests)
		}
		n.set(condition{}, "a", "b", "c")
		send(10)
		n.set(paused, u.servers.fromPreferred()[0].url[len("http://"):])
		if _, took := send(1); took > silentAfter*5/4 {
			t.Errorf("once it is quick again, a frozen server costs %s", took)
		}
	})
}

func TestAfterAnOutageAHostGoesBackToItsOwnServer(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		own := u.servers.own().url[len("http://"):]
		n.set(unready, "a", "b", "c")
		for u.servers.fromPreferred()[0] == u.servers.own() {
			_, _ = u.Send(t.Context(), [][]byte{numbered(1)})
		}
		n.set(condition{}, "a", "b", "c")
		mustSave(t, u, 1)
		n.take()
		mustSave(t, u, 2)
		if n.take()[0] != own {
			t.Error("it stays with the first that answered")
		}
	})
}

func TestBatchesDoNotWaitWhileEveryServerIsTriedForAnothersShard(t *testing.T) {
	for _, elsewhere := range []condition{{lost: 2}, paused, {}} {
		run(t, func(t *testing.T, u *Uplink, n *network, preferred string) {
			n.set(elsewhere, "a", "b", "c")
			mustWait := func(seq uint64) {
				if took := mustSave(t, u, seq); took > 6*time.Second {
					t.Errorf("batch %d waited %s", seq, took)
				}
			}
			n.set(condition{lost: 2}, preferred)
			mustSave(t, u, 0) // The next three share a request.
			var wg sync.WaitGroup
			wg.Go(func() { mustWait(1) })
			wg.Go(func() { mustWait(3) })
			v, err := u.Send(t.Context(), [][]byte{numbered(4), numbered(2)})
			wg.Wait()
			if saved := err == nil && v[0].Seq == 4 && v[1].Seq == 2 && v[1].Outcome == batch.Saved; saved != (elsewhere == condition{}) {
				t.Errorf("with the other servers at %+v, the shard's batch got %v, %v", elsewhere, v, err)
			}
		})
	}
}

func TestTheNextServerIsSentOnlyWhatTheLastHasNotDecided(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, preferred string) {
		n.set(condition{behind: 2}, preferred)
		n.batches = 0
		ofSameProducer := (&batch.Batch{Producer: "2", Seq: 4}).AppendTo(nil)
		got, err := u.Send(t.Context(), [][]byte{numbered(1), numbered(2), numbered(3), ofSameProducer, numbered(5)})
		for i, v := range got {
			if v != (batch.Verdict{Outcome: batch.Saved, Seq: uint64(i + 1)}) {
				t.Errorf("verdict %d is %v", i+1, v)
			}
		}
		if err != nil || n.batches != 5+2 {
			t.Errorf("%d batches were sent: %v", n.batches, err)
		}
	})
}

func TestTwoSilentServersDoNotHideOneThatAnswers(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		n.set(partitioned, "a", "b", "c")
		_, _ = u.Send(t.Context(), [][]byte{numbered(1)}) // Its shard is lost.
		n.set(condition{}, "a", "b", "c")
		for _, s := range u.servers.fromPreferred()[:2] {
			n.set(paused, s.url[len("http://"):])
		}
		if took := mustSave(t, u, 2); took > stuckAfter {
			t.Errorf("it took %s", took)
		}
	})
}

func TestALostShardDoesNotDriveTheOthersFromTheirServer(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		n.mu.Lock()
		n.joined = []string{"http://d", "http://e", "http://f"}
		n.mu.Unlock()
		mustSave(t, u, 1)
		time.Sleep(time.Minute) // It learns of them.
		mustSave(t, u, 1)
		n.set(paused, "a", "b", "c", "d", "e", "f")
		n.set(condition{lost: 2}, u.servers.fromPreferred()[0].url[len("http://"):])
		var wg sync.WaitGroup
		defer wg.Wait()
		wg.Go(func() { _, _ = u.Send(t.Context(), [][]byte{numbered(2)}) })
		for range 2 * giveUpAfter / time.Second {
			time.Sleep(time.Second)
			if took := mustSave(t, u, 1); took >= silentAfter {
				t.Fatalf("a batch took %s", took)
			}
		}
	})
}

func TestAServerIsShownItsOwnReceiptThoughAnotherHasGivenANewer(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, own string) {
		file := filepath.Join(t.TempDir(), "receipt")
		if err := os.WriteFile(file, []byte("earlier"), 0o600); err != nil {
			t.Fatal(err)
		}
		u.LoadReceipt(file)
		mustSave(t, u, 1)
		n.set(unready, own)
		mustSave(t, u, 1)
		other := n.take()[2]
		if want := []string{own, "earlier"}; !slices.Equal(n.shown, want) {
			t.Errorf("%s, which has given none, is shown %v, want %v", other, n.shown, want)
		}
		n.set(unready, "a", "b", "c")
		n.set(condition{}, own)
		for seq, want := range [][]string{{other, own}, {own}} {
			mustSave(t, u, uint64(seq))
			if !slices.Equal(n.shown, want) {
				t.Errorf("%s is shown %v, want %v", own, n.shown, want)
			}
		}
	})
}

// All clocks were an hour ahead, and the cluster has been restored to the time before that.
func TestAReceiptFromTheFutureIsNotKeptForAnotherServer(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, own string) {
		dated := func(t uint64) string { return "07" + hex.EncodeToString(binary.AppendUvarint(nil, t)) + ".signed" }
		file, present := filepath.Join(t.TempDir(), "receipt"), dated(1000)
		if err := os.WriteFile(file, []byte(dated(3_600_000)), 0o600); err != nil {
			t.Fatal(err)
		}
		u.LoadReceipt(file)
		n.set(condition{receipt: dated(3_601_000)}, own)
		mustSave(t, u, 1)
		n.set(condition{receipt: present}, "a", "b", "c")
		n.set(unready, own)
		mustSave(t, u, 2)
		for _, host := range []string{"a", "b", "c"} {
			n.set(unready, "a", "b", "c")
			n.set(condition{receipt: present}, host)
			mustSave(t, u, 3)
			if !slices.Equal(n.shown, []string{present}) {
				t.Errorf("%s is shown %v", host, n.shown)
			}
		}
	})
}

// Two requests are under way, and the reply to the first is held up until after that to the second.
func TestALateReplyDoesNotReplaceANewerReceipt(t *testing.T) {
	for _, older := range []uint64{1000, 9900} { // by more than clocks may differ, and by less
		run(t, func(t *testing.T, u *Uplink, n *network, own string) {
			dated := func(t uint64) string { return "07" + hex.EncodeToString(binary.AppendUvarint(nil, t)) }
			var slow sync.WaitGroup
			n.set(condition{delay: 500 * time.Millisecond, receipt: dated(older)}, own)
			slow.Go(func() {
				if _, err := u.first.call(t.Context(), u.first.servers.fromPreferred()[0], "/internal/v1/batches", batch.AppendRequest(nil, [][]byte{numbered(1)})); err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
			n.set(condition{receipt: dated(10_000)}, own)
			mustSave(t, u, 2)
			slow.Wait()
			mustSave(t, u, 3)
			if want := []string{dated(10_000)}; !slices.Equal(n.shown, want) {
				t.Errorf("%v is shown, want %v", n.shown, want)
			}
		})
	}
}

func TestBusyIsNotPassedOn(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, preferred string) {
		n.set(condition{outcome: batch.Busy}, preferred)
		if v, err := u.Send(t.Context(), [][]byte{numbered(1)}); err != nil || v[0].Outcome != batch.Busy || len(n.take()) != 1 {
			t.Errorf("got %v, %v, or another server was tried", v, err)
		}
	})
}

func TestFailuresReachTheCaller(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		send := func(c condition) ([]batch.Verdict, error) {
			n.set(c, "a", "b", "c")
			return u.Send(t.Context(), [][]byte{numbered(1)})
		}
		if _, err := send(condition{status: http.StatusTooManyRequests}); !errors.Is(err, ErrOverloaded) || len(n.take()) != 1 {
			t.Errorf("overloaded: err = %v, or the load was passed on", err)
		}
		if v, err := send(partitioned); err != nil || v[0].Outcome != batch.Unknown {
			t.Errorf("partitioned: got %v, %v", v, err)
		}
		for _, c := range []condition{unready, paused, {status: http.StatusOK}} {
			if v, err := send(c); err == nil {
				t.Errorf("%+v: got %v", c, v)
			}
		}
	})
}

func TestAStormHoldsUpNobodyElseAndIsTurnedAway(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, preferred string) {
		n.set(condition{largeDelay: 2 * time.Second}, preferred)
		var wg sync.WaitGroup
		var refused atomic.Int64
		for i := range 1000 {
			wg.Go(func() {
				b := batch.Batch{Producer: fmt.Sprint(i, string(make([]byte, largeRequest)))}
				if _, err := u.Send(t.Context(), [][]byte{b.AppendTo(nil)}); errors.Is(err, ErrOverloaded) {
					refused.Add(1)
				} else if err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		if took := mustSave(t, u, 1); took > spacing {
			t.Errorf("a modest producer waited %v", took)
		}
		wg.Wait()
		if hosts := slices.Compact(n.take()); refused.Load() < 500 || len(hosts) != 1 {
			t.Errorf("%d were turned away, and requests went to %v", refused.Load(), hosts)
		}
		if awaited := n.awaited(); awaited != refused.Load() {
			t.Errorf("the cluster was told of %d, and would declare the rest absent", awaited)
		}
	})
}

func TestAStormByOneHostsTokenIsNotReported(t *testing.T) { stormByHostsTokens(t, 1) }

func TestAStormBySeveralHostsTokensIsReported(t *testing.T) { stormByHostsTokens(t, 1000) }

func stormByHostsTokens(t *testing.T, hosts int) {
	run(t, func(t *testing.T, u *Uplink, n *network, preferred string) {
		n.set(condition{largeDelay: 2 * time.Second}, preferred)
		var wg sync.WaitGroup
		var refused atomic.Int64
		for i := range 1000 {
			host := access.WithGrant(new(http.Request).WithContext(t.Context()), access.Grant{Role: access.Host, Producer: fmt.Sprint(i % hosts)}).Context()
			wg.Go(func() {
				b := batch.Batch{Producer: fmt.Sprint(i, string(make([]byte, largeRequest)))}
				if _, err := u.Send(host, [][]byte{b.AppendTo(nil)}); errors.Is(err, ErrOverloaded) {
					refused.Add(1)
				}
			})
		}
		wg.Wait()
		mustSave(t, u, 1)
		if told := n.awaited() > 0; refused.Load() == 0 || told != (hosts > 1) {
			t.Errorf("%d were turned away, and that the cluster was told is %v", refused.Load(), told)
		}
	})
}

func TestAGatewaySendsEachBatchToAnOwnerOfItsShard(t *testing.T) {
	runFrom(t, condition{starting: true}, func(t *testing.T, u *Uplink, n *network, _ string) {
		n.set(condition{}, "a", "b", "c")
		n.mu.Lock()
		n.joined, n.owners = []string{"http://d", "http://e", "http://f"}, [][]int{{0, 1, 2}, {3, 4, 5}, {1, 2, 0}, {4, 5, 3}}
		n.mu.Unlock()
		time.Sleep(2 * ownersEvery)
		load(t, u, 2*manyProducers)
		n.relayed = 0
		n.take()

		var encoded [][]byte
		for seq := range uint64(100) {
			encoded = append(encoded, numbered(seq))
		}
		verdicts, err := u.Send(t.Context(), encoded)
		if hosts := n.take(); err != nil || n.relayed > 0 || len(hosts) != 2 {
			t.Fatalf("%d batches had to be passed on, from requests to %v: %v", n.relayed, hosts, err)
		}
		for i, v := range verdicts {
			if v.Seq != uint64(i) {
				t.Errorf("verdict %d is for batch %d", i, v.Seq)
			}
		}

		n.set(paused, "a", "b", "c")
		for seq := range uint64(100) {
			if batch.ShardOf(fmt.Sprint(seq), 4)%2 == 1 && mustSave(t, u, seq) > 2*spacing {
				t.Fatalf("batch %d waited for the servers of other shards", seq)
			}
		}

		n.set(condition{status: http.StatusTooManyRequests}, "a", "b", "c")
		if verdicts, err = u.Send(t.Context(), encoded); err != nil {
			t.Fatal("the verdicts of the servers that had room are lost: ", err)
		}
		for seq, v := range verdicts {
			if want := []batch.Outcome{batch.Unknown, batch.Saved}[batch.ShardOf(fmt.Sprint(seq), 4)%2]; v.Outcome != want {
				t.Errorf("batch %d got %v", seq, v)
			}
		}
	})
}

func TestAHostTurnsFirstToTheOwnersOfItsShard(t *testing.T) {
	urls := []string{"a", "b", "c", "d", "e", "f"}
	owners, seconds := [][]string{{"a", "b", "c"}, {"e", "f", "d"}}, map[string]bool{}
	for i := range 200 {
		s, producer := newServers(urls[:1]), fmt.Sprint("host-", i)
		s.learn(urls, owners)
		s.serve(producer)
		order, want := s.fromPreferred(), owners[batch.ShardOf(producer, 2)]
		if order[0].url != want[0] || !slices.Contains(want, order[1].url) || !slices.Contains(want, order[2].url) {
			t.Fatalf("%s turns to %s, %s and %s, and its shard is on %v", producer, order[0].url, order[1].url, order[2].url, want)
		}
		seconds[order[1].url] = true
	}
	if len(seconds) != 4 {
		t.Errorf("when the first owners fail, all hosts go to %v", seconds)
	}
}

func TestAHostGoesRoundItsShardsOwnersBeforeAnyOtherServer(t *testing.T) {
	all := []string{"a", "b", "c", "d", "e"}
	s := newServers(all)
	s.serve("host")
	s.learn(all, [][]string{{"e", "b", "d"}})
	for _, preferred := range s.list[:3] {
		s.prefer(preferred)
		order := s.holdersFirst()
		first := []string{order[0].url, order[1].url, order[2].url}
		slices.Sort(first)
		if order[0] != preferred || len(order) != len(all) || !slices.Equal(first, []string{"b", "d", "e"}) {
			t.Errorf("from %s it tries %v first", preferred.url, first)
		}
	}
}

// twoClusters has the hosts a and b describe themselves as the only servers of different clusters.
type twoClusters struct{ *network }

func (n twoClusters) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Method != http.MethodGet {
		return n.network.RoundTrip(req)
	}
	w, host := httptest.NewRecorder(), req.URL.Host
	err := json.NewEncoder(w).Encode(map[string]any{"producer_label": "host", "serving": true, "servers": []string{"http://" + host}, "history": host + "/1"})
	return w.Result(), err
}

func TestNothingIsSentWhileTheSeedsAreOfDifferentClusters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, err := New([]string{"http://a", "http://b"}, &http.Client{Transport: twoClusters{&network{}}}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var wg sync.WaitGroup
		defer wg.Wait()
		defer cancel()
		wg.Go(func() { u.Run(ctx) })
		for range 10 {
			if _, err := u.Send(ctx, [][]byte{numbered(1)}); err == nil {
				t.Fatal("a batch was acknowledged by one of two clusters")
			}
			time.Sleep(5 * time.Second)
		}
		if _, conflict := u.Cluster(); conflict == nil {
			t.Error("it does not say why")
		}
	})
}

func TestAServerThatIsStartingTellsNothingOfTheClustersHistory(t *testing.T) {
	u, err := New([]string{"http://a"}, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	f := func(reply string, founded int, retention time.Duration) {
		t.Helper()
		_ = u.first.learn(t.Context(), []byte(`{"producer_label": "instance"`+reply+`}`)) // It fails for one that is starting.
		if u.Founded() != founded || u.Retention() != retention {
			t.Errorf("after %q it was founded in format %d, and keeps %s", reply, u.Founded(), u.Retention())
		}
	}
	f(``, -1, 0)
	f(`, "serving": true, "history": "12v7/1", "retention": "1h"`, 7, time.Hour)
	f(``, 7, time.Hour)
	f(`, "history": "/"`, 7, time.Hour)
}
