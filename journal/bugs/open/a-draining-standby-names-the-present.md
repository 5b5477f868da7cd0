# A standby's backlog has series named that the leader has ended (open)

**How it showed.** A standby was cut off for 17 minutes, while series came and went. Their present sum was named or refused for the 34 s in which it caught up, though the leader had every scrape. Some old steps stayed named.

**Found by.** An independent test of [the comparison of old backlogs](../fixed/pairs/an-old-backlog-was-not-compared.md). That is not the cause. In a replay, drains of 2 s and of 34 s named the same steps with it and without it. Two real runs without it were named for 2 s and for over 40 s.

**Cause.** By reading, a standby that is heard again still has the old series, until its own markers arrive. A pair with a lag of 1,000 s also keeps a gap at a target's removal, which has not been traced.

**Fix.** None yet.

**Test.** `TestThePresentIsCleanWhileAStandbyDrainsItsBacklog` has passed since each turn went to one sender. `TestATargetThatALatePairRemovesIsNotNamed` is expected to fail.
