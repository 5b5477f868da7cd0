package query_test

import (
	"testing"
)

func TestASampleThatIsDatedFarBeforeItsScrapeIsMissedOnlyUntilThatScrape(t *testing.T) {
	const expr = `sum(count_over_time(x[30s]))`
	scrapedUntil := func(t *testing.T, last int) *scene {
		x := targetSeries{series: "x", measured: []int{52, 105, 171, 228, 287, 308}}
		return sendAll(t, scraping{every: 60, until: last, series: []targetSeries{x}}.arrivals(t))
	}
	t.Run("before its scrape", func(t *testing.T) {
		s := scrapedUntil(t, 300)
		s.until(355)
		s.want(expr, 310, "1") // The target has not exposed the sample of 308 s yet.
	})
	t.Run("after it", func(t *testing.T) {
		s := scrapedUntil(t, 360)
		s.until(370)
		if err := s.cleanUnless(expr, 310, 2); err != nil {
			t.Error(err)
		}
	})
}
