# A healthy pair whose scrapes are close together splits its histograms

**How it showed.** A real pair scraped 40 hosts every 15 s, with four queues each. After one failed scrape, three hosts were named as a `gap` and withheld. They still were 200 s later, when the run ended. A histogram's first scrape can begin it too.

**Found by.** A tester of [the fix that names split buckets](a-failover-splits-a-histogram.md). Before that fix the same mixed buckets were clean, so it stays.

**Cause.** The replicas scrape within about two seconds of each other, and their queues flush at different times. Where the buckets begin or resume, each replica publishes some of them. The later one then leads, but the earlier one goes on publishing its own, and every scrape is named as split.

**Fix.** None is in. One was tried: a bucket yields to its leader's later value if the leader has begun to publish that scrape.
Of 256 orders in which the queues may flush, 50 were named before, and none after. In one run on real processes, 4 of 30 hosts were refused before, and none after. One first scrape was still split.
The tests of the roster, the queries and the generated worlds showed no harm. It came too late for the simulator, a real pair and an independent test.

**Fix, later.** [Each turn went to one sender](../../../../docs/pairs.md). All of a target's series change hands together.

**Test.** `TestAHealthyPairsHistogramIsCleanLongAfterAFailedScrape`.
