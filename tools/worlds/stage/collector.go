package stage

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/scrape"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/collector/scraper"
	"vouch/internal/collector/spool"
	"vouch/internal/collector/stream"
	"vouch/tools/worlds/world"
)

// A collector is the real sink, streams and spool. The stage plays its discovery and its scrape loop.
type collector struct {
	*stage
	sender int
	dir    string
	job    *config.ScrapeConfig

	streams *stream.Set // nil while it is down
	sink    *scraper.Manual
	active  []*scrape.Target // one or none
	labels  labels.Labels    // of that
}

func (s *stage) collector(sender int) player {
	c := &collector{stage: s, sender: sender, dir: s.t.TempDir()}
	c.job = &config.ScrapeConfig{JobName: "j", HonorLabels: s.Via == 1, ServiceDiscoveryConfigs: discovery.Configs{discovery.StaticConfig{}}}
	turns := map[int]world.Turn{}
	for _, turn := range s.Turns(sender) {
		turns[turn.T] = turn
	}
	c.start()
	s.stops = append(s.stops, c.stop)
	return func(now int) {
		turn, due := turns[now]
		switch {
		case due && turn.Act == world.Down:
			c.stop()
		case due:
			c.start()
			c.discover(turn)
			c.scrape(turn)
		case c.streams != nil:
			c.sink.Review(c.job, c.active)
		}
	}
}

func (c *collector) start() {
	if c.streams != nil {
		return
	}
	sp, err := spool.Open(filepath.Join(c.dir, "spool"), 1<<20, time.Now().UnixMilli(), silent)
	c.must(err)
	c.streams = stream.Start(c.newLine(c.sender), sp, silent)
	c.sink = scraper.NewManual(c.streams, scraper.Settings{ProducerLabel: c.cluster.ProducerLabel(), Dir: filepath.Join(c.dir, "targets"), Logger: silent})
}

func (c *collector) stop() {
	if streams := c.streams; streams != nil {
		c.background(func() { streams.Stop(time.Second / 2) })
		c.streams = nil
		c.active = nil
	}
}

func (c *collector) discover(turn world.Turn) {
	set := labels.NewBuilder(c.labelsOf(world.Series{Metric: world.Up, Relabelled: turn.Act.Relabels()})).Del("__name__").
		Set("__address__", target).Set("__scrape_interval__", fmt.Sprintf("%ds", turn.Interval)).Labels()
	switch {
	case turn.Act == world.Removed:
		c.active = nil
	case c.active == nil || !labels.Equal(set, c.labels):
		c.active = []*scrape.Target{scrape.NewTarget(set, c.job, nil, nil)}
		c.labels = set
	}
	c.sink.Review(c.job, c.active)
}

func (c *collector) scrape(turn world.Turn) {
	if !turn.Act.Scrapes() {
		return
	}
	appender := c.sink.AppenderV2(scrape.ContextWithTarget(context.Background(), c.active[0]))
	c.active[0].Report(time.Now(), 0, nil)
	for _, sample := range c.Scrape(c.sender, turn) {
		_, err := appender.Append(0, c.labelsOf(sample.Series), 0, c.millis(sample.T), valueOf(sample), nil, nil, storage.AOptions{})
		c.must(err)
	}
	c.must(appender.Commit())
}
