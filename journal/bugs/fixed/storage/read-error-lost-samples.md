# A read error that passed lost samples for good

**How it showed.** For 12 s, reads of the files of samples failed with `EIO`, on a single server or on all three owners. No byte had changed. Afterwards every query of those samples was refused as "damaged on every replica", for good.

**Found by.** The outside review of 0.2.

**Cause.** `EIO` counted as damage. The scrubber met it, and the repair wrote each file anew without what no replica could read.

**Fix.** A span that could not be read is marked so, also in what a replica lends. It is still fetched from another replica, as a bad sector must be. But if none has it, the repair fails and is tried again. Only a wrong checksum, or a file that is missing or short, can make samples lost.

**Test.** `TestAReadErrorThatPassesLosesNothing` and `TestNothingIsGivenUpWhileAnotherReplicaCannotRead` in `storage/rawstore`.

**Cost.** A sector that stays unreadable on the only replica is never given up by itself, and a push that repeats a sample in it stops the shard. The runbook says what to do. The reply to a repair has a new field, which older builds ignore.
