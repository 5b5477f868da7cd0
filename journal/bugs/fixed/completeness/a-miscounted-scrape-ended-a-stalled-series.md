# A stalled series was ended by a scrape that only seemed whole

**How it showed.** One queue of a Prometheus stalled while another series of the target was away for three scrapes. The sum was a clean 10 for 30.

**Found by.** Independent tests on real processes. The generated test of backlogs found the same for `scrape_duration_seconds`.

**Cause.** A scrape was whole if the lane had as many series as it stated. But the lane also counted those whose breaks it had dropped, those with a hole there, and those that the sender does not count, such as a Collector's `target_info`. And a count ended the scraper's own reports, which it never includes.

**Fix.** Breaks are kept for five minutes after they end, and the counts of their time go with them. A series with a hole does not count. The stalled series' last scrape shows how many series its sender leaves out of its counts. No count ends a report.

**Test.** `TestASeriesThatAScrapeDoesNotCountStandsInForNoStalledOne`, all six cases of which fail without the fix.

**Cost.** A report that a restarted Prometheus no longer sends is named for five minutes, until it lapses.
