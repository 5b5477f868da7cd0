package clock

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	beginning = 1_800_000_000 * time.Second
	round     = 250 * time.Millisecond
)

// A cluster is machines that exchange readings, and one true time.
type cluster struct {
	*testing.T
	now      time.Duration
	machines []*machine
}

type machine struct {
	*Clock  // nil while it is down
	name    string
	skew    time.Duration
	started time.Duration // when its monotonic clock read zero
	boots   int
	saved   Saved
}

func newCluster(t *testing.T, servers int) *cluster {
	c := &cluster{T: t, now: beginning}
	for i := range servers {
		c.machines = append(c.machines, &machine{name: fmt.Sprint("server-", i)})
		c.start(c.machines[i])
	}
	c.run(time.Second)
	return c
}

func (c *cluster) source(m *machine) Source {
	m.started = c.now
	return func() (wall, monotonic time.Duration) { return c.now + m.skew, c.now - m.started }
}

func (c *cluster) uptime(m *machine) Uptime { return Uptime{fmt.Sprint(m.boots), c.now - beginning} }

func (c *cluster) start(m *machine) {
	m.Clock = NewServer(m.name, c.source(m))
	if m.saved != (Saved{}) {
		m.Resume(m.saved, c.uptime(m))
	}
}

func (c *cluster) stop(m *machine) { m.saved, m.Clock = m.Save(c.uptime(m)), nil }

func (c *cluster) reboot(machines ...*machine) {
	for _, m := range machines {
		c.stop(m)
		m.boots++
		c.start(m)
	}
}

func (c *cluster) up() (up []*machine) {
	for _, m := range c.machines {
		if m.Clock != nil {
			up = append(up, m)
		}
	}
	return up
}

func (c *cluster) run(d time.Duration) {
	for end := c.now + d; c.now < end; {
		c.now += round
		for _, m := range c.up() {
			before := m.Now()
			for _, other := range c.up() {
				if other != m {
					m.Hear(other.name, other.Read(), 0)
				}
			}
			m.Steer(len(c.machines))
			if m.Now().Before(before) {
				c.Fatalf("the time of %s went back", m.name)
			}
		}
	}
}

func (c *cluster) errorOf(m *machine) time.Duration { return time.Duration(m.Now().UnixNano()) - c.now }

// want checks every server that is up. One that is in no doubt must be so far ahead of the true time.
func (c *cluster) want(doubt error, ahead time.Duration) {
	c.Helper()
	for _, m := range c.up() {
		if m.Doubt() != doubt || doubt == nil && c.errorOf(m) != ahead {
			c.Fatalf("%s is %s ahead, with doubt %v; want %s and %v", m.name, c.errorOf(m), m.Doubt(), ahead, doubt)
		}
	}
}

func TestOneWrongClockIsReportedAndChangesNothing(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -10 * time.Minute, 5 * time.Second} {
		c := newCluster(t, 3)
		good, bad := c.machines[0], c.machines[1]
		c.stop(c.machines[2])
		bad.skew = skew
		c.run(10 * time.Minute)
		c.want(nil, 0)
		if got := good.Faults(); len(got) != 1 || got[0] != (Fault{WrongClock{Server, bad.name}, skew.Seconds()}) {
			t.Errorf("skew %s is reported as %v", skew, got)
		}

		c.reboot(bad) // It takes the other's estimate.
		c.run(time.Second)
		c.want(nil, 0)

		c.stop(good) // Each takes the estimate that it saved.
		c.stop(bad)
		c.run(time.Hour)
		c.start(good)
		c.start(bad)
		c.run(time.Second)
		c.want(nil, 0)

		bad.skew = 0
		c.run(faultLife + time.Second)
		if good.Faults() != nil {
			t.Errorf("%v is still reported", good.Faults())
		}
	}
}

func TestADamagedSavedClockIsIgnored(t *testing.T) {
	c := newCluster(t, 1)
	m := c.machines[0]
	c.stop(m)
	m.saved.Time += 1000 * time.Hour
	c.start(m)
	c.run(time.Second)
	c.want(nil, 0)
}

