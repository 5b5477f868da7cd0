package scraper

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/scrape"

	"vouch/internal/collector/stream"
)

const (
	// maxAhead keeps one absurd timestamp, which the cluster would refuse, from making all of a series' later samples look old.
	maxAhead = time.Minute
	// leastSkew, in milliseconds, is the least error of a wall clock that is corrected.
	leastSkew = 10
)

// To align timestamps, a scrape loop remembers the latest time that the wall clock has shown. After that is
// set back, the loop dates every scrape at the remembered time, until the clock is there again.
func init() { scrape.AlignScrapeTimestamps = false }

// A dating moves one scrape from the wall clock, which is all that a scrape loop can read, to the cluster's time.
// Its fields are in milliseconds.
type dating struct {
	began int64 // by the cluster's time
	skew  int64 // how far the wall clock was ahead of that
	// stamp is the loop's timestamp. A loop ends every scrape with its own series, such as up, so it is
	// that of the last sample. Any other is the target's, and stays as it is.
	stamp int64
}

func newDating(streams *stream.Set) dating {
	d := dating{began: streams.Clock().Now().UnixMilli(), skew: streams.Clock().Skew().Milliseconds()}
	if max(d.skew, -d.skew) < leastSkew {
		d.skew = 0
	}
	return d
}

// apply corrects the loop's timestamps, and drops the target's that are too far ahead of now.
func (d dating) apply(samples []stream.Sample, now time.Time) []stream.Sample {
	corrected := d.stamp - d.skew
	if corrected > d.began+leastSkew { // The wall clock has been set back since the loop read it.
		corrected = d.began
	}
	for i := range samples {
		if samples[i].T == d.stamp {
			samples[i].T = corrected
		}
	}
	latest := now.Add(maxAhead).UnixMilli()
	return slices.DeleteFunc(samples, func(s stream.Sample) bool { return s.T > latest })
}
