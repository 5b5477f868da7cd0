package e2e_test

import (
	"fmt"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
)

// testdata/backup-50974e4 was made by that commit, and is never made again: it stands for our users' backups.
// Whoever changes a format that is in a backup keeps a reader for the old one.
//
// Hosts 0 to 7 pushed 60 samples of each series, 15 s apart. The i-th of parcels_total on host h is i*(h+1)+0.25,
// and the i-th of the native histogram sort_seconds has 3*(i+1) observations of 1.5 on average. Two HA replicas
// pushed scans_total. The test asks about that time alone and has no retention, so it does not age.
const (
	oldBackupLastSample = 1799115525
	oldBackupAlertBegan = "2027-01-05T02:24:06Z"
)

func TestABackupFromTheFirstReleaseRestores(t *testing.T) {
	t.Parallel()
	dir, err := filepath.Abs("testdata/backup-50974e4")
	harness.Must(t, err)
	c := harness.Up(t, "--nodes", "1", "--shards", "4", "--retention", "0", "--restore", dir)

	for expr, want := range map[string]float64{
		`sum(count_over_time(parcels_total[1h]))`:          8 * 60,
		`sum(sum_over_time(parcels_total[1h]))`:            63840,
		`sum(count_over_time(sort_seconds[1h]))`:           8 * 60,
		`histogram_count(sum(sort_seconds))`:               8 * 180,
		`histogram_sum(sum(sort_seconds))`:                 8 * 270,
		`count_over_time(scans_total{cluster="east"}[1h])`: 60,
		`depot:parcels:sum{depot="d0"}`:                    59*(1+3+5+7) + 1,
	} {
		awaitValue(t, c, 0, want, expr, "time", strconv.Itoa(oldBackupLastSample), "min_coverage", "0")
	}

	set, err := c.Server(0).Set(t.Context(), "depots")
	if err != nil || len(set.Queries) != 1 || set.Queries[0].Expr != "sum by (depot) (rate(parcels_total[1m]))" {
		t.Errorf("the plan's set is %v (%v)", set, err)
	}
	harness.Eventually(t, func() error {
		reply, err := harness.Do(t.Context(), "GET", c.Query[0]+"/api/v1/alerts", nil)
		if err != nil {
			return err
		}
		return lacks(reply.Text, `"alertname":"Always"`, `"state":"firing"`, oldBackupAlertBegan)
	})

	// A producer from the backup carries on.
	now := time.Now().UnixMilli()
	sample := harness.Sample{Labels: labels.FromStrings("__name__", "parcels_total", "instance", "host-0", "depot", "d0"), T: now, V: 1000}
	harness.Eventually(t, func() error { return harness.Write(t.Context(), c.Push[0], sample) })
	awaitValue(t, c, 0, 1000, `parcels_total{instance="host-0"}`, "time", fmt.Sprintf("%.3f", float64(now)/1000), "min_coverage", "0")
}
