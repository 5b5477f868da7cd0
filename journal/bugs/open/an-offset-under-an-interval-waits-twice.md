# An offset counts only in whole intervals (open)

**How it showed.** Samples came 100 s late, and a rule with `interval: 2m` read them with `offset 110s`. It paged 101 s late.

**Found by.** An independent test of alerts.

**Cause.** `findShift` rounds down to the interval, and the rest is waited for again.

**Fix.** None has been tried.

**Test.** `TestAnOffsetCountsThoughItIsUnderAnInterval` in `internal/ruler` is expected to fail.