func TestTwoThatRebootAndDisagree(t *testing.T) {
	c := newCluster(t, 3)
	c.stop(c.machines[2])
	c.machines[1].skew = -time.Hour // That time is known to have passed.
	c.reboot(c.up()...)
	c.run(time.Second)
	c.want(nil, 0)

	c.machines[1].skew = time.Hour // They may have been down for that long.
	c.reboot(c.up()...)
	c.run(time.Minute)
	c.want(errDisputed, 0)

	c.start(c.machines[2])
	c.run(time.Second)
	c.want(nil, 0)
}

func TestWhenEveryClockJumps(t *testing.T) {
	for _, servers := range []int{1, 3} {
		c := newCluster(t, servers)
		skew := func(by, lasting time.Duration) {
			for _, m := range c.machines {
				m.skew = by
			}
			c.run(lasting)
		}
		skew(time.Hour, 50*time.Second)
		c.want(errJumped, 0)
		skew(-time.Hour, 50*time.Second)
		c.want(nil, 0)
		skew(0, time.Second)
		c.want(nil, 0)

		skew(time.Hour, longestWait+time.Second)
		c.want(nil, time.Hour)

		skew(0, longestWait+time.Second)
		if servers == 1 { // It takes a restart to believe its one clock.
			c.want(nil, time.Hour)
			c.stop(c.machines[0])
			c.start(c.machines[0])
		}
		c.run(59 * time.Minute)
		c.want(errSetBack, 0)
		c.run(time.Minute + Tolerance)
		c.want(nil, 0)
	}
}

func TestAServerThatWasSuspendedCatchesUpOrDoubts(t *testing.T) {
	c := newCluster(t, 3)
	m := c.machines[0]
	suspend := func() { m.skew, m.started = m.skew-time.Hour, m.started+time.Hour }
	suspend()
	c.run(round)
	c.want(nil, 0)

	c.stop(c.machines[2])
	c.run(readingLife + time.Second)
	m.floor = 0 // As if that hour had only now passed.
	suspend()
	c.run(time.Second)
	c.want(errDisputed, 0)
	m.skew = 0
	c.run(time.Second)
	c.want(nil, 0)
}

// Whatever is done to one wall clock, and whoever stops or reboots, a server is right or says that it may not be.
func FuzzAServerIsRightOrInDoubt(f *testing.F) {
	for seed := range uint64(50) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		c := newCluster(t, 2+rng.IntN(4))
		for range 100 {
			switch m := c.machines[rng.IntN(len(c.machines))]; rng.IntN(5) {
			case 0, 1:
				c.machines[0].skew = time.Duration(rng.Int64N(2<<rng.IntN(25))-rng.Int64N(2<<rng.IntN(25))) * time.Millisecond
			case 2:
				if m.Clock != nil {
					c.stop(m)
					m.boots += rng.IntN(2)
				}
			default:
				if m.Clock == nil {
					c.start(m)
				}
			}
			c.run(round << rng.IntN(9))
			for _, m := range c.up() {
				if m.Doubt() == nil && c.errorOf(m).Abs() > Tolerance {
					t.Fatalf("seed %d: %s is sure of a time that is %s ahead", seed, m.name, c.errorOf(m))
				}
			}
		}
	})
}

func TestACollectorGoesByTheServers(t *testing.T) {
	c, m := &cluster{T: t, now: beginning}, &machine{skew: time.Hour}
	m.Clock = NewCollector(c.source(m))
	f := func(replyAge, roundTrip, wantAhead time.Duration, wantMisdated int) {
		t.Helper()
		c.now += time.Minute
		m.Follow((c.now - replyAge).Milliseconds(), roundTrip)
		if c.errorOf(m) != wantAhead || m.Misdated() != wantMisdated {
			t.Fatalf("it is %s ahead, and was misdated %d times", c.errorOf(m), m.Misdated())
		}
	}
	f(0, 0, 0, 1) // It started with a wrong clock.
	m.skew = -150 * time.Second
	f(20*time.Second, 30*time.Second, 0, 1) // A slow reply moves nothing.
	if m.Skew() != m.skew {
		t.Errorf("the skew is %s", m.Skew())
	}
	m.started += 30 * time.Second // It was suspended.
	f(0, 0, 0, 1)
}

