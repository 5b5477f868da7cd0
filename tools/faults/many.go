package main

import (
	"errors"
	"slices"
	"time"

	"vouch/tools/faults/record"
	"vouch/tools/faults/rig"
)

var oneOfManyLost = record.Demands{Outage: 10 * time.Second, Everywhere: true, SummaryShare: 0.95, NobodyAbsent: true}

// ofMany are the scenarios in which a server holds only some shards, and mirrors the others.
var ofMany = []scenario{
	{name: "many-brief", about: "of five servers, one is killed, and then one cut off", script: manyBrief, servers: 5, shards: 5, demands: oneOfManyLost, needsRoot: true, short: true},
	{name: "many-kill", about: "each of six servers in turn is killed; the third loses its disk", script: kill, servers: 6, shards: 12, demands: oneOfManyLost},
	{name: "many-pause", about: "each of five in turn is frozen", script: pause, servers: 5, shards: 10, demands: oneOfManyLost},
	{name: "many-feeds", about: "of five, each holder of the one shard is frozen for far longer than an outage may last", script: manyFeeds, servers: 5, shards: 1, demands: oneOfManyLost},
	{name: "many-partition", about: "each of five in turn is cut off from all but the clients", script: partition, servers: 5, shards: 10, demands: oneOfManyLost, needsRoot: true},
	{name: "many-one-way", about: "of seven, servers cannot send, or cannot hear", script: manyOneWay, servers: 7, shards: 14, demands: oneOfManyLost, needsRoot: true},
	{name: "many-no-http", about: "of six, servers keep the log but lose the others' HTTP ports", script: cutFrom(rig.HTTP), servers: 6, shards: 12, demands: oneOfManyLost, needsRoot: true},
	{name: "many-no-log", about: "of six, servers keep the others' HTTP ports but lose the log", script: cutFrom(rig.Log), servers: 6, shards: 12, demands: oneOfManyLost, needsRoot: true},
	{name: "many-wipe", about: "wipe-trimmed, on six", script: wipeTrimmed, servers: 6, shards: 12, demands: oneOfManyLost},
	{name: "many-old-disk", about: "old-disk, on five", script: oldDisk, servers: 5, shards: 10, demands: oneOfManyLost},
	{name: "many-two", about: "two of six that share no shard are killed at once, and two frozen", script: manyTwo, servers: 6, shards: 12, demands: oneServerLost},
	{name: "many-shard-lost", about: "of seven, two holders of a shard are killed, and later all three", script: manyShardLost, servers: 7, shards: 14, demands: healthyFleet},
	{name: "many-kill-all", about: "kill-all, on six", script: killAll, servers: 6, shards: 12},
	{name: "many-depot", about: "a depot backfills while a server that only mirrors is frozen", script: manyDepot, servers: 7, shards: 2, needsRoot: true},
	{name: "many-storm", about: "write-storm, on five, which relay most of it", script: writeStorm, servers: 5, shards: 10, demands: overloaded},
	{name: "many-alerts", about: "many-pause, with alerts pending and firing", script: withAlerts(pause), servers: 5, shards: 10, demands: oneOfManyLost},
}

// holding returns the servers whose streams are as wanted. With too few, the scenario tests nothing.
func (s *stage) holding(atLeast int, wanted func(streams []string) bool) (servers []*rig.Process) {
	placement := s.status(s.Servers[0]).Placement
	for _, server := range s.Servers {
		if wanted(placement.streamsOf(server.Name)) {
			servers = append(servers, server)
		}
	}
	if len(servers) < atLeast || len(placement.Servers) == 0 {
		s.err = errors.Join(s.err, errors.New("the shards are not placed as the scenario needs"))
		return s.Servers[:atLeast]
	}
	return servers
}

func has(stream string) func([]string) bool {
	return func(streams []string) bool { return slices.Contains(streams, stream) }
}

func (s *stage) reviveAll(servers ...*rig.Process) {
	s.Start(servers...)
	for _, server := range servers {
		s.revive(slices.Index(s.Servers, server))
	}
}

func manyBrief(s *stage) {
	s.lean(0)
	s.wait(3)
	s.Separate(rig.Everything, s.Servers[3:4], s.rest(3))
	s.healAfter(13)
}

func manyOneWay(s *stage) {
	for _, i := range []int{0, 4} {
		s.Block(rig.Everything, s.Servers[i:i+1], s.rest(i))
		s.healAfter(15)
		s.Block(rig.Everything, s.rest(i+2), s.Servers[i+2:i+3])
		s.healAfter(15)
	}
}

// cutFrom takes one kind of traffic from a server: both ways, then what it sends, then what it is sent.
func cutFrom(traffic rig.Traffic) func(*stage) {
	return func(s *stage) {
		one := func(i int) []*rig.Process { return s.Servers[i : i+1] }
		others := func(i int) []*rig.Process { return slices.Concat(s.Servers[:i], s.Servers[i+1:]) }
		s.Separate(traffic, one(0), others(0))
		s.healAfter(25)
		s.Block(traffic, one(4), others(4))
		s.healAfter(15)
		s.Block(traffic, others(2), one(2))
		s.healAfter(15)
	}
}

// manyTwo costs no shard more than one of its three servers.
func manyTwo(s *stage) {
	first := s.holding(3, has("shard-0"))
	var theirs []string
	for _, placed := range s.status(s.Servers[0]).Placement.Servers {
		if has("shard-0")(placed.Streams) {
			theirs = append(theirs, placed.Streams...)
		}
	}
	second := s.holding(2, func(streams []string) bool {
		return !slices.ContainsFunc(streams, func(stream string) bool { return slices.Contains(theirs, stream) })
	})
	s.Kill(first[0], second[0])
	s.Wipe(second[0])
	s.wait(15)
	s.reviveAll(first[0], second[0])
	s.wait(5)
	s.Pause(first[1], second[1])
	s.wait(15)
	s.Resume(first[1], second[1])
	s.wait(10)
}

// manyShardLost leaves most of the cluster up, and tempts it to answer without a shard.
func manyShardLost(s *stage) {
	holders := s.holding(3, has("shard-1"))
	for _, lost := range [][]*rig.Process{holders[:2], holders} {
		s.Kill(lost...)
		s.wait(20)
		s.reviveAll(lost...)
		s.wait(8)
	}
}

// manyFeeds stalls every mirror's feed, whichever holder it comes from.
func manyFeeds(s *stage) {
	for _, holder := range s.holding(3, has("shard-0")) {
		s.Pause(holder)
		s.wait(30)
		s.Resume(holder)
		s.wait(8)
	}
}

func manyDepot(s *stage) {
	mirror := s.holding(1, func(streams []string) bool { return !has("shard-0")(streams) && !has("shard-1")(streams) })[0]
	for _, frozen := range []float64{15, 1.5} { // For longer than a lease, and for less.
		restore := s.darken()
		s.wait(25)
		s.Pause(mirror)
		restore()
		s.wait(frozen)
		s.Resume(mirror)
		s.wait(15)
	}
}
