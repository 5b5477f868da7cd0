# The count of a long rate of a gauge histogram differed from Prometheus's

**How it showed.** `histogram_count(sum(increase(g[30m])))` of gauge histograms was 16.5 where Prometheus gave 7.5, and differed at every step. `histogram_sum` did too. Both warned that `g` is no counter. `absent(resets(g[1h]) > 0)` could differ with no warning.

**Found by.** A tester of the clients and connectors.

**Cause.** Under those functions Prometheus reads no buckets, and so [finds a gauge's resets by its count alone](rate-of-a-gauge-histogram.md). A long window is slid along aggregates, which always compared the buckets too.

**Fix.** Where the query needs no buckets, and its function looks for the resets of a gauge histogram, the stock engine reads the samples.

**Test.** `TestALongRateOfAGaugeHistogramCountsAsInPrometheus` in `internal/query`.

**Cost.** Those queries read every sample of their windows. Counters are as before.

The same comparison found that `changes`, and the buckets of a sum of histograms with unlike zero buckets, can differ. There Prometheus's own answer depends on where its chunks end, and on the order in which it first saw the series.
`TestPrometheusCountsAnEmptyBucketAsAChangeOnlyBetweenChunks` and `TestASumOfUnlikeZeroBucketsDependsOnTheOrderOfSeriesOnlyInPrometheus` show that, and [the differences](../../../../docs/differences.md#queries) list both.
