# History that an import left out for the retention was a clean zero

**How it showed.** Twenty days of a counter were imported into a cluster that keeps fifteen. Its increase over 19 days was a clean 4,316 where it should have been 5,472, and `sum(x_total) or vector(0)` was a clean 0 for the days that had been left out.

**Found by.** A tester of the operator's tools.

**Cause.** Answers warned of the retention only by the horizon, which first moves when a whole file of samples is too old. That can take a day. The import told the operator what it left out, but not the cluster.

**Fix.** While there is no horizon, a query that reads beyond the retention, and before the oldest sample of its shards, gets the same warning if that sample is no more than an hour later than an import would begin. A retention under a day has a 24th of itself for that hour. The horizon was not raised for this, because it never goes back: an operator who then raised the retention and imported again would have been warned of whole history for good.

**Test.** `TestHistoryThatAnImportLeftOutForTheRetentionIsNotACleanZero` in `internal/query`.

**Cost.** Until samples are first dropped, such a query looks at each producer of its shards once more. A cluster that has imported nothing gives the warning too, from about an hour before it is as old as its retention. The cut is inferred, and so [is not always seen](an-import-whose-cut-cannot-be-seen.md). No format changes.
