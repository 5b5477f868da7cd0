package scraper

import (
	"slices"
	"testing"
	"time"

	"vouch/internal/collector/stream"
)

func TestAScrapeIsDatedByTheClusterAndEvenly(t *testing.T) {
	start, r := time.Now().Add(-time.Minute).UnixMilli(), alignment{}
	// All times are from start. The last of stamps is the loop's.
	f := func(began, skew int64, stamps []int64, want ...int64) {
		t.Helper()
		d, found := timestamper{began: start + began, skew: skew}, &stream.Scrape{}
		for _, stamp := range stamps {
			d.see(start + stamp)
			found.Samples = append(found.Samples, stream.Sample{T: start + stamp})
		}
		r = d.follow(r)
		d.apply(map[string]*stream.Scrape{"": found}, r.last)
		if !slices.EqualFunc(found.Samples, want, func(s stream.Sample, t int64) bool { return s.T == start+t }) {
			t.Errorf("%v became %v, want %v after %d", stamps, found.Samples, want, start)
		}
	}
	f(0, 0, []int64{0, 0}, 0, 0)
	f(5002, 0, []int64{5002, 5002}, 5000, 5000)
	f(9999, 150_000, []int64{159_999}, 10_000)
	f(15_001, -600_000, []int64{-584_999}, 15_000)
	f(20_000, 0, []int64{170_000}, 20_000) // The wall clock was corrected in between.
	f(25_040, 0, []int64{25_040}, 25_040)  // It was really late.
	f(25_042, 0, []int64{25_042}, 25_041)  // A loop that thaws scrapes twice at once, and both are kept.
	f(30_041, 150_000, []int64{29_000, 3600_000, 180_041}, 29_000, 30_041)
	f(35_042, 0, []int64{35_042, 35_042}, 35_042, 35_042) // The first may be the target's own.
}
