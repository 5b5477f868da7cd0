package main

import (
	"fmt"
	"slices"
	"strings"

	"vouch/tools/faults/rig"
)

// ofUpgrades are the scenarios that begin on an older build: the same source, less its newest formats.
var ofUpgrades = []scenario{
	{name: "upgrade", about: "five servers are upgraded in turn, one goes back, and collectors come before and after", script: upgrade, behind: 1, servers: 5, shards: 10, demands: oneOfManyLost},
	{name: "upgrade-twice", about: "a server and a collector fall two formats apart from the rest, and are refused", script: upgradeTwice, behind: 2},
}

// buildOlder makes s.builds, whose element n lacks n formats.
func (s *stage) buildOlder(behind int) error {
	s.builds = []string{s.vouch}
	for n := 1; n <= behind; n++ {
		s.builds = append(s.builds, fmt.Sprint(s.dir, "-vouch-", n))
		if err := command(s.ctx, ".", "go", "build", "-o", s.builds[n], "-ldflags", fmt.Sprint("-X vouch/internal/wire/format.behind=", n), "vouch/cmd/vouch"); err != nil {
			return err
		}
	}
	return nil
}

// install restarts the processes in turn on a build, each server once status says that it may stop.
func (s *stage) install(behind int, processes ...*rig.Process) {
	for _, p := range processes {
		if slices.Contains(s.Servers, p) {
			s.settle()
		}
		s.Stop(p)
		p.Binary = s.builds[behind]
		s.Start(p)
		s.wait(1)
	}
}

// refusedOn starts a server on a build, which must stop and say why. It then gets its own back.
func (s *stage) refusedOn(behind int, server *rig.Process, why string) {
	own := server.Binary
	s.settle()
	s.Stop(server)
	server.Binary = s.builds[behind]
	s.StartExcused(server)
	s.awaitLog(server, why)
	s.await(server.Name+" has stopped", func() bool { return !server.Running() })
	server.Binary = own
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

func upgrade(s *stage) {
	before := s.status(s.Servers[0]).Format
	s.install(0, s.Hosts[0], s.Hosts[1], s.Gateways[0])
	s.install(0, s.Servers[:4]...)
	s.wait(15)
	s.install(1, s.Servers[0])
	s.awaitFormat(before)
	s.install(0, s.Servers[4], s.Servers[0])
	s.awaitFormat(before + 1)

	s.refusedOn(1, s.Servers[1], "run a version that knows")
	s.settle()
	s.Kill(s.Servers[2])
	s.Wipe(s.Servers[2])
	s.revive(2)
	s.awaitFormat(before + 1)
	s.install(0, append(slices.Clone(s.Hosts[2:]), s.Gateways[1])...)
	s.settle()
	s.lean(3)
}

// upgradeTwice forgets one host, which must keep its samples until it is upgraded.
func upgradeTwice(s *stage) {
	before := s.status(s.Servers[0]).Format
	s.refusedOn(0, s.Servers[0], "upgrade one format at a time")
	s.install(1, slices.Concat(s.Servers, s.Gateways, s.Hosts[1:])...)
	s.awaitFormat(before + 1)
	s.install(0, s.Servers...)
	s.awaitFormat(before + 2)
	s.awaitLog(s.Hosts[0], "upgrade the collector")
	s.wait(15)
	s.install(0, s.Hosts[0])
	s.wait(15)
}
