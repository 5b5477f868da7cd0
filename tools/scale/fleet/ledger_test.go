package fleet

import (
	"slices"
	"testing"

	"vouch/tools/scale/api"
	"vouch/tools/scale/host"
	"vouch/tools/scale/record"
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

func TestOnlyARestartThatSkipsAScrapeExcusesWithholding(t *testing.T) {
	served := func(seconds, scrape int64) host.Entry {
		return host.Entry{Event: host.Served, Micros: seconds * 1e6, N: scrape}
	}
	started := func(seconds int64) host.Entry { return host.Entry{Event: host.Started, Micros: seconds * 1e6} }
	entries := []host.Entry{
		started(0), served(1, 1), served(13, 2), // Nothing was restarted.
		started(15), served(19, 3), // It is on time.
		served(25, 4), started(26), served(29, 4), // The first of these may have died with the collector.
	}
	ledger := record.Ledger{Saved: []record.Scrapes{{From: 1, To: 4}}}
	if got := unscraped(entries, &ledger, api.Skew{}); !slices.Equal(got, []record.Pause{{From: 19_000, To: 29_000}}) {
		t.Errorf("got %v", got)
	}
}
