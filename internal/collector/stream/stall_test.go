package stream

import (
	"math"
	"testing"
	"time"
)

func TestAFrozenCollectorSealsNothingNewUntilItHasHadTimeToScrape(t *testing.T) {
	const free = math.MaxInt64
	var s stall
	for _, turn := range []struct {
		at, limit int64
		sleep     time.Duration
	}{
		{100_000, free, period},
		{105_000, free, period},
		{121_000, 105_000, stallGrace}, // It wakes from a freeze,
		{140_000, 105_000, stallGrace}, // and from another straight after.
		{141_000, free, period},
		{146_500, free, period}, // Half a second late is no freeze.
	} {
		if limit, sleep := s.limit(time.UnixMilli(turn.at), free), s.sleep(period); limit != turn.limit || sleep != turn.sleep {
			t.Errorf("at %d: limit %d and sleep %s, want %d and %s", turn.at, limit, sleep, turn.limit, turn.sleep)
		}
	}
}
