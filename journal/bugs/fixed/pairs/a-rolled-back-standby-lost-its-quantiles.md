# Quantiles were refused once a standby was rolled back to Prometheus 2

**How it showed.** A standby went from 2 to 3, back, and to 3 again. Buckets with whole bounds were a gap while the pair was mixed, and `VouchRulesUnknown` paged.

**Found by.** An independent test of [the fix for a half-upgraded pair](a-half-upgraded-pair-lost-its-quantiles.md).

**Cause.** A sender was taken to have had two spellings at once if the times from their first to their last samples overlapped. They do after a rollback.

**Fix.** It has not if one's last unbroken run began after the other had stopped.

**Cost.** A target that really has both spellings, from different times on, passes for respelled once one has ended and the other has had a break.

**Test.** `TestAHistogramIsWholeWhileAPairIsUpgradedFromPrometheus2` has rollbacks.
