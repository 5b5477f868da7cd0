package clock

import (
	"fmt"
	"testing"
	"time"

	"vouch/tools/testkit"
)

// A fleet is a cluster with collectors, which all send to its last server.
type fleet struct {
	*cluster
	hosts []*machine
	push  func(host *machine) // if not nil, it is called before each batch
}

func newFleet(t *testing.T, servers, hosts int) *fleet {
	f := &fleet{cluster: newCluster(t, servers)}
	for i := range hosts {
		h := &machine{name: fmt.Sprint("host-", i)}
		h.Clock = NewCollector(f.source(h))
		f.hosts = append(f.hosts, h)
	}
	f.run(time.Second)
	return f
}

func (f *fleet) run(d time.Duration) {
	for end := f.now + d; f.now < end; f.cluster.run(time.Second) {
		server := f.machines[len(f.machines)-1]
		for _, h := range f.hosts {
			if f.push != nil {
				f.push(h)
			}
			server.HearWitness(h.name, h.name, h.Testify())
			if r := server.Read(); !r.Doubt {
				h.Follow(r.Time, 0)
			}
		}
	}
}

// suspend lets time pass, in which these machines' monotonic clocks stand still.
func (f *fleet) suspend(d time.Duration, machines ...*machine) {
	f.now += d
	for _, m := range machines {
		m.started += d
	}
}

func TestAJumpThatTheCollectorsDoNotShareIsNeverFollowed(t *testing.T) {
	for _, servers := range []int{1, 3} {
		for _, jump := range []time.Duration{70 * time.Second, 10 * time.Minute} {
			for rebooted := range servers + 1 {
				f := newFleet(t, servers, 4)
				f.skewAll(jump)
				f.hosts[0].skew, f.hosts[1].skew = jump, jump
				f.run(10 * time.Minute)
				f.want(errContested, 0)
				f.reboot(f.machines[:rebooted]...)
				f.run(2 * jump)
				f.want(errContested, 0)
				f.skewAll(0)
				f.run(longestWait + time.Second) // After a reboot, the time since is a jump too.
				f.want(nil, 0)
			}
		}
	}
}

func TestTimelyPushesOutweighAGatewayThatHasJumpedWithTheServers(t *testing.T) {
	f := newFleet(t, 3, 1)
	f.push = func(gateway *machine) { gateway.NotePush((f.now - 5*time.Second).Milliseconds()) }
	f.skewAll(time.Hour)
	f.hosts[0].skew = time.Hour
	f.run(10 * time.Minute)
	f.want(errContested, 0)
	f.skewAll(0)
	f.run(time.Second)
	f.want(nil, 0)
}

func TestARightJumpIsFollowedWithCollectorsToo(t *testing.T) {
	slowServers := func(f *fleet) { // They were slow from the first, and are then put right.
		f.now += time.Hour
		for _, m := range append(f.hosts, f.machines...) {
			m.started += time.Hour
		}
		f.skewAll(-time.Hour)
		f.run(10 * time.Minute)
		f.want(nil, -time.Hour)
		f.skewAll(0)
	}
	for name, story := range map[string]func(*fleet){
		"the servers were paused": func(f *fleet) { f.suspend(time.Hour, f.machines...) },
		"everything was paused":   func(f *fleet) { f.suspend(time.Hour, append(f.hosts, f.machines...)...) },
		"the servers were slow":   slowServers,
		"one host stays slow":     func(f *fleet) { f.hosts[0].skew = -time.Hour; slowServers(f) },
		"all hosts are slower":    func(f *fleet) { f.hosts[0].skew, f.hosts = -2*time.Hour, f.hosts[:1]; slowServers(f) },
		"those against have gone": func(f *fleet) {
			f.hosts[0].skew, f.hosts = -time.Hour, f.hosts[:1]
			slowServers(f)
			f.run(time.Hour)
			f.hosts = nil
		},
		"a gateway was paused too, and gets the same push again and again": func(f *fleet) {
			stuck := f.now.Milliseconds()
			f.push = func(gateway *machine) { gateway.NotePush(stuck) }
			f.suspend(time.Hour, append(f.hosts, f.machines...)...)
			f.run(timelyPush + pushLife - longestWait)
		},
		"one pusher stays slow": func(f *fleet) {
			slowServers(f)
			f.push = func(gateway *machine) {
				gateway.NotePush(f.now.Milliseconds())
				gateway.NotePush((f.now - time.Hour).Milliseconds())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 3, 3)
			story(f)
			f.run(longestWait + 2*time.Second)
			f.want(nil, 0)
		})
	}
}

// After a power cut most collectors have started anew too, and cannot tell. One was on a machine that was only paused.
func TestOneWitnessHoldsUpNoFleetThatCannotTell(t *testing.T) {
	for _, servers := range []int{1, 3} {
		f := newFleet(t, servers, 3)
		f.suspend(time.Hour, append(f.machines, f.hosts[0])...)
		f.hosts[0].skew = -time.Hour
		for _, h := range f.hosts[1:] {
			h.Clock = NewCollector(f.source(h))
		}
		f.reboot(f.machines...)
		f.run(longestWait + 2*time.Second)
		f.want(nil, 0)
	}
}

func TestOneOfTwoWitnessesHoldsUpNoCluster(t *testing.T) {
	f := newFleet(t, 3, 2)
	f.suspend(time.Hour, append(f.machines, f.hosts[0])...)
	f.hosts[0].skew = -time.Hour
	f.run(time.Hour)
	testkit.KnownIssue(t, "one-paused-host-holds-up-a-tiny-fleet", f.machines[0].Doubt())

	f.hosts[0].Clock = NewCollector(f.source(f.hosts[0]))
	f.run(2 * time.Second)
	f.want(nil, 0)
}
