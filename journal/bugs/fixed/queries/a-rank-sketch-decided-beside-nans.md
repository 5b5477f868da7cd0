# A rank sketch decided a comparison wrongly beside NaNs

**How it showed.** Of 2,001 success ratios, 186 were NaN and 14 were bad. With `error_kind=rank`, `quantile(0.097, ratio) < 0.9` was empty and clean from summaries, with no error declared. The exact answer at the same cut was 0.208. 0.6 has it too.

**Found by.** An independent test of the core, on real processes.

**Cause.** A comparison is evaluated at both ends of a sketch's interval, and is decided if those agree. NaNs sort first, so the low end was NaN. That fails `< 0.9` just as the high end of 0.95 does, though all between passes.

**Fix.** An interval that has a NaN at only one end has no bound of either kind, whatever is computed from it. Nor has one with both infinities for its ends, since arithmetic makes NaNs of those. Such a step goes to raw samples, or is refused for its accuracy.
A sketch of bins knows a NaN's place exactly, and a distinct count has none.

**Cost.** A quantile within the sketch's slack of the NaNs is read from raw samples.

**Test.** `TestARankSketchDecidesNothingByAnIntervalThatReachesTheNaNs` in `internal/query`.
