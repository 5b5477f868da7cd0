# The scrapes that were missed of a target whose clock runs fast went unnamed

**How it showed.** The checker of `tools/scale` had just learned to look for gaps, and found a clean answer from a restarted collector's old sample. Its exporters date their samples up to 7 s ahead. With a target 40 s ahead, as cAdvisor is on a host whose clock is, an outage of 20 s was not named at all, and `count_over_time` was clean and short.

**Found by.** The project's own tests or fault scenarios.

**Cause.** A series that its target dates is judged by its scrapes. Its gap ran from its last sample to the scrape that had it again. But the missing samples would have been dated after their scrapes, and so up to the first one that came.

**Fix.** The gap, or the failure, goes on to that sample. At first only one outage was remembered for each batch, so a backlog with two had neither named in full. Now all are.

**Test.** `TestScrapesThatAreMissedAreNamedAtTheTimesThatTheirSamplesWouldHave` in `internal/collector/scraper`, and `TestEachOutageInABacklogIsNamedUntilItsNextSample`.
