# A collector's failed scrape could be a clean zero

**How it showed.** While `up` was 0, sums fell to a clean 0: with `honor_labels`, after a scrape broke `sample_limit` or had a bad line, after a reload that broke the job, and once a failing Pushgateway's collector was reloaded or restarted.

**Found by.** The outside review of 0.2.

**Cause.** A failure counted only where the library wrote a stale marker and an `up` of 0 had the same labels. The library forgets a target's series at a reload or a restart, and writes no marker for those that a failed scrape had come to. What the collector knew of a failure was sent only for other producers than that of `up`, and was not spooled.

**Fix.** The collector no longer uses the library's markers. It keeps each target's series, also in `--dir`, marks those that a scrape lacks, and tells every producer which markers are of a failure. That is spooled, and is said again after a restart before anything is sealed.

**Test.** `TestAFailedScrapeIsNamedThroughReloadsRestartsAndOutages`, `TestAScrapeThatFailsHalfwayLacksAllOfItsSeries`.

**Cost.** About 60 bytes of memory for each series, and a file for each target in `--dir`, which is written whenever its series change. A shard heeds the failures in a spool only in format 5.
