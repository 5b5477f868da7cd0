# A subquery of raw samples beside a recorded name was refused, and its alert never decided

**How it showed.** With no fault, `avg_over_time((max(used) / job:used)[5m:1m])` got a 503 for 45 s of each minute. Its alert had decided no step after 110 s. 0.6 does the same.

**Found by.** An independent test of fixes to rules.

**Cause.** The `max` is a query of its own, on the subquery's grid, which ends between two steps. That query's grid ends on one, and the difference was taken for a watermark that had cut it short.

**Fix.** The steps are compared, and not the ends. No other place compares two such grids. It costs nothing.

**Test.** `TestASubqueryOfSamplesBesideARecordedNameIsAnsweredBetweenItsSteps` in `ruler`.
