# A standby's backlog changed a clean answer if its leader was cut off too

**How it showed.** The standby's last scrape to arrive was at 68 s, and the leader's at 75 s. An answer for 86 s was clean. The standby came back first, and its scrape of 83 s changed that answer.

**Found by.** A tester, on real processes.

**Cause.** The seal left an absent standby out, and went up to the leader's next turn. But the standby's scrape just before that turn is published if the leader misses it.

**Fix.** The seal stays short of a silent replica's turn that could stand in for the other's next, until that arrives. The turn is worked out from its newest sample and shortest interval, so it is that of one target if a host has several.

**Cost.** While a replica is dead, answers stay up to half an interval older, as they were while it lived. That is only for intervals up to 40 s. Longer ones, and hosts with several targets, are [still open](the-seal-misses-some-stand-ins.md).

**Test.** `TestAStandbysBacklogRevisesNoAnswerIfItsLeaderIsCutOffToo` and `TestADeadReplicaMakesAnswersNoOlderThanALiveOne`.
