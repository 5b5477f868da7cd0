# An alert that ended over 15 minutes before its rule caught up is not sent

**How it showed.** Rules stood still for 20 minutes, and one was true for the first 2. The alert is in `ALERTS`, and Alertmanager never heard of it.

**Found by.** The outside review of 0.2.

**Cause.** An alert that fires at a step that is over 15 minutes old is held until its rule has caught up, and dropped if it has ended by then. [A more recent one is sent](alert-within-a-catch-up.md).

**Fix.** None, by choice. Alertmanager notifies only of an alert that it has seen firing. So to send this one is to say that it fires now, which is false, and after a night's outage would wake somebody for each thing that has long been over. `VouchRulesUnknown` has paged for the outage itself after 2 minutes, if any server was running.

**Closed** by [the outbox](../../../decisions/alerts/outbox.md). The episode is listed in a `VouchAlertsMissed`.

**Test.** `TestAnAlertThatEndedLongBeforeItsRuleCaughtUpIsSent` in `internal/ruler/notify`.
