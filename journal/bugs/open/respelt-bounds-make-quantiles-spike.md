# Quantiles spike when a collector takes over from Prometheus 2 (open)

**How it showed.** A steady 90th percentile of 0.83 s was 5 s for three steps, with a warning, and paged. The spike stays in the history.

**Found by.** An independent test of the guide to moving over.

**Cause.** Prometheus 2 saves `le="1"` where a collector saves `le="1.0"`. Those buckets become new series, so their rates dip while the others' do not.

**Fix.** None has been built. Four ways were thought through.
- To keep a series' first spelling would break a rule on `le="1.0"`, which the guide allows after the move.
- To copy the last old sample under the new spelling would count it twice at that step.
- To withhold each window that spans the change would bring back [the refusals](../fixed/completeness/a-respelled-bucket-was-missing.md), and misses one sender that changes its spelling, where nothing is named.
- The sound way is for a window of the new series to have the old one's samples, and for the old one to leave the windows that the new one has entered. That is needed alike in the scan, the stock engine, long windows and `promql/program`, which share no reader of samples.

**Test.** `TestAQuantileIsSteadyWhileItsBoundsAreRespelt` in `internal/ruler` is expected to fail. It has one sender that changes its spelling.
