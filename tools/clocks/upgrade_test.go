package clocks_test

import (
	"archive/zip"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/cli/client"
	"vouch/internal/wire/format"
	"vouch/tools/harness"
	"vouch/tools/testkit"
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

// An oldSite is a cluster that has been started on what the old version wrote.
type oldSite struct {
	t     *testing.T
	dir   string
	port  int
	urls  []string
	ahead time.Duration // of the true time
}

func openOldSite(t *testing.T, restore bool) *oldSite {
	t.Parallel()
	files, err := zip.OpenReader("testdata/written-by-e4d012a.zip")
	harness.Must(t, err)
	defer files.Close()
	dir := t.TempDir()
	harness.Must(t, os.CopyFS(dir, files))
	s := &oldSite{t: t, dir: dir, port: testkit.Ports(t), ahead: time.Until(time.Unix(oldEnd+2, 0)).Truncate(time.Second)}
	var members []string
	for i := range 3 {
		members = append(members, fmt.Sprintf("server-%d=%s", i, testkit.Address(s.port+i)))
		s.urls = append(s.urls, "http://"+testkit.Address(s.port+i))
	}
	for i := range 3 {
		folder, flags := fmt.Sprint("server-", i), []string{"--name", fmt.Sprint("server-", i), "--members", strings.Join(members, ","), "--shards", "2"}
		if restore {
			folder, flags = "new-"+folder, append(flags, "--restore", filepath.Join(dir, "backup"))
		}
		s.start("server", folder, flags...)
	}
	return s
}

func (s *oldSite) start(command, folder string, flags ...string) {
	dir := filepath.Join(s.dir, folder)
	harness.SetClock(s.t, dir, s.ahead)
	harness.Start(s.t, append([]string{harness.Vouch(), command, "--dir", dir}, flags...)...)
}

// await holds every server to a value. One that is not ready would pass the query on.
func (s *oldSite) await(want float64, at int64, expr string) {
	s.t.Helper()
	for _, server := range s.urls {
		harness.Eventually(s.t, func() error {
			if ready, err := harness.Do(s.t.Context(), "GET", server+"/-/ready", nil); err != nil || ready.StatusCode != 200 {
				return fmt.Errorf("%s is not ready: %v", server, err)
			}
			reply, err := client.New(server, nil).Query(s.t.Context(), url.Values{"query": {expr}, "time": {strconv.FormatInt(at, 10)}, "min_coverage": {"0"}, "source": {"exact"}})
			if err == nil {
				err = reply.Err()
			}
			if err == nil && (len(reply.Data.Series) != 1 || float64(reply.Data.Series[0].Values[0].Value) != want) {
				err = fmt.Errorf("want %v from %s, got %s", want, expr, reply.JSON)
			}
			return err
		})
	}
}

// awaitAll checks for the pushed samples, so many scrapes, the plan, the rules and the alert, and that the format rises.
func (s *oldSite) awaitAll(scrapes float64) {
	s.t.Helper()
	s.await(8*60, oldLastPush, `sum(count_over_time(parcels_total[1h]))`)
	s.await(63840, oldLastPush, `sum(sum_over_time(parcels_total[1h]))`)
	s.await(59*(1+3+5+7)+1, oldLastPush+15, `depot:parcels:sum{depot="d0"}`)
	s.await(scrapes, oldEnd, `count_over_time(scrape_number[1h])`)
	s.await(scrapes*(scrapes+1)/2, oldEnd, `sum_over_time(scrape_number[1h])`)
	for path, want := range map[string]string{
		"/api/v1/plan/sets/depots": "rate(parcels_total[1m])", "/api/v1/alerts": oldAlertBegan, "/metrics": fmt.Sprint("\nvouch_format ", format.Current),
	} {
		harness.Eventually(s.t, func() error {
			reply, err := harness.Do(s.t.Context(), "GET", s.urls[0]+path, nil)
			if err == nil && !strings.Contains(reply.Text, want) {
				err = fmt.Errorf("%s lacks %q: %.1000s", path, want, reply.Text)
			}
			return err
		})
	}
}

func TestAClusterAndASpoolOfFormat4OpenWithEverySample(t *testing.T) {
	s := openOldSite(t, false)
	gateway := testkit.Address(s.port + 3)
	s.start("collector", "collector", "--servers", strings.Join(s.urls, ","), "--listen", gateway, "--config", harness.File(t, "prometheus.yml", "scrape_configs: []"))
	s.awaitAll(41)

	// An old series carries on in the new format.
	now := time.Now().Add(s.ahead).Unix()
	sample := harness.Sample{Labels: labels.FromStrings("__name__", "parcels_total", "instance", "host-0", "depot", "d0"), T: now * 1000, V: 1000}
	harness.Eventually(t, func() error { return harness.Write(t.Context(), "http://"+gateway, sample) })
	s.await(61, now, `count_over_time(parcels_total{instance="host-0"}[1h])`)
}

func TestABackupOfFormat4RestoresWithEverySample(t *testing.T) {
	openOldSite(t, true).awaitAll(26)
}
