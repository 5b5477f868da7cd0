# `explain` promised summaries that never answered

**How it showed.** `histogram_count(sum(h))` and a subquery with a step of 500 ms were explained as `summary`, and always went to raw samples.

**Found by.** The outside review of 0.2.

**Cause.** The planner took both, and only the answer found that it could not use them.

**Fix.** The planner refuses them, and says why.

**Test.** `TestExplainPromisesNoSummariesThatCannotAnswer`.

**Cost.** Such a sum goes to raw samples also where each group has one histogram.
