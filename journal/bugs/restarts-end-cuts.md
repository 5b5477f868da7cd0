# A cut ends early once every server that knew it has restarted (open)

**How it showed.** After all servers had restarted, a query at a cut of a few seconds before was refused as `cut_expired`. So it is once all three replicas of a shard have restarted or moved. No answer is wrong.

**Cause.** What leads back from a roster to its earlier positions is only in memory. A replica that starts knows the positions since its checkpoint, and a mirror those since its snapshot.

**Fix.** None was built. The log cannot be replayed from earlier, since that needs the raw samples as they were. So each producer's progress, catalogs and late samples of 15 minutes would have to be in every checkpoint, and in every mirror's snapshot.

A later plan ends no cut, and changes nothing in its answer. The certificate then has that plan's version, as it must say which one was used.

**Test.** `TestACutOutlivesTheRestartOfEveryServer`, which is expected to fail, and `TestACutGivesTheSameAnswerUnderAnyLaterPlan`. Both are in `internal/query`.
