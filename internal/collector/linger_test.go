package collector

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"vouch/internal/collector/shardtest"
)

func TestALingeringCollectorStopsOnlyOnceItsSamplesAreSaved(t *testing.T) {
	t.Parallel()
	for name, scrapesAway := range map[string]int64{"as the outage begins": 1, "with a spool": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var scrapes atomic.Int64
			awaitScrapes := func(more int64) {
				wanted := scrapes.Load() + more
				eventually(t, "it scrapes", func() bool { return scrapes.Load() >= wanted })
			}
			cluster := shardtest.New(t, "instance")
			cfg := staticConfig(t, cluster, "1s", target(t, &scrapes))
			cfg.Linger = 2 * time.Minute
			stop := start(t, cfg)
			awaitScrapes(2)
			cluster.SetFault(shardtest.Away)
			awaitScrapes(scrapesAway + 1)
			var stopping sync.WaitGroup
			stopping.Go(stop)
			awaitScrapes(3)
			cluster.SetFault(shardtest.None)
			stopping.Wait()

			const cutOff = 2 // by each of its attempts to stop
			saved := cluster.Saved()[`{__name__="scrapes_total", host="h", instance="i", job="j"}`].Floats
			if int64(len(saved)) < scrapes.Load()-cutOff {
				t.Errorf("of %d scrapes, these are saved: %v", scrapes.Load(), saved)
			}
		})
	}
}

func TestLingeringEndsThoughTheServersStayAway(t *testing.T) {
	t.Parallel()
	cfg, _, scrapes := withClusterAway(t)
	cfg.Linger = time.Second
	stop := start(t, cfg)
	eventually(t, "it scrapes", func() bool { return scrapes.Load() >= 2 })
	var stopped atomic.Bool
	go func() {
		stop()
		stopped.Store(true)
	}()
	eventually(t, "it stops", stopped.Load)
}
