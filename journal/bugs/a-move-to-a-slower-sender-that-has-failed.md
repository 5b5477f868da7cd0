# A target that moves to a slower sender whose scrapes have failed so far is clean for up to an interval (open)

**How it showed.** One sender scraped a target every 5 s, and another, at a minute, got a 500 from it. After two minutes the first let it go. From a collector to a Prometheus or a pair, 24 of 36 targets were clean and absent for up to 44 s, until the next zero. The other way, 5 of 36 whose next scrape succeeded were clean and absent for about 50 s, and stayed so in the history. If the Prometheus's markers were dropped, its last value was clean in the history across a scrape that failed.

**Found by.** A tester of [the fix for a next sender that cannot reach its target](a-failing-target-that-leaves-a-prometheus.md).

**Cause.** The old sender's `up` of 1 ends the new one's failure. A series waited only for a sender that had had a value of it, which one that has always failed has not.

**Fix.** None yet.

**Test.** `TestATargetThatMovesToASlowerPrometheusThatHasFailedIsNeverCleanAndAbsent`, `TestATargetThatMovesToASlowerCollectorThatHasFailedIsNeverCleanAndAbsent` and `TestALastValueIsNotCleanOnceTheSlowerCollectorThatItMovesToHasFailed`, which are expected to fail.
