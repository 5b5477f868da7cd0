package e2e_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"vouch/internal/storage/backup"
	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

const beltRules = `
groups:
  - name: belts
    interval: 1s
    rules:
      - {alert: Running, expr: 'count(present_over_time(parcels[30m])) > 0'}
      - {record: belts:count, expr: 'count(count_over_time(parcels[30m]))'}
`

func awaitFiring(t *testing.T, c *harness.Cluster) (alert apiv1.Alert) {
	t.Helper()
	harness.Eventually(t, func() error {
		alerts, err := c.Server(0).Alerts(t.Context())
		for _, alert = range alerts {
			if alert.Labels.Get("alertname") == "Running" && alert.State == "firing" {
				return nil
			}
		}
		return fmt.Errorf("the alerts are %v (%v)", alerts, err)
	})
	return alert
}

func awaitSeries(t *testing.T, c *harness.Cluster, server int, expr string, params ...string) (series model.Matrix) {
	t.Helper()
	harness.Eventually(t, func() error {
		reply, err := c.Ask(server, expr, params...)
		if err == nil {
			series = reply.Data.Series
		}
		return err
	})
	return series
}

// The backup is taken under load, from servers that each have some of the shards, while one is killed.
// Each generation is restored from a backup of the one before, on the same ports, as its collectors would see it.
func TestABackupRestoresOntoAnyNumberOfEmptyServers(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "4", "--shards", "4")
	tr := newTraffic(t, c)
	harness.Must(t, c.Server(0).PutRules(t.Context(), "belts.yml", []byte(beltRules)))

	for generation, nodes := range []string{"1", "4"} {
		stop := tr.run(t)
		tr.awaitMore(t)
		fired := awaitFiring(t, c)
		sets, err := c.Server(0).Set(t.Context(), "belts")
		harness.Must(t, err)
		var acked []int64
		for _, b := range tr.belts {
			acked = append(acked, b.acked.Load())
		}
		// Every belt has gone past this time, so what is answered of it is final.
		past := fmt.Sprintf("sum by (instance) (sum_over_time(parcels[30m] @ %.3f))", float64(tr.start+10*20)/1000)
		before := awaitSeries(t, c, 0, past, "min_coverage", "0")

		if generation == 0 {
			c.Kill("server-2")
		}
		dir := filepath.Join(t.TempDir(), "backup")
		succeeds(t, c, []string{"backup", dir}, "is whole")
		tr.awaitMore(t)
		stop()
		c.Up.Stop(syscall.SIGINT)
		c.Renew("--nodes", nodes, "--shards", "4", "--restore", dir)

		for i, s := range awaitSeries(t, c, len(c.Query)-1, past, "min_coverage", "0") {
			if len(before) != len(tr.belts) || !s.Metric.Equal(before[i].Metric) || s.Values[0].Value != before[i].Values[0].Value {
				t.Fatalf("%s is %v, and was %v", past, s, before)
			}
		}
		for i, b := range tr.belts {
			saved := awaitSeries(t, c, 0, fmt.Sprintf("count_over_time(parcels{instance=%q}[30m])", b.name), "min_coverage", "0")
			if len(saved) != 1 || int64(saved[0].Values[0].Value) < acked[i] {
				t.Fatalf("%s had %d samples acknowledged before the backup, and has %v", b.name, acked[i], saved)
			}
			b.acked.Store(acked[i] - 10) // It sends some of them again, and then those that the backup lacks.
		}
		if again := awaitFiring(t, c); !reflect.DeepEqual(again.ActiveAt, fired.ActiveAt) {
			t.Errorf("the alert was active at %v, and now at %v", fired.ActiveAt, again.ActiveAt)
		}
		if again, err := c.Server(0).Set(t.Context(), "belts"); err != nil || !reflect.DeepEqual(again, sets) {
			t.Errorf("the set was %v, and is %v (%v)", sets, again, err)
		}
		awaitValue(t, c, 0, float64(len(tr.belts)), "belts:count", "min_coverage", "0")
		tr.overtake(t)
		tr.auditAll(t)
	}

	// The restored cluster needs its backup no more, even for a server that has lost its disk.
	c.Crash()
	harness.Must(t, os.RemoveAll(c.Process("server-1").Dir))
	c.ResumeWith("--shards", "4")
	tr.overtake(t)
	tr.auditAll(t)
}

// overtake pushes until every belt is past all that the cluster had of it.
func (tr *traffic) overtake(t *testing.T) {
	t.Helper()
	had := map[string]int64{}
	for _, s := range awaitSeries(t, tr.c, 0, "count_over_time(parcels[30m])", "min_coverage", "0") {
		had[string(s.Metric["instance"])] = int64(s.Values[0].Value)
	}
	defer tr.run(t)()
	harness.Eventually(t, func() error {
		for _, b := range tr.belts {
			if b.acked.Load() < min(had[b.name]+10, beltLimit) {
				return fmt.Errorf("%s is stuck at %d", b.name, b.acked.Load())
			}
		}
		return nil
	})
}

