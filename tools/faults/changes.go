package main

import (
	"slices"

	"vouch/tools/faults/rig"
)

// ofChanges are the scenarios in which an operator changes the cluster's servers.
var ofChanges = []scenario{
	{name: "renew", about: "three servers join three, and then the first three are drained", script: renew, demands: oneOfManyLost},
	{name: "join-kill", about: "servers join; in mid-move the new one is killed, and then an old one", script: joinKill, servers: 4, shards: 12, demands: oneOfManyLost},
	{name: "drain-kill", about: "servers are drained; in mid-move that one is killed, and then another", script: drainKill, servers: 6, shards: 12, demands: oneOfManyLost},
	{name: "move-cut-off", about: "in mid-move a joining server is cut off, and then a draining one frozen", script: moveCutOff, servers: 5, shards: 12, demands: oneOfManyLost, needsRoot: true},
	{name: "replace", about: "one of five is gone for good, is removed, and a new one joins", script: replace, servers: 5, shards: 10, demands: oneOfManyLost},
	{name: "replace-kill", about: "likewise, but in mid-move another is killed, and then the new one", script: replaceKill, servers: 5, shards: 10, demands: healthyFleet},
	{name: "rolling", about: "six are restarted, each as soon as status says that it is safe", script: rolling(false), servers: 6, shards: 12, demands: oneOfManyLost},
	{name: "rolling-kill", about: "likewise after a sixth has joined, and each is killed as it catches up", script: joining(rolling(true)), servers: 5, shards: 12, demands: oneOfManyLost},
}

// operate runs a command against each running server in turn until it succeeds.
func (s *stage) operate(args ...string) {
	s.await("vouch "+args[0]+" succeeds", func() bool {
		return slices.ContainsFunc(s.Servers, func(p *rig.Process) bool { return p.Running() && s.Operate(s.ctx, p, args...) })
	})
}

// settle waits until status says that any one server may stop.
func (s *stage) settle() { s.operate("status", "--wait", "30s") }

// midMove waits until a shard is being moved.
func (s *stage) midMove() {
	s.await("a shard is moving", func() bool {
		return slices.ContainsFunc(s.Servers, func(p *rig.Process) bool { return p.Running() && len(s.status(p).Placement.Moves) > 0 })
	})
}

// join starts a new server, and has clients ask it as soon as it is a member.
func (s *stage) join(flags ...string) *rig.Process {
	p := s.AddJoiner()
	p.AddFlags(flags...)
	s.Start(p)
	s.await(p.Name+" is a member", func() bool { return len(s.status(p).Placement.Servers) > 0 })
	s.load.Enlist(p.URL)
	return p
}

// drain has clients ask a server until it stops by itself. meanwhile runs once the drain has begun.
func (s *stage) drain(p *rig.Process, meanwhile func()) {
	p.Excuse()
	s.operate("drain", p.Name)
	meanwhile()
	s.await(p.Name+" has stopped", func() bool { return !p.Running() })
	s.load.Dismiss(p.URL)
	s.settle()
}

// killInMidMove kills a server, and starts it again after longer than an outage may last.
func (s *stage) killInMidMove(p *rig.Process) {
	s.midMove()
	s.Kill(p)
	s.wait(13)
	s.Start(p)
}

// renew ends with none of the servers that the collectors were told of, and then leans on the new ones.
func renew(s *stage) {
	for range 3 {
		s.join()
	}
	s.settle()
	for _, founder := range s.Servers[:3] {
		s.drain(founder, func() {})
	}
	s.lean(3)
}

func joinKill(s *stage) {
	s.killInMidMove(s.join())
	s.settle()
	s.join()
	s.killInMidMove(s.Servers[1])
	s.settle()
	s.lean(0)
}

func drainKill(s *stage) {
	s.drain(s.Servers[5], func() {
		s.killInMidMove(s.Servers[5])
		s.Servers[5].Excuse()
	})
	s.drain(s.Servers[0], func() { s.killInMidMove(s.Servers[3]) })
	s.lean(1)
}

func moveCutOff(s *stage) {
	s.join()
	s.midMove()
	s.Separate(rig.Everything, s.Servers[5:], s.rest(5))
	s.healAfter(15)
	s.settle()
	s.drain(s.Servers[2], func() {
		s.midMove()
		s.Pause(s.Servers[2])
		s.wait(15)
		s.Resume(s.Servers[2])
	})
	s.lean(0)
}

func (s *stage) loseForGood(p *rig.Process) {
	s.Kill(p)
	s.Wipe(p)
	s.wait(13)
	s.operate("remove", p.Name)
	s.load.Dismiss(p.URL)
}

func replace(s *stage) {
	s.loseForGood(s.Servers[0])
	s.join()
	s.settle()
	s.lean(1)
}

// replaceKill may leave a shard with one server of three for a while, so it demands no progress.
func replaceKill(s *stage) {
	s.loseForGood(s.Servers[0])
	s.killInMidMove(s.Servers[1])
	s.settle()
	s.killInMidMove(s.join())
	s.settle()
	s.lean(2)
}

func joining(script func(*stage)) func(*stage) {
	return func(s *stage) {
		s.join()
		script(s)
	}
}

// rolling trusts status alone: it does not wait until a restarted server says that it is ready.
func rolling(kill bool) func(*stage) {
	return func(s *stage) {
		for _, server := range s.Servers {
			s.settle()
			s.Stop(server)
			s.Start(server)
			if kill {
				s.wait(1)
				s.Kill(server)
				s.wait(5)
				s.Start(server)
			}
		}
		s.settle()
		s.wait(10)
	}
}
