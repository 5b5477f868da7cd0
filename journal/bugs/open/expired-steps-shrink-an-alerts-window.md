# Expired steps are left out of an alert's window (open)

**How it showed.** Traffic was steady. `sum_over_time` of a recorded name, over a window that began near the retention's end, was up to a tenth short, and paged.

**Found by.** An independent test of alerts.

**Cause.** `leaveOutExpired` drops steps whose samples have expired with no evidence, if they are under a tenth of the window. The alert should be unknown.

**Fix.** None has been tried.

**Test.** `TestAnAlertsWindowLacksNoExpiredStep` in `internal/ruler` is expected to fail.
