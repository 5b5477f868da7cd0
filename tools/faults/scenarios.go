package main

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"vouch/tools/faults/record"
	"vouch/tools/faults/rig"
	"vouch/tools/faults/workload"
)

// A scenario is what is done to a cluster while it is under the load that all scenarios share: scrapes,
// pushes with replays and lost acks, late samples, counter resets, queries and plan changes.
type scenario struct {
	name, about     string
	script          func(*stage)
	cast            func([]workload.Producer) // changes the fleet beforehand
	demands         record.Demands
	servers, shards int      // 3 and 8, if 0
	zones           int      // none, if 0
	flags           []string // for the servers
	older           bool     // all processes begin on the last release
	short           bool
	seconds         int // about how long it takes, if it is among the longest, which start first
	needsRoot       bool
	smallDisks      bool
	ownDisks        func(*stage) []*rig.Process // those whose power will be cut
}

var (
	oneServerLost  = record.Demands{Outage: 10 * time.Second, SummaryShare: 0.95, NobodyAbsent: true}
	stragglersOnly = record.Demands{SummaryShare: 0.99, WatermarkAge: 30 * time.Second}
	overloaded     = record.Demands{Outage: 10 * time.Second, SummaryShare: 0.95, Speed: 100 * time.Millisecond, NobodyAbsent: true}
	healthyFleet   = record.Demands{NobodyAbsent: true}
)

var scenarios = slices.Concat(ofRecoveries, ofThree, ofMany, ofChanges, ofZones, ofHealing, ofUpgrades, ofCompounds, ofProducers, ofSummaries)

// ofThree are the scenarios in which every server holds every shard.
var ofThree = []scenario{
	{name: "wipe-trimmed", about: "a server loses its disk after the log was trimmed; then another dies", script: wipeTrimmed, demands: oneServerLost, short: true},
	{name: "old-disk", about: "a server comes back with an old copy of its disk, twice", script: oldDisk, demands: oneServerLost},
	{name: "partition", about: "each server in turn is cut off from all but the clients", script: partition, demands: oneServerLost, needsRoot: true, short: true, seconds: 105},
	{name: "one-way", about: "a server cannot send, then one cannot hear, then one link fails", script: oneWay, demands: oneServerLost, needsRoot: true},
	{name: "kill", about: "each server in turn is killed; the last loses its disk", script: kill, demands: oneServerLost, short: true},
	{name: "collectors", about: "collectors die with their spools intact, cut short, old and gone", script: collectors, demands: stragglersOnly, needsRoot: true, short: true},
	{name: "kill-all", about: "all servers are killed at once, then every process", script: killAll, short: true},
	{name: "kill-uncommitted", about: "all servers lose each other's log, and are killed with writes in flight", script: killUncommitted, needsRoot: true, short: true},
	{name: "pause", about: "each server in turn is frozen", script: pause, demands: oneServerLost},
	{name: "suspend", about: "each server's machine in turn is suspended, so that its monotonic clock stands still", script: suspend, demands: oneServerLost, needsRoot: true},
	{name: "failing-reads", about: "reads of samples and of the log fail for a while, on one server and then on all; needs strace", script: failingReads, demands: healthyFleet, needsRoot: true},
	{name: "flip", about: "bits flip in every file of a server, then of another", script: flip, demands: oneServerLost},
	{name: "rot", about: "bits flip in the stored samples of all servers, while they run and while they are down", script: rot, demands: healthyFleet},
	{name: "second-failure", about: "servers die while another catches up", script: secondFailure, demands: healthyFleet},
	{name: "full-disk", about: "one server's disk fills up, and later all do", script: fullDisk, needsRoot: true, smallDisks: true},
	{name: "gateways", about: "gateways are killed, one at a time and together", script: gateways, demands: oneServerLost},
	{name: "stragglers", about: "somebody is late in every window", script: stragglers, demands: stragglersOnly},
	{name: "twins", about: "a host has two collectors", script: twins, demands: stragglersOnly, short: true},
	{name: "depot", about: "a depot is cut off, and backfills", script: depot, needsRoot: true},
	{name: "clocks", about: "a pusher is three minutes slow and one half a minute fast", script: clocks, cast: skew, demands: stragglersOnly},
	{name: "query-flood", about: "one-off queries at 20 times the budget, and every series for a day", script: queryFlood, demands: overloaded},
	{name: "dashboards", about: "1,600 dashboards open at once", script: dashboards, demands: overloaded},
	{name: "cardinality", about: "a pusher and a host each emit a million new series", script: cardinality, demands: overloaded},
	{name: "alerts-kill", about: "kill, with alerts pending and firing", script: withAlerts(kill), demands: oneServerLost},
	{name: "alerts-kill-all", about: "kill-all, likewise", script: withAlerts(killAll)},
	{name: "alerts-pause", about: "pause, likewise", script: withAlerts(pause), demands: oneServerLost, short: true, seconds: 105},
	{name: "alerts-partition", about: "partition, likewise", script: withAlerts(partition), demands: oneServerLost, needsRoot: true},
	{name: "alerts-one-way", about: "one-way, likewise", script: withAlerts(oneWay), demands: oneServerLost, needsRoot: true},
	{name: "alerts-old-disk", about: "old-disk, likewise", script: withAlerts(oldDisk), demands: oneServerLost},
	{name: "alerts-flood", about: "query-flood, likewise", script: withAlerts(queryFlood), demands: overloaded},
	{name: "write-flood", about: "1,000 senders push as fast as they can", script: writeFlood, demands: overloaded},
	{name: "write-storm", about: "3,000 senders keep 60 million samples in flight", script: writeStorm, demands: overloaded},
}

