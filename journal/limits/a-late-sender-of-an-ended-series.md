# A late sender is not waited for once another has ended a series (a limit)

**How it showed.** One replica's good scrape lacked a series while the other was 25 s late. A clean answer lacked the samples that only the late one had.

**Found by.** The enumeration of worlds, whose oracle then excused it.

**Cause.** A sender that is late looks like one that has died, and was taken for that.

**Fix.** For pushers, the series is named while the silent one has sent nothing as new as the ending, for up to five minutes after its last sample. That counts against no group.
A pusher has been heard only as far as its overdue series that another sender goes on with, since those show a queue that is behind. That took 28 wrong worlds of 600 to none.
An import announces each series' next sample, and is waited for in the same way until that has come. One that has finished names nothing.
If the other sender has been heard since, the rest of its last turn is named. The marker used to hide that value in a clean answer.

**What is left.** A silent collector is not waited for. One that is cut off has sent the same as a redundant one that was stopped, or whose pod was replaced.
Naming both was built. Six tests of replaced collectors then named healthy hosts. With those left out, an independent tester stopped one of two collectors, and every host with a series that then ended was named for five minutes. So it was undone.
The answer is wrong only if the two collectors begin to differ just while one is cut off, and it is put right when that one is back.

Of 2,000 worlds with two senders that differ, lags and divided scrapes, 11 still have a clean answer without a series, where 17 had. In each, one sender ends or relabels the series within an interval or two of the other's relabelling or resuming it. No fix has been tried for those.

**Test.** `TestALateReplicaIsWaitedForUntilAllItsQueuesAreBack`, `TestAPairThatDiffersAndFaltersShowsOneView`, `TestASeriesThatALiveSenderHasEndedIsNamedWhileAnImportMayHaveIt` and `TestAnothersEndingHidesNoValueOfAReplicaInACleanAnswer`.
`TestACollectorThatIsCutOffIsNotWaitedForLikeOneThatWasStopped` has the twins, which send the same at the same times. `TestASeriesThatOneSenderEndsIsNamedWhileTheOtherBeginsItAnew` has two of those worlds.
Since [each turn went to one sender](../../docs/pairs.md), no late sender is waited for: the series is named once its second scrape has come.

**Cost.** Answers warn about series that end while one replica of a pair is restarting. An import sends one more note for each series and slice.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. The samples were not acknowledged, and the answer is the live sender's own. Its twin holds with a stopped collector.

**Since.** A collector now [says when it stops in order](../bugs/fixed/completeness/a-collector-stopped-without-a-word.md). So the twin holds only for collectors before 0.7. For later ones this is [an open bug](../bugs/open/a-cut-off-collector-is-not-waited-for.md).
