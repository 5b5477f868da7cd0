# An archived step whose window had lost time lacked the warning of that

**How it showed.** A shard had lost a minute. Three minutes after it, a rule on `increase(x[5m])` warned that whole series may be missing. Once that step was archived, it no longer did.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** The warning went by the times that the query reads. For an archived name those are the rule's steps, and not the windows behind them.

**Fix.** A block notes how far before and after a step its rule read, so that no later edit changes that. The warning takes that time in too.

**Test.** `TestAStepWhoseWindowHasLostTimeWarnsOfItFromTheArchiveToo` in `internal/ruler`.

**Cost.** Blocks have two new fields in format 5. Those from before lack them, and still warn only of lost time among the steps themselves. An alerting rule that reads an archive still weighs lost time by the steps alone.