func kill(s *stage) {
	for i, server := range s.Servers {
		s.Kill(server)
		if i == 2 {
			s.Wipe(server)
		}
		s.wait(13)
		s.revive(i)
		s.wait(3)
	}
}

func pause(s *stage) {
	for _, server := range s.Servers {
		s.Pause(server)
		s.wait(15)
		s.Resume(server)
		s.wait(8)
	}
}

// suspend wakes each server a little before its network, so that it has only its own clocks to tell it that its leases are over.
func suspend(s *stage) {
	for i, server := range s.Servers {
		wake := s.Suspend(server)
		s.Separate(rig.Everything, s.Servers[i:i+1], slices.Concat(s.Servers[:i], s.Servers[i+1:]))
		s.wait(15)
		wake()
		s.wait(2)
		s.Heal()
		s.wait(8)
	}
}

// failingReads ends with a restart, which is when a file that was wrongly given up would be missed.
func failingReads(s *stage) {
	s.trim()
	for _, failing := range [][]*rig.Process{s.Servers[:1], s.Servers} {
		var mends []func()
		for _, server := range failing {
			mends = append(mends, s.FailReads(server, "store/*/segment-*", "store/*/manifest", "log/*"))
		}
		s.wait(15)
		for _, mend := range mends {
			mend()
		}
		s.load.AwaitRecovery(s.ctx)
		s.wait(10)
	}
	s.Kill(s.Servers...)
	s.StartAll()
	s.wait(20)
}

// lean kills a server for a while, so that the cluster depends on one that was harmed before.
func (s *stage) lean(victim int) {
	s.wait(3)
	s.Kill(s.Servers[victim])
	s.wait(13)
	s.revive(victim)
}

// trim restarts each server cleanly, which has it write checkpoints, and waits until every shard's log
// has lost its start.
func (s *stage) trim() {
	for i, server := range s.Servers {
		s.Stop(server)
		s.revive(i)
		s.wait(3)
	}
	for _, server := range s.Servers {
		s.await(server.Name+" has its log trimmed", func() bool { return s.trimmed(server) })
	}
}

// trimmed reports whether each shard's log that a server holds has lost its start.
func (s *stage) trimmed(server *rig.Process) bool {
	status := s.status(server)
	held := status.Placement.streamsOf(server.Name)
	return len(held) > 0 && !slices.ContainsFunc(held, func(name string) bool {
		return strings.HasPrefix(name, "shard-") && !slices.ContainsFunc(status.Log.Streams, func(s stream) bool { return s.Name == name && s.First > 1 })
	})
}

func wipeTrimmed(s *stage) {
	s.trim()
	s.Kill(s.Servers[1])
	s.Wipe(s.Servers[1])
	s.wait(5)
	s.revive(1)
	s.lean(0)
}

