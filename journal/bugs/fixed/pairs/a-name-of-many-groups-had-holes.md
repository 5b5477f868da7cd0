# A name that several groups record had holes after a pair's restart

**How it showed.** Eight groups recorded one metric. When a replica restarted, results that the other had sent were never shown, and their time was a `gap`. `ALERTS` fared alike.

**Found by.** An independent test of clients.

**Cause.** A recorded metric was one target, with one boundary between two senders' terms. Each group has a timer of its own on each replica, so that boundary was up to an interval from some groups' turns.

**Fix.** Each alert's name is a target from the start. Other results are parted once one sender has evaluated them at times that are no whole seconds apart, by the label with the fewest values that tells the timers apart.
Of 200 rolling restarts with four groups, 190 failed the test, and none does now.

**Not chosen.** With a target for each series, one rule's results could come from two replicas, and one that replaces another could count twice.

**Cost.** A pass over such a target's series at each decision. Groups whose timers are whole seconds apart on both replicas stay one target.

**Test.** `TestANameThatSeveralGroupsRecordOutlastsARollingRestart`.
