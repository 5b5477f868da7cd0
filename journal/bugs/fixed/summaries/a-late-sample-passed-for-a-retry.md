# A late sample passed for a retry

**How it showed.** Two requests had the same series, times and values, divided otherwise among the series. The second was acknowledged, and its new sample was not stored.

**Found by.** An independent test of lanes.

**Cause.** A batch's fingerprint left out where each series ends.

**Fix.** It has that, unless the batch has one sample for each series.

**Test.** `TestSamplesThatAreDividedOtherwiseAreNoRetry`.

**Cost.** One multiplication for each series of such a batch.
