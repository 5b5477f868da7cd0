# Samples that were lost just after a series came back were clean

**How it showed.** A pushed series ended, was back 100 s later, and lost its next two samples. No answer named it.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The time for which it was away was learned as one of its two gaps, and a gap is named only if it is well over both.

**Fix.** The time after a stale marker is not learned.

**Test.** `TestALossIsNamedJustAfterASeriesIsBack`.

**Cost.** It takes format 5.
