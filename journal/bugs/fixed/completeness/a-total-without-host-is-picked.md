# `min` can give a partial total of hosts that have no `instance`

**How it showed.** Hosts had `host` and no `instance`, as Telegraf's do, and two of a depot's three were dark. `sum without (host)` withheld that depot, but `min`, `quantile(0, …)` and `bottomk(1, …)` of it gave 10 for 30.
So did totals of one `instance` in several clusters, and those by an `instance` that `label_replace` had set.

**Found by.** An independent test of [the fix for rankings](rankings-show-a-dark-group.md).

**Cause.** `coverage/picks.go` took whatever keeps `instance` to be of one producer.

**Fix.** Every aggregation under a pick is judged, and the count of its producers says whether a group has several. The label is believed only where there is no count, as in an archive.

**Cost.** While a producer is missing, a pick among results for each host keeps one more producer count. The groups that are known to be of one producer are passed over in it.
A cached refresh of `max(sum without (cpu) (load))` over 5,000 hosts took, in three alternate runs without and with the fix:

| the hosts have | dark | without, µs | with, µs |
| --- | --- | --- | --- |
| `instance` | 1 | 9, 9, 7 | 12, 11, 7 |
| `instance` | 400 | 14, 14, 13 | 23, 23, 20 |
| only `host` | 1 | 10, 9, 10 | 173, 160, 157 |
| only `host` | 400 | 20, 17, 16 | 290, 293, 245 |

**Test.** `TestNoMinimumHasAPartialTotalThatKeepsTheProducerLabel` and `FuzzNoWayOfWritingAPickShowsAPartialTotal` in `internal/ruler`. Each host of the judge and of the simulator has an `instance` of its own, so their oracles cannot meet this.