func TestACollectorGoesBackOnlyIfEveryReplyIsBehindItForAWhile(t *testing.T) {
	c, m := &cluster{T: t, now: beginning}, &machine{}
	m.Clock = NewCollector(c.source(m))
	f := func(replies int, behind, wantBehind time.Duration, wantMisdated int) {
		t.Helper()
		for range replies {
			c.now += time.Second
			m.Follow((c.now - behind).Milliseconds(), 0)
		}
		c.now += time.Millisecond
		if c.errorOf(m) != -wantBehind || m.Misdated() != wantMisdated {
			t.Fatalf("it is %s ahead, and was misdated %d times", c.errorOf(m), m.Misdated())
		}
	}
	for _, behind := range []time.Duration{3 * time.Second, 15 * time.Second, time.Hour} {
		f(1, 0, 0, 0)
		f(4, behind, 0, 0) // A server has woken from a pause.
	}
	f(2, time.Hour, time.Hour, 1) // The cluster's time has been set back.
}

func TestAServerThatHasWokenTellsNoTimeUntilItHasAskedTheOthers(t *testing.T) {
	for _, servers := range []int{1, 3} {
		for _, slept := range []bool{true, false} {
			c := newCluster(t, servers)
			m := c.machines[0]
			c.now += time.Millisecond
			if slept {
				c.now, m.started = c.now+15*time.Second, m.started+15*time.Second
			} else {
				m.skew = 15 * time.Second // It cannot tell the difference.
			}
			for range 40 { // It is still cut off.
				if _, sure := m.Tell(); sure {
					t.Fatalf("one of %d tells a time that is %s ahead", servers, c.errorOf(m))
				}
				c.now += round
				m.Steer(servers)
			}
			c.run(round)
			if now, sure := m.Tell(); servers > 1 && (!sure || now != c.now.Milliseconds()) {
				t.Errorf("once it has heard the others, it is %s ahead, and sure: %v", c.errorOf(m), sure)
			}
		}
	}
}

// ask has a collector take the time from a server.
func (m *machine) ask(server *machine) {
	if now, sure := server.Tell(); sure {
		m.FollowTeller(ParseTeller(server.Teller().String()), now, 0)
	}
}

// pause has both clocks of some machines stand still.
func (c *cluster) pause(d time.Duration, machines ...*machine) {
	c.now += d
	for _, m := range machines {
		m.started, m.skew = m.started+d, m.skew-d
	}
}

func TestAServerWhoseClocksBothStoodStillMisleadsNoCollector(t *testing.T) {
	for name, first := range map[string]bool{"with its first reply": true, "that reaches no other": false} {
		t.Run(name, func(t *testing.T) {
			c, host := newCluster(t, 3), &machine{}
			host.Clock = NewCollector(c.source(host))
			if !first {
				host.Follow(c.now.Milliseconds(), 0)
			}
			m := c.machines[0]
			c.pause(15*time.Second, m)
			for range 40 { // It is still cut off.
				host.ask(m)
				c.now += round
				m.Steer(3)
			}
			if host.Misdated() > 0 || c.errorOf(host) != 0 || !host.Unconfirmed() {
				t.Errorf("its clock was right, and it is now %s ahead", c.errorOf(host))
			}
		})
	}
}

