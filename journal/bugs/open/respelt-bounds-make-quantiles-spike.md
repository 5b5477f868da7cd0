# Quantiles spike when a collector takes over from Prometheus 2 (open)

**How it showed.** A steady 90th percentile of 0.83 s was 5 s for three steps, with a warning, and paged. The spike stays in the history.

**Found by.** An independent test of the guide to moving over.

**Cause.** Prometheus 2 saves `le="1"` where a collector saves `le="1.0"`. Those buckets become new series, so their rates dip while the others' do not.

**Fix.** None has been tried.

**Test.** `TestAQuantileIsSteadyWhileItsBoundsAreRespelt` in `internal/ruler` is expected to fail. It has one sender that changes its spelling.
