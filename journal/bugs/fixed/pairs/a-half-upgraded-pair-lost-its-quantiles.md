# Quantiles were refused once a pair's standby was upgraded to Prometheus 3

**How it showed.** Buckets with whole bounds were a gap while the pair was mixed, though the leader had every scrape.

**Found by.** An independent test of clients.

**Cause.** [Two spellings of a bound](../completeness/a-respelled-bucket-was-missing.md) were one reading only if no sender had had both.

**Fix.** They are unless a sender has had both at once. A hole at the end of one spelling closes once answers have the other.

**What stays.** After an upgrade of the leader, both spellings are in answers for a lookback, as in that Prometheus itself. That time is named.

**Cost.** None.

**Test.** `TestAHistogramIsWholeWhileAPairIsUpgradedFromPrometheus2`.
