# A pair's first scrape was saved twice if its replicas were nearly half an interval apart

**How it showed.** An outside recorder found a series of a pair whose first two samples were 484 ms apart, at an interval of a second. It came with the fix that lets either replica fill the other's holes.

**Found by.** An independent check of the promises.

**Cause.** So that jitter cannot make a hole look filled from both sides, a saved sample covers a little less than half an interval before it. Before the first sample, nothing covers the rest.

**Fix.** There a saved sample covers the whole half.

**Test.** `TestAPairHasNoTwoSamplesWithinHalfAnInterval`.
