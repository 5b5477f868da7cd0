package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/tools/faults/load"
	"vouch/tools/faults/record"
	"vouch/tools/faults/rig"
	"vouch/tools/faults/workload"
)

// ofRecoveries are the scenarios in which the cluster must get back on its feet while the load stays on.
var ofRecoveries = []scenario{
	{name: "blackout", about: "all of four servers are down for three minutes, with rules and 400 heavy panels", script: withAlerts(blackout), servers: 4, demands: healthyFleet},
	{name: "short-of-cores", about: "senders with 16 queues are a minute behind as the gateways restart, and all servers share one core", script: shortOfCores, short: true},
	{name: "outage", about: "all of four servers are down for 20 s, and most producers are absent before their backlogs come", script: outage, servers: 4, shards: 4, short: true},
	{name: "rollout", about: "those panels are asked before they are backfilled, beside the others", script: rollout, demands: overloaded},
	{name: "power-cut", about: "all lose power and two return, three times", script: func(s *stage) { powerCut(s, false) }, flags: []string{"--trust-volume"}, ownDisks: allServers, demands: healthyFleet, needsRoot: true},
	{name: "power-cut-all", about: "likewise without --trust-volume, so the two wait for the third", script: func(s *stage) { powerCut(s, true) }, ownDisks: allServers, demands: healthyFleet, needsRoot: true, short: true, seconds: 270},
	{name: "silent-third", about: "one server stays silent while the other two restart, three times", script: silentThird, demands: healthyFleet},
	{name: "host-power-cut", about: "hosts lose power while they spool", script: hostPowerCut, ownDisks: func(s *stage) []*rig.Process { return s.Hosts[:3] }, needsRoot: true, short: true},
	{name: "backlogs", about: "collectors, and then servers, are killed as joined backlogs are delivered", script: backlogs, needsRoot: true},
	{name: "old-witness", about: "one of the two servers that have some samples is frozen, and the other returns on an old disk", script: oldWitness, demands: healthyFleet, short: true},
	{name: "old-snapshot", about: "likewise on a snapshot of its whole volume, without a reboot and with one", script: oldSnapshot, ownDisks: allServers, demands: healthyFleet, needsRoot: true},
	{name: "recover", about: "two servers lose their disks, an operator recovers, and then an old disk returns", script: recoverTwo, short: true},
	{name: "recover-at-once", about: "likewise, but the command is run on every server at the same moment", script: recoverAtOnce},
	{name: "flip-logs", about: "bits flip in the logs of all three servers while they are down", script: flipLogs, demands: healthyFleet},
	{name: "replace-torn", about: "one of three is removed, and in mid-move another is killed in mid-write", script: replaceTorn, shards: 12, demands: healthyFleet, short: true},
}

func allServers(s *stage) []*rig.Process { return s.Servers }

// blackout ends with the spools, the rules' missed steps, the backfill and the dashboards all due at once.
func blackout(s *stage) {
	wall := s.load.StockWall(s.ctx)
	wall.Declare(s.ctx)
	wall.AwaitBackfill(s.ctx, 0)
	s.Kill(s.Servers...)
	s.wait(180)
	s.Start(s.Servers...)
	for _, server := range s.Servers {
		s.await(server.Name+" listens", func() bool { return s.load.Get(s.ctx, server.URL+"/-/healthy").OK() })
	}
	wall.Watch(s.ctx)
}

// outage must recover while its panels are watched and late samples keep coming. Each push of the backlogs is a revision.
func outage(s *stage) {
	s.load.WithBulk(s.ctx, func(bulk *load.Bulk) {
		bulk.Hold(workload.BulkProducers * 3 / 4)
		s.Kill(s.Servers...)
		s.wait(20)
		s.reviveAll(s.Servers...)
		s.wait(20)
		bulk.Hold(0)
		bulk.AwaitSummaries(s.ctx)
	})
}

