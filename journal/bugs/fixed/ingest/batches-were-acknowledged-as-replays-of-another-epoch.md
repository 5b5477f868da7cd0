# After a visit to an empty cluster, a collector's batches were acknowledged and dropped

**How it showed.** A server ran on an empty folder for some seconds, and then on its own again. From then on nothing that collectors sent was saved, though all was acknowledged.

**Found by.** The outside review of 0.2.

**Cause.** Each cluster counts epochs from 1. The collector went on with the empty cluster's epoch at a low sequence number, which the real one took for a replay.

**Fix.** Each batch has the nonce that opened its epoch, and a shard refuses one with another. A collector also opens a new epoch if a verdict has a sequence number that it has not sent.

**Test.** `TestBatchesAreNotTakenForReplaysAfterAnotherClusterGaveOutTheEpoch`.

**Cost.** 10 bytes in each batch, in format 5.
