# A target that dates its own samples was named while healthy, and clean while failing

**How it showed.** Every answer about a healthy fleet of cAdvisors was refused. When such a target failed, or its clock jumped ahead, its rates fell to a clean 0.

**Found by.** The outside review of 0.2.

**Cause.** The shard judged such a series by the gaps between its samples, which are irregular, or took the collector's seal for it. It gets no stale markers, so a failure left no trace.

**Fix.** At each scrape the collector notes whether it had the series, failed, or succeeded without it, and how far its timestamps lag. The shard judges the series by its scrapes, and certifies it only up to the next scrape less that lag. One that `/federate` leaves out while its `up` is 0 is failing, and has not ended.

**Test.** `TestAHealthyTargetWithTimestampsOfItsOwnIsNeverNamedOrSealedTooSoon`, `TestScrapesThatAStampedSeriesHasMissedAreAGap`, `TestASeriesThatIsDatedTooFarAheadIsFailing`, `TestAFederatedTargetThatFailsHasNotEnded`, and the stamped cases of `TestAFailedScrapeIsNamedThroughReloadsRestartsAndOutages`.

**Cost.** A new version of a batch, in format 5. Such a target keeps the watermark behind by up to its interval or 30 s, whichever is less, or by its lag if that is more.
