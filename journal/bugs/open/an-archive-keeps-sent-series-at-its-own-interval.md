# An archive keeps a sent series at its rule's interval (open)

**How it showed.** It is what [an earlier fix](../fixed/recording-rules/an-archive-resampled-sent-series.md) left. A count of samples changes when the raw ones expire.

**Found by.** A developer.

**Cause.** The archive has a point of each sent series at each step of the rule.

**Fix.** None yet.

**Test.** `TestAnArchiveRepeatsNoSentSampleOnceThoseHaveExpired` is expected to fail.
