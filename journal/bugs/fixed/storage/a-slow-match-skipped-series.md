# A view that was slow to match could skip series, and stay open

**How it showed.** In a review of [the deadline for matching](../summaries/learned-regexes-stalled-summaries.md). A view at the edge of its allowance found only some of a host's series. If it found none, the host was left out of a clean summary.

**Found by.** A reviewer of an earlier fix.

**Cause.** A series that was skipped still added to the allowance. So by the end of the host's list the timer was no longer over, and nobody learned that it had been.

**Fix.** A timer that is over counts no more series, and the view is closed.

**Test.** `TestAMatchThatSkipsASeriesEndsAsAnOverrun` in `internal/storage/feeds`.
