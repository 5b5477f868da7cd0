# Declared and learned queries have no share of memory

**How it showed.** 48,000 declared queries took three servers of 512 MiB past 768. So did 750 learned ones with 22 KB of patterns each. Both are in the log, so a restart does not shed them.

**Found by.** An independent test of the limits of memory.

**Cause.** Their limits are the same whatever `--memory` is. A plain query keeps about 15 KB, and a pattern some twenty times its weight.

**Fix.** Sets get 20% of the memory, and learned queries 5%, [at what they take](../../../decisions/storage/one-account.md). The server that writes the record weighs it, so the log is applied as before.
A server leaves out of its own plan what was saved and does not fit. The same loads now end at 180 and 302 MiB.

**Cost.** A set is parsed once more as it is put. A small server refuses sets that it used to take.

**Test.** `TestAQuerysWeightCountsWhatItsPatternsCompileTo` and `FuzzAPlanKeepsToItsRoomAndLeavesOutNoMoreThanItMust` in `internal/promql/plan`, and the tests of `tools/memory`.
