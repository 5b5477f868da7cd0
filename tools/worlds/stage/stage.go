// Package stage plays a world to the real gateway, collectors, shards and query engine, on a fake clock, and records the answers.
// Only the log and the network are left out. It judges nothing.
package stage

import (
	"fmt"
	"runtime/debug"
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
	record  world.Record
	cuts    []string // of the record's reads
}

// A player does a sender's part, and is called once a second.
type player func(now int)

// Play runs a world from its start to its end.
func Play(t *testing.T, w world.World) (record *world.Record) {
	synctest.Test(t, func(t *testing.T) {
		s := &stage{World: w, t: t, start: time.Now()}
		record = &s.record
		defer func() {
			if cause := recover(); cause != nil {
				record.Crash = fmt.Sprintf("%v\n%s", cause, debug.Stack())
			}
		}()
		s.cluster = newCluster(s)
		s.play()
	})
	return record
}

func (s *stage) play() {
	gateway := s.newGateway()
	var players []player
	for i := range s.Senders {
		players = append(players, s.pusher(i, gateway))
	}
	for now, end := 1, s.End(); now <= end; now++ {
		time.Sleep(time.Second)
		synctest.Wait()
		s.cluster.tick(now)
		for _, play := range players {
			play(now)
		}
		synctest.Wait()
		s.cluster.relay()
		if s.asksAt(now) {
			s.askLive(now)
		}
	}
	s.askHistory()
}

// millis converts a world's time to the cluster's.
func (s *stage) millis(t int) int64 { return s.start.UnixMilli() + int64(t)*1000 }

// seconds rounds down. Samples come at whole seconds, so no answer changes between two.
func (s *stage) seconds(millis int64) int { return int((millis - s.start.UnixMilli()) / 1000) }

func (s *stage) now() int { return s.seconds(time.Now().UnixMilli()) }

func (s *stage) must(err error) {
	if err != nil {
		panic(err)
	}
}
