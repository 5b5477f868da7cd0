# A standby's backlog changes a clean answer if its leader is cut off too (open)

**How it showed.** The standby's last scrape to arrive was at 68 s, and the leader's at 75 s. An answer for 86 s was clean. The standby came back first, and its scrape of 83 s changed that answer.

**Found by.** A tester, on real processes.

**Cause.** The seal left an absent standby out, and went up to the leader's next turn. But the standby's scrape just before that turn is published if the leader misses it.

**Fix.** None yet.

**Test.** `TestAStandbysBacklogRevisesNoAnswerIfItsLeaderIsCutOffToo` is expected to fail.
