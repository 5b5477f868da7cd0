package mirror

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/slabs/block"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

const now = 1_800_000_000_000

// A fleet is three shards, whose hosts have the values 1, 10 and 100, so that a sum shows each.
type fleet struct {
	shards   []*shard.Shard
	places   []shard.Place
	requests []slabs.ReadRequest
}

func newFleet(t testing.TB) *fleet {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	p, g := plan.Build(1, []plan.Query{{Expr: "sum by (depot) (m)"}}, "instance", nil), engine.Grid{Start: now, End: now}
	f := &fleet{requests: []slabs.ReadRequest{{View: p.Entries[0].ID, Grid: g}}}
	for i, value := range []float64{1, 10, 100} {
		db, _, err := rawstore.Open(rawstore.Config{Dir: t.TempDir(), ProducerLabel: "instance"})
		must(err)
		t.Cleanup(func() { db.Close() })
		s, b := shard.New("instance", db), batch.Batch{Producer: "host", Kind: batch.Push}
		b.Samples.Add(labels.FromStrings("__name__", "m", "depot", "d", "instance", "host"), []promql.FPoint{{T: now, F: value}}, nil)
		s.Begin(1, now)
		_, _, err = s.Admit(&b)
		must(errors.Join(err, s.Publish()))
		s.Summaries().SetPlan(p)
		must(s.Summaries().CatchUp())
		f.shards, f.places = append(f.shards, s), append(f.places, shard.Place{Shard: i, Position: 1})
	}
	return f
}

func (f *fleet) owner() *Responder {
	return &Responder{Open: func(p shard.Place) *shard.Shard {
		if p.Shard < 0 || p.Shard >= len(f.shards) {
			return nil
		}
		return f.shards[p.Shard]
	}}
}

func (f *fleet) sum(ctx context.Context, c *Client) (float64, error) {
	responses := make([]slabs.ReadResponse, 1)
	responses[0].Reset()
	if err := c.Read(ctx, f.places, f.requests, responses); err != nil {
		return 0, err
	}
	var m block.Merger
	m.Reset(summary.Sum, f.requests[0].Grid)
	for _, b := range responses[0].Blocks {
		if err := m.Add(b, nil); err != nil {
			return 0, err
		}
	}
	states, err := m.Step(0)
	if l, _ := cells.LabelsOf(m.Key(0)); l.Get("depot") != "d" {
		return 0, errors.New("the group has lost its labels")
	}
	return states[0].Sum(), err
}

func TestEveryShardCountsOnceWhoeverAnswers(t *testing.T) {
	const never, dead, behind = time.Hour, -1, -2
	f := newFleet(t)
	// Server a holds all three shards, b the first two and c the last two.
	owners := [][]string{{"a", "b"}, {"a", "b", "c"}, {"a", "c"}}
	for name, c := range map[string]struct {
		delays map[string]time.Duration
		within time.Duration // or -1 for a refusal
	}{
		"all is well":                      {nil, 0},
		"the first is dead":                {map[string]time.Duration{"a": dead}, 0},
		"the first is behind":              {map[string]time.Duration{"a": behind}, 0},
		"the first is frozen":              {map[string]time.Duration{"a": never}, hedgeDelay},
		"it wakes between the two others":  {map[string]time.Duration{"a": hedgeDelay + 2*time.Millisecond, "c": 5 * time.Millisecond}, 2 * hedgeDelay},
		"it wakes, and the third does not": {map[string]time.Duration{"a": 4 * hedgeDelay, "c": never}, 10 * hedgeDelay},
		"nobody has the last shard":        {map[string]time.Duration{"a": dead, "c": never}, -1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := &Client{Owners: func(shard int) []string { return owners[shard] }}
				client.Exchange = func(ctx context.Context, server string, request []byte) ([]byte, error) {
					h := f.owner()
					switch c.delays[server] {
					case dead:
						return nil, errors.New("connection refused")
					case behind:
						h.Open = func(shard.Place) *shard.Shard { return nil }
					}
					select {
					case <-time.After(c.delays[server]):
						return h.Reply(context.Background(), nil, request)
					case <-ctx.Done():
						return nil, ctx.Err()
					}
				}
				defer time.Sleep(2 * readWait) // For the requests that are stuck.
				began := time.Now()
				sum, err := f.sum(t.Context(), client)
				refused, _ := errors.AsType[*refusal.Error](err)
				if c.within < 0 {
					if refused == nil || refused.Reason != refusal.Unavailable {
						t.Errorf("got %g, %v; want a refusal", sum, err)
					}
				} else if sum != 111 || err != nil || time.Since(began) > c.within {
					t.Errorf("got %g, %v after %s; want 111 within %s", sum, err, time.Since(began), c.within)
				}
			})
		})
	}
}

