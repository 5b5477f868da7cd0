package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"vouch/tools/faults/rig"
)

// ofHealing are the scenarios in which the cluster must do without a server by itself.
var ofHealing = []scenario{
	{name: "slow", about: "one server's disk is slow, then another's processor, and then the third's link, with alerts; needs strace", script: withAlerts(slow), demands: oneServerLost, needsRoot: true},
	{name: "self-replace", about: "one of six stays dead; as the others replace it, its heir is killed; then it returns, and a zone is lost", script: selfReplace,
		servers: 6, shards: 12, zones: 3, flags: []string{"--replace-after", "10s"}, demands: oneOfManyLost},
	{name: "self-replace-back", about: "one of five stays dead, and returns in mid-move; later all are killed in mid-move", script: selfReplaceBack,
		servers: 5, shards: 10, flags: []string{"--replace-after", "10s"}, demands: healthyFleet},
}

// expect fails the run unless something is so.
func (s *stage) expect(so bool, format string, args ...any) {
	if !so {
		s.err = errors.Join(s.err, fmt.Errorf(format, args...))
	}
}

func slow(s *stage) {
	const toAdapt = 20 * time.Second
	for i, harm := range []func(*rig.Process) (mend func()){
		func(p *rig.Process) func() { return s.SlowDisk(p, 400*time.Millisecond) },
		func(p *rig.Process) func() { return s.SlowProcessor(p, 200*time.Millisecond) },
		func(p *rig.Process) func() { s.SlowLink(p, 20); return s.Heal },
	} {
		victim, witness := s.Servers[i], s.Servers[(i+1)%len(s.Servers)]
		leads := func() bool {
			streams := s.status(witness).Log.Streams
			return streams == nil || slices.ContainsFunc(streams, func(log stream) bool { return log.Leader == victim.Name })
		}
		calledSlow := func() bool {
			servers := s.status(witness).Servers
			return servers != nil && servers[i].Slow != ""
		}
		mend, began := harm(victim), time.Now()
		s.await(victim.Name+" is called slow, and leads nothing", func() bool { return calledSlow() && !leads() })
		s.expect(time.Since(began) < toAdapt, "%s took %v to hand over", victim.Name, time.Since(began))
		for range 40 {
			s.wait(1)
			s.expect(calledSlow() && !leads(), "%s leads again while it is slow", victim.Name)
		}
		mend()
		s.await(victim.Name+" leads again", leads)
	}
}

// awaitReplacement returns once a server has no part in any log, as another sees it.
func (s *stage) awaitReplacement(dead, witness *rig.Process) {
	s.await(dead.Name+" is replaced", func() bool {
		p := s.status(witness).Placement
		return len(p.Servers) > 0 && len(p.streamsOf(dead.Name)) == 0 && len(p.Moves) == 0
	})
}

func selfReplace(s *stage) {
	zones := s.zones()
	dead, heir := zones[0][0], zones[0][1]
	s.Kill(dead)
	s.killInMidMove(heir)
	s.awaitReplacement(dead, heir)
	s.reviveAll(dead)
	s.settle()
	s.expect(len(s.status(heir).Placement.streamsOf(dead.Name)) >= 6, "%s has not got its share back", dead.Name)
	s.loseForAWhile(zones[1]...)
}

// selfReplaceBack ends with the loss of a second server, which the shards that it shared with the first survive only if that was replaced.
func selfReplaceBack(s *stage) {
	dead, rest := s.Servers[0], s.Servers[1:]
	s.Kill(dead)
	s.midMove()
	s.reviveAll(dead)
	s.settle()

	s.Kill(dead)
	s.midMove()
	s.loseForAWhile(rest...)
	s.awaitReplacement(dead, rest[0])
	s.Kill(rest[0])
	s.Wipe(rest[0])
	s.Wipe(dead)
	s.reviveAll(dead, rest[0])
	s.settle()
}
