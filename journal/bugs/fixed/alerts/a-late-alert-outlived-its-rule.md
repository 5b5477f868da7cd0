# A late alert fired for an hour if the last rule was deleted and the servers then restarted

**How it showed.** An alert of a rule with a `query_offset` was firing when that rule, the last, was deleted. The servers were restarted before the alert was to resolve, and it stayed in a real Alertmanager for an hour.

**Found by.** A tester of [the fix that was meant to end this](a-late-alert-fired-for-an-hour.md).

**Cause.** The alert was [made to last](a-page-of-an-outage-was-cut-short.md), and a server that starts with no alerting rule sends nothing.

**Fix.** An alert that an edit ends is resolved at once.

**Test.** `TestALateAlertResolvesAtOnceIfItsRuleIsRemoved` in `internal/ruler`.

**Cost.** By reading, it can still happen to an alert that had ended by itself, and was being made to last when the last rule went and all servers restarted.
