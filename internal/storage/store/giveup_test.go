package store

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"vouch/internal/roster/moved"
	"vouch/internal/storage/history"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// withMovedDay returns a cluster with one day in a folder, and the path of its object.
func withMovedDay(t *testing.T, size int, inUse *format.InUse) (_ []*node, day func() moved.Day, path string) {
	folder := t.TempDir()
	nodes := startCluster(t, size, func(cfg *Config) {
		cfg.History, cfg.InUse = History{Bucket: history.New(history.Config{Location: folder}), Local: 24 * time.Hour, Grace: time.Hour}, inUse
		cfg.Limits.Late = 100 * time.Hour
	})
	old := sample{"h", time.Now().Add(-72 * time.Hour).UnixMilli()}
	eventually(t, "the sample is saved", func() bool { return nodes[0].offer(old) })
	time.Sleep(importPause)
	day = func() moved.Day { return nodes[0].replicaOf("h").movedDays().On(moved.DateOf(old.t)) }
	for _, n := range nodes {
		eventually(t, "the day has moved", func() bool { return n.replicaOf("h").movedDays() != nil })
	}
	return nodes, day, filepath.Join(folder, day().Name)
}

func (n *node) restartWithAnEmptyBucket() {
	n.stop()
	n.cfg.History.Bucket = history.New(history.Config{Location: n.t.TempDir()})
	n.start()
	n.awaitReady()
}

func (n *node) wantNothingGivenUp(date moved.Date, why string) {
	n.t.Helper()
	eventually(n.t, "it says: "+why, func() bool {
		shards, err := n.store.Load().GiveUp(n.t.Context(), date)
		if shards != nil {
			n.t.Fatalf("%s has given up shards %v", n.cfg.Name, shards)
		}
		return strings.Contains(fmt.Sprint(err), why)
	})
}

func TestGivingUpADayTakesTwoOwners(t *testing.T) {
	t.Parallel()
	inUse := new(format.InUse)
	nodes, day, path := withMovedDay(t, 3, inUse)
	a, b, c, was := nodes[0], nodes[1], nodes[2], day()
	a.wantNothingGivenUp(was.Date, "vouch upgrade finalize")
	inUse.Raise(format.Current)
	c.restartWithAnEmptyBucket()
	c.wantNothingGivenUp(was.Date, "<nil>")

	must(t, os.Remove(path))
	b.stop()
	a.wantNothingGivenUp(was.Date, "too few owners")
	b.start()
	eventually(t, "a and b agree", func() bool {
		shards, _ := c.store.Load().GiveUp(t.Context(), was.Date)
		return len(shards) == 1 && shards[0] == batch.ShardOf("h", 2)
	})
	eventually(t, "the day is given up", func() bool { return day().GivenUp != moved.Sound })
	if day().Name != was.Name {
		t.Error("the object is no longer listed, so a sweep would delete it if it were put back")
	}
}

func TestALoneServerGivesUpNothingThroughAnotherPlace(t *testing.T) {
	t.Parallel()
	inUse := new(format.InUse)
	inUse.Raise(format.Current)
	nodes, day, _ := withMovedDay(t, 1, inUse)
	date := day().Date
	nodes[0].restartWithAnEmptyBucket()
	nodes[0].wantNothingGivenUp(date, "none of the days that were moved to")
}
