# A backup or a refill could come from the replica that had dropped most

**How it showed.** In a test with replicas whose horizons differ, as they do with different `--retention-bytes`. A backup lacked samples that two replicas still had, and so did a server that was refilled. The horizon goes with the copy, so answers from it warn, but the samples were lost for no reason.

**Found by.** A reviewer, by reading.

**Cause.** A backup took a replica at random, and a refill the one that its server reads from.

**Fix.** Both try the replica with the earliest horizon first. If that one cannot give a checkpoint, they go on to the next, as a copy with a warning is better than none.

**Test.** `TestCopiesComeFromTheReplicaThatHasDroppedLeast` in `storage/store`.

**Cost.** A refill first waits up to 1.5 s to hear from the shard's other owners, which takes that long only if one is away.
