package e2e_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/sched/pause"
	"vouch/tools/harness"
)

// One queue has hosts of both shards, and sends in order as Prometheus does. So all of it waits for the shard that is lost.
func TestOfAQueueThatWaitsForALostShardOnlyTheHostThatDiedIsAbsent(t *testing.T) {
	t.Parallel()
	const hosts, outage = 12, 45 * time.Second
	c := harness.Up(t, "--nodes", "6", "--shards", "2")
	var (
		died  atomic.Int64
		queue sync.WaitGroup
	)
	ctx, stop := context.WithCancel(t.Context())
	defer queue.Wait()
	defer stop()
	queue.Go(func() {
		for at := time.Now(); pause.For(ctx, time.Until(at)); at = at.Add(time.Second) {
			var scrapes []harness.Sample
			for host := range hosts {
				if dead := host == 0 && died.Load() != 0 && at.Unix() > died.Load(); !dead {
					scrapes = append(scrapes, harness.Sample{Labels: labels.FromStrings("__name__", "up", "instance", fmt.Sprint("host-", host)), T: at.UnixMilli(), V: 1})
				}
			}
			for harness.Write(ctx, c.Push[0], scrapes...) != nil && pause.For(ctx, time.Second) {
			}
		}
	})
	awaitValue(t, c, 5, hosts, "count(count_over_time(up[1m]) > 4)")
	c.Kill("server-0")
	c.Kill("server-1")
	died.Store(time.Now().Unix() + 5)
	time.Sleep(outage)
	c.Restart("server-0")
	c.Restart("server-1")

	var everAbsent string
	harness.Eventually(t, func() error {
		everAbsent, _, _ = strings.Cut(askRaw(t, c.Query[5], "query", "query", "max_over_time(vouch_producer_absent[5m:1s])"), `"certificate"`)
		return lacks(everAbsent, `"instance":"host-0"`)
	})
	if strings.Count(everAbsent, `"instance"`) != 1 {
		t.Errorf("healthy hosts were absent: %s", everAbsent)
	}
}
