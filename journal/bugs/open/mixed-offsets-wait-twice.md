# A rule that mixes an offset with the present waits for late hosts twice (open)

**How it showed.** Such a rule pages late by its hosts' delay, if that is under `max_staleness`. So does an alert on a recording rule that has the offset, and one that reads the present beside [a name with a `query_offset`](../fixed/alerts/an-outage-skips-delayed-recorded-steps.md), whose delay now counts as an offset.

**Found by.** The author of [the fix for offsets](../../decisions/alerts/offsets.md), and a tester.

**Cause.** A rule is moved back as a whole, by the least offset of its selectors, and has one watermark for all of them.

**Fix.** None. The page is late by at most `max_staleness`, and is neither lost nor false. Each part of a query would need its own watermark, and shards would have to compute a step before their hosts have reached it.
Two shorter ways were thought through, and not built. To lower the step's bound on staleness would name healthy hosts in its pages. To shift by the longest offset, and read the present with a negative one, would take raw samples at every step.

**Test.** `TestARuleThatAlsoReadsThePresentWaitsOnlyForWhatItReads` is expected to fail.
