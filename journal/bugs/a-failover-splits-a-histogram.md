# A failover in mid-scrape takes one histogram's buckets from two replicas (open)

**How it showed.** A real pair's leader was killed between two requests of one scrape. Each replica's own p99 was 0.1, and Vouch's a clean 1.34.

**Found by.** A tester, with real Prometheus servers.

**Cause.** The leader's piece goes straight into the published series. The standby's values are judged series by series, so only the buckets that the leader lacked come from it, at its own time.

**Fix.** None yet.

**Test.** `TestNoCleanHistogramHasBucketsOfTwoReplicas` is expected to fail.
