# A sample that was held for a failover was dropped if nothing followed it

**How it showed.** One of a pair took a series over and died after one sample. The other's next sample, which was its last, got a 2xx and was never saved. Nor was the stale marker of a series that had outlasted the followed replica's, so the series did not end.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** After a failover, a sample waits for either replica to show the interval. It was dropped after a day, when too much was held, or when its series was forgotten. A marker was dropped because its series had one, though a value in the same batch was about to revive it.

**Fix.** When the wait is over, the last known interval decides. The wait is 5 minutes or two intervals, and a day only if no interval was ever known. A series with held samples is not forgotten. A marker is needed if its replica has a value between the series' marker and it.

**Test.** `TestALoneSampleAfterAHandoverIsSaved`, `TestASeriesIsNotForgottenWithItsHeldSamples` and `TestASeriesThatOutlastsTheFollowedReplicasMarkerEnds` in `internal/collector/receive`.

**Cost.** The rule is part of format 5.