// A collector that outlives its cluster is ahead of the backup in its sequence.
func TestAScrapingCollectorCarriesOnAfterARestore(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1")
	const expr = `sum(count_over_time(up[5s]))`
	_, err := c.Server(0).PutSet(t.Context(), "up", apiv1.Set{Queries: []apiv1.Declared{{Expr: expr, Step: apiv1.Duration(time.Second), Range: apiv1.Duration(10 * time.Minute)}}})
	harness.Must(t, err)
	gateway, _ := url.Parse(c.Push[0])
	harness.Start(t, harness.Vouch(), "collector", "--servers", c.Query[0], "--dir", t.TempDir(), "--config", harness.File(t, "prometheus.yml",
		fmt.Sprintf("{global: {scrape_interval: 1s}, scrape_configs: [{job_name: j, static_configs: [{targets: [%q]}]}]}", gateway.Host)))
	awaitScrapeAfter := func(at time.Time) {
		t.Helper()
		awaitValue(t, c, 0, 1, fmt.Sprintf("timestamp(up) > bool %d", at.Unix()+1), "source", "exact")
	}
	began := time.Now()
	awaitScrapeAfter(began)
	before := awaitSeries(t, c, 0, "up[10m]")[0].Values
	dir := filepath.Join(t.TempDir(), "backup")
	succeeds(t, c, []string{"backup", dir})
	backedUp := time.Now()
	awaitScrapeAfter(backedUp.Add(6 * time.Second))

	c.Crash()
	c.Renew("--nodes", "1", "--restore", dir)
	awaitScrapeAfter(time.Now())
	after := awaitSeries(t, c, 0, "up[10m]")[0].Values
	if len(after) <= len(before) || !reflect.DeepEqual(after[:len(before)], before) {
		t.Fatalf("it had %v, and has %v", before, after)
	}
	// Scrapes that were acknowledged after the backup are gone, and no answer may hide that.
	lost := strconv.FormatInt(backedUp.Unix()+6, 10)
	for _, source := range []string{"auto", "exact"} {
		harness.Eventually(t, func() error { // Its spool comes before its next seal, and in between it may be named as absent.
			reply, _ := c.Ask(0, expr, "time", lost, "source", source)
			harness.Must(t, lacks(string(reply.JSON), `"absent":[{"id":"`+gateway.Host+`"`))
			partial, _ := c.Ask(0, "sum(count_over_time(scrape_duration_seconds[1m]))", "time", lost) // up is never withheld.
			harness.Must(t, lacks(string(partial.JSON), `"refused":"incomplete"`))
			return lacks(string(reply.JSON), `"state":"gap"`)
		})
	}
	for i := 1; i < len(after); i++ {
		if after[i].Timestamp-after[i-1].Timestamp < 400 {
			t.Fatalf("sample %d of %v is a double", i, after)
		}
	}
	harness.Eventually(t, func() error {
		_, err := c.Ask(0, expr, "source", "summary", "min_coverage", "0")
		return err
	})
	succeeds(t, c, []string{"verify", "--min-coverage=0", "--range=5m", "--step=1s", expr}, "identical")
}

func TestABadBackupIsNeverTakenForAWholeOne(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1", "--shards", "1", "--gateways", "0")
	dir := filepath.Join(t.TempDir(), "backup")
	var m backup.Manifest
	_, manifest, _ := strings.Cut(succeeds(t, c, []string{"backup", dir, "--json"}), "{") // A slow backup first tells its progress.
	harness.Must(t, json.Unmarshal([]byte("{"+manifest), &m))
	succeeds(t, c, []string{"backup", dir, "--check"}, "is whole")
	fails := func(want string, args ...string) {
		t.Helper()
		output, err := harness.Run(t, append([]string{harness.Vouch()}, args...)...)
		if err == nil {
			t.Fatalf("vouch %q succeeds", args)
		}
		harness.Must(t, lacks(output, want))
	}
	fails("is not empty", "backup", dir, "--server", c.Query[0])
	c.Up.Stop(syscall.SIGINT)
	restore := func(into, shards string) []string {
		return []string{"server", "--dir", into, "--shards", shards, "--restore", dir, "--listen", testkit.Address(c.Port)}
	}
	fails("did not begin with that backup", restore(c.Process("server-0").Dir, "1")...)
	fails("start it with --shards 1", "server", "--dir", t.TempDir(), "--restore", dir, "--listen", testkit.Address(c.Port))

	change := func(name string, edit func([]byte) []byte) {
		text, err := os.ReadFile(filepath.Join(dir, name))
		harness.Must(t, err)
		harness.Must(t, os.WriteFile(filepath.Join(dir, name), edit(text), 0o600))
	}
	change("control", func(b []byte) []byte { b[len(b)/2]++; return b })
	fails("is damaged", "backup", dir, "--check")
	fails("is damaged", restore(t.TempDir(), "1")...)
	change("shard-0", func(b []byte) []byte { return b[1:] })
	fails("does not have "+strconv.FormatInt(m.Pieces[2].Bytes, 10), restore(t.TempDir(), "1")...)
	change("backup.json", func([]byte) []byte { return []byte(`{"version": 2}`) })
	fails("has format 2", restore(t.TempDir(), "1")...)
	harness.Must(t, os.Remove(filepath.Join(dir, "backup.json")))
	fails("interrupted", restore(t.TempDir(), "1")...)
}
