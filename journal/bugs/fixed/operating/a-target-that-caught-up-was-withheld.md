# A target whose timestamps had caught up was withheld for a time that it had samples for

**How it showed.** `TestASmallFleet` failed in most runs, once collectors told how far a target's timestamps lag. Its hosts serve two minutes of history, and were then withheld for all of it.

**Found by.** The project's own tests or fault scenarios.

**Cause.** The lag that is allowed for falls by only a quarter at each scrape, and a series was taken to be missing from that long ago, even before its newest sample.

**Fix.** Such a series is complete at least until its newest sample. A timestamp that goes back is reported as a failure.

**Test.** `TestATargetThatHasCaughtUpLacksNothingBeforeItsNewestSample`.
