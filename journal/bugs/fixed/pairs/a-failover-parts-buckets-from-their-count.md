# A failover takes a histogram's buckets and its count from two replicas

**How it showed.** A leader died between the request with a histogram's buckets and that with its `_count`. `h_bucket{le="+Inf"} / h_count` was 1 in every scrape of both replicas, and a clean 0.75 to 1.33 for an interval.

**Found by.** A tester of [the fix for split buckets](a-failover-splits-a-histogram.md), on real processes.

**Cause.** Each metric name follows one replica at a time. That fix compares only the series with an `le` under one name, and `_count` and `_sum` are other names.

**Fix.** None has been tried. `nameSplit` could look at those two as well.

**Fix, later.** [Each turn went to one sender](../../../../docs/pairs.md). A scrape is shown whole from one sender, so a torn one gives way to the other replica's.

**Test.** `TestAHistogramsBucketsAndCountAreOfOneReplica`.
