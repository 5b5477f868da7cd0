# An import left out the newest hours of a Prometheus that takes late samples

**How it showed.** The data folder of a stopped Prometheus had 840 samples. The import took 481, and succeeded.

**Found by.** The outside review of 0.2.

**Cause.** A block of out-of-order samples reaches to the end of its two hours, over the head. Prometheus's read-only library replays the write-ahead log only from the end of the last block, whatever its kind.

**Fix.** The head is read through a temporary folder of links, which has of the blocks only the last that was cut from the head. It is read from its start, so out-of-order samples that are in no block yet come in too.

**Test.** `TestTheHeadIsReadWhereABlockOfLateSamplesReachesOverIt` and `TestLateSamplesThatAreInNoBlockAreRead` in `internal/cli/importer`.

**Cost.** That last block is read twice.
