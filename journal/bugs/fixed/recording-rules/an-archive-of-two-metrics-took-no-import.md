# The archive of a rule whose selector has two metrics took in no import

**How it showed.** `sum({__name__=~"net_in|net_out"})` was archived, and a second host was then imported. The expression gave 4, and the archive 2 for good.

**Found by.** A tester of [the fix that caused it](an-unrelated-import-erased-an-archive.md).

**Cause.** `count_over_time` drops the metric's name, so counting the block's inputs failed on two series with the same labels. A block without that count is never replaced.

**Fix.** The inputs of such a selector are counted for one metric at a time.

**Test.** `TestAnArchiveOfTwoMetricsWithTheSameLabelsTakesAnImport` in `internal/ruler`.

**Cost.** One more query for each metric that it selects, and each block.
