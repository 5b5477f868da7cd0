# A sum of native histograms can hold an observation twice (a limit)

**How it showed.** Two histograms of 16 observations gave 46 in their sum's buckets. That takes different zero buckets and schemas, as in Prometheus.

**Found by.** A review of what the documents and tests admit.

**Cause.** Prometheus moves fine buckets into a wider zero bucket, and then adds them to a coarser bucket too.

**Fix.** `sum` and `avg` also add such histograms with one zero bucket, and take that result if Prometheus's has another total in its buckets. So they differ from Prometheus only where that is wrong.
Bringing them to one schema first was tried. It widens the zero bucket more than Prometheus does in any order.

**What is left.** [`+` and `-` are mended too](../bugs/fixed/queries/adding-histograms-counted-twice.md). Functions over a series that changes its layout run inside Prometheus's engine.

**Test.** `TestASumOfHistogramsHasEachObservationOnce` in `internal/promql/engine`, and `TestAWindowOfUnlikeHistogramsMiscountsAsInPrometheus`, which pins the limit.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. It is the result of Prometheus's own engine, from both sources alike. Report it there.
