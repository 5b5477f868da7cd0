# A target that was removed from a collector ended late, and was named as absent until then

**How it showed.** A collector scraped 120 targets every 15 s, and 119 were taken out of its discovery file. `count(x)` was a clean 109 after 30 s. In the history it was still 120 after 24 s, and all 119 were named as absent.

**Found by.** A developer, in a trace of real processes for [another bug](../pairs/a-target-that-goes-from-a-pair-and-a-collector.md). A tester of the clients and connectors found it too.

**Cause.** The scrape library's loop commits once more, two intervals after its last scrape. The collector took that for the target's return, and began anew to wait for it, without the time of its last scrape. So the stale markers were dated when that wait was over, more than an interval and 6 s late. The tests that remove a target left that commit out.

**Fix.** The commit goes to the target that is waiting to end. In the same run `count(x)` is now 1 from 16 s on, and nobody is named.

**Test.** `TestARemovedTargetEndsAtTheFirstScrapeThatWasNotMade`.

**Cost.** The markers go out about 7 s sooner, so a collector to which the target moves has that much less time to have scraped it.
