# A refused second value was stored if its producer had several senders

**How it showed.** A second value for a time over 90 minutes old got a 400. `__sender__` then read it in place of the first, and at the time of a stale marker so did plain selectors.

**Found by.** An independent tester, on real processes.

**Cause.** Replicas may differ on what they still have of old times, so such a sample stayed in its batch, for the lane to learn from. The splice took it for new, and stored it.

**Fix.** With several senders, look-ups read only what every replica has. So the sample is dropped at once.

**Test.** `TestARefusedSecondValueOfAnOldSampleIsStoredNowhere`.
