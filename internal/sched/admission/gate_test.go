package admission

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/wire/refusal"
)

// fill takes passes until one would have to wait.
func fill(g *Gate, kind Kind) (passes []Pass) {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	for {
		p, err := g.Enter(ended, kind, 0)
		if err != nil {
			return passes
		}
		passes = append(passes, p)
	}
}

func isOverload(err error) bool {
	r, ok := errors.AsType[*refusal.Error](err)
	return ok && r.Reason == refusal.Overloaded && !r.Final
}

func TestRefreshesGoFirstAndThenTheLongestOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(1)
		refreshes, loads := fill(g, Refresh), fill(g, FirstLoad)
		entered := make(chan int64, 4)
		for opened, kind := range map[int64]Kind{1: FirstLoad, 2: FirstLoad, 3: Refresh, 4: Refresh} {
			go func() {
				if _, err := g.Enter(t.Context(), kind, opened); err == nil {
					entered <- opened
				}
			}()
		}
		synctest.Wait()
		for i, step := range []struct {
			leaves Pass
			enter  []int64
		}{{loads[0], nil}, {refreshes[0], []int64{3}}, {refreshes[1], []int64{1, 4}}, {loads[1], []int64{2}}} {
			step.leaves.Leave()
			synctest.Wait()
			var got []int64
			for len(entered) > 0 {
				got = append(got, <-entered)
			}
			slices.Sort(got)
			if !slices.Equal(got, step.enter) {
				t.Fatalf("step %d let in %v, want %v", i, got, step.enter)
			}
		}
	})
}

func TestACrowdIsRefusedSoonAndNewcomersThenAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const held = 45 * time.Millisecond
		g := NewGate(4)
		g.lines[Refresh].passes = 3
		g.lines[Refresh].passesIfBehind = 2
		var clients sync.WaitGroup
		defer clients.Wait()
		for opened := range int64(1000) { // They come five times as fast as they can be served.
			clients.Go(func() {
				p, err := g.Enter(t.Context(), Refresh, 100+opened)
				defer p.Leave()
				if err == nil {
					time.Sleep(held)
				} else if !isOverload(err) {
					t.Errorf("a query that got no pass has the error %v", err)
				}
			})
			time.Sleep(3 * time.Millisecond)
		}
		began := time.Now()
		if _, err := g.Enter(t.Context(), Refresh, 2000); !isOverload(err) || time.Since(began) > 0 || !g.Overloaded() {
			t.Errorf("a newcomer got %v after %s, and Overloaded is %t", err, time.Since(began), g.Overloaded())
		}
		if _, err := g.Enter(t.Context(), Refresh, 99); err != nil || time.Since(began) > held {
			t.Errorf("a panel that was open before the crowd got %v after %s", err, time.Since(began))
		}
	})
}

func TestHoldersThatStandStillDoNotShutTheirLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := NewGate(2), time.Now()
		stuck := fill(g, FirstLoad)
		for range 100 {
			p, err := g.Enter(t.Context(), FirstLoad, 0)
			p.Leave()
			if err != nil || time.Since(began) != stalledAfter {
				t.Fatalf("a query got %v after %s", err, time.Since(began))
			}
		}
		for _, p := range stuck {
			p.Leave()
		}
		if free := len(fill(g, FirstLoad)); free != len(stuck) {
			t.Errorf("%d passes are free in the end, want %d", free, len(stuck))
		}
	})
}

func TestThereAreFewerPassesWhileTheServerIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(16)
		g.NoteBehind()
		if refreshes, loads := len(fill(g, Refresh)), len(fill(g, FirstLoad)); refreshes != 8 || loads != 2 || !g.Overloaded() {
			t.Errorf("%d refreshes and %d first loads run while it is behind", refreshes, loads)
		}
		time.Sleep(lately)
		if refreshes, loads := len(fill(g, Refresh)), len(fill(g, FirstLoad)); refreshes != 56 || loads != 6 || g.Overloaded() {
			t.Errorf("%d more refreshes and %d more first loads run once it has caught up", refreshes, loads)
		}
	})
}

func TestWaitingForAnotherServerFreesAPassButIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, asked := NewGate(2), make(chan bool, 20)
		var clients sync.WaitGroup
		for range cap(asked) {
			clients.Go(func() {
				p, err := g.Enter(t.Context(), FirstLoad, 0)
				defer p.Leave()
				if err = p.Aside(func() error { asked <- true; time.Sleep(time.Second); return err }); err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		if len(asked) != 8 {
			t.Errorf("%d first loads wait for other servers at once, want 8", len(asked))
		}
		clients.Wait()
		if free := len(fill(g, FirstLoad)); free != 2 {
			t.Errorf("%d passes are free in the end, want 2", free)
		}
	})
}
