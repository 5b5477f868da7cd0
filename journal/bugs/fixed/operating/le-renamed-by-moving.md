# Moving from Prometheus 2 silenced rules on le="1", and `vouch check` said nothing

**How it showed.** After the collector took over the scraping, a rule on `latency_bucket{le="1"}` had no result.

**Found by.** The outside review of 0.2.

**Cause.** A collector saves that bound as `1.0`, as Prometheus 3 does. Neither the check nor the guide knew.

**Fix.** `vouch check` reports each matcher on `le` or `quantile` that tells the two spellings apart, and the guide says to mend those first.

**Test.** `TestABoundThatACollectorWouldWriteOtherwiseIsReported` in `internal/cli/migration`.
