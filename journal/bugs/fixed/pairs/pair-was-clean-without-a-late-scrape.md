# A pair was clean without a late scrape

**How it showed.** Both replicas lost their link. While only the leader was overdue, a count was a clean 2. After the backlogs it was a clean 3 for the same time.

**Found by.** An independent test of recorded histories.

**Cause.** `moveSeal` passed over the absent leader, so the standby's later turn vouched for the leader's missed one.

**Fix.** The seal stays before that turn until the standby has spoken for it, if its own turn is within 20 s. At intervals over 40 s it can be later, and such an answer can still change.

**Test.** `TestAStandbyDoesNotVouchForATurnThatItsLeaderMayYetSend`.

**Cost.** Answers are up to half an interval older while both replicas are silent.
