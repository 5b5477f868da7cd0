# Two jobs on one URL had wrong sums when their labels changed

**How it showed.** Two jobs scraped the same URL of twelve hosts every 10 s, and a label was added. For up to an interval, and in the history, one job's clean sum was as high as 16 and the other's as low as 9.

**Found by.** A tester of [the fix for a target whose labels change](a-relabelled-target-was-counted-twice.md). The sums that were too low came with that fix.

**Cause.** The collector looked for one new target for each URL and producer, so both jobs' old series ended at one job's scrape.

**Fix.** Of several new targets, a removed one takes that which has most of its labels, `job` among them. If labels do not tell, as when both jobs are renamed, each takes a different one.

**Test.** `TestTwoTargetsOfOneURLEachPassTheirSeriesToTheirOwnSuccessor`.

**Cost.** None.
