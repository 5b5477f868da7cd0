# A series whose timestamps went back ended, and one dated ahead kept others from ending

**How it showed.** A target's clock was set back by 20 minutes. Its series were named for five, and were then a clean 0 while their samples were being dropped. With `track_timestamps_staleness`, the same happened between a failed scrape and the first sample after its marker. And while one series was dated far ahead, every other self-dated one that left its target was failing for good.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A sample behind its series' newest was dropped without a word. The library does not say which samples it drops for being ahead, and any series that went while it dropped some was in doubt.

**Fix.** A series whose samples are behind is failing, unless its timestamp has stood still for five minutes. After a restart only the shard knows that, and keeps it overdue. A series is in doubt only if it went in a scrape that dropped more than the one before.

**Test.** `TestASeriesWhoseTimestampsGoBackIsNamedUntilTheyHaveCaughtUp`, `TestATrackedSeriesIsFailingUntilASampleComesAfterItsMarker`, `TestASeriesThatIsDatedAheadKeepsNoOtherFromEnding`.

**Cost.** 40 bytes more for each series in a collector.