func TestAnOwnerThatLacksAViewIsNotTheLastWord(t *testing.T) {
	whole, rebooted := newFleet(t), newFleet(t)
	for _, s := range rebooted.shards {
		s.Summaries().SetPlan(&plan.Plan{})
	}
	owners := [][]string{{"a", "b"}, {"a", "b", "c"}, {"a", "c"}}
	for name, c := range map[string]struct {
		fleets  map[string]*fleet // of the servers that answer
		frozen  bool              // the others are, and not dead
		dropped bool
	}{
		"only the first lacks it": {map[string]*fleet{"a": rebooted, "b": whole, "c": whole}, false, false},
		"all lack it":             {map[string]*fleet{"a": rebooted, "b": rebooted, "c": rebooted}, false, true},
		"the others are dead":     {map[string]*fleet{"a": rebooted}, false, true},
		"the others are frozen":   {map[string]*fleet{"a": rebooted}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var requests atomic.Int64
				client := &Client{Owners: func(shard int) []string { return owners[shard] }}
				client.Exchange = func(ctx context.Context, server string, request []byte) ([]byte, error) {
					requests.Add(1)
					if f := c.fleets[server]; f != nil {
						return f.owner().Reply(ctx, nil, request)
					} else if c.frozen {
						<-ctx.Done()
					}
					return nil, errors.New("no reply")
				}
				defer time.Sleep(2 * readWait) // For the requests that are stuck.
				began, responses := time.Now(), make([]slabs.ReadResponse, 1)
				responses[0].Reset()
				err := client.Read(t.Context(), whole.places, whole.requests, responses)
				if x := responses[0]; err != nil || x.Dropped != c.dropped || x.Shards != 3 || requests.Load() > 12 || time.Since(began) > 3*hedgeDelay {
					t.Errorf("after %d requests and %s, %d shards say that it is dropped: %t (%v)", requests.Load(), time.Since(began), x.Shards, x.Dropped, err)
				}
			})
		})
	}
}

func TestABusyHolderGetsFewRequestsAndNoRival(t *testing.T) {
	f := newFleet(t)
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		requests := map[string]int{}
		client := &Client{Owners: func(int) []string { return []string{"a", "b"} }}
		client.Exchange = func(_ context.Context, server string, request []byte) ([]byte, error) {
			mu.Lock()
			requests[server]++
			mu.Unlock()
			time.Sleep(hedgeDelay * 2 / 3)
			return f.owner().Reply(context.Background(), nil, request)
		}
		var wg sync.WaitGroup
		for range 1000 {
			wg.Go(func() {
				if sum, err := f.sum(t.Context(), client); sum != 111 {
					t.Errorf("got %g, %v", sum, err)
				}
			})
		}
		wg.Wait()
		if requests["a"] > 1000/maxCalls+2*mostReads || requests["b"] > 0 {
			t.Errorf("a thousand reads took %v requests", requests)
		}
	})
}

// FuzzExchange holds that no request makes an owner panic, and no answer its client.
func FuzzExchange(f *testing.F) {
	fleet := newFleet(f)
	question := encodeQuestion(fleet.places, fleet.requests)
	request := append([]byte{readFormat, byte(len(question))}, question...)
	reply, _ := fleet.owner().Reply(context.Background(), nil, request)
	f.Add(request, reply[1:])
	f.Fuzz(func(t *testing.T, request, answer []byte) {
		_, _ = fleet.owner().Reply(context.Background(), nil, request)
		responses := make([]slabs.ReadResponse, 1)
		if addAnswer(answer, responses) == nil {
			var m block.Merger
			m.Reset(summary.Sum, fleet.requests[0].Grid)
			for _, b := range responses[0].Blocks {
				_ = m.Add(b, nil)
			}
			_, _ = m.AppendBlock(nil)
		}
	})
}

func TestARefreshDoesNotQueueBehindGraphs(t *testing.T) {
	f := newFleet(t)
	synctest.Test(t, func(t *testing.T) {
		graph := *f
		graph.requests = []slabs.ReadRequest{{View: f.requests[0].View, Grid: engine.Grid{Start: now - 3600_000, End: now, Step: 15_000}}}
		graphQuestion := encodeQuestion(graph.places, graph.requests)
		c := &Client{Owners: func(int) []string { return []string{"a"} }, Exchange: func(ctx context.Context, _ string, request []byte) ([]byte, error) {
			if bytes.Contains(request, graphQuestion) {
				time.Sleep(time.Second)
			}
			return f.owner().Reply(ctx, nil, request)
		}}
		var loads sync.WaitGroup
		defer loads.Wait()
		for range 10 {
			loads.Go(func() { _ = c.Read(t.Context(), graph.places, graph.requests, make([]slabs.ReadResponse, 1)) })
			synctest.Wait()
		}
		began := time.Now()
		if sum, err := f.sum(t.Context(), c); sum != 111 || err != nil || time.Since(began) > 0 {
			t.Errorf("got %v and %v after %s", sum, err, time.Since(began))
		}
	})
}

