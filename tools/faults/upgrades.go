package main

import (
	"fmt"
	"slices"
	"strings"

	"vouch/tools/faults/rig"
)

// convertedRelease is the commit of the last version whose upgrade does not roll. tools/upgrades has the one that does.
const convertedRelease = "7ea33814"

// newestFormat is the one that a converted cluster goes straight to.
const newestFormat = 9

// ofUpgrades are the scenarios that begin on that release.
var ofUpgrades = []scenario{
	{name: "upgrade", about: "one of five servers is upgraded and goes back, then all are, and then the collectors", script: upgrade, older: true, servers: 5, shards: 10, demands: healthyFleet},
	{name: "upgrade-early", about: "two collectors and a gateway are upgraded before the servers, and are refused until those are", script: upgradeEarly, older: true},
	{name: "upgrade-killed", about: "the servers are killed before an upgrade and in it, and one misses it", script: upgradeKilled, older: true},
}

// install restarts the processes in turn on a build.
func (s *stage) install(build string, processes ...*rig.Process) {
	for _, p := range processes {
		s.Stop(p)
		p.Binary = build
		s.Start(p)
		s.wait(1)
	}
}

// refusedOnOldBuild starts a stopped server on the last release, which must stop and say why. It then gets the new build.
func (s *stage) refusedOnOldBuild(server *rig.Process) {
	server.Binary = s.oldBuild
	s.StartExcused(server)
	s.awaitLog(server, "run a version that knows")
	s.await(server.Name+" has stopped", func() bool { return !server.Running() })
	server.Binary = s.newBuild
	s.Start(server)
}

func (s *stage) awaitLog(p *rig.Process, text string) {
	s.await(p.Name+" says: "+text, func() bool { return strings.Contains(p.Log(), text) })
}

// awaitFormat waits until every server is in a format. None ever goes down, so one that rose too early fails it.
func (s *stage) awaitFormat(want int) {
	s.await(fmt.Sprint("every server is in format ", want), func() bool {
		return !slices.ContainsFunc(s.Servers, func(p *rig.Process) bool { return s.status(p).Format != want })
	})
}

// upgrade keeps to the order of docs/upgrading.md. One host stays on the last release.
func upgrade(s *stage) {
	before := s.status(s.Servers[0]).Format
	s.install(s.newBuild, s.Servers[0])
	s.awaitLog(s.Servers[0], "an older version is running")
	s.install(s.oldBuild, s.Servers[0])
	s.awaitFormat(before)
	s.settle()
	s.install(s.newBuild, s.Servers...)
	s.awaitFormat(newestFormat)

	s.settle()
	s.Stop(s.Servers[1])
	s.refusedOnOldBuild(s.Servers[1])
	s.settle()
	s.Kill(s.Servers[2])
	s.Wipe(s.Servers[2])
	s.revive(2)
	s.awaitFormat(newestFormat)
	s.install(s.newBuild, slices.Concat(s.Hosts[1:], s.Gateways)...)
	s.settle()
	s.lean(3)
}

// upgradeEarly has the wrong order. The collectors must say why they cannot send, and keep their scrapes through a restart.
func upgradeEarly(s *stage) {
	s.install(s.newBuild, s.Hosts[0], s.Hosts[1], s.Gateways[0])
	for _, collector := range s.Hosts[:2] {
		s.awaitLog(collector, "upgrade the servers first")
	}
	s.wait(15)
	s.install(s.newBuild, s.Hosts[1])
	s.install(s.newBuild, s.Servers...)
	s.awaitFormat(newestFormat)
	s.settle()
}

// upgradeKilled leaves each replica with a checkpoint of its own, and a tail of the log to apply by the new rules.
func upgradeKilled(s *stage) {
	for _, server := range s.Servers {
		s.settle()
		s.install(s.oldBuild, server)
	}
	s.settle()
	s.wait(5)
	for _, server := range s.Servers {
		s.Kill(server)
		server.Binary = s.newBuild
	}
	s.Start(s.Servers[0])
	s.Start(s.Servers[1])
	s.awaitLog(s.Servers[1], "converting the shard")
	s.Kill(s.Servers[1])
	s.Start(s.Servers[1])
	s.awaitLog(s.Servers[0], "installed a peer's checkpoint")
	s.wait(10)
	s.refusedOnOldBuild(s.Servers[2])
	s.awaitFormat(newestFormat)
	s.settle()
	s.lean(2)
}
