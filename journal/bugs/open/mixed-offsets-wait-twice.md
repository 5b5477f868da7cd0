# A rule that mixes an offset with the present waits for late hosts twice (open)

**How it showed.** Such a rule pages late by its hosts' delay, if that is under `max_staleness`. So does an alert on a recording rule that has the offset.

**Found by.** The author of [the fix for offsets](../../decisions/alerts/offsets.md), and a tester.

**Cause.** A rule is moved back as a whole, by the least offset of its selectors, and has one watermark for all of them.

**Fix.** None. The page is late by at most `max_staleness`, and is neither lost nor false. Each part of a query would need its own watermark, and shards would have to compute a step before their hosts have reached it.

**Test.** `TestARuleThatAlsoReadsThePresentWaitsOnlyForWhatItReads` is expected to fail.
