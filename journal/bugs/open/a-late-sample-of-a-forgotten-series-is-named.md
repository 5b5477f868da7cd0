# A late sample of a series that is forgotten has its host named (open)

**How it showed.** One new sample was pushed into the middle of a series that had ended over two hours before. Answers about the minutes after it then named the host, also half an hour later. The values were right. Before the series was forgotten, the same push named nobody.

**Found by.** The independent check of the promises.

**Cause.** The series gets a new column, so its lane sees one that stops without a marker. [A mere resend](../fixed/completeness/an-old-sample-revives-a-forgotten-series.md) no longer does that.

**Fix.** None. The lane would have to learn the rest of the series from the store.

**Test.** `TestALateSampleOfAForgottenSeriesNamesNobody` in `internal/query`, which is expected to fail.
