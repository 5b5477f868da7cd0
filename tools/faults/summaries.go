package main

import (
	"math/rand/v2"
	"slices"

	"vouch/tools/faults/load"
	"vouch/tools/faults/rig"
	"vouch/tools/faults/workload"
)

// ofSummaries are the scenarios that aim at summaries as a cache. They have the bulk fleet beside the usual one, and
// as many shards as servers, so that each server computes one shard's summaries and a shard has many producers.
var ofSummaries = []scenario{
	{name: "summarizer-kill", about: "each server in turn is killed as it repairs its shard's summaries for a backlog", script: loseSummarizers(killed), shards: 3, demands: oneServerLost},
	{name: "summarizer-pause", about: "likewise frozen", script: loseSummarizers(frozen), shards: 3, demands: oneServerLost},
	{name: "summarizer-cut-off", about: "likewise cut off from all, or from the others' summaries alone", script: loseSummarizers(cutOff), shards: 3, demands: oneServerLost, needsRoot: true},
	{name: "many-summarizers", about: "summarizer-pause, on five", script: loseSummarizers(frozen), servers: 5, shards: 5, demands: oneOfManyLost},
	{name: "returns", about: "a depot and lone producers go dark, flap and return, and writers are killed around that", script: returns, short: true, shards: 3, needsRoot: true, seconds: 120},
	{name: "summaries-files", about: "servers restart with summaries that are old, another's, damaged, or newer than their disk", script: summariesFiles, shards: 3, demands: healthyFleet},
}

// A fault befalls a server, and returns what ends it.
type fault func(s *stage, server int) (end func())

func killed(s *stage, server int) func() {
	s.Kill(s.Servers[server])
	return func() { s.revive(server) }
}

func frozen(s *stage, server int) func() {
	s.Pause(s.Servers[server])
	return func() { s.Resume(s.Servers[server]) }
}

// cutOff takes all traffic from the second server. Any other keeps the log, so it stays current but cannot exchange summaries.
func cutOff(s *stage, server int) func() {
	one := s.Servers[server : server+1]
	if server == 1 {
		s.Separate(rig.Everything, one, s.rest(server))
	} else {
		s.Separate(rig.HTTP, one, slices.Concat(s.Servers[:server], s.Servers[server+1:]))
	}
	return s.Heal
}

// loseSummarizers has backlogs return from so few producers that only those are computed again, and from most.
func loseSummarizers(harm fault) func(*stage) {
	return func(s *stage) {
		s.load.WithBulk(s.ctx, func(b *load.Bulk) {
			for server, late := range []int{3, workload.BulkProducers * 3 / 4, 6} {
				b.Hold(late)
				s.wait(25)
				b.Hold(0)
				s.wait(0.2)
				end := harm(s, server)
				s.wait(13)
				end()
			}
			s.wait(10)
		})
	}
}

// summariesFiles ends with every server's file out of date or damaged at once, so that none can copy from another.
func summariesFiles(s *stage) {
	s.load.WithBulk(s.ctx, func(bulk *load.Bulk) {
		a, b, c := s.Servers[0], s.Servers[1], s.Servers[2]
		bulk.Hold(3)
		s.wait(25)
		s.Stop(a)
		old := s.Summaries(a)
		s.BackUp(a)
		s.revive(0)
		bulk.Hold(0)
		s.wait(10)

		s.Stop(a)
		newer := s.Summaries(a)
		s.Restore(a)
		s.PutSummaries(a, newer)
		s.revive(0)
		s.settle()

		s.Stop(a, b, c)
		s.PutSummaries(a, old)
		s.PutSummaries(b, newer)
		s.PutSummaries(c, flipped(s.Summaries(c)))
		s.reviveAll(a, b, c)
		s.wait(15)
	})
}

// flipped changes one bit in each kilobyte of each file.
func flipped(files map[string][]byte) map[string][]byte {
	rng := rand.New(rand.NewPCG(1, 3))
	for _, content := range files {
		for at := 1024; at < len(content); at += 1024 {
			content[at] ^= 1 << rng.IntN(8)
		}
	}
	return files
}
