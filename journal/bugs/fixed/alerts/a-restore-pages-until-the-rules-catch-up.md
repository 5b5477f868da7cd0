# A restore pages `VouchRulesUnknown` until the rules have caught up

**How it showed.** A backup that was three minutes old was restored, a few seconds after the old cluster had stopped. The alert was sent as a page, and was resolved a second later.

**Found by.** A tester of the operator's tools.

**Cause.** The rules' last decisions are those of the backup. If that is over 2 minutes old, they count as stalled from the first moment, however soon they catch up.

**Fix.** None yet. Counting the 2 minutes from the end of the lost time was tried, and ends this page. But the ledger cannot tell such a restore from a recovery after a real outage. In a test of an hour's stall, it withdrew the true page for 2 minutes after the break, while no rule was being decided. So it was not kept.

**Closed** by [the outbox](../../../decisions/alerts/outbox.md). For 30 s after the lost time the alert is not raised anew, and one that has been sent stays.

**Test.** `TestRulesThatCatchUpAtOnceAfterARestorePageNobody` and `TestARecoveryWithdrawsNoPageForRulesThatAreStillStalled` in `internal/ruler/notify`.
