// Package stage plays a world to the real gateway, collectors, shards and query engine, on a fake clock, and records the answers.
// Only the log and the network are left out. It judges nothing.
package stage

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"vouch/tools/worlds/world"
)

// A stage is one world in play.
type stage struct {
	world.World
	t       *testing.T
	start   time.Time
	cluster *cluster
	cuts    []string        // of the record's reads
	arrived []world.Arrival // see watchHoles
	stops   []func()        // the collectors
	running sync.WaitGroup

	mu     sync.Mutex // guards the record against senders' goroutines, which are at rest while the stage asks
	record world.Record
}

// A player does a sender's part, and is called once a second.
type player func(now int)

// Play runs a world from its start to its end.
func Play(t *testing.T, w world.World) (record *world.Record) {
	synctest.Test(t, func(t *testing.T) {
		s := &stage{World: w, t: t, start: time.Now()}
		record = &s.record
		defer s.finish()
		defer s.noteCrash()
		s.cluster = newCluster(s)
		s.play()
	})
	return record
}

func (s *stage) play() {
	gateway := s.newGateway()
	var players []player
	for i, sender := range s.Senders {
		switch {
		case s.Only != 0 && s.Only != i+1:
		case sender.Kind == world.Collector:
			players = append(players, s.collector(i))
		case sender.Kind == world.Import:
			players = append(players, s.importer(i))
		default:
			players = append(players, s.pusher(i, gateway))
			if s.Rules != 0 {
				players = append(players, s.rules(i, gateway))
			}
		}
	}
	for i := range s.Senders {
		if s.Beside != 0 && (i == 0 || s.Both == 1) && (s.Only == 0 || s.Only == i+1) {
			players = append(players, s.neighbour(i, gateway))
		}
	}
	for now, end := 1, s.End(); now <= end; now++ {
		time.Sleep(time.Second)
		synctest.Wait()
		if s.IsPaused(now) {
			continue
		}
		s.cluster.tick(now)
		s.watchHoles()
		for _, play := range players {
			play(now)
		}
		synctest.Wait()
		s.cluster.relay()
		if now == s.Delete {
			s.cluster.delete()
		}
		if s.asksAt(now) && s.knowsAllQueues(now) {
			s.askLive(now)
		}
		if now+1 == s.Restore {
			s.cluster.restore()
		}
	}
	s.askHistory()
}

func (s *stage) background(work func()) {
	s.running.Go(func() {
		defer s.noteCrash()
		work()
	})
}

// finish stops the collectors. What they send then comes after the last answer, and is not recorded.
func (s *stage) finish() {
	delivered := len(s.record.Deliveries)
	for _, stop := range s.stops {
		stop()
	}
	s.running.Wait()
	s.record.Deliveries = s.record.Deliveries[:delivered]
}

// noteCrash is deferred, so that one world's panic is reported with its name and does not end the enumeration.
func (s *stage) noteCrash() {
	if cause := recover(); cause != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.record.Crash = cmp.Or(s.record.Crash, fmt.Sprintf("%v\n%s", cause, debug.Stack()))
	}
}

func (s *stage) delivered(d world.Delivery) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.record.Deliveries = append(s.record.Deliveries, d)
}

// millis converts a world's time to the cluster's.
func (s *stage) millis(t int) int64 { return s.start.UnixMilli() + int64(t)*1000 }

// seconds rounds down. Samples come at whole seconds, so no answer changes between two.
func (s *stage) seconds(millis int64) int { return int((millis - s.start.UnixMilli()) / 1000) }

func (s *stage) now() int { return s.seconds(time.Now().UnixMilli()) }

// due rounds the present up, to the first second whose answers see what arrives now.
func (s *stage) due() int { return int((time.Since(s.start) + time.Second - 1) / time.Second) }

func (s *stage) must(err error) {
	if err != nil {
		panic(err)
	}
}
