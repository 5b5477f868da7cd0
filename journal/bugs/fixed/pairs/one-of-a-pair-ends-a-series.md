# A series that only one of a pair has ended is clean and absent until the other's next scrape arrives

**How it showed.** The followed replica sent stale markers for a target that the other still had. Asked before the other's next scrape, the sum was empty and clean. [Afterwards that time is named](one-of-a-pair-left-a-clean-zero.md).

**Found by.** A tester of the clients and connectors.

**Cause.** Until that scrape, the log is the same as when the series has really ended, and the other's marker is still to come.

**Fix.** At first none. Two were built, and each made the test pass. Each was then tried on a healthy pair of which one series ends at every third scrape, where all answers are otherwise clean.

- Naming the series until the other replica speaks left 23% of the answers not clean, at an interval of 10 s. It also broke three tests of pairs.
- Holding the producer's seal until then took the watermark from 4 s behind to 15 s. At an interval of 10 s the answers stayed clean, unless the standby had died or they asked for a `max_staleness` of 8 s. At 15 s, 9% were not clean, and at 60 s, 27%.

So either would spoil answers whenever a container ends, for a hole that is rare and shorter than an interval. Prometheus sends the markers of a removed target over an interval late, by when the other's scrape is there, so this mostly takes a change of `metric_relabel_configs`, or a standby that is behind.
What closed it is [publishing](../../../decisions/pairs/publishing.md) a marker only once no other sender has the series.

**Test.** `TestASeriesThatOneOfAPairEndsIsNoCleanZeroBeforeTheOthersNextScrape`.
