# The lost half of the first OTLP export that its sender splits is clean for a while (a limit)

**How it showed.** A sender began to split its exports over two requests, and one request of the first such export was lost. Its series seemed to have ended and come back, and a count over that time was short and clean for good.

**Found by.** The outside review of 0.2.

**Cause.** OTLP does not say whether a request is a whole export. One that lacks a series ends it, as the interface says, until the sender has been seen to split.

**Fix.** Once it has been, the time for which the series was left out is a gap. At first only a series that was left out and then came on time showed that. It could take two more exports, and never happened if those were whole.
Two more things now show it as the series returns: an earlier request had other series with that very timestamp, or the series is one that a scraper has in every scrape.
Until then no fix is possible: a complete export without the series is the same request, and naming both would name every series that ends.

**Tried.** Naming every series that is back after one export without it. That named the loss, and for good also a gauge that was not observed once, and a series that a processor had filtered by its value.

**Test.** `TestTheLostHalfOfAFirstSplitExportIsCleanLikeAnEnding` shows that both histories send the same bytes, and pins the answer. `TestTheLostHalfOfAFirstSplitExportIsNamed` and `TestTheLostPartOfAnExportIsNamedAsSoonAsTheNextShowsASplit` have the time after that.
A sender that [filters a scraper's own series by value](../bugs/fixed/completeness/a-filtered-zero-proved-a-split.md) passes for one that splits, so one case of `TestAnExporterThatFiltersDurationsPassesForOneThatSplitsOnlyOnceItSendsSome` pins the limit.

**Cost.** The rule is part of format 5, and its two additions of format 7.

**Why not the safe answer.** Answers wait 2 s for the other half. To wait for the next export would make them a minute older at each ending. The series' return is no evidence either, since an SDK leaves out a gauge that it has not observed.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. It was never acknowledged. Its twin holds. sum(z) still had the earlier value of the lost half, as in Prometheus.
