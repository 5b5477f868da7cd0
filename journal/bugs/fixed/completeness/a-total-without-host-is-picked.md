# `min` can give a partial total of hosts that have no `instance`

**How it showed.** Hosts had `host` and no `instance`, as Telegraf's do, and two of a depot's three were dark. `sum without (host)` withheld that depot, but `min`, `quantile(0, …)` and `bottomk(1, …)` of it gave 10 for 30.
So did totals of one `instance` in several clusters, and those by an `instance` that `label_replace` had set.

**Found by.** An independent test of [the fix for rankings](rankings-show-a-dark-group.md).

**Cause.** `coverage/picks.go` took whatever keeps `instance` to be of one producer.

**Fix.** Every aggregation under a pick is judged, and the count of its producers says whether a group has several. The label is believed only where there is no count, as in an archive.

**Cost.** While a producer is missing, a pick among results for each host keeps one more producer count. The groups that are known to be of one producer are passed over in it.

**Test.** `TestNoMinimumHasAPartialTotalThatKeepsTheProducerLabel` and `FuzzNoWayOfWritingAPickShowsAPartialTotal` in `internal/ruler`. Each host of the judge and of the simulator has an `instance` of its own, so their oracles cannot meet this.