func TestALaggingWritersBuildsGoToAnotherReplicaAndItsRefreshesDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		var mu sync.Mutex
		var asked []string
		h := &Holders{Writers: func(int) []string { return []string{"slow", "idle"} }, Exchange: func(ctx context.Context, server string, request []byte) ([]byte, error) {
			if len(request) == 1 { // A probe has no question, and so waits for no build.
				return nil, nil
			}
			mu.Lock()
			asked = append(asked, server)
			mu.Unlock()
			if server == "slow" && request[len(request)-1] != promptly {
				time.Sleep(5 * time.Second)
			}
			return f.owner().ReplyOnceBuilt(ctx, nil, request)
		}}
		read := func(expr string, isNew bool) {
			req := slabs.ReadRequest{Grid: f.requests[0].Grid, MayDefer: batch.Forever}
			req.View, req.Hold = slabs.HoldOf(plan.Build(1, []plan.Query{{Expr: expr}}, "instance", nil).Entries[0])
			req.Hold.IsNew = isNew
			x := make([]slabs.ReadResponse, 1)
			x[0].Reset()
			if err := h.Read(t.Context(), f.places, []slabs.ReadRequest{req}, x); err != nil || !x[0].Whole() || x[0].Shards != 3 {
				t.Errorf("%s: %+v, %v", expr, x[0], err)
			}
		}
		var first sync.WaitGroup
		began := time.Now()
		first.Go(func() { read("sum(m)", true) })
		time.Sleep(time.Second)
		read("max(m)", true)
		first.Wait()
		if took := time.Since(began); took > moveAfter+time.Second {
			t.Errorf("the build that came before the writer was seen to lag took %v", took)
		}
		time.Sleep(5 * time.Second)
		read("sum(m)", false)
		read("min(m)", false) // The writer lacks it, and is asked again to build it.
		if want := []string{"slow", "idle", "idle", "slow", "slow", "slow"}; !slices.Equal(asked, want) {
			t.Errorf("asked %v, want %v", asked, want)
		}
	})
}

func TestAShardCountsOnceIfItsWriterAnswersAfterItsBuildHasMoved(t *testing.T) {
	for _, writerTakes := range []time.Duration{moveAfter + time.Second/10, time.Minute / 3} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			takes := map[string]time.Duration{"slow": writerTakes, "idle": time.Second}
			h := &Holders{Writers: func(int) []string { return []string{"slow", "idle"} }, Exchange: func(ctx context.Context, server string, request []byte) ([]byte, error) {
				time.Sleep(takes[server])
				return f.owner().ReplyOnceBuilt(ctx, nil, request)
			}}
			req := slabs.ReadRequest{Grid: f.requests[0].Grid, MayDefer: batch.Forever}
			req.View, req.Hold = slabs.HoldOf(plan.Build(1, []plan.Query{{Expr: "sum(m)"}}, "instance", nil).Entries[0])
			req.Hold.IsNew = true
			x := make([]slabs.ReadResponse, 1)
			x[0].Reset()
			if err := h.Read(t.Context(), f.places, []slabs.ReadRequest{req}, x); err != nil || !x[0].Whole() || x[0].Shards != 3 || len(x[0].Blocks) != 1 {
				t.Errorf("got %+v, %v", x[0], err)
			}
			time.Sleep(writerTakes)
		})
	}
}

func TestUnhurriedCallsShareARequestAndHoldUpNoOther(t *testing.T) {
	f := newFleet(t)
	unhurried := &fleet{f.shards, f.places, []slabs.ReadRequest{f.requests[0]}}
	unhurried.requests[0].Unhurried = true
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		c := &Client{Owners: func(int) []string { return []string{"a"} }, Exchange: func(ctx context.Context, _ string, request []byte) ([]byte, error) {
			requests.Add(1)
			return f.owner().Reply(ctx, nil, request)
		}}
		read := func(f *fleet, within time.Duration) {
			began := time.Now()
			if sum, err := f.sum(t.Context(), c); sum != 111 || time.Since(began) > within {
				t.Errorf("the sum is %v (%v), after %s", sum, err, time.Since(began))
			}
		}
		var readers sync.WaitGroup
		for range 20 {
			readers.Go(func() { read(unhurried, gatherFor) })
			time.Sleep(gatherFor / 25)
		}
		read(f, 0)
		readers.Wait()
		if requests.Load() != 2 {
			t.Errorf("there were %d requests", requests.Load())
		}
	})
}
