package store

import (
	"fmt"
	"testing"

	"vouch/internal/wire/batch"
)

// Each of 500 hosts is five minutes behind, and sends its scrapes in 16 pieces.
func TestOnlyABacklogThatShrinksSlowlyCountsAsSlow(t *testing.T) {
	const start, hosts, interval = 1_800_000_000_000, 500, 15_000
	for pace, want := range map[float64]bool{0.1: true, 0.5: true, 1: true, 1.7: true, 2.5: false, 30: false} {
		var g gain
		now, wasSlow := int64(start), false
		for piece := int64(0); now < start+20_000; piece++ {
			scrape := piece / 16 * interval / hosts
			now = start + int64(float64(scrape)/pace)
			g.note(&batch.Batch{Producer: fmt.Sprint(piece / 16 % hosts), Samples: batch.Samples{Times: []int64{start - 300_000 + scrape}}}, now)
			wasSlow = wasSlow || g.isSlow(now)
		}
		if wasSlow != want || g.isSlow(now) != want || g.isSlow(now+60_000) {
			t.Errorf("at %g times the live rate, it was slow: %t; it is: %t; a minute after it: %t", pace, wasSlow, g.isSlow(now), g.isSlow(now+60_000))
		}
	}
}
