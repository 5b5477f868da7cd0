package e2e_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/batch"
	"vouch/tools/harness"
)

func TestAHostWhoseLabelChangesStaysInItsShard(t *testing.T) {
	t.Parallel()
	const shards, hosts = 8, 10
	if batch.ShardOf("north", shards) == batch.ShardOf("south", shards) {
		t.Fatal("the two depots must have different shards")
	}
	c := harness.Up(t, "--place-by", "depot")
	push := func(depot string) {
		var samples []harness.Sample
		for i := range hosts {
			l := labels.FromStrings("__name__", "parcels", "instance", fmt.Sprint("host-", i), "depot", depot)
			samples = append(samples, harness.Sample{Labels: l, T: time.Now().Add(-time.Minute).UnixMilli(), V: 1})
		}
		harness.Eventually(t, func() error { return harness.Write(t.Context(), c.Push[0], samples...) })
	}
	push("north")
	c.Crash()
	c.Resume()
	push("south")

	awaitValue(t, c, 1, 2, "max(sum by (instance) (parcels))", "min_coverage", "0")
	harness.Eventually(t, func() error {
		status, err := c.Server(1).Status(t.Context())
		if err != nil {
			return err
		}
		if n := status.Store.Shards[batch.ShardOf("north", shards)].Series; n != 2*hosts {
			return fmt.Errorf("the first depot's shard has %d series, want all %d", n, 2*hosts)
		}
		return nil
	})
}
