# A new series of a pair's second scrape can wait, though both replicas have sent it (open)

**How it showed.** Both replicas had the series acknowledged, and answers still lacked it. Its host was named as `absent`, and the value was shown later.

**Found by.** `TestQueuesThatStall`, in [one of 1,600 seeds](../fixed/completeness/a-stalled-queue-passes-for-new-labels.md).

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** `TestAPairsNewSeriesIsShownOnceBothReplicasHaveSentIt`, which is expected to fail. It still demands that no clean answer lacks the value, and that it is shown in the end.
