# Declared queries keep memory for each host, which no share has (open)

**How it showed.** A server of 512 MiB with 3,000 hosts took 4,000 declared queries like `count(load > 7)`. Within a minute it kept 530 MiB, of which 65 were charged, and refused new hosts. 0.6 does the same.

**Found by.** An independent test of the changes to memory.

**Cause.** Each pair of a view and a producer takes about 45 bytes: its binding in `promql/program`, and an entry in each of the two lists of `storage/feeds`. A set is weighed before any producer feeds it.

**Fix.** None has been tried. Weighing a set by today's fleet would not do, since the fleet grows later. A shard would have to count the pairs against its budget, and shed views as it does for their steps.

**Test.** `TestWhatDeclaredQueriesKeepForEachHostIsCounted` in `internal/query`, which is expected to fail.