func oldDisk(s *stage) {
	for i, between := range []func(){func() { s.wait(15) }, s.trim} {
		server := s.Servers[i]
		s.Kill(server)
		s.BackUp(server)
		s.revive(i)
		between()
		s.Kill(server)
		s.Restore(server)
		s.revive(i)
		s.lean(2)
	}
}

func flip(s *stage) {
	s.Kill(s.Servers[0])
	s.FlipBits(s.Servers[0], 1)
	s.revive(0)
	s.trim()
	s.Kill(s.Servers[1])
	s.FlipBits(s.Servers[1], 2)
	s.revive(1)
	s.lean(2)
}

// rot damages each server in another place, so that every sample keeps a sound copy.
func rot(s *stage) {
	s.trim()
	for i, server := range s.Servers {
		s.RotSamples(server, 0.1+0.3*float64(i))
	}
	s.wait(30)
	s.Kill(s.Servers...)
	for i, server := range s.Servers {
		s.RotSamples(server, 0.25+0.3*float64(i))
	}
	s.StartAll()
	s.wait(20)
}

func killAll(s *stage) {
	s.Kill(s.Servers...)
	s.wait(12)
	s.StartAll()
	s.wait(20)
	s.Kill(slices.Concat(s.Servers, s.Gateways, s.Hosts)...)
	s.wait(2)
	s.StartAll()
	s.wait(15)
}

// killUncommitted makes sure of what killAll meets only by luck: writes that servers have taken, and that no other disk has.
func killUncommitted(s *stage) {
	for range 2 {
		for i := range s.Servers[1:] {
			s.Separate(rig.Log, s.Servers[i:i+1], s.Servers[i+1:])
		}
		s.wait(3)
		s.Kill(s.Servers...)
		s.Heal()
		s.StartAll()
		s.wait(15)
	}
}

// secondFailure first leaves a server that is behind as the only one up. Then it lets an empty server
// meet one that is behind, while the only complete copy is away.
func secondFailure(s *stage) {
	a, b, c := s.Servers[0], s.Servers[1], s.Servers[2]
	s.Kill(a)
	s.wait(12)
	s.Start(a)
	s.wait(0.5)
	s.Kill(b)
	s.wait(10)
	s.revive(1)
	s.revive(0)

	s.Kill(c)
	s.wait(12)
	s.Kill(a, b)
	s.Wipe(a)
	s.Start(a, c)
	s.wait(15)
	s.Start(b)
	s.wait(1)
	s.Kill(a)
	s.revive(0)
	s.wait(5)
}

// rest is every process but one server.
func (s *stage) rest(server int) []*rig.Process {
	return slices.Concat(s.Servers[:server], s.Servers[server+1:], s.Gateways, s.Hosts)
}

func (s *stage) healAfter(seconds float64) {
	s.wait(seconds)
	s.Heal()
	s.wait(10)
}

func partition(s *stage) {
	for i := range s.Servers {
		s.Separate(rig.Everything, s.Servers[i:i+1], s.rest(i))
		s.healAfter(15)
	}
}

func oneWay(s *stage) {
	s.Block(rig.Everything, s.Servers[:1], s.Servers[1:])
	s.healAfter(15)
	s.Block(rig.Everything, s.rest(1), s.Servers[1:2])
	s.healAfter(15)
	s.Separate(rig.Everything, s.Servers[:1], s.Servers[2:])
	s.healAfter(20)
}

// fullDisk lets servers exit when their disks are full. They are restarted once there is room.
func fullDisk(s *stage) {
	for _, full := range [][]*rig.Process{s.Servers[:1], s.Servers} {
		for _, server := range full {
			server.Excuse()
			s.FillDisk(server)
		}
		s.wait(20)
		for _, server := range full {
			s.FreeDisk(server)
		}
		s.StartAll()
		for i := range s.Servers {
			s.revive(i)
		}
		s.lean(1)
	}
}

func gateways(s *stage) {
	for i := range 6 {
		s.Kill(s.Gateways[i%2])
		s.wait(3.3)
		s.StartAll()
		s.wait(2)
	}
	s.Kill(s.Gateways...)
	s.Wipe(s.Gateways[0])
	s.StartAll()
	s.wait(15)
}

