# A second sender's backlog of forgotten series counted twice

**How it showed.** One replica of a pair had pushed four hours of pods' series. The other replica then sent the same four hours. For the first two, `count_over_time` was 120 for 60, rates were wrong, and nothing was withheld.

**Found by.** The independent check of the promises, within an hour of [forgetting after two hours](../../../runs/platform.md#churn). A heavy producer, or a server short of memory, had always forgotten after 15 minutes.

**Cause.** A forgotten series gets a new column, of which the splice knew no published sample. So it took the backlog for history that nobody else had.

**Fix.** A sample from before the producer's newest forgotten one has the splice read the published series once. It then treats those samples like a released lane's. Keeping series for `--max-late` would have cost the gain in memory, and left the heavy producers wrong.

**Test.** `TestAReplicasBacklogOfForgottenSeriesCountsOnce` in `internal/query`.
