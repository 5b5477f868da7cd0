# A pair that keeps crashing can miscount a replaced series (open)

**How it shows.** Both replicas are killed, cut off or paused every few scrapes, and a series is replaced meanwhile. A count that can page has both series, or neither. That was so for 2 of 1,200 such pairs.

**Found by.** `TestAPairThatKeepsCrashingNeverPagesForAReplacedSeries`, with `-fault-seeds 1200`.

**Cause.** Not traced to its end. In the two that were read, a term begins with a torn scrape.

**Test.** `TestAPairCountsAReplacedSeriesOnceBesideATornScrape`, which is expected to fail.
