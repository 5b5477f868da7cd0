# Hosts whose samples waited behind a few refused ones could page

**How it showed.** In a review of [the bound on a few senders](../pairs/two-senders-pause-absence.md). A Prometheus sends nothing else while its pushes get a 429. If the cluster was refusing only a few of its hosts, the rest fell silent, were declared absent, and could page as dead.

**Found by.** A reviewer of an earlier fix.

**Cause.** Each shard judged an overload by the hosts that it refused itself. It cannot see whose samples wait behind theirs. The other shards had refused nobody, and so had never paused for them.

**Fix.** The gateway sees whole pushes. If those of the write token that the cluster is too busy for have had more than one host in the last 7 s, it tells the cluster that it is turning senders away, as it does when it is full. A host's token writes only its host, so nobody waits behind it, and the bound on a few of those stays. [One host that fills every refused push](hosts-behind-one-flooding-host.md) is left.

**Test.** `TestAGatewaySaysThatHostsWaitBehindTheFewThatTheClusterRefuses` in `internal/collector/receive`. On real processes, two hosts of one shard flooded a gateway while 24 others were held back. Without the fix 20 were absent within 20 s, and all within 45. With it none was until the flood had ended.

**Cost.** While such a sender is being refused, [none of its hosts pages](../../../limits/many-senders-pause-absence.md).
