package collector

import (
	"context"
	"sync"
	"time"

	"vouch/internal/collector/uplink"
	"vouch/internal/sched/pause"
)

// scrapeUntilDelivered is scrapeTargets for a folder that may go with the process. Once ctx has ended, it carries on for as long
// as samples wait in the spool, up to cfg.Linger. It goes on scraping too, since its successor may not start before it has gone.
func scrapeUntilDelivered(ctx context.Context, cfg Config, link *uplink.Uplink, status *status) error {
	if cfg.Linger <= 0 {
		return scrapeTargets(ctx, cfg, link, status)
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	lingering, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	wg.Go(func() {
		select {
		case <-ctx.Done():
			pause.For(lingering, cfg.Linger)
			giveUp()
		case <-lingering.Done():
		}
	})
	isDelivered := func() bool {
		spool := status.spool.Load()
		return spool != nil && len(spool.Producers()) == 0
	}
	warn := sync.OnceFunc(func() {
		cfg.Logger.Warn("not stopping until the servers have taken the spooled samples; a second signal stops it at once", "at_most", cfg.Linger)
	})
	for lingering.Err() == nil {
		scraping, stop := context.WithCancel(lingering)
		wg.Go(func() {
			defer stop()
			select {
			case <-ctx.Done():
			case <-scraping.Done():
			}
			for !isDelivered() && pause.For(scraping, 100*time.Millisecond) {
				warn()
			}
		})
		// Stopping spools what the servers have not acknowledged, so an outage that has only just begun takes another round.
		if err := scrapeTargets(scraping, cfg, link, status); err != nil || isDelivered() {
			return err
		}
	}
	cfg.Logger.Error("stopping with samples that the servers have not taken; unless --dir is kept, answers will name the gap")
	return nil
}
