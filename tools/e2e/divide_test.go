package e2e_test

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"vouch/tools/harness"
)

func TestABackupRestoresIntoAMultipleOfItsShards(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes=1", "--shards=2")
	tr := newTraffic(t, c)
	harness.Must(t, c.Server(0).PutRules(t.Context(), "belts.yml", []byte(beltRules)))
	stop := tr.run(t)
	tr.awaitMore(t)
	fired := awaitFiring(t, c)
	stop()
	const sums = "sum by (instance) (sum_over_time(parcels[30m]))"
	tr.auditAll(t)
	before := awaitSeries(t, c, 0, sums, "min_coverage", "0")
	dir := filepath.Join(t.TempDir(), "backup")
	succeeds(t, c, []string{"backup", dir}, "is whole")
	c.Up.Stop(syscall.SIGINT)

	output, _ := harness.Run(t, harness.Vouch(), "server", "--dir", t.TempDir(), "--listen", c.Query[0][len("http://"):], "--shards=3", "--restore", dir)
	harness.Must(t, lacks(output, "--shards 2, or a multiple of that"))

	c.Renew("--nodes=4", "--shards=6", "--restore", dir)
	for _, belt := range before { // Each of these asks only one shard.
		one := fmt.Sprintf("sum(sum_over_time(parcels%s[30m]))", belt.Metric)
		awaitValue(t, c, 3, float64(belt.Values[0].Value), one, "min_coverage", "0")
	}
	awaitValue(t, c, 0, float64(len(tr.belts)), "count(count_over_time(parcels[30m]))", "min_coverage", "0", "source", "exact")
	if again := awaitFiring(t, c); fmt.Sprint(again.ActiveAt) != fmt.Sprint(fired.ActiveAt) {
		t.Errorf("the alert was active at %v, and now at %v", fired.ActiveAt, again.ActiveAt)
	}
	tr.overtake(t)
	tr.auditAll(t)
}
