# The lost half of the first OTLP export that its sender splits is clean for a while (open)

**How it showed.** A sender began to split its exports over two requests, and one request of the first such export was lost. Its series seemed to have ended and come back, and a count over that time was short and clean for good.

**Found by.** The outside review of 0.2.

**Cause.** OTLP does not say whether a request is a whole export. One that lacks a series ends it, as the interface says, until the sender has been seen to split.

**Fix.** Once it has been, within two exports of the series' return, the time for which the series was left out is a gap. Until then no fix is possible: a complete export without the series is the same request, and naming both would name every series that ends.

**Test.** `TestTheLostHalfOfAFirstSplitExportIsCleanLikeAnEnding` shows that both histories send the same bytes, and pins the answer. `TestTheLostHalfOfAFirstSplitExportIsNamed` has the time after that.

**Cost.** The rule is part of format 5.

**Why not the safe answer.** Answers wait 2 s for the other half. To wait for the next export would make them a minute older at each ending. The series' return is no evidence either, since an SDK leaves out a gauge that it has not observed.
