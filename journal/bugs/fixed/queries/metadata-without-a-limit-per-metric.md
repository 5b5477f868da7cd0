# `metadata?limit_per_metric=-1` gave nothing

**How it showed.** In writing a test for `limit=-1`. Prometheus takes either for no limit.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Only 0 was taken for that.

**Fix.** Any number that is not positive is.

**Test.** `TestMetadataTakesMinusOneForNoLimit` in `internal/server/api`.
