# Two recoveries at once erased the survivor

**How it showed.** `vouch recover --yes` reached two servers at the same moment. The two empty servers then outvoted the survivor, which dropped its log, or the cluster stayed split.

**Found by.** The outside review of 0.2.

**Cause.** Each recovery drew a random name for its history, and a member took such a rival for an unrelated history, as after a restore.

**Fix.** A plan no longer depends on who makes it, and a history is named by a hash of its plan and its parent, so the two are nearly always the same one. Where plans differ, the rival that has come further wins, whoever has more members. A member that goes over keeps its replicas and its store, and nobody leaves a history that has taken entries.

**Test.** `TestRecoveriesThatBeginAtOnceKeepTheSurvivor` in `internal/log/consensus`.

**Cost.** After rivals with different plans it may take another `vouch recover`. If both have taken entries, as on the two sides of a partition with `--without`, they stay apart until an operator empties one side.
