package scraper

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/scrape"

	"vouch/internal/clock"
	"vouch/internal/collector/stream"
)

// In milliseconds.
const (
	// maxAhead keeps one absurd timestamp, which the cluster would refuse, from making all of a series' later samples look old.
	maxAhead = 60_000
	// leastSkew is the least error of a wall clock that is corrected.
	leastSkew = 10
	// Evenly spaced timestamps take no room in the store. So a scrape that is within jitter of a whole
	// number of intervals after the last is dated exactly there, much as Prometheus does.
	beat, jitter = 100, 2
)

// To align timestamps, a scrape loop remembers the latest time that the wall clock has shown. After that is
// set back, the loop dates every scrape at the remembered time, until the clock is there again. So we align them.
func init() { scrape.AlignScrapeTimestamps = false }

// A timestamper moves one scrape from the wall clock, which is all that a scrape loop can read, to the cluster's time.
type timestamper struct {
	clock *clock.Clock
	began int64 // by that
	skew  int64 // how far the wall clock was ahead then
	// stamp is the loop's timestamp. A loop ends every scrape with its own series, such as up, so it is
	// that of the last sample. Any other is the target's, and stays as it is.
	stamp int64
	mixed bool // there are others
}

// An alignment is what a target's earlier scrapes say of how to align the next.
type alignment struct {
	last int64
	// ownTimestamps ends alignment, since one of them that happened to be the loop's would move with it.
	ownTimestamps bool
}

func newTimestamper(c *clock.Clock) timestamper {
	d := timestamper{clock: c, began: c.Now().UnixMilli()}
	if skew := c.Skew(); skew.Abs() >= leastSkew*time.Millisecond {
		d.skew = skew.Milliseconds()
	}
	return d
}

// see is called with each sample's timestamp.
func (d *timestamper) see(t int64) { d.stamp, d.mixed = t, d.mixed || d.stamp != 0 && t != d.stamp }

// follow returns the target's alignment with this scrape, whose date is its last.
func (d *timestamper) follow(r alignment) alignment {
	next := alignment{d.stamp - d.skew, r.ownTimestamps || d.mixed}
	if next.last > d.began+leastSkew { // The wall clock has been set back since the loop read it.
		next.last = d.began
	}
	if off := (next.last-r.last+jitter)%beat - jitter; r.last != 0 && !next.ownTimestamps && -jitter <= off && off <= jitter {
		next.last -= off
		if next.last == r.last { // Two scrapes cannot share a time.
			next.last++
		}
	}
	return next
}

// apply puts date in place of the loop's timestamp. It flags the samples that the target has dated, and drops those that are too far ahead, whose series it returns.
func (d *timestamper) apply(scrapes map[string]*stream.Scrape, date int64) (ahead []labels.Labels) {
	latest := d.clock.Now().UnixMilli() + maxAhead
	if d.clock.Unchecked() { // It may be this clock that is behind.
		latest = math.MaxInt64
	}
	for _, found := range scrapes {
		for i := range found.Samples {
			if found.Samples[i].T == d.stamp {
				found.Samples[i].T = date
			} else {
				found.Samples[i].Stamped = true
			}
		}
		found.Samples = slices.DeleteFunc(found.Samples, func(s stream.Sample) bool {
			if s.T > latest {
				ahead = append(ahead, s.Labels)
			}
			return s.T > latest
		})
	}
	return ahead
}
