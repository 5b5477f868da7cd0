package fleet

import (
	"slices"
	"testing"

	"vouch/tools/scale/host"
)

func TestOnlyAKillExcusesADroppedScrape(t *testing.T) {
	at := func(seconds int64, event host.Event, scrape int64) host.Entry {
		return host.Entry{Event: event, Micros: seconds * 1e6, N: scrape}
	}
	entries := []host.Entry{
		at(0, host.Served, 1), at(1, host.Acked, 1),
		at(6, host.Served, 2),  // should have been spooled
		at(12, host.Served, 3), // was, and is sent after the restart
		at(30, host.Served, 4), // dies with the collector
		at(35, host.Started, 0), at(36, host.Acked, 3),
		at(42, host.Served, 5), // is after the run
	}
	if lost := dropped(entries, 4); !slices.Equal(lost, []int64{2}) {
		t.Errorf("dropped %v", lost)
	}
}
