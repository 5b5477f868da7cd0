# `min` can give a partial total of hosts that have no `instance` (open)

**How it showed.** Hosts had `host` and no `instance`, as Telegraf's do, and two of a depot's three were dark. `sum without (host)` withheld that depot, but `min`, `quantile(0, …)` and `bottomk(1, …)` of it gave 10 for 30.

**Found by.** An independent test of [the fix for rankings](../fixed/completeness/rankings-show-a-dark-group.md).

**Cause.** `mayBeTotal` in `coverage/picks.go` takes whatever keeps `instance` to be of one producer, though each of its members counts as one. By reading, so does `isOfOne`, for one `instance` in several clusters. The judge's `hasTotals` has the same test.

**Fix.** None has been tried. Judging every aggregation would cost the panels that have a result for each host, so it needs timing, and the oracles must change with it.

**Test.** `TestNoMinimumHasAPartialTotalWithoutAHostsLabel` in `internal/ruler` is expected to fail.
