# Time that a restore or a recovery had lost was a clean zero

**How it showed.** A series that began after the backup was 4, and after the restore a clean 0. With a shard recovered from nobody, a sum of 20 was a clean 14.

**Found by.** The outside review of 0.2.

**Cause.** The gap was noted only for series that the roster knew.

**Fix.** The shard keeps the lost time itself, in checkpoints and for mirrors. It begins where the slowest live producer had got to. Every answer that reads it has a warning. An alerting rule takes it as unknown while it is over a tenth of a window, also for `absent`. What is too high all the same still fires.

**Test.** `TestLostTimeIsNamedEvenForSeriesThatWereNeverSeen` and `TestLostTimeBeginsWhereALateSenderHadGotTo`, with `TestLostTimeBeginsWhereASenderThatIsNotWaitedForHadGotTo`.

**Cost.** Checkpoints and deltas have it from format 5. After a restore or a recovery, a rule that looks for too little keeps its state for most of its window.
