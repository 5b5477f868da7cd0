# A restart with new labels counted dated series twice

**How it showed.** At an interval of 5 s, the clean sum was 31 to 33 for 20.

**Found by.** An independent tester, on real processes.

**Cause.** The collector waits 6 s to be sure that a target of its last run has gone. By then the successor had had two scrapes, and no longer passed for new.

**Fix.** Any target of that endpoint whose labels are new in this run can succeed it.

**Test.** `TestADatedSeriesEndsThoughItsNewLabelsHaveHadSeveralScrapesSinceARestart`.
