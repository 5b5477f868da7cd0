# A scraped target whose clock was ahead from the start was lost in silence

**How it showed.** Its `up` was 1, and the sum was a clean 10 for 30.

**Found by.** An independent tester, on real processes.

**Cause.** The collector dropped samples that were over a minute ahead, and told of a failure only for series that it had seen before.

**Fix.** Such a series begins with a stale marker, and is failing until it has a sample that can be saved. Prometheus's library drops those that are over ten minutes ahead without saying which, so they still leave no trace.

**Test.** `TestATargetWhoseClockHasAlwaysBeenFarAheadIsNamed`.
