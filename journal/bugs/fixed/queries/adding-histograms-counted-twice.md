# `+` and `-` counted some observations of native histograms twice

**How it showed.** The sum of two histograms had more in its buckets than its count. That takes different zero buckets and schemas, as in Prometheus.

**Found by.** A review of what the documents and tests admit.

**Cause.** Prometheus moves fine buckets into a wider zero bucket, and then adds them to a coarser bucket too.

**Fix.** If the operands' histograms differ in both ways, each result is checked and mended as that of `sum` is. The stock engine does not say which two it has paired, so it is run again on their numbers. That serves every kind of matching.
Widening the operands beforehand would not: under `group_left`, one histogram has partners with different zero buckets.

**Cost.** A second evaluation of that one operator, for such operands only.

**Not covered.** [Functions over a series that changes its layout](../../../limits/histograms-with-different-zero-buckets.md).

**Test.** `TestASumOfHistogramsHasEachObservationOnce` in `internal/promql/engine`.
