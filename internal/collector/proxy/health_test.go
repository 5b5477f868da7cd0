package proxy

import (
	"testing"
	"time"
)

// story runs a server with one request waiting for a second, and returns when it was first passed over.
func story(probeTakes, replyEvery time.Duration, h health) (passedOver time.Duration) {
	start := time.Unix(1e9, 0)
	h.asked(start)
	for at := watchEvery; at < time.Second; at += watchEvery {
		now := start.Add(at)
		if at%replyEvery == 0 {
			h.heard(now)
		}
		if h.probing && now.Sub(h.probed) >= probeTakes {
			h.heard(now)
			h.endProbe(now, true)
		}
		h.startProbe(now)
		if h.judge(now) != answering {
			return at
		}
	}
	return 0
}

func TestOnlyASilentServerIsPassedOver(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	f := func(what string, got, want time.Duration) {
		t.Helper()
		if got != want {
			t.Errorf("%s is passed over after %s, want %s", what, got, want)
		}
	}
	f("a frozen server", story(never, never, health{probed: time.Unix(1e9, 0)}), 60*ms)
	f("a server with one slow query", story(5*ms, never, health{}), 0)
	f("a busy server whose probes wait too", story(500*ms, 30*ms, health{}), 0)
	f("a frozen server with 70 requests", story(never, never, health{probed: time.Unix(1e9, 0), quiet: time.Unix(1e9, 0), waiting: 69}), 160*ms)
	f("a distant server", story(150*ms, never, health{roundTrip: 140 * ms}), 0)
}

func TestOnceTwoServersHavePausedTheNextGetsLonger(t *testing.T) {
	for pauses, want := range map[int]state{1: silent, 2: answering} {
		now, servers := time.Unix(1e9, 0), []*server{{}, {}, {}}
		pause := func(s *server) state {
			s.startProbe(now)
			now = now.Add(100 * time.Millisecond)
			allowForLoad(servers, now)
			defer s.endProbe(now, true)
			return s.judge(now)
		}
		for _, s := range servers[:pauses] {
			pause(s)
		}
		if got := pause(servers[2]); got != want {
			t.Errorf("after %d pauses, the next server's state is %d, want %d", pauses, got, want)
		}
	}
}

func TestProbationLastsAsLongAsTheAbsence(t *testing.T) {
	for away, want := range map[time.Duration]time.Duration{10 * time.Millisecond: 10 * time.Millisecond, time.Minute: maxProbation} {
		var h health
		back := time.Unix(1e9, 0)
		h.failed(back.Add(-away))
		h.endProbe(back, true)
		if h.judge(back.Add(want-1)) != unready || h.judge(back.Add(want)) != answering {
			t.Errorf("after %s away, it is used again after %s", away, h.usableFrom.Sub(back))
		}
	}
}

func TestAServerIsSlowOnlyBesidePromptOnes(t *testing.T) {
	f := func(want bool, lateness ...float64) {
		t.Helper()
		var servers []*server
		for _, late := range lateness {
			servers = append(servers, &server{health: health{late: late}})
		}
		now := time.Unix(1e9, 0)
		markSlow(servers, now)
		if got := servers[0].judge(now) == slow; got != want {
			t.Errorf("the first of %v is slow: %v", lateness, got)
		}
	}
	f(true, 0.8, 0, 0.05)
	f(false, 0.3, 0, 0)
	f(false, 0.8, 0.3, 0)
	f(false, 0.8, 0.8, 0.8)
	f(false, 0.8)
}

func TestABusyServerIsSlowOnlyIfThatLasts(t *testing.T) {
	for _, perSecond := range []int{50, 500, 5000} {
		servers, now := []*server{{}, {}}, time.Unix(1e9, 0)
		isSlowAfter := func(d time.Duration, late bool) bool {
			for end := now.Add(d); now.Before(end); now = now.Add(time.Second / time.Duration(perSecond)) {
				servers[0].timed(now, late)
				markSlow(servers, now)
			}
			return servers[0].judge(now) == slow
		}
		for range 5 {
			if isSlowAfter(10*time.Second, false) || isSlowAfter(time.Second, true) {
				t.Errorf("at %d requests a second, a pause has made a server slow", perSecond)
			}
		}
		if !isSlowAfter(1500*time.Millisecond, true) {
			t.Errorf("at %d requests a second, a server is not found to be slow", perSecond)
		}
	}
}

func TestRetriesAreBoundedUntilRequestsOrTimeEarnMore(t *testing.T) {
	var b retryBudget
	now := time.Unix(1e9, 0)
	expect := func(want int) {
		t.Helper()
		got := 0
		for b.spend(now) {
			got++
		}
		if got != want {
			t.Errorf("%d retries were allowed, want %d", got, want)
		}
	}
	expect(retryBurst)
	now = now.Add(time.Second)
	expect(retriesPerSecond)
	for range 70 {
		b.earn()
	}
	expect(3)
}
