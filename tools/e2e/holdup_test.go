package e2e_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
	"vouch/tools/harness"
)

// One queue has hosts of both shards, and sends in order as Prometheus does. So all of it waits for the shard that is lost.
func TestOfAQueueThatWaitsForALostShardOnlyTheDeadHostPages(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "6", "--shards", "2")
	var inShard [2][]string
	for i := range 20 {
		host := fmt.Sprint("host-", i)
		shard := batch.ShardOf(host, 2)
		inShard[shard] = append(inShard[shard], host)
	}
	blocked, healthy, dead := inShard[0][0], inShard[1][0], inShard[1][1]
	rules := fmt.Appendf(nil, `groups: [{name: g, interval: 1s, rules: [
  {alert: HealthyPaged, expr: 'up{instance=%q} == 0'}, {alert: DeadPaged, expr: 'up{instance=%q} == 0'}]}]`, healthy, dead)
	reply, err := harness.Do(t.Context(), "PUT", c.Query[5]+"/api/v1/rules/files/hosts", rules)
	harness.Must(t, err)
	harness.Must(t, lacks(reply.Status, "20"))

	var queue sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer queue.Wait()
	defer stop()
	queue.Go(func() {
		start := time.Now()
		for at := start; pause.For(ctx, time.Until(at)); at = at.Add(time.Second) {
			var scrapes []harness.Sample
			for _, host := range []string{blocked, healthy, dead} {
				if host != dead || at.Sub(start) < 5*time.Second {
					scrapes = append(scrapes, harness.Sample{Labels: labels.FromStrings("__name__", "up", "instance", host), T: at.UnixMilli(), V: 1})
				}
			}
			for harness.Write(ctx, c.Push[0], scrapes...) != nil && pause.For(ctx, time.Second) {
			}
		}
	})
	awaitValue(t, c, 5, 2, "count(count_over_time(up[5m]) > 20)")
	c.Kill("server-0")
	c.Kill("server-1")
	time.Sleep(40 * time.Second) // A host that is silent for 30 s pages.
	var alerts string
	harness.Eventually(t, func() error {
		alerts = askRaw(t, c.Query[5], "alerts")
		return lacks(alerts, `"alertname":"DeadPaged"`)
	})
	if strings.Contains(alerts, `"alertname":"HealthyPaged"`) {
		t.Errorf("the healthy host has paged: %s", alerts)
	}
}
