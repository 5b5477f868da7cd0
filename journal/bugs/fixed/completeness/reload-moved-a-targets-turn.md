# A reload of a job's timeout left healthy targets named for a gap

**How it showed.** After a reload that changed `scrape_timeout`, `scrape_interval` or a URL, some of the job's targets were named for a gap for good.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The library derives a target's turn from these, so its first scrape may come up to two intervals after its last. The shard takes over an interval and a half for a gap.

**Fix.** If a loop's first scrape comes before the old and the new interval together have passed, the collector states a longer interval for that one wait. Seals do not wait for the old turn, unless the target dates its own samples.

**Test.** `TestAReloadThatMovesATargetsTurnLeavesNoGap`.
