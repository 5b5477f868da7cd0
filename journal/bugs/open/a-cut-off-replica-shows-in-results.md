# A replica that cannot reach its targets still shows in a pair's results (open)

**How it showed.** From the shown replica's first failed scrape until the other's next evaluation, recorded series are named as `failing`. With a real pair, their sum was refused for one step of 15 s, once as `failing` and once as a `gap`. An alert that only the cut-off replica has, such as one on `up == 0`, is shown as clean in `ALERTS`, while the `up` that is shown is 1.

**Found by.** An independent test with a real pair. It is what [a fix](../fixed/pairs/one-replicas-failed-scrapes-withheld-results.md) has left.

**Cause.** A result is named from the failed scrape on, and not from the first evaluation after it. A replica that has never had an alert is no contender for it.

**Fix.** None has been tried.

**Test.** `TestOneReplicasFailedScrapesLeaveNoTraceInResults` in `internal/roster` is expected to fail. It shows the naming.
