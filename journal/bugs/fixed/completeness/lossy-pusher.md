# A pusher's lost samples were clean after two gaps, or if it came back off its schedule

**How it showed.** With one request in four arriving, answers were a clean 2 in place of 8 from the third gap on. A restart or a failover of 9 s at an interval of 1 s was clean too.

**Found by.** The outside review of 0.2.

**Cause.** The roster remembered two gaps and took the shorter for the interval. A gap of under 10 s counted only if it was a whole number of intervals.

**Fix.** A series that has been regular is held to that interval, and any gap of two is named. Ten gaps alike make a new interval, and are taken back. A change of replica needs no regular past.

**Test.** `TestASlowerPaceIsNamedUntilItHasHeld` and `TestAShortPauseOffTheScheduleIsAGap`.

**Cost.** It takes format 5, and 64 bytes for a series in place of 56. A pusher whose interval is doubled or more is named and withheld between its samples for ten of them.
