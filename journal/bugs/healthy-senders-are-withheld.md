# Healthy senders can be named or withheld (open)

**How it showed.** Such are a pair that fails over, a damaged collector, and histograms moved from Prometheus 2.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Series that have ended, or that another source covers, stay expected.

**Fix.** None yet.

**Test.** `TestAHistogramThatMovesFromPrometheus2NamesNobody` is expected to fail.
