# After a restart, summaries lacked dropped samples and no longer warned of the retention

**How it showed.** One replica had dropped a file, and computed summaries that the others copied. Those restarted while it was down, and answered a clean 0 where their own samples gave 100.

**Found by.** The outside review of 0.2.

**Cause.** The highest horizon that a server had heard of was only in memory, and the copied summaries were on its disk.

**Fix.** The file of summaries ends with the horizon, which is taken up before they are. A file without one is not used.

**Test.** `TestSavedSummariesBringTheHorizonUnderWhichTheyWereComputed` in `storage/store`.

**Cost.** Summaries that an older build saved are copied or computed again at the first start.
