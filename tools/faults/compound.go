package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"sync"

	"vouch/tools/faults/load"
	"vouch/tools/faults/record"
)

// ofCompounds are the scenarios in which a server fails while something else is going on.
var ofCompounds = []scenario{
	{name: "storm-kill", about: "a server is killed in write-storm, and catches up in it", script: stormKill, demands: oneServerLost},
	{name: "many-storm-kill", about: "likewise, on five", script: stormKill, servers: 5, shards: 10, demands: oneOfManyLost},
	{name: "backup", about: "a server of four is killed during a backup, which five empty ones then restore", script: backUp, servers: 4, demands: oneOfManyLost, short: true},
	{name: "gateway-reads", about: "clients ask the gateways too, while servers are killed, frozen and cut off", script: gatewayReads, demands: oneOfManyLost, needsRoot: true},
	{name: "prefetch", about: "gateway-reads on six, under a plan so large that new steps are prefetched", script: prefetch, servers: 6, shards: 6, demands: oneOfManyLost, needsRoot: true},
	{name: "prefetch-delete", about: "likewise, while series are being deleted", script: prefetchDelete, servers: 6, shards: 6, demands: oneOfManyLost, needsRoot: true, short: true, seconds: 120},
	{name: "pair", about: "a pair of Prometheus servers fails over as a server is killed, and back as one is frozen", script: pair, servers: 4, demands: oneOfManyLost, short: true, seconds: 180},
}

func stormKill(s *stage) {
	defer s.startFlood("storm")()
	s.wait(4)
	s.Kill(s.Servers[1])
	s.wait(11)
	s.revive(1)
}

// backUp leaves the old cluster running, so that its record is checked as usual.
func backUp(s *stage) {
	folder := filepath.Join(s.dir, "backup")
	s.wait(10)
	s.operate("backup", folder+"-earlier") // It leaves checkpoints, which will be too old for the next.
	s.wait(10)
	s.record.Note(record.BackingUp, "", "")
	var backing sync.WaitGroup
	var made bool
	backing.Go(func() { made = s.Operate(s.ctx, s.Servers[0], "backup", folder) })
	s.await("the backup has begun", func() bool {
		pieces, _ := filepath.Glob(filepath.Join(folder, "*")) // The pattern is sound.
		return len(pieces) > 0
	})
	s.Kill(s.Servers[0])
	backing.Wait()
	s.wait(13)
	s.revive(0)
	if !made {
		s.err = errors.Join(s.err, errors.New("the backup failed"))
		return
	}
	restored := s.AddRestorers(folder, 5)
	s.Start(restored...)
	s.wait(0.3)
	s.Kill(restored[0])
	s.Start(restored...)
	var urls []string
	for _, server := range restored {
		urls = append(urls, server.URL)
	}
	s.await("the restored cluster is settled", func() bool { return s.Operate(s.ctx, restored[0], "status", "--wait", "30s") })
	s.load.AuditRestored(s.ctx, urls)
}

func pair(s *stage) {
	s.load.WithPair(s.ctx, func(p *load.Pair) {
		p.Held[0].Store(true)
		s.lean(0)
		s.wait(12)
		p.Held[0].Store(false)
		s.wait(25)
		p.Dead[1].Store(true)
		s.wait(4)
		s.Pause(s.Servers[2])
		s.wait(15)
		s.Resume(s.Servers[2])
		s.wait(10)
	})
}

// gatewayReads counts the gateways among the servers, of which only one at a time may be silent.
func gatewayReads(s *stage) {
	for _, gateway := range s.gateways {
		s.load.Enlist(gateway)
	}
	for server, harm := range []fault{killed, cutOff, frozen} {
		end := harm(s, server)
		s.wait(15)
		end()
		s.wait(10)
	}
}

// prefetch fails unless every server prefetches, or its answers would say nothing of that. The one that is killed counts from its restart.
func prefetch(s *stage) {
	s.load.WithLargePlan(s.ctx, func() { gatewayReads(s) })
	for _, server := range s.Servers {
		if !hasPrefetched.MatchString(s.load.Get(s.ctx, server.URL+"/metrics").Body) {
			s.err = errors.Join(s.err, fmt.Errorf("%s has prefetched nothing", server.Name))
		}
	}
}

var hasPrefetched = regexp.MustCompile(`(?m)^vouch_query_prefetches_total [1-9]`)

func prefetchDelete(s *stage) { s.load.WithDeletions(s.ctx, func() { prefetch(s) }) }
