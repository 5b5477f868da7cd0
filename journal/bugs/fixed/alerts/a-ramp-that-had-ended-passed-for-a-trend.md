# A ramp that had ended passed for a trend, and confirmed a false page

**How it showed.** `workers` had fallen by one a minute on all hosts until three minutes before one target began to fail. `sum(workers) < sum(workers offset 1m)` fired. No release had this.

**Found by.** A tester of [the fix for old steps](an-old-step-of-a-gauge-passed-for-a-trend.md).

**Cause.** The gauge had fallen in both halves of the last ten minutes, so it was carried on at that slope, however long it had been still since.

**Fix.** A gauge keeps its value if it has been still for over twice the longest pause between its changes.

**Test.** `TestARampThatHasEndedIsNoTrend` in `internal/ruler`.

**Cost.** A gauge that only took an unusually long pause is kept flat. One whose ramp ended less than two pauses ago is still carried on, since its samples do not yet show the end.
