# A name that several groups record has holes after a pair's restart (open)

**How it showed.** Eight groups recorded one metric. When a replica restarted, results that the other had sent were never shown, and their time was a `gap`. `ALERTS` fares alike, also when alerts of several groups come and go in a healthy pair.

**Found by.** An independent test of clients. Another, of pairs, found the faults of the attempt below.

**Cause.** A recorded metric is one target, with one boundary between two senders' terms. Each group has a timer of its own on each replica, so that boundary is up to an interval from some groups' turns.

**What failed.** Commit 1d172d6d made a target of each alert's name, and parted other results by the label with the fewest values that told their timers apart. It closed the holes, and was undone since it gave clean wrong answers.
- That label may vary within a rule, whose results then came from two replicas. One that replaced another counted twice: a clean 200 for 100, at 32 of 160 times. So did a warning that became critical.
- A rule whose label or alert's name had been edited on one replica counted twice, where it had been withheld.
- With 1,500 names of alerts, the search for edited rules took most of a core.

**Fix.** None has been built. No label is known to be constant within a rule, so series that a sender evaluates on one timer must stay with one replica, whatever their labels.

**Test.** `TestANameThatSeveralGroupsRecordOutlastsARollingRestart` in `internal/query` is expected to fail. `TestAnAlertThatReplacesAnotherCountsOnce` fails with the attempt.
