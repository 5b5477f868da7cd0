# `min` and `quantile` gave a window of a recorded total that is withheld

**How it showed.** Two of the busiest depot's hosts were dark. `sum_over_time` of its recorded total was withheld, but `min` of those windows gave it, as 400 for 3,000.

**Found by.** An independent test of [the fix for rankings](rankings-show-a-dark-group.md).

**Cause.** The answer's windows lack the withheld steps. Those by which the pick was judged had them, so there a sound depot was the least.

**Fix.** `evaluatePart` sees the rules' steps as the answer does, also for a computed `k`.

**Cost.** That evaluation now judges the rules' steps too, which was not timed.

**Test.** `TestNoWindowOfAWithheldRecordedTotalIsPicked` in `internal/ruler`.
