package main

import (
	"fmt"
	"slices"

	"vouch/tools/faults/rig"
)

// ofZones are the scenarios in which servers fail together. Their names sort by zone, so that no shard is spread by luck.
var ofZones = []scenario{
	{name: "zone-kill", about: "each of three zones in turn is killed, with alerts pending and firing; the last loses its disks", script: withAlerts(zoneKill), servers: 6, shards: 12, zones: 3, demands: oneOfManyLost},
	{name: "zone-cut-off", about: "each in turn is cut off from all but itself and the clients, likewise", script: withAlerts(zoneCutOff), servers: 6, shards: 12, zones: 3, demands: oneOfManyLost, needsRoot: true},
	{name: "zone-changes", about: "a server joins a zone and another is drained; in mid-move a zone is killed, and later a second", script: zoneChanges, servers: 6, shards: 12, zones: 3, demands: oneServerLost},
}

// zoneOf returns the zone of a founder, or "" if the scenario has none.
func (s scenario) zoneOf(server int) string {
	if s.zones == 0 {
		return ""
	}
	return fmt.Sprint("zone-", server*s.zones/s.servers)
}

// zones returns the founders of each, in a cluster of three zones.
func (s *stage) zones() [][]*rig.Process {
	founders := s.Servers[:len(s.servers)]
	return slices.Collect(slices.Chunk(founders, len(founders)/3))
}

func zoneKill(s *stage) {
	for i, zone := range s.zones() {
		s.Kill(zone...)
		if i == 2 {
			for _, server := range zone {
				s.Wipe(server)
			}
		}
		s.wait(25)
		s.reviveAll(zone...)
		s.wait(3)
	}
}

func zoneCutOff(s *stage) {
	for _, zone := range s.zones() {
		rest := slices.DeleteFunc(slices.Concat(s.Servers, s.Gateways, s.Hosts), func(p *rig.Process) bool { return slices.Contains(zone, p) })
		s.Separate(rig.Everything, zone, rest)
		s.healAfter(30)
	}
}

func (s *stage) loseForAWhile(servers ...*rig.Process) {
	s.Kill(servers...)
	s.wait(15)
	s.reviveAll(servers...)
}

func zoneChanges(s *stage) {
	zones := s.zones()
	s.join("--zone", "zone-2")
	s.drain(zones[2][0], func() {
		s.midMove()
		s.loseForAWhile(zones[0]...)
	})
	s.loseForAWhile(zones[1]...)
}
