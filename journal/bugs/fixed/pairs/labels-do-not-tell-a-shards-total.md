# An Operator's shards can count a moved group twice, or a divided host by half

**How it showed.** A shard was scaled away with no stale markers, and another took over its Pushgateway. A group without `instance` then added up to 14 for 7, with a warning that the old shard was absent.
And if two shards scrape different jobs of one `instance`, only one's `sum by (instance)` is shown.
A host's share, `load / ignoring (instance) group_left job:load:sum`, is clean without the hosts of later shards, since only their totals have `prometheus_shard`. Version 0.4 got that right if each job was in one shard.

**Found by.** An independent tester found the first and the last on real processes. The second showed in a test of [a fix](../ingest/a-shards-label-broke-joins.md).

**Cause.** A gateway takes a series for a shard's total if it lacks `instance`. A push does not say whether a series was scraped or recorded.

**What was tried first.** Labelling the series that lack `job` too broke joins.
Labelling every series of a shard would mend all joins, and was tried on real processes. At the gateways' upgrade, and when a shard was scaled away, each of its hosts then had two sets of series, was named as absent, and had every sum refused.
Having `ignoring (instance)` ignore that label too was weighed, and not built. A query would no longer mean what it does in Prometheus, and joins would fail for those who set the label themselves.

**Fix.** A series without an `up` that two shards of one Prometheus send at once is a `conflict`, so neither total is shown as the whole. A target that both scrape is only being handed over, and stays clean. The shard is in the replica's name.
A join that may set hosts against totals, and meets `prometheus_shard` on one side only, has a warning.

**Limit.** A Pushgateway's group without `instance` sends just what a shard's total does, so it gets the label too. If it moves without stale markers, it counts twice for a lookback, as after any change of an external label, and the old shard is named.

**Test.** `TestATotalThatTwoShardsSendForOneHostIsAConflict` and `TestAJoinThatMeetsAShardsLabelOnOneSideWarns`. `TestAPushgatewaysGroupWithoutAnInstanceIsKeptApartLikeAShardsTotal` has the limit.
