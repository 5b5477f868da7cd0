# A collector's restart erased the outage of a target whose timestamps are tracked

**How it showed.** A target dated its own samples, its job had `track_timestamps_staleness`, and its collector was restarted while its scrapes failed. All steps from the first failed scrape to the restart then gave a clean 0. So did the time for which a collector had been away, if its first scrape failed.

**Found by.** A tester of the clients and connectors.

**Cause.** A failing series' open absence is not stored. It begins no sooner than the series' newest sample, and each run of a collector writes a stale marker of its own. For a series that its target dates, that marker moved the beginning, and nothing kept the time before it.

**Fix.** Before a marker becomes the newest sample of such a series, the shard closes the absence up to it. A marker of removal, or one of the shard's, comes with a note that already did so.

**Test.** `TestARestartKeepsTheOutageOfATargetWhoseTimestampsAreTracked`.

**Cost.** It is part of format 5. Each failure of such a target takes two closed absences in place of one.
