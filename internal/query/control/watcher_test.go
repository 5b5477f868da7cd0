package control

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/promql/plan"
)

func TestWhatRecurs(t *testing.T) {
	f := func(step time.Duration, want bool, seconds ...time.Duration) {
		t.Helper()
		var w watcher
		for _, s := range seconds {
			w.saw(1, plan.Query{Step: step}, s*time.Second, minGap)
		}
		if got := len(w.drain()) == 1; got != want {
			t.Errorf("with step %s, seen at seconds %d: offered is %v", step, seconds, got)
		}
	}
	f(plan.BaseStep, false, 0)
	f(plan.BaseStep, false, 0, 0, 1)
	f(plan.BaseStep, true, 0, 1, 2)
	f(plan.BaseStep, true, 0, 180)
	f(plan.BaseStep, false, 0, 181, 362)
	f(5*time.Minute, true, 0, 300)
	f(24*time.Hour, false, 0, 3600)
	f(plan.BaseStep, true, 0, 86400)
}

func TestWhenAKeyIsOfferedAgain(t *testing.T) {
	var w watcher
	f := func(at, span, want time.Duration) {
		t.Helper()
		w.saw(1, plan.Query{Range: span}, at, minGap)
		if got := w.drain()[1].Range; got != want {
			t.Fatalf("at %s: offered a range of %s, want %s", at, got, want)
		}
	}
	f(0, time.Hour+time.Second, 0)
	f(15*time.Second, time.Minute, time.Hour+time.Second)
	f(20*time.Second, time.Hour+15*time.Second, 0)
	f(25*time.Second, 2*time.Hour, 2*time.Hour)
	f(30*time.Second, time.Hour, 0)
	w.reconsider()
	f(35*time.Second, time.Hour, 2*time.Hour)
	f(95*time.Second, time.Hour, 2*time.Hour)

	w.known.Store(&map[keyID]bool{1: true})
	f(9*time.Minute, time.Hour, time.Hour) // One use is enough to keep a learned query.
}

func TestRoundUp(t *testing.T) {
	for d, want := range map[time.Duration]time.Duration{
		0: 0, time.Second: time.Minute, 5 * time.Minute: 5 * time.Minute, time.Hour: time.Hour,
		time.Hour + 1: 64 * time.Minute, 24 * time.Hour: 1536 * time.Minute, 1<<63 - 1: 1<<63 - 1,
	} {
		if got := roundUp(d); got != want {
			t.Errorf("roundUp(%s) = %s, want %s", d, got, want)
		}
	}
}

func TestFloodNeitherGrowsNorStallsTheWatcher(t *testing.T) {
	const recurring, floodPerRefresh = 20_000, 150_000
	var w watcher
	next := keyID(recurring)
	for refresh := range time.Duration(8) {
		for range floodPerRefresh {
			w.saw(next, query("once"), refresh*plan.BaseStep, minGap)
			next++
		}
		for id := range keyID(recurring * min(1, refresh/6)) {
			w.saw(id, query("again"), refresh*plan.BaseStep, minGap)
		}
	}
	remembered := 0
	for i := range w.stripes {
		remembered += len(w.stripes[i].young) + len(w.stripes[i].old)
	}
	if offered := len(w.drain()); offered != recurring || remembered > 2*stripeCount*generationSize {
		t.Errorf("offered %d keys and remembered %d", offered, remembered)
	}
}

func BenchmarkSaw(b *testing.B) {
	for name, n := range map[string]int{"recurring": 50_000, "flood": 2_000_000} {
		b.Run(name, func(b *testing.B) {
			keys := make([]string, n)
			for i := range keys {
				keys[i] = fmt.Sprintf("%040d", i)
			}
			c, q := Control{opened: time.Now()}, query("x")
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				c.Saw(keys[i%n], q, true)
			}
		})
	}
}
