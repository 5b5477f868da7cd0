# Series that a sender drops pass for missing ones (open)

**How it showed.** A Prometheus dropped an init container in `write_relabel_configs`. Once the main one began, sums of that healthy kubelet were refused for all the scrapes that had had the first.
And one replica of a pair began to drop a metric, and was then down while a series of another ended. That metric still warned 90 s after it was back.

**Found by.** A tester of recent fixes to the roster.

**Cause.** Scrapes that are short of their count, just before a new container's first and whole one, are [taken for a loss](../../limits/a-dated-loss-among-other-faults.md).
A replica that lacks a series which the other goes on with is taken to have a queue that is behind.

**Fix.** None. A lost request and a stalled queue send the same. Both rules were kept, since without them those leave clean answers wrong.

**Test.** `TestAContainerThatItsSenderDropsIsNoLossOfTheNext` is expected to fail. `TestAMetricThatAReplicaDropsKeepsNoOtherNamed` has passed since each turn went to one sender.
