# An outage loses a page that rests on a delayed recorded name (open)

**How it showed.** A recording rule had `query_offset: 90s`, and an alert in another group read it. A queue was deep for 45 s, and the server was then down for 100 s. The alert never fired.

**Found by.** An independent test of alerts.

**Cause.** What has been recorded goes by when the cut was taken, and not by the alert's step. So live steps see the name 90 s back, steps that are caught up see it at their own time, and what lies between is never seen.

**Fix.** None has been tried.

**Test.** `TestAnOutageSkipsNoStepOfADelayedRecordedName` in `internal/ruler` is expected to fail.
