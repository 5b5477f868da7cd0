# A pair's first scrape after a hole was saved twice if its replicas were nearly half an interval apart

**How it showed.** An outside recorder found two samples of a pair's series 488 ms apart, at an interval of a second, just after a hole that both replicas had. A count over that time was one too many.

**Found by.** An independent check of the promises.

**Cause.** A saved sample covers a little less than half an interval before it, as the sample at the start of a short hole covers the rest. [The first fix](pair-half-an-interval-apart.md) saw that nothing does so before a series' first sample. Nothing does at the end of a long hole either.

**Fix.** A saved sample covers the whole half for any sample that is over two intervals after the one before it.

**Test.** `TestAPairHasNoTwoSamplesWithinHalfAnIntervalAfterAHole`.
