# A new series of a pair's second scrape can wait, though both replicas have sent it

**How it showed.** Both replicas had the series acknowledged, and answers still lacked it. Its host was named as `absent`, and the value was shown later.

**Found by.** `TestQueuesThatStall`, in [one of 1,600 seeds](../completeness/a-stalled-queue-passes-for-new-labels.md).

**Cause.** Not traced.

**Fix.** None was tried.

**Fix, later.** [Each turn went to one sender](../../../../docs/pairs.md). A new series is shown with the scrape that has it, and waits for nothing of its own.

**Test.** `TestAPairsNewSeriesIsShownOnceBothReplicasHaveSentIt`.
