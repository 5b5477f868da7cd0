package store

import (
	"testing"
	"time"
)

func TestSummariesStandBackOnlyWhileApplyingLacksCores(t *testing.T) {
	var s strain
	load := processLoad{followers: 8}
	f := func(when string, applying, used time.Duration, busy, want bool) {
		t.Helper()
		const period = 10 * time.Second
		s.applying.Add(int64(applying * period))
		load.at += period
		load.used += used * period
		load.busy = busy
		if got := s.isStrained(load); got != want {
			t.Errorf("%s, strained is %t", when, got)
		}
	}
	f("in calm", 1, 3, false, false)
	f("while other processes have the cores", 8, 6, false, true)
	f("while a backlog has a core for each shard", 8, 14, false, false)
	f("while it shares them with queries", 8, 14, true, true)
	f("in a rush of queries alone", 1, 14, true, false)
}
