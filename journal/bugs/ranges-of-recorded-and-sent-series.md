# A range over a pattern of names lacks recorded series (open)

**How it showed.** `max_over_time({__name__=~"job:.*"}[1m])` had what was sent under those names, and not what rules record. A bare `job:x[1m]` has the opposite half. Both warn, but an alerting rule does not heed that.

**Cause.** A recorded range is a subquery, and PromQL cannot join ranges.

**Fix.** None yet. For one name, the function is applied to each half. Over several it drops the names, and `or` would then pass over series in silence where Prometheus reports a clash.

**Test.** `TestARangeOverAPatternHasRecordedSeries` in `internal/ruler`, which is expected to fail.
