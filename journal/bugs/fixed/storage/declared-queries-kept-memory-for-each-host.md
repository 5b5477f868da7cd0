# Declared queries kept memory for each host, which no share had

**How it showed.** A server of 512 MiB with 3,000 hosts took 4,000 declared queries like `count(load > 7)`. Within a minute it kept 530 MiB, of which 65 were charged, and refused new hosts. 0.6 does the same.

**Found by.** An independent test of the changes to memory.

**Cause.** Each pair of a view and a producer takes about 45 bytes: its binding in `promql/program`, and an entry in each of the two lists of `storage/feeds`. A set is weighed before any producer feeds it.

**Fix.** A view's feeders count in its shard's budget as its steps do, from the moment that they are found. A view that is closed for lack of room now gives them back too. Weighing a set by today's fleet would not do, since the fleet grows later.
The same server then peaked at 378 MiB, kept 210 with 189 charged, and took new hosts, in one run.

**A bug of the fix.** An independent test found that a third of a plan which had fitted in 1 GiB was no longer summarized. Feeders now have room of their own, as large as the budget, and take from the steps' only beyond it. The test's bound rose by that room. The first server then peaked at 417 to 478 MiB in three runs.

**Cost.** Views that do not fit are answered from raw samples, where they used to overrun `--memory`. A view is weighed again only once its feeders have changed by an eighth.

**Test.** `fleetviews_test.go` in `query`.