// collectors cuts four collectors off for the last seconds of their lives, so that their spools hold
// scrapes that were never acknowledged. Another comes straight back, and one stays dead for long.
func collectors(s *stage) {
	intact, short, old, gone, dead, quick := s.Hosts[0], s.Hosts[1], s.Hosts[2], s.Hosts[3], s.Hosts[4], s.Hosts[5]
	s.Kill(dead)
	s.Separate(rig.Everything, []*rig.Process{old}, s.Servers)
	for i := range 4 {
		s.Kill(quick)
		s.Start(quick)
		s.wait(4.3)
		if i == 1 { // Its copy holds scrapes that will have been acknowledged.
			s.Pause(old)
			s.BackUp(old)
			s.Resume(old)
			s.Heal()
		}
	}
	for _, p := range []*rig.Process{short, old, gone} {
		s.record.Note(record.AtRisk, p.Name, "")
	}
	s.Separate(rig.Everything, []*rig.Process{intact, short, old, gone}, s.Servers)
	s.wait(12)
	s.Kill(intact, short, old, gone)
	s.Heal()
	s.CutShort(short)
	s.Restore(old)
	s.Wipe(gone)
	s.wait(15)
	s.StartAll()
	s.wait(15)
}

func stragglers(s *stage) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 7 {
		host, pusher := s.Hosts[rng.IntN(len(s.Hosts))], s.fleet[len(s.Hosts)+rng.IntN(len(s.fleet)-len(s.Hosts))]
		s.Pause(host)
		s.load.Hold(pusher.ID, true)
		s.wait(3 + 14*rng.Float64())
		s.Resume(host)
		s.load.Hold(pusher.ID, false)
	}
}

// twins starts a second collector beside a running one, and another beside one that is frozen.
func twins(s *stage) {
	s.Pause(s.Hosts[2])
	var seconds []*rig.Process
	for _, host := range s.fleet[1:3] {
		s.record.Note(record.Contested, host.ID, "")
		seconds = append(seconds, s.AddCollector(host.ID+"-twin", host, s.targets, s.servers))
	}
	s.Start(seconds...)
	s.Hosts[1].Excuse()
	s.Hosts[2].Excuse()
	s.wait(12)
	s.Resume(s.Hosts[2])
	s.wait(25)
	s.Kill(seconds...)
	s.StartAll()
	s.wait(20)
}

// darken cuts a depot off, and returns what lets it backfill.
func (s *stage) darken() (restore func()) {
	hold := func(held bool) {
		for i, p := range s.fleet {
			if p.Depot == "d1" && p.Pushes {
				s.load.Hold(p.ID, held)
			} else if p.Depot == "d1" && held {
				s.Separate(rig.Everything, s.Hosts[i:i+1], s.Servers)
			}
		}
	}
	hold(true)
	return func() {
		s.Heal()
		hold(false)
	}
}

func depot(s *stage) {
	restore := s.darken()
	s.wait(60)
	if s.long {
		s.wait(540)
	}
	restore()
	s.wait(25)
}

func skew(fleet []workload.Producer) {
	fleet[len(fleet)-1].Skew, fleet[len(fleet)-2].Skew = -180_000, 30_000
}

// clocks stops the fast pusher for longer than its clock is ahead.
func clocks(s *stage) {
	fast := s.fleet[len(s.fleet)-2].ID
	s.wait(5)
	s.load.Hold(fast, true)
	s.wait(50)
	s.load.Hold(fast, false)
	s.wait(5)
}

func queryFlood(s *stage) { s.startFlood("queries")() }

func dashboards(s *stage) {
	for range 2 {
		s.startFlood("dashboards")()
		s.wait(10)
	}
}

func cardinality(s *stage) {
	wild := s.AddCollector("wild", workload.Producer{ID: "wild", Job: "wild", Depot: "nowhere"}, s.targets, s.servers)
	defer s.load.Overload("a host with a million series")()
	s.Start(wild)
	s.load.PushWild(s.ctx)
	s.wait(15)
	s.Kill(wild)
}

func writeFlood(s *stage) { s.startFlood("writes")() }

func writeStorm(s *stage) { s.startFlood("storm")() }
