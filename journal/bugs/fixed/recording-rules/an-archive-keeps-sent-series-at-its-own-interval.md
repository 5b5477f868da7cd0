# An archive keeps a sent series at its rule's interval

**How it showed.** It is what [an earlier fix](an-archive-resampled-sent-series.md) left. A count of samples changes when the raw ones expire.

**Found by.** A developer.

**Cause.** The archive has a point of each sent series at each step of the rule.

**Fix.** A block has the samples themselves. Those that formats 6 and 7 wrote are read as before.

**Test.** `TestAnArchiveRepeatsNoSentSampleOnceThoseHaveExpired` and `TestAnArchiveHasEachSentSampleAtItsOwnTime`.
