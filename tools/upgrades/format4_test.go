package upgrades_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/format"
	"vouch/tools/harness"
)

// testdata/written-by-e4d012a.zip was made by that commit, the last in format 4, and is never made again: it stands for our users' disks.
// It has the folders of three servers and a collector, and a backup. These tests set the clocks back to its day, so they do not age.
//
// Hosts 0 to 7 pushed 60 samples each, 15 s apart. The i-th of parcels_total on host h is i*(h+1)+0.25. The first half is in
// checkpoints, and the rest only in the log. The collector scraped a target whose scrape_number counts from 1. The backup has
// 26 scrapes. The servers were killed a little later, and the collector with all up to the 41st in its spool. That commit finds the same.
const (
	oldLastPush   = 1799151583
	oldEnd        = 1799151641
	oldAlertBegan = "2027-01-05T12:20:15Z"
)

func openOldSite(t *testing.T) *site {
	s := unpack(t, "testdata/written-by-e4d012a.zip")
	s.setTime(oldEnd + 2)
	return s
}

// awaitAll checks for the pushed samples, so many scrapes, the plan, the rules and the alert.
func (s *site) awaitAll(scrapes float64) {
	s.t.Helper()
	s.await(8*60, oldLastPush, `sum(count_over_time(parcels_total[1h]))`)
	s.await(63840, oldLastPush, `sum(sum_over_time(parcels_total[1h]))`)
	s.await(59*(1+3+5+7)+1, oldLastPush+15, `depot:parcels:sum{depot="d0"}`)
	s.await(scrapes, oldEnd, `count_over_time(scrape_number[1h])`)
	s.await(scrapes*(scrapes+1)/2, oldEnd, `sum_over_time(scrape_number[1h])`)
	for path, want := range map[string]string{
		"/api/v1/plan/sets/depots": "rate(parcels_total[1m])", "/api/v1/alerts": oldAlertBegan, "/metrics": fmt.Sprint("\nvouch_format ", format.Current),
	} {
		s.awaitPage(path, want)
	}
}

func TestAClusterAndASpoolOfFormat4OpenWithEverySample(t *testing.T) {
	s := openOldSite(t)
	s.startServers()
	s.startCollector("scrape_configs: []")
	s.awaitAll(41)

	// An old series carries on in the new format.
	now := time.Now().Add(s.ahead).Unix()
	sample := harness.Sample{Labels: labels.FromStrings("__name__", "parcels_total", "instance", "host-0", "depot", "d0"), T: now * 1000, V: 1000}
	harness.Eventually(t, func() error { return harness.Write(t.Context(), s.gateway(), sample) })
	s.await(61, now, `count_over_time(parcels_total{instance="host-0"}[1h])`)
}

func TestABackupOfFormat4RestoresWithEverySample(t *testing.T) {
	s := openOldSite(t)
	s.restore()
	s.awaitAll(26)
}
