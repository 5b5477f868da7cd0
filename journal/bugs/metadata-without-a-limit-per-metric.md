# `metadata?limit_per_metric=-1` gave nothing

**How it showed.** In writing a test for `limit=-1`. Prometheus takes either for no limit.

**Cause.** Only 0 was taken for that.

**Fix.** Any number that is not positive is.

**Test.** `TestMetadataTakesMinusOneForNoLimit` in `internal/server/api`.
