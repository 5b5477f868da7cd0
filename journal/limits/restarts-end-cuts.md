# A cut ends early once every server that knew it has restarted (a limit)

**How it showed.** After all servers had restarted, a query at a cut of a few seconds before was refused as `cut_expired`. So it is once all three replicas of a shard have restarted or moved. No answer is wrong.

**Found by.** The outside review of 0.2.

**Cause.** What leads back from a roster to its earlier positions is only in memory. A replica that starts knows the positions since its checkpoint, and a mirror those since its snapshot.

**Fix.** None. Answering from the newest position, up to the cut's watermark, was tried in 400 random fleets, 15 s after the cut. That gave other values in 32, and other producers in 389.
A cut could carry each shard's last revision, to rule out the first. But only 72 had had none, and 70 of those still gave other producers. A refusal is better than that.
The log cannot be replayed from earlier, since that needs the raw samples as they were. So each producer's progress, catalogs and late samples of 15 minutes would have to be in every checkpoint, and in every mirror's snapshot.

A later plan ends no cut, and changes nothing in its answer. The certificate then has that plan's version, as it must say which one was used.

**Test.** `TestACutIsRefusedOnceEveryServerHasRestarted` and `TestACutGivesTheSameAnswerUnderAnyLaterPlan`. Both are in `internal/query`.
