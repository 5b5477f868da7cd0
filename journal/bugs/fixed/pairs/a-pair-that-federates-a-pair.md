# A pair that federated from a pair was a lasting conflict

**How it showed.** Every sum was refused, with the advice to add a replica label.

**Found by.** Independent tests on real processes.

**Cause.** A gateway kept only the last of a series' replica labels, so two senders shared a lane.

**Fix.** A replica is named by all of them.

**Test.** `TestEachWayThroughTwoPairsIsASender`.
