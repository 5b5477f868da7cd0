# A removed target ended series that were still being scraped

**How it showed.** An exporter with `honor_labels` had a new address after its collector's restart, and its series fell to a clean 0 until the next scrape. A collector started on a copy of another's folder marked that one's series stale, and retired its host. A failing target with timestamps of its own was clean if discovery lost it for a moment. With `track_timestamps_staleness`, a removed target was named until its markers came.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** These came with the collector's writing its own stale markers. It took every series of a target that it no longer had for its own to end, and ended self-dated ones at once, or else only with their markers.

**Fix.** A series that another of its targets has is left alone. After a restart, one that lacks its target's labels waits until every target has been scraped. A file says which machine and folder wrote it, and a copy's targets are only ever taken over. A self-dated series ends at the first scrape that was not made, and its marker follows.

**Test.** `TestARemovedTargetLeavesAloneTheSeriesThatAnotherHasTaken`, `TestACopyOfAFolderEndsNoSeriesOfTheCollectorThatItCameFrom`, `TestAFailingTargetThatDiscoveryLosesForAMomentIsStillFailing`, `TestARemovedTargetWhoseTimestampsAreTrackedIsNeverNamed`.

**Cost.** A target that is removed in the same restart in which the host's name or `--dir` changes is named until it is retired.
