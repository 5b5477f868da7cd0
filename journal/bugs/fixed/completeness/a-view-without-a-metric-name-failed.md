# A view without a metric name failed on histograms

**How it showed.** The declared query `count({job="j"})` could not be answered from summaries once the job had a native histogram.

**Found by.** The outside review of 0.2.

**Cause.** The plan lifts the only matcher out of the selector, and the count of costs took the address of its first matcher.

**Fix.** A selector without matchers has the key nil.

**Test.** `TestAViewWithoutAMetricNameTakesHistograms`.
