# An Operator's shards can count a moved group twice, or a divided host by half (open)

**How it showed.** A shard was scaled away with no stale markers, and another took over its Pushgateway. A group without `instance` then added up to 14 for 7, with a warning that the old shard was absent.
And if two shards scrape different jobs of one `instance`, only one's `sum by (instance)` is shown.
A host's share, `load / ignoring (instance) group_left job:load:sum`, is clean without the hosts of later shards, since only their totals have `prometheus_shard`. Version 0.4 got that right if each job was in one shard.

**Found by.** An independent tester found the first and the last on real processes. The second showed in a test of [a fix](../fixed/ingest/a-shards-label-broke-joins.md).

**Cause.** A gateway takes a series for a shard's total if it lacks `instance`. A push does not say whether a series was scraped or recorded.

**Fix.** None yet. Labelling the series that lack `job` too broke joins.
Labelling every series of a shard would mend all joins, and was tried on real processes. At the gateways' upgrade, and when a shard was scaled away, each of its hosts then had two sets of series, was named as absent, and had every sum refused.
Having `ignoring (instance)` ignore that label too was weighed, and not built. A query would no longer mean what it does in Prometheus, and joins would fail for those who set the label themselves.
What is left to try is to label a series only once two shards have sent it, which only the roster can know. Meanwhile join with `on`. Give each group an `instance`, and keep `job` in such totals.

**Test.** `TestAShardsTotalJoinsWithItsHosts`, `TestAPushgatewaysGroupHasTheSameLabelsFromAnyShard` and `TestTheTotalsOfAHostThatIsInTwoShardsStayApart` are expected to fail.
