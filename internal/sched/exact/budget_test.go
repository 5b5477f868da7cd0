package exact

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/wire/refusal"
)

const (
	small  = 1_000_000 // 30 ms
	costly = 100_000_000
)

type request struct {
	name      string
	class     Class
	firstTime bool
	samples   int64
}

// A rig runs requests that take as long as their samples would.
type rig struct {
	*Budget
	wg sync.WaitGroup

	mu      sync.Mutex
	started []string
	refused map[string]int
	waited  map[string]time.Duration // the longest
}

func newRig(c Config) *rig {
	return &rig{Budget: NewBudget(c), refused: map[string]int{}, waited: map[string]time.Duration{}}
}

// send returns once the request is running or waiting.
func (r *rig) send(t *testing.T, q request) {
	r.wg.Go(func() {
		sent := time.Now()
		slot, err := r.Acquire(t.Context(), q.class, q.firstTime, q.samples)
		r.mu.Lock()
		r.waited[q.name] = max(r.waited[q.name], time.Since(sent))
		if err != nil {
			defer r.mu.Unlock()
			r.refused[q.name]++
			checkRefusal(t, err, false)
			return
		}
		r.started = append(r.started, q.name)
		r.mu.Unlock()
		time.Sleep(time.Duration(q.samples) * sampleTime)
		slot.Release()
		slot.Release() // Must be harmless.
	})
	synctest.Wait()
}

func (r *rig) count(name string) int {
	return len(slices.DeleteFunc(slices.Clone(r.started), func(s string) bool { return s != name }))
}

func checkRefusal(t *testing.T, err error, final bool) {
	t.Helper()
	if r, ok := errors.AsType[*refusal.Error](err); !ok || r.Reason != refusal.Overloaded || r.Final != final {
		t.Errorf("got %#v, want an overloaded refusal with Final %v", err, final)
	}
}

func TestOrder(t *testing.T) {
	f := func(name string, c Config, want string, requests ...request) {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(c)
				for _, q := range requests {
					r.send(t, q)
				}
				r.wg.Wait()
				if got := strings.Join(r.started, " "); got != want {
					t.Errorf("started %q, want %q", got, want)
				}
			})
		})
	}
	busy := request{name: "busy", samples: small}
	f("alerts, then people, then first-timers", Config{Slots: 1}, "busy alert person new", busy,
		request{"new", Person, true, small}, request{"person", Person, false, small}, request{"alert", Alert, true, small})
	f("cheap before costly", Config{Slots: 1}, "busy cheap costly", busy,
		request{name: "costly", samples: costly}, request{name: "cheap", samples: small})
	f("costly ones leave a slot free", Config{Slots: 2}, "first cheap second",
		request{name: "first", samples: costly}, request{name: "second", samples: costly}, request{name: "cheap", samples: small})
	f("first-timers leave a core free", Config{Slots: 2, Cores: 1}, "first person second",
		request{"first", Person, true, small}, request{"second", Person, true, small}, request{name: "person", samples: small})
	f("room is kept for one that waits for samples", Config{Slots: 8, Samples: 2 * costly}, "first cheap big later",
		request{name: "first", samples: costly}, request{"big", Alert, false, 2 * costly},
		request{name: "later", samples: costly}, request{name: "cheap", samples: small})
	f("a full lane sheds its costliest", Config{Slots: 1, Queue: 1}, "busy alert cheap", busy,
		request{name: "costly", samples: costly}, request{name: "cheap", samples: small}, request{"alert", Alert, false, small})
}

func TestRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(Config{Slots: 1})
		_, err := b.Acquire(t.Context(), Alert, false, largestCost+1)
		checkRefusal(t, err, true)

		slot, err := b.Acquire(t.Context(), Person, false, largestCost)
		if err != nil {
			t.Fatal(err)
		}
		for limit, want := range map[time.Duration]time.Duration{time.Second: time.Second, time.Hour: 10 * time.Second} {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			sent := time.Now()
			_, err = b.Acquire(ctx, Person, false, small)
			cancel()
			checkRefusal(t, err, false)
			if time.Since(sent) != want {
				t.Errorf("refused after %s, want %s", time.Since(sent), want)
			}
		}
		slot.Release()
		if _, err := b.Acquire(t.Context(), Person, false, largestCost); err != nil {
			t.Errorf("those who gave up still hold the budget: %v", err)
		}
	})
}

func TestAQueryThatWouldWaitInVainIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(Config{Slots: 2})
		for range 5 { // The budget learns its pace.
			r.send(t, request{name: "first", samples: costly})
			r.wg.Wait()
		}
		for range 20 {
			r.send(t, request{name: "flood", samples: costly})
		}
		r.send(t, request{name: "cheap", samples: small})
		r.mu.Lock()
		refused := r.refused["flood"]
		r.mu.Unlock()
		r.wg.Wait()
		if refused < 15 || r.refused["flood"] != refused || r.count("cheap") != 1 {
			t.Errorf("%d were refused at once, and %v in all", refused, r.refused)
		}
	})
}

func TestNewQueriesAreScreenedOnlyInAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(Config{Slots: 1, Queue: 1})
		f := func(least, most int) {
			t.Helper()
			passed := 0
			for range 5000 {
				if b.Screen() == nil {
					passed++
				}
			}
			if passed < least || passed > most {
				t.Errorf("%d of 5,000 passed, want %d to %d", passed, least, most)
			}
		}
		slot, _ := b.Acquire(t.Context(), Person, true, small)
		defer slot.Release()
		f(5000, 5000)
		if _, err := b.Acquire(t.Context(), Person, true, small); err == nil {
			t.Fatal("two queries have one slot")
		}
		f(250, 251)
		time.Sleep(100 * time.Millisecond)
		f(25, 25)
		time.Sleep(time.Second)
		f(5000, 5000)
	})
}

func TestCostlyQueryOutlastsAStreamOfCheapOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(Config{Slots: 1})
		for i := range 600 {
			r.send(t, request{name: "cheap", samples: small})
			if i == 10 {
				r.send(t, request{name: "costly", samples: 2 * costly})
			}
			time.Sleep(25 * time.Millisecond) // Faster than they are served.
		}
		r.wg.Wait()
		if r.count("costly") != 1 {
			t.Errorf("starved for %s", r.waited["costly"])
		}
	})
}

// Two slots serve 67 small queries a second. Each flood is 20 times that, for 15 seconds.
func TestFloods(t *testing.T) {
	run := func(t *testing.T, flood request, beside ...request) *rig {
		r := newRig(Config{Slots: 2})
		for i := range 20_000 {
			r.send(t, flood)
			if i%100 == 0 {
				for _, q := range beside {
					r.send(t, q)
				}
			}
			time.Sleep(750 * time.Microsecond)
		}
		r.wg.Wait()
		t.Logf("started %d, refused %v, longest waits %v", len(r.started), r.refused, r.waited)
		if r.waited[flood.name] > 10*time.Second || r.count(flood.name)+r.refused[flood.name] != 20_000 {
			t.Error("every query must run or be refused within 10s")
		}
		return r
	}
	t.Run("of first-timers", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			r := run(t, request{"new", Person, true, small}, request{"alert", Alert, false, small}, request{"person", Person, false, small})
			if r.count("alert") != 200 || r.count("person") != 200 || max(r.waited["alert"], r.waited["person"]) > 100*time.Millisecond {
				t.Error("the flood got in the way of alerts or recurring queries")
			}
		})
	})
	t.Run("of alerts", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			// They ask for a fifth of the budget, which is within their share.
			if r := run(t, request{"alert", Alert, false, small}, request{"new", Person, true, small}); r.count("new") != 200 {
				t.Error("first-timers lost their share")
			}
		})
	})
}

func FuzzSchedulerKeepsItsLimits(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		s := scheduler{Config: Config{Slots: 1 + rng.IntN(6), Samples: 3 * costly, Queue: 5, Wait: time.Second}}
		var open []*waiter
		for step := range 2000 {
			if len(open) == 0 || rng.IntN(5) < 3 {
				samples := rng.Int64N(s.Samples) >> rng.IntN(8)
				open = append(open, s.newWaiter(Class(rng.IntN(2)), rng.IntN(2) == 0, samples, time.UnixMilli(int64(step))))
				s.arrive(open[len(open)-1])
			} else if i := rng.IntN(len(open)); open[i].started {
				s.finish(open[i])
				open = slices.Delete(open, i, i+1)
			} else {
				s.withdraw(open[i])
				open = slices.Delete(open, i, i+1)
			}
			running, samples := 0, int64(0)
			for _, waiter := range open {
				if waiter.started {
					running++
				}
				if waiter.started && waiter.costly() {
					samples += waiter.cost
				}
			}
			if running > s.Slots || samples > s.Samples || s.waiting() > 3*s.Queue || running == 0 && s.waiting() > 0 {
				t.Fatalf("seed %d, step %d: %d running with %d samples, %d waiting", seed, step, running, samples, s.waiting())
			}
		}
	})
}

func TestAQueryIsNotStartedTooLateToFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(Config{Slots: 2})
		for range 6 { // The budget learns that each takes 3 s.
			r.wg.Wait()
			r.send(t, request{samples: costly})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		_, err := r.Acquire(ctx, Person, false, costly)
		checkRefusal(t, err, false)
		r.wg.Wait()
	})
}

func TestAnOverloadRefusesOnlyTheCostlyAndNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(Config{Overloaded: func() bool { return true }})
		for _, q := range []request{{"costly and new", Person, true, costly}, {"new", Person, true, small}, {"costly", Person, false, costly}, {"alert", Alert, true, costly}} {
			r.send(t, q)
			r.wg.Wait()
		}
		if len(r.refused) != 1 || r.refused["costly and new"] != 1 {
			t.Errorf("these were refused: %v", r.refused)
		}
	})
}

func TestCheapQueriesHaveMoreSlotsWhileCoresAreIdle(t *testing.T) {
	for name, c := range map[string]struct {
		idle, want int
		overloaded bool
		samples    int64
	}{
		"idle":       {idle: 3, samples: small, want: 4},
		"busy":       {idle: 0, samples: small, want: 2},
		"overloaded": {idle: 3, samples: small, overloaded: true, want: 4},
		"costly":     {idle: 3, samples: costly, want: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(Config{Slots: 2, IdleSlots: 4, Idle: func() int { return c.idle }, Overloaded: func() bool { return c.overloaded }})
			for range 6 {
				r.send(t, request{name: name, samples: c.samples})
			}
			if got := r.Usage().Running; got != c.want {
				t.Errorf("%s: %d run at once, want %d", name, got, c.want)
			}
			r.wg.Wait()
			time.Sleep(longestRest)
		})
	}
}

func TestAQueryHasNoSlotWhileItWaitsForOtherServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(Config{Slots: 1})
		slot, _ := r.Acquire(t.Context(), Person, true, costly)
		r.send(t, request{name: "next", samples: costly})
		slot.Aside(func() {
			synctest.Wait()
			if usage := r.Usage(); r.count("next") != 1 || usage.Running != 1 || usage.Samples != 2*costly {
				t.Errorf("%v have started, and the usage is %+v", r.started, usage)
			}
		})
		if running := r.Usage().Running; running != 2 {
			t.Errorf("%d run once it is back", running)
		}
		slot.Aside(slot.Release) // As when another of its goroutines finds that it needs a longer turn.
		r.wg.Wait()
		if usage := r.Usage(); usage.Running != 0 || usage.Samples != 0 {
			t.Errorf("all have ended, and the usage is %+v", usage)
		}
	})
}

func TestInACrowdAQueryIsRefusedAtOnceOrAnsweredSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(Config{Slots: 2, Crowded: func() bool { return true }})
		for range 5 { // The budget learns its pace.
			r.send(t, request{name: "first", samples: costly})
			r.wg.Wait()
		}
		for range 400 {
			r.send(t, request{name: "flood", samples: small})
		}
		r.mu.Lock()
		atOnce := r.refused["flood"]
		r.mu.Unlock()
		r.wg.Wait()
		if r.count("flood") < 120 || r.refused["flood"] != atOnce || r.waited["flood"] > crowdedWait*11/10 {
			t.Errorf("%d were refused at once, %d in all, and the longest wait was %s", atOnce, r.refused["flood"], r.waited["flood"])
		}
	})
}

func TestALongQueueThatStandsStillTakesNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(Config{Slots: 1})
		slot, _ := r.Acquire(t.Context(), Person, true, small) // It gets no turn, and so the budget learns no pace.
		for range 600 {
			r.send(t, request{"new", Person, true, 0})
			time.Sleep(10 * time.Millisecond)
		}
		r.send(t, request{"alert", Alert, true, 0})
		waiting := r.Usage().Waiting
		slot.Release()
		r.wg.Wait()
		if waiting < 200 || waiting > 205 || len(r.started) != waiting || r.count("alert") != 1 {
			t.Errorf("%d waited, %d started, and %v were refused", waiting, len(r.started), r.refused)
		}
	})
}
