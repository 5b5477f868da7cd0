# A histogram could have buckets that no float falls into

**How it showed.** Three histograms with bucket indexes near ±2³¹ were saved. A rule that took their `rate` panicked inside Prometheus's arithmetic, and killed the servers.

**Found by.** The outside review of 0.2.

**Cause.** Prometheus validates neither the indexes nor the number of buckets, and we added no check of our own.

**Fix.** A shard refuses a histogram that has an index beyond the range of floats, or more than 32,768 buckets and spans, and answers name its producer as `limited`. The gateway lets it pass, since only the shard can name it.

**Test.** `TestAHistogramOverItsBoundsIsRefusedAndNamed` in `internal/query`.

**Cost.** It holds from format 5. Histograms that were saved before stay.
