package host

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"vouch/internal/collector/spool"
	"vouch/internal/collector/stream"
	"vouch/internal/collector/uplink"
	"vouch/internal/sched/pause"
	"vouch/tools/scale/world"
)

// A Crowd is many hosts in one process, for measuring what they cost the servers. Each has a collector's
// stream and a connection of its own, but is not scraped, has no troubles and keeps no log.
type Crowd struct{ Config }

// Run runs the hosts until ctx ends. Their starts are spread over a time.
func (c *Crowd) Run(ctx context.Context, hosts []world.Host, spread time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, h := range hosts {
		group.Go(func() error { return c.run(ctx, h) })
		pause.For(ctx, spread/time.Duration(len(hosts)))
	}
	return group.Wait()
}

func (c *Crowd) run(ctx context.Context, h world.Host) error {
	logger := slog.New(slog.DiscardHandler)
	link, err := uplink.New(c.Servers, nil, logger)
	if err != nil {
		return err
	}
	sp, err := spool.Open(filepath.Join(c.Dir, h.Name), 64<<20, time.Now().UnixMilli(), logger)
	if err != nil {
		return fmt.Errorf("%s: %w", h.Name, err)
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { link.Run(ctx) })
	set := stream.Start(link, sp, logger)
	defer set.Stop(0)
	c.feed(ctx, h, set)
	return nil
}

// feed begins with `up` alone, since a collector drops its history until it has a plan that needs it.
func (c *Crowd) feed(ctx context.Context, h world.Host, set *stream.Set) {
	const untilPlanned = 20 * time.Second
	series, names := make([]world.Series, len(world.Metrics)), make([]labels.Labels, len(world.Metrics))
	common := []string{"instance", h.Name, "region", h.Region, "depot", h.Depot, "service", h.Service}
	for i := range series {
		series[i] = h.Series(&world.Metrics[i])
		names[i] = labels.FromStrings(slices.Concat(series[i].Labels(0), common, []string{"__name__", series[i].Name})...)
	}
	up := labels.FromStrings(append(common, "__name__", "up")...)
	next := h.ScrapeAt(time.Now().Add(-c.History).UnixMilli())
	for wait, most := untilPlanned, int64(0); ctx.Err() == nil; wait, most = world.Interval*time.Millisecond, c.Pace {
		hold, now := set.Hold([]string{h.Name}), time.Now()
		scrape := stream.Scrape{Samples: []stream.Sample{{Labels: up, T: now.UnixMilli(), F: 1}}}
		for last := min(next+most-1, h.ScrapeAt(now.Add(world.Lead).UnixMilli())); next <= last; next++ {
			for i, s := range series {
				scrape.Samples = append(scrape.Samples, stream.Sample{Labels: names[i], T: h.TimeOf(next), F: s.Value(next)})
			}
		}
		hold.Commit(map[string]*stream.Scrape{h.Name: &scrape})
		pause.For(ctx, wait)
	}
}
