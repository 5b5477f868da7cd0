# An import hid the scrapes just before remote write began, if the series had lately fallen

**How it showed.** `TestMovingOverByTheGuide` failed once on a busy machine: `node_load1` lacked the last 16 s before its Prometheus began to push. The samples were saved under `__sender__`, and the host was named for the gap. Tracing every series showed the same in each of two further runs, for about 20 of 174.

**Found by.** That test.

**Cause.** Two senders may meet in a counter only where no reset can be faked, and so not just after a fall. A gauge of no declared type that rises, with one fall, passes for a counter. But an import and the pushes of the same Prometheus are one scraper's readings, whose order is not in doubt.

Our first guesses were the imported interval and the evaluation of `max_over_time`. Rising series showed no fault in either, in 300 seeds.

**Fix.** Two readings may meet if the import has both.

**Test.** `TestEveryScrapeIsShownWhereAnImportMeetsItsPushes`.
