# Time that a restore or a recovery had lost was a clean zero

**How it showed.** A series that began after the backup was 4, and after the restore a clean 0. With a shard recovered from nobody, a sum of 20 was a clean 14.

**Cause.** The gap was noted only for series that the roster knew.

**Fix.** The shard keeps the lost time itself, in checkpoints and for mirrors. Every answer that reads it has a warning. For an alerting rule, all is unknown at a step where it is over a tenth of a window.

**Test.** `TestLostTimeIsNamedEvenForSeriesThatWereNeverSeen`.

**Cost.** Checkpoints and deltas have it from format 5. After a restore or a recovery, a rule with a long window may keep its state for up to 15 minutes, also one that would have fired.
