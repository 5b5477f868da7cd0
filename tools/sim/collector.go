package sim

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/collector/spool"
	"vouch/internal/collector/stream"
	"vouch/internal/promql/plan"
	"vouch/internal/wire/batch"
)

// unspooled is how old a sample may be, and still be only in a collector's memory.
const unspooled = 16 * second

// A collector drives a real sequencer and spool as a stream's goroutine does.
type collector struct {
	*host
	sequencer *stream.Sequencer
	dir       string

	killed, stopping bool
	busy, fetching   bool
	holds            []int64 // the times of scrapes in flight
	newest           int64   // of its scrapes
	previous         []stream.Sample
	wakeAt           int64
}

// Collectors' troubles outlast a restart, so they are the host's.
type troubles struct {
	scrapeTakes int64
	planDelay   int64 // negative if no plan ever arrives
	spoolBytes  int64
}

func (h *host) newSpool() string {
	h.spools++
	dir := filepath.Join(h.dir, fmt.Sprint(h.id, "-", h.spools))
	h.must(os.MkdirAll(dir, 0o700))
	h.must(os.WriteFile(filepath.Join(dir, "stream"), fmt.Append(nil, h.spools), 0o600)) // Else it is drawn at random.
	return dir
}

func (h *host) startCollector(dir string) *collector {
	limit := h.spoolBytes
	if limit == 0 {
		limit = 1 << 20
	}
	sp, err := spool.Open(dir, limit, h.time().UnixMilli(), discard)
	h.must(err)
	c := &collector{host: h, dir: dir, sequencer: stream.NewSequencer(h.id, sp.Queue(h.id), duration(h.between(50, 350)), h.time(), h.random, discard)}
	h.collectors, h.dead = append(h.collectors, c), false
	first := second
	if h.noisy {
		first = h.between(1, h.interval)
	}
	h.every(first, h.interval, c.beginScrape)
	c.advance(nil)
	return c
}

// kill forgives the samples that die with the collector: those after a time.
func (c *collector) kill(lostAfter int64) {
	c.killed, c.collectors = true, slices.DeleteFunc(c.collectors, func(o *collector) bool { return o == c })
	c.dead = len(c.collectors) == 0
	c.oracle.Forgive(c.id, lostAfter)
}

func (c *collector) beginScrape() bool {
	if c.killed || c.stopping {
		return false
	}
	samples := c.scrape()
	t := samples[0].T
	for _, s := range samples {
		if len(c.collectors) == 1 && t > c.newest && !c.endsNothing(s) { // Of two collectors, neither can speak for the other.
			c.oracle.Took(c.id, s.Labels, t, 0)
		}
	}
	c.holds, c.newest, c.previous = append(c.holds, t-1), max(c.newest, t), samples
	takes := min(c.scrapeTakes, c.interval-1)
	c.oracle.Scrapes(c.id, t, takes, c.interval)
	c.after(takes, func() {
		if c.stopping {
			c.oracle.Forgive(c.id, t-1)
		} else {
			c.holds = c.holds[1:]
			c.advance([]stream.Scrape{{Samples: samples}})
		}
	})
	return true
}

// endsNothing reports whether a sample is a stale marker for a series that the collector has not
// seen lately, which it is free to drop.
func (c *collector) endsNothing(s stream.Sample) bool {
	return value.IsStaleNaN(s.F) && !slices.ContainsFunc(c.previous, func(p stream.Sample) bool {
		return labels.Equal(p.Labels, s.Labels) && p.T < s.T && s.T-p.T < 5*minute
	})
}

func (c *collector) advance(scrapes []stream.Scrape) {
	if c.killed {
		return
	}
	limit := int64(math.MaxInt64)
	if len(c.holds) > 0 && !c.stopping {
		limit = slices.Min(c.holds)
	}
	if wait := c.sequencer.Advance(c.time(), scrapes, limit, c.stopping).Milliseconds(); c.wakeAt <= c.now || c.now+wait < c.wakeAt {
		c.wakeAt = c.now + wait
		c.after(wait, func() {
			if c.now >= c.wakeAt {
				c.advance(nil)
			}
		})
	}
	if c.busy {
		return
	}
	if req := c.sequencer.Next(c.time()); req != nil {
		c.busy = true
		sent := c.now
		c.send(req.Encoded, c.link, func(verdicts []batch.Verdict) {
			if verdicts != nil {
				c.hearTime(sent)
			}
			c.settle(req, verdicts)
		})
	}
}

func (c *collector) settle(req *stream.Request, verdicts []batch.Verdict) {
	if c.killed {
		return
	}
	wait := int64(0)
	if verdicts == nil || c.sequencer.Settle(req, verdicts, c.time()) != nil {
		wait = c.between(100, 2*second)
	} else if last := verdicts[len(verdicts)-1]; !c.fetching && c.sequencer.WantsPlan(last, c.time()) {
		c.fetchPlan(last.PlanTag)
	}
	c.after(wait, func() {
		c.busy = false
		c.advance(nil)
	})
}

// fetchPlan asks at once, so that a delayed plan may have been replaced when it arrives.
func (c *collector) fetchPlan(tag uint64) {
	r := c.entry().replicas[batch.ShardOf(c.id, c.shards)]
	if r == nil || c.planDelay < 0 {
		return
	}
	encoded := plan.Encode(r.core.Views(c.id))
	c.fetching = true
	c.after(c.planDelay+second, func() {
		c.fetching = false
		c.sequencer.Adopt(tag, encoded, c.time())
	})
}

// copySpool returns a backup of the spool as it is now.
func (c *collector) copySpool() string {
	dir := c.newSpool()
	c.must(os.RemoveAll(dir))
	c.must(os.CopyFS(dir, os.DirFS(c.dir)))
	return dir
}

// cutShort tears the last record that was written to a spool.
func cutShort(dir string, bytes int64) error {
	segments, err := filepath.Glob(filepath.Join(dir, "*", "*_*"))
	if len(segments) == 0 {
		return err
	}
	last := slices.Max(segments)
	info, err := os.Stat(last)
	if err != nil {
		return err
	}
	return os.Truncate(last, max(0, info.Size()-bytes))
}
