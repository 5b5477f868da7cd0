package clock

import (
	"slices"
	"testing"
	"time"
)

// Each test here has two histories in which every clock reads the same, though the true time differs. They are limits of docs/known-issues.md.

// readings returns each machine's wall clock and monotonic clock.
func (f *fleet) readings() (all []time.Duration) {
	for _, m := range slices.Concat(f.machines, f.hosts) {
		all = append(all, f.now+m.skew, f.now-m.started)
	}
	return all
}

// twinFleets plays two histories, which must leave the same readings.
func twinFleets(t *testing.T, one, other func(*fleet)) []*fleet {
	a, b := newFleet(t, 3, 2), newFleet(t, 3, 2)
	one(a)
	other(b)
	if !slices.Equal(a.readings(), b.readings()) || a.now == b.now {
		t.Fatalf("at %v and %v, the clocks read %v and %v", a.now, b.now, a.readings(), b.readings())
	}
	return []*fleet{a, b}
}

// To refuse in both would stop the second for good, though all its clocks are right.
func TestAWrongJumpOfAllClocksIsFollowedLikeTheEndOfAPause(t *testing.T) {
	fleets := twinFleets(t, func(f *fleet) {
		for _, m := range slices.Concat(f.machines, f.hosts) {
			m.skew = time.Hour
		}
	}, func(f *fleet) {
		f.suspend(time.Hour, slices.Concat(f.machines, f.hosts)...)
	})
	stepped, paused := fleets[0], fleets[1]
	paused.run(2 * longestWait)
	paused.want(nil, 0)
	stepped.run(2 * longestWait)
	stepped.want(nil, time.Hour)

	for _, m := range slices.Concat(stepped.machines, stepped.hosts) {
		m.skew = 0
	}
	stepped.run(5 * longestWait)
	if stepped.machines[0].Doubt() == nil {
		t.Error("the cluster goes on, an hour ahead of all its clocks")
	}
}

// To follow in both would date the first's scrapes an hour late.
func TestOneOfTwoHostsThatKeptItsTimeIsBelievedLikeOneThatIsRight(t *testing.T) {
	for _, f := range twinFleets(t, func(f *fleet) {
		f.skewAll(time.Hour)
		f.hosts[1].skew = time.Hour
	}, func(f *fleet) {
		f.suspend(time.Hour, slices.Concat(f.machines, f.hosts)...)
		f.hosts[0].skew = -time.Hour
	}) {
		f.run(10 * time.Minute)
		if doubt := f.machines[0].Doubt(); doubt != errContested {
			t.Errorf("the doubt is %v", doubt)
		}
	}
}

// To drop the scrapes in both would lose those of every host that boots with a slow clock during an outage.
func TestAPauseBeforeTheFirstContactIsCorrectedLikeASlowClock(t *testing.T) {
	const behind = 5 * time.Minute
	var readings [2][]time.Duration
	for i, paused := range []time.Duration{0, behind} {
		f := &fleet{cluster: &cluster{T: t, now: beginning - paused}}
		h := &machine{skew: paused - behind}
		h.Clock = NewCollector(f.source(h))
		f.hosts = []*machine{h}
		readings[i] = f.readings()
		f.now += time.Minute
		f.suspend(paused, h)
		h.skew -= paused
		readings[i] = append(append(readings[i], f.readings()...), f.now)
		h.Follow(f.now.Milliseconds(), 0)
		if got := h.StartedOff(); got != behind {
			t.Errorf("the first scrapes are moved by %v", got)
		}
	}
	if !slices.Equal(readings[0], readings[1]) {
		t.Errorf("the clocks read %v", readings)
	}
}