// Under half of the servers have just been paused together, and are cut off for a while. The collector reaches only some, in any order.
func TestACollectorTakesNoTimeButTheRightOne(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		offs := []time.Duration{0, 0, 3 * time.Second, 15 * time.Second, time.Hour}
		c, host := newCluster(t, 3+rng.IntN(5)), &machine{skew: offs[rng.IntN(len(offs))] * time.Duration(1-2*rng.IntN(2))}
		host.Clock = NewCollector(c.source(host))
		for _, m := range c.machines[:len(c.machines)*rng.IntN(2)] {
			host.ask(m)
		}
		paused, reached := c.machines[:1+rng.IntN((len(c.machines)-1)/2)], c.machines[rng.IntN(2):]
		reached = reached[:1+rng.IntN(len(reached))]
		c.pause(time.Duration(20+rng.IntN(60))*time.Second, paused...) // No host is off by that much, which would look right.
		cutOff := rng.IntN(80)
		for n := range 160 {
			if rng.IntN(3) == 0 || n > 80 {
				host.ask(reached[rng.IntN(len(reached))])
			}
			if off := host.skew - host.Skew(); off.Abs() > slack && (host.followed || off != host.skew) {
				t.Fatalf("seed %d: it was %s ahead, and has been told a time that is %s ahead", seed, host.skew, off)
			}
			c.now += round
			for _, m := range c.machines {
				for _, other := range c.machines {
					if other != m && (n >= cutOff || slices.Contains(paused, m) == slices.Contains(paused, other)) {
						m.Hear(other.name, other.Read(), 0)
					}
				}
				m.Steer(len(c.machines))
			}
		}
		if host.Unconfirmed() || host.Misdated() != int(min(1, host.skew.Abs()/Misdating)) {
			t.Fatalf("seed %d: it was %s ahead, has been misdated %d times, and is unconfirmed: %v", seed, host.skew, host.Misdated(), host.Unconfirmed())
		}
	}
}

func TestACollectorWithAWrongClockLearnsTheTimeWhileHalfOfTheServersAreDown(t *testing.T) {
	c, host := newCluster(t, 6), &machine{skew: time.Hour}
	for _, m := range c.machines[3:] {
		c.stop(m)
	}
	c.run(time.Minute)
	host.Clock = NewCollector(c.source(host))
	for range 2 {
		c.run(backAfter)
		for _, m := range c.up() {
			host.ask(m)
		}
	}
	if host.Unconfirmed() || c.errorOf(host) != 0 {
		t.Errorf("it is %s ahead", c.errorOf(host))
	}
}

func (c *cluster) skewAll(by time.Duration) {
	for _, m := range c.machines {
		m.skew = by
	}
}

const day = 24 * time.Hour

func TestAFarJumpIsNotFollowedSoon(t *testing.T) {
	for _, servers := range []int{1, 3} {
		for _, rebooted := range []bool{false, true} {
			c := newCluster(t, servers)
			c.skewAll(30 * day)
			if rebooted {
				c.reboot(c.machines...)
			}
			c.run(10 * time.Minute)
			c.want(errJumped, 0)
			if servers > 1 { // One that has lost its disk meanwhile must not lead the others there.
				c.machines[0].saved = Saved{}
				c.start(c.machines[0])
				c.run(10 * time.Minute)
				c.want(errJumped, 0)
			}
			c.skewAll(0)
			c.run(21 * time.Second) // After a reboot, the twenty minutes since are a jump too.
			c.want(nil, 0)
		}
	}
}

func TestALoneServerThatBootsAheadForSecondsKeepsItsTime(t *testing.T) {
	c := newCluster(t, 1)
	c.skewAll(30 * time.Minute)
	c.reboot(c.machines...)
	c.run(5 * time.Second)
	c.skewAll(0)
	c.run(time.Second)
	c.want(nil, 0)
}

func TestAClusterThatWasOffComesBackWithALeap(t *testing.T) {
	c := newCluster(t, 3)
	for _, m := range c.machines {
		c.stop(m)
		m.boots++
	}
	c.now += 2 * day
	c.start(c.machines[0])
	c.start(c.machines[1])
	c.run(2*time.Minute + time.Second)
	c.want(nil, 0)
	c.start(c.machines[2]) // It was not there to see that.
	c.run(10 * time.Minute)
	c.reboot(c.machines...)
	c.run(time.Second)
	c.want(nil, 0)
	for _, m := range c.machines {
		if day, minutes := m.Leapt(day), m.Leapt(5*time.Minute); day.Round(time.Hour) != 48*time.Hour || minutes != 0 {
			t.Errorf("%s has leapt %s in a day, and %s in five minutes", m.name, day, minutes)
		}
	}

	c.stop(c.machines[2]) // The others see this time pass.
	c.machines[2].boots++
	c.run(2 * time.Hour)
	c.start(c.machines[2])
	c.run(time.Second)
	c.want(nil, 0)
	if leapt := c.machines[2].Leapt(time.Hour); leapt != 0 {
		t.Errorf("one server's absence is a leap of %s", leapt)
	}
}