func shortOfCores(s *stage) {
	defer s.ShareOneCore(s.Servers...)()
	s.load.CatchUp(s.ctx, func() {
		s.Kill(s.Gateways...)
		s.StartAll()
	})
}

func rollout(s *stage) {
	wall := s.load.StockWall(s.ctx)
	wall.Declare(s.ctx)
	defer s.load.Overload("panels that are not backfilled")()
	var backfill sync.WaitGroup
	defer backfill.Wait()
	backfill.Go(func() { wall.AwaitBackfill(s.ctx, 0) })
	wall.Watch(s.ctx)
}

// powerCut comes as a log has just been trimmed, with 100,000 samples a second on their way to the disks.
func powerCut(s *stage, thirdFollows bool) {
	var steady sync.WaitGroup
	defer steady.Wait()
	pushing, giveUp := context.WithCancel(s.ctx)
	defer giveUp()
	for i, lost := range s.Servers {
		steady.Go(func() { s.load.PushSteadily(pushing, 20, time.Minute) })
		for began := time.Now(); time.Since(began) < 25*time.Second && s.ctx.Err() == nil; {
			s.checkpoint()
		}
		before := s.status(lost).Log.Streams
		s.await("a log is trimmed", func() bool {
			return slices.ContainsFunc(s.status(lost).Log.Streams, func(now stream) bool { return !slices.Contains(before, now) })
		})
		s.CutPower(s.Servers...)
		s.Reboot()
		s.load.Dismiss(lost.URL)
		two := slices.Concat(s.Servers[:i], s.Servers[i+1:])
		s.Start(two...)
		if thirdFollows {
			s.wait(10)
			for _, server := range two {
				if e := s.load.Get(s.ctx, server.URL+"/api/v1/query?query=count(up)&min_coverage=0&max_staleness=1h"); e.OK() {
					s.err = errors.Join(s.err, fmt.Errorf("%s answers after a reboot, though it has not heard from %s", server.Name, lost.Name))
				}
			}
			s.Start(lost)
		}
		if !s.load.AwaitRecovery(s.ctx) {
			return
		}
		steady.Wait()
		s.revive(i)
		s.load.Enlist(lost.URL)
		s.settle()
	}
}

// checkpoint has each server make a backup, for the checkpoints that this takes.
func (s *stage) checkpoint() {
	folder := filepath.Join(s.dir, "backup")
	for _, server := range s.Servers {
		s.Operate(s.ctx, server, "backup", folder)
		s.err = errors.Join(s.err, os.RemoveAll(folder))
	}
}

// silentThird tempts collectors to go on waiting for the silent one, since the others have turned them down.
func silentThird(s *stage) {
	for i, silent := range s.Servers {
		others := slices.Concat(s.Servers[:i], s.Servers[i+1:])
		s.Pause(silent)
		s.Kill(others...)
		s.wait(5)
		s.Start(others...)
		s.wait(25)
		s.Resume(silent)
		s.load.AwaitRecovery(s.ctx)
	}
}

// hostPowerCut takes one host's power as it has begun to spool, and others' once the kernel may have written some of that.
func hostPowerCut(s *stage) {
	hosts := s.Hosts[:3]
	for _, host := range hosts {
		s.record.Note(record.AtRisk, host.Name, "")
	}
	s.Separate(rig.Everything, hosts, s.Servers)
	for _, host := range hosts {
		s.wait(17)
		s.CutPower(host)
	}
	s.Heal()
	s.Start(hosts...)
	s.load.AwaitRecovery(s.ctx)
	s.wait(10)
}

