# An outage loses a page that reads a delayed recorded name beside the present (open)

**How it showed.** `total` was recorded with `query_offset: 90s`, and an alert in another group was `total > 2 * sum(prompt)`. A queue was deep for 45 s, and rules then stood still for 100 s. The alert never fired.

**Found by.** An independent test of alerts.

**Cause.** What has been recorded goes by when the cut was taken, and not by the alert's step. So live steps see the name 90 s back, steps that are caught up see it at their own time, and what lies between is never seen.
So it is for each query that `AsDue` leaves as it is written: one that also reads a later time, or has the name in a subquery or in too short a window. A namesake with a longer delay has the same hole.

**Fix.** To rewrite these queries too [was tried, and undone](../fixed/alerts/an-outage-skips-delayed-recorded-steps.md), since it made pages late or false with no fault. The engine would have to know, for each rule, what had been recorded when each step was due.

**Test.** `TestAnOutageSkipsNoStepOfADelayedNameBesideThePresent` in `internal/ruler` is expected to fail.
