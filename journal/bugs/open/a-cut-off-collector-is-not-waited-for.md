# A collector that is cut off is not waited for once another ends a series (open)

**How it showed.** Two collectors scraped a host, and one was cut off. The other's scrapes then lost a series, which the first still had. Answers about it were clean and empty, and had a gap once the spool had come.

**Found by.** An independent test of [the fix that was to name it](../fixed/completeness/a-collector-stopped-without-a-word.md), on real processes, in five runs of five.

**Cause.** Known only in part. The silent collector's lane does report the series. On real processes `Verdict.Counted` then counts none of that time, so the word of the collector that has the turn stands.
By reading, any later restart of the other collector also passes for the silent one's successor.

**Fix.** Collectors now say when they stop in order, and one that has not is waited for. That works with made-up batches, unless the series ends within 10 s of the silence of the collector that has the turn. It has not worked with real collectors.

**Test.** `TestASeriesThatEndsJustAfterItsFirstCollectorIsCutOffIsNamed` in `internal/query` is expected to fail. It shows the early end alone.
