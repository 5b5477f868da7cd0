# A restarted replica's roster could differ from the others'

**How it showed.** Checkpoints differed in 26 of some 18,000 random logs. No answer did.

**Found by.** An independent test of an aged cluster, which also found that all agreed without the shortcut for routine turns.

**Cause.** That shortcut goes by the time of a lane's newest break. A restart worked it out from the breaks that were left after trimming.

**Fix.** The checkpoint has it. Those random logs were not at hand, and were not run again.

**Test.** `TestTheNewestBreakOutlastsARestart`.

**Cost.** A few bytes for each lane in a checkpoint.
