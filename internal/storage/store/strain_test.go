package store

import (
	"testing"
	"time"
)

func TestSummariesStandBackOnlyWhileCoresAreShort(t *testing.T) {
	var s strain
	load := processLoad{followers: 8}
	// applying and used are in cores, and took in milliseconds.
	f := func(when string, applying, used, took time.Duration, busy, want bool) {
		t.Helper()
		const period = 10 * time.Second
		s.applying.Add(int64(applying * period))
		load.at += period
		load.used += used * period
		load.busy = busy
		if got := s.after(took*time.Millisecond, load); got != want {
			t.Errorf("%s, strained is %t", when, got)
		}
	}
	f("in calm", 1, 3, 100, false, false)
	f("while other processes have the cores", 8, 6, 100, false, true)
	f("while a backlog has a core for each shard", 8, 14, 100, false, false)
	f("while it shares them with queries", 8, 14, 100, true, true)
	f("after a long round on idle cores", 1, 9, 3000, false, false)
	f("after one that waited for cores", 1, 1, 3000, false, true)
	f("in a rush of queries alone", 1, 14, 100, true, false)
}
