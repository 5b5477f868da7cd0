# A recovery discarded a whole shard because one of its files was missing

**How it showed.** The survivor of a recovery lacked one file of old samples. All of the shard was set aside, and it failed for good.

**Found by.** The outside review of 0.2.

**Cause.** To learn a checkpoint's position, the store opened every file, and took any error to mean another history.

**Fix.** It reads the manifest alone. If the disk gives an error, it waits and tries again.

**Test.** `TestARecoveryKeepsACheckpointThatLacksAFile` in `internal/storage/store`.
