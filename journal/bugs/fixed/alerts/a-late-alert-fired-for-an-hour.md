# An alert that was raised late, and had ended, could go on firing for an hour

**How it showed.** After the rules had stood still for 17 minutes, 5 of 12 alerts that had ended were still firing in a real Alertmanager, with 54 minutes to go. So was a late one whose rule, the last, had been deleted. Other late alerts resolved up to 22 s later than before.

**Found by.** A tester of [the fix that caused the last two](a-page-of-an-outage-was-cut-short.md).

**Cause.** Such an alert was sent with the end that it was to last until. But Alertmanager does not bring the end of a firing alert forward, unless that end is past. So it took a later resend, and there was none for an alert whose step was 15 minutes old, or once no rule was left.

**Fix.** It is sent again when its time is up. The 15 minutes of resends count from then, for a server that takes over.

**Test.** `TestAnAlertThatWasMadeToLastIsResolvedWhenItsTimeIsUp` in `internal/ruler`.
