# A target that moved to a slower sender whose scrapes had failed so far was clean for up to an interval

**How it showed.** One sender scraped a target every 5 s, and another, at a minute, got a 500 from it. After two minutes the first let it go. From a collector to a Prometheus or a pair, 24 of 36 targets were clean and absent for up to 44 s, until the next zero. The other way, 5 of 36 whose next scrape succeeded were clean and absent for about 50 s, and stayed so in the history. If the Prometheus's markers were dropped, its last value was clean in the history across a scrape that failed.

**Found by.** A tester of [the fix for a next sender that cannot reach its target](a-failing-target-that-leaves-a-prometheus.md).

**Cause.** The old sender's `up` of 1 ended the new one's failure. A series waited only for a sender that had had a value of it, which one that is failing has not. The tests asked whether the host was named, and it was, but only for its `up`.

**Fix.** If the other sender has a series' `up` and not the series, and the target has failed in the last five minutes, the old sender's marker is saved, and the series is named from there until the next `up`. That is taken back if both let the target go. Of 3,600 random moves in simulated time, 108 had a hole in live answers before and none after, and 42 had one in the history before and [3 after](a-next-sender-that-fails-leaves-a-short-hole.md).

**Test.** `TestATargetThatMovesToASlowerPrometheusThatHasFailedIsNeverCleanAndAbsent`, `TestATargetThatMovesToASlowerCollectorThatHasFailedIsNeverCleanAndAbsent` and `TestALastValueIsNotCleanOnceTheSlowerCollectorThatItMovesToHasFailed`. `TestATargetThatGoesBeforeItsNextSenderHasReachedItIsNotNamedAfterwards` shows that the wait ends. With real senders, none of 64 such targets then had a hole or a stale value.

**Cost.** It is part of format 5, and stores nothing new. While a collector and a Prometheus both have a target, and for five minutes after it has failed, a series that only one of them has is named as a gap from its end until the next `up`, or for up to five minutes if none comes.
