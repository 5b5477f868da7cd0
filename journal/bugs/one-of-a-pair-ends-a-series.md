# A series that only one of a pair has ended is clean and absent until the other's next scrape arrives (open)

**How it showed.** The followed replica sent stale markers for a target that the other still had. Asked before the other's next scrape, the sum was empty and clean. [Afterwards that time is named](one-of-a-pair-left-a-clean-zero.md).

**Found by.** A tester of the clients and connectors.

**Cause.** Until that scrape, the log is the same as when the series has really ended, and the other's marker is still to come.

**Fix.** None. Waiting for the other replica would hold the producer's seal for up to an interval at every ending, which is longer than answers wait. Naming the series meanwhile would name every pod that ends. Neither was built. Prometheus sends the markers of a removed target over an interval late, by when the other's scrape is there, so this mostly takes a change of `metric_relabel_configs`, or a standby that is behind.

**Test.** `TestASeriesThatOneOfAPairEndsIsNoCleanZeroBeforeTheOthersNextScrape`, which is expected to fail.
