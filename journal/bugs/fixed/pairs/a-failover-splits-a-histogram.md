# A failover in mid-scrape gave a clean quantile from two replicas' buckets

**How it showed.** A real pair's leader was killed between two requests of one scrape. Each replica's own p99 was 0.1, and Vouch's a clean 1.34.

**Found by.** A tester, with real Prometheus servers.

**Cause.** The leader's piece goes straight into the published series. The standby's values are judged series by series, so only the buckets that the leader lacked come from it, at its own time.

**Fix.** The buckets that are published cannot be taken back. So when a bucket is published, and a rival has published others of that histogram for the same scrape, the time until both senders' next turns is a `gap`.

**Cost.** Windows over that scrape name the host, for that histogram alone. A failover after a whole scrape, or between two histograms, stays clean. Select on `__sender__` for one replica's quantile.

**Test.** `TestNoCleanHistogramHasBucketsOfTwoReplicas`.
