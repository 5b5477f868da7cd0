# Two sources could become one series

**How it showed.** An import of a Thanos bucket merged the counters of two sites, and their clean rate was 61,612 for 11. Three OTLP resources with equal points gave a clean sum of 2 for 6.

**Found by.** An independent tester, on real processes.

**Cause.** Nothing read `thanos.labels`, and only different values were a conflict.

**Fix.** An import refuses a folder whose blocks differ in those labels, and says how to import each server's. Two OTLP resources with one time are a conflict whatever their values, but for `target_info`.

**Test.** `TestBlocksOfDifferentServersAreNotMerged` and `TestTwoResourcesWithEqualPointsAreAConflict`.