// backlogs never harms a spool, so all that one held must be saved, once.
func backlogs(s *stage) {
	// Each lives a little longer every time, so that some kill falls between any two steps of the delivery.
	s.Separate(rig.Everything, s.Hosts, s.Servers)
	s.wait(30)
	for _, host := range s.Hosts {
		s.Kill(host)
		s.wait(0.6)
	}
	s.Heal()
	for i, host := range s.Hosts {
		for life := 0.02 + 0.001*float64(i); life < 0.2; life += 0.009 {
			s.Start(host)
			s.wait(life)
			s.Kill(host)
		}
		s.Start(host)
	}
	s.load.AwaitRecovery(s.ctx)

	// Frozen servers hold requests while their senders join more to the queue: until those give up, and for less.
	for i, server := range s.Servers {
		for _, frozen := range []float64{25, 16} {
			s.Pause(s.Servers...)
			s.wait(frozen)
			s.Resume(s.Servers...)
			s.wait(0.5)
			s.Kill(server)
			s.wait(3)
			s.revive(i)
			s.load.AwaitRecovery(s.ctx)
		}
	}
}

func replaceTorn(s *stage) {
	lost, torn := s.Servers[0], s.Servers[1]
	s.Kill(lost)
	s.Wipe(lost)
	s.load.Dismiss(lost.URL)
	s.wait(13)
	s.join()
	s.operate("remove", lost.Name)
	s.midMove()
	s.Kill(torn)
	s.TearWrite(torn)
	s.wait(5)
	s.Start(torn)
	s.load.AwaitRecovery(s.ctx)
	s.settle()
	s.lean(2)
}

// oldWitness tempts two servers that both lack acknowledged samples to go on without the one that has them.
func oldWitness(s *stage) {
	s.loseWitness(func(b *rig.Process) func() {
		s.BackUp(b)
		return func() { s.Restore(b) }
	})
}

func oldSnapshot(s *stage) {
	s.loseWitness(s.Snapshot)
	s.loseWitness(func(b *rig.Process) func() {
		rollBack := s.Snapshot(b)
		return func() { rollBack(); s.Reboot() }
	})
}

func (s *stage) loseWitness(save func(*rig.Process) (restore func())) {
	a, b, c := s.Servers[0], s.Servers[1], s.Servers[2]
	s.Kill(b, c)
	restore := save(b)
	s.revive(1)
	s.wait(15)
	s.Pause(a)
	s.Kill(b)
	restore()
	s.Start(b, c)
	s.wait(20)
	s.Resume(a)
	if s.load.AwaitRecovery(s.ctx) {
		s.settle()
		s.lean(0)
	}
}

// recoverTwo leaves the survivor with all that was acknowledged, so the recovery may lose nothing.
func recoverTwo(s *stage) { s.loseTwo(func() { s.operate("recover", "--yes") }) }

func recoverAtOnce(s *stage) {
	s.loseTwo(func() {
		s.await("vouch recover succeeds", func() bool {
			var commands sync.WaitGroup
			var accepted atomic.Bool
			for _, p := range s.Servers {
				commands.Go(func() {
					if s.Operate(s.ctx, p, "recover", "--yes") {
						accepted.Store(true)
					}
				})
			}
			commands.Wait()
			return accepted.Load()
		})
	})
}

func (s *stage) loseTwo(recoverThem func()) {
	a, b := s.Servers[0], s.Servers[1]
	s.Kill(a)
	s.BackUp(a)
	s.wait(10)
	s.record.Note(record.MajorityLost, "", "")
	s.Kill(b)
	s.Wipe(a)
	s.Wipe(b)
	s.Start(a, b)
	s.wait(5)
	recoverThem()
	s.record.Note(record.Forced, "", "")
	s.load.AwaitRecovery(s.ctx)
	s.settle()
	s.Kill(a)
	s.Restore(a)
	s.revive(0)
	s.lean(2)
}

// flipLogs comes before any checkpoint, so that the logs are all there is.
func flipLogs(s *stage) {
	s.wait(10)
	s.Kill(s.Servers...)
	for i, server := range s.Servers {
		s.FlipLog(server, 0.2*float64(i+1))
	}
	s.reviveAll(s.Servers...)
	s.settle()
	s.lean(0)
}
