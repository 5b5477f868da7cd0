# Expired steps are left out of an alert's window

**How it showed.** Traffic was steady. `sum_over_time` of a recorded name, over a window that began near the retention's end, was up to a tenth short, and paged.
With `min_coverage=0`, such a window also lacked the samples that were left of a step which had partly expired.

**Found by.** An independent test of alerts, and an outside recorder.

**Cause.** `leaveOutExpired` dropped the steps whose samples had expired with no evidence, if they were under a tenth of the window. Holes of that size count for nothing in an alert either. And it left them out whatever coverage was asked for.

**Fix.** Where a window begins within the retention, a Prometheus has all its steps. So if it lacks any, the answer warns and an alert is unknown, unless its total is too high already. With `min_coverage=0` no step is left out.
A window that begins before the retention's end makes do as before.

**Cost.** If a window is just as long as the retention, alerts on its total can be unknown after each expiry, for up to the rule's own window.

**Test.** `TestAnAlertsWindowLacksNoExpiredStep` in `internal/ruler`.

**A bug of the fix.** An independent test of the fix found that an alert on `avg_over_time` of a recorded ratio, over just the retention, paged late after each expiry.
An alert now reads a window that is within a tenth of all the whole steps like one that is longer than the retention, if it takes no total, or divides totals that lack the same steps.
`TestAMeanOverTheWholeRetentionIsDecidedAfterAnExpiry` shows that, and that a total stays unknown.
