# An alert sees a sent series as late as its recorded namesake (open)

**How it showed.** Each rule of a name had `query_offset: 90s`, and another site sent series of that name promptly. An alert on them paged 90 s later than in Prometheus.

**Found by.** The project's own developers, by reading.

**Cause.** It came with [the fix for a lost page](../fixed/alerts/an-outage-skips-delayed-recorded-steps.md). That gives the whole selector an offset, and the rules do not say whether anybody sends the name.

**Fix.** None has been tried. The fix was kept, since a lost page is worse than a late one. To add `or r{__sent__=""}` would bring in a Prometheus's copies, and wait for late hosts twice.

**Test.** `TestASentSeriesDoesNotWaitForItsRecordedNamesake` in `internal/ruler` is expected to fail.
