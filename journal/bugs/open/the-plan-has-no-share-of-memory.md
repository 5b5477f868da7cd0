# Declared and learned queries have no share of memory (open)

**How it showed.** 48,000 declared queries took three servers of 512 MiB past 768. So did 750 learned ones with 22 KB of patterns each. Both are in the log, so a restart does not shed them.

**Found by.** An independent test of the limits of memory.

**Cause.** Their limits are the same whatever `--memory` is. A plain query keeps about 15 KB, and a pattern some twenty times its weight.

**Fix.** None has been tried.

**Test.** `TestAQuerysWeightCountsWhatItsPatternsCompileTo` in `internal/promql/plan` is expected to fail. No test shows the limits: the plan is not told of the memory, so only a real server would.
