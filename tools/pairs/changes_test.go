package pairs

import (
	"testing"

	"vouch/internal/query/querytest"
)

// wantNoChange plays a pair that scrapes every 15 s, asks at one time, and demands that a clean answer gains no sample later.
// arrival says when a scrape reaches the cluster, and whether it failed.
func wantNoChange(t *testing.T, phase, asked int64, paused func(now int64) bool, arrival func(s *scrape) int64) {
	rig, due := querytest.New(t, 1, start), map[int64][][]scrape{}
	for at := int64(15_000); at < 240_000; at += 15_000 {
		for _, s := range []scrape{{replica: 1, t: at, marks: true}, {replica: 2, t: at + phase, marks: true}} {
			now := arrival(&s)
			if n := len(due[now]); n > 0 && due[now][n-1][0].replica == s.replica {
				due[now][n-1] = append(due[now][n-1], s)
			} else {
				due[now] = append(due[now], []scrape{s})
			}
		}
	}
	var first view
	for now := int64(250); now <= asked+30_000; now += 250 {
		if paused(now) {
			continue
		}
		rig.Jump(start + now)
		for _, request := range due[now] {
			push(rig, request...)
		}
		if now == asked {
			first = look(rig)
		}
	}
	if gained := look(rig).gainedSince(first); first.clean && gained != 0 {
		t.Errorf("the clean answer %+v has gained %d", first, gained)
	}
}

// Replica 1 is cut off from 75 s to 151 s, and replica 2 leads. Its scrape at 156 s fails.
// The sample of 150 s is acknowledged at 151 s and published later, so no answer at 154 s may be clean without it.
func TestTheLastScrapeOfABacklogHoldsTheSeal(t *testing.T) {
	wantNoChange(t, 6000, 154_000, func(int64) bool { return false }, func(s *scrape) int64 {
		s.failed = s.t == 156_000
		if s.replica == 1 && 75_000 <= s.t && s.t <= 150_000 {
			return 151_000
		}
		return s.t
	})
}
