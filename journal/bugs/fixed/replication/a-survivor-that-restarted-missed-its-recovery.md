# A recovery came to nothing if its survivor restarted before it heard

**How it showed.** In a recorded run. `vouch recover --yes` succeeds, and the survivor is killed within three seconds. It comes back, and its shards have no majority for good. Nothing says that the command must be run again.

**Found by.** An independent check of the promises.

**Cause.** Only the process that was named may begin the new group, or a copy of its disk could do so a second time. Its successor did nothing, in silence.

**Fix.** It logs that, and after 5 s repeats the recovery as another history, without the same servers. It does so only within an hour of the command, if no replica in touch shows that the group has begun, and if exactly the same is kept. Otherwise it is for the operator again.
A survivor whose own disk may be old, after a reboot or as a copy, waits for all the log's owners. At first it did not, which lost acknowledged entries if a server that was left out had come back and was away again, while the survivor's volume was rolled back and the third was empty. So did a sound survivor of one log that repeated the recovery for the rolled-back survivor of another. It now does that only if all that log's owners are in touch. Neither was in a release.

**Test.** `TestARecoveryGoesOnThoughItsSurvivorRestartsBeforeItHears`, `TestARecoveryIsNotRepeatedWithoutAMemberThatMayHaveComeBack` and `TestASurvivorDoesNotRepeatAnothersRecoveryWithoutAMember` in `log/consensus`.

**Cost.** The record of a recovery has two more fields, which an older version ignores. If the survivor has rebooted, or two survivors have restarted, and a machine is gone for good, the command must be run again, as the survivor logs.
