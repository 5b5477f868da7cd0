# After a recovery, an alert that had just resolved went on firing, and its next episode paged nobody

**How it showed.** Two servers of three were lost, the notifying one first. After `vouch recover`, 3 of 6 alerts that had resolved in between were still firing in a real Alertmanager. When they were true again, nobody was paged for those.

**Found by.** A tester of [the fix that caused it](a-restore-sent-an-old-resolution.md), who also wrote this one.

**Cause.** That fix dropped every resolution from before a restore or a recovery, whether it had been sent or not.

**Fix.** It is held back, and sent once its rule has decided a step after the lost time and has no such alert.

**Test.** `TestAResolutionFromBeforeARestoreIsSentOnlyOnceItsRuleHasCaughtUp` in `internal/ruler`.
