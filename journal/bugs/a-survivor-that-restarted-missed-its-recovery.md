# A recovery came to nothing if its survivor restarted before it heard

**How it showed.** In a recorded run. `vouch recover --yes` succeeds, and the survivor is killed within three seconds. It comes back, and its shards have no majority for good. Nothing says that the command must be run again.

**Cause.** Only the process that was named may begin the new group, or a copy of its disk could do so a second time. Its successor did nothing, in silence.

**Fix.** It logs that, and after 5 s repeats the recovery as another history. It does so only within an hour of the command, if all of the log's owners are in touch and none shows that the group has begun, and if exactly the same is kept. Otherwise it is for the operator again.
At first it also went by the command's `--without`. That lost acknowledged entries if such a server had come back and was away again, while the survivor's volume was rolled back and the third was empty. It was in no release.

**Test.** `TestARecoveryGoesOnThoughItsSurvivorRestartsBeforeItHears` and `TestARecoveryIsNotRepeatedWithoutAMemberThatMayHaveComeBack` in `log/consensus`.

**Cost.** The record of a recovery has one more field, which an older version ignores. With a machine that is gone for good, the command must be run again, as the survivor logs.
