# The two sources could differ with nothing wrong, and the canary would page

**How it showed.** In a review, once [verify demanded equal bits](../summaries/verify-passed-a-sum-that-was-off.md). `sum(sum by (job) (h))` had other buckets from summaries than from raw samples, where one histogram's zero bucket cut into another's buckets. And on arm64 Go fuses a multiplication with an addition, as in `histogram_quantile`, so a collector there gives other last bits than an amd64 server. That was seen in the compiled code, and not on such a fleet.

**Found by.** A reviewer of an earlier fix.

**Cause.** Prometheus adds such histograms one by one, and each source gave them in its own order. Servers took any collector's partials, though they never took each other's across kinds of processor.

**Fix.** Histograms are added in the order of their labels. The plan that a collector is sent names the server's kind of processor, and a collector on another kind evaluates none of it.

**Test.** `TestHistogramsWithDifferentZeroBucketsAddUpAlikeFromEitherSource` in `internal/query`, and `TestACollectorOnAnotherKindOfProcessorEvaluatesNothing` in `internal/promql/plan`.

**Cost.** The servers compute those collectors' share themselves. The plan has a new field, which older collectors ignore, so their last bits may still differ until they are upgraded.