func TestTwoWrongClocksOfFiveThatComeUpFirst(t *testing.T) {
	c := newCluster(t, 5)
	for _, m := range c.machines {
		c.stop(m)
		m.boots++
	}
	for _, m := range c.machines[3:] {
		m.skew = 30 * time.Minute
	}
	for i := range c.machines {
		c.start(c.machines[(i+3)%5])
		c.run(10 * time.Minute)
		for _, m := range c.up() {
			if m.Doubt() == nil && c.errorOf(m) != 0 {
				t.Fatalf("%s is sure of a time that is %s ahead", m.name, c.errorOf(m))
			}
		}
	}
	c.want(nil, 0)
}

func TestRebootsDoNotMakeALongLeapForgotten(t *testing.T) {
	c := newCluster(t, 1)
	m := c.machines[0]
	off := func(d time.Duration) {
		c.stop(m)
		c.now, m.boots = c.now+d, m.boots+1
		c.start(m)
		c.run(31 * time.Minute)
		c.want(nil, 0)
	}
	off(30 * day)
	for range 2 * len(m.leaps) {
		off(5 * time.Minute)
	}
	if leapt := m.Leapt(day); leapt < 30*day {
		t.Errorf("it has leapt %s", leapt)
	}
}

func TestAServerMayHaveSleptUntilItHasAskedTheOthers(t *testing.T) {
	c := newCluster(t, 3)
	m := c.machines[0]
	m.started += time.Hour
	c.now += time.Hour + round
	m.Steer(3)
	if m.Doubt() != nil || !m.MayHaveSlept(round/2) {
		t.Errorf("by readings from before it was suspended, it is %s ahead", c.errorOf(m))
	}
	c.run(round)
	if m.MayHaveSlept(round) || c.errorOf(m) != 0 {
		t.Errorf("it has asked the others, and is %s ahead", c.errorOf(m))
	}
	m.skew = time.Hour // Its wall clock was only set wrong.
	c.run(2 * round)
	if m.MayHaveSlept(round) {
		t.Error("one wrong clock keeps it in doubt")
	}
}

func TestTimeOffIsALeapWithoutARebootAndAfterARestore(t *testing.T) {
	c := newCluster(t, 1)
	m := c.machines[0]
	c.stop(m)
	c.now += 2 * day
	c.start(m)
	c.run(time.Second)
	restored := NewServer("restored", Machine())
	restored.Restored(time.Now().Add(-2 * day))
	restored.Steer(1)
	for _, leapt := range []time.Duration{m.Leapt(day), restored.Leapt(day)} {
		if leapt.Round(time.Hour) != 2*day {
			t.Errorf("it has leapt %s", leapt)
		}
	}
}

func TestARestoreKeepsEarlierTimeOff(t *testing.T) {
	taken := time.Now().Add(-2 * day)
	restored := NewServer("restored", Machine())
	restored.Restored(taken, Leap{End: time.Duration(taken.UnixNano()) - time.Hour, By: 3 * day})
	restored.Steer(1)
	if leapt := restored.Leapt(day); leapt.Round(time.Hour) != 5*day {
		t.Errorf("it has leapt %s", leapt)
	}
}

func TestOnlyTimeInWhichAllServersWereOffIsALeap(t *testing.T) {
	for _, allOff := range []time.Duration{0, time.Hour} {
		c := newCluster(t, 3)
		c.stop(c.machines[0])
		c.run(5 * time.Minute)
		c.stop(c.machines[1])
		c.stop(c.machines[2])
		c.now += allOff
		c.start(c.machines[1])
		c.start(c.machines[2])
		c.run(5 * time.Minute)
		c.start(c.machines[0])
		c.run(10 * time.Second)
		for i, m := range c.machines {
			if leapt := m.Leapt(day); leapt.Round(time.Minute) != allOff {
				t.Errorf("all were off for %s, and server %d has leapt %s", allOff, i, leapt)
			}
		}
	}
}
