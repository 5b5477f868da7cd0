# A histogram times infinity had other buckets from a collector than from its shard

**How it showed.** In seed 557 of `TestRandomQueriesAgreeWithTheEngine`, `latency * Inf` lacked a bucket that the oracle had as NaN.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** An empty bucket times infinity is NaN, and one that is not listed stays empty. A shard keeps no empty buckets, since Prometheus's chunks add them according to a sample's neighbours. The oracle kept them, and so did a collector, whose partials then differed from the exact answer.

**Fix.** A collector drops a histogram's empty buckets as it scrapes it. The oracle holds histograms as they are kept.

**Test.** `TestAScrapedHistogramLosesItsEmptyBucketsAsOnTheShard` in `internal/collector/scraper`, and that seed.
