# A pair that is behind by itself keeps changing its leader

**How it showed.** A pair's queues were 20 to 60 s behind, and the cluster was not holding them up. In 20 scrapes of 100 series, saved samples were read 3,954 times. The same scrapes take no read if they are punctual.

**Found by.** [A reading of changed checks](../../../checks/changed-checks-12.md). The test had ceased to play this case.

**Cause.** A late value waits for its leader for 20 s at most. If the standby's queue is further ahead than that, it takes over, which reads every series of its metric.
[The fix for a pair's backlog](a-backlog-of-pairs-sustains-itself.md) prevents that only while the cluster holds both up.

**Not fixed.** A longer wait would also delay the failover from a leader that is dead. That was not tried.

**Fix, later.** [Each turn went to one sender](../../../../docs/pairs.md). A target changes hands once, with one decision for each scrape.

**Test.** `TestAPairsBacklogReadsLittleMoreThanItShows`.
