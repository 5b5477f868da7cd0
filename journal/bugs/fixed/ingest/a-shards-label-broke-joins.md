# The label of an Operator's shard broke joins, and counted a host twice

**How it showed.** Two shards recorded `sum by (instance) (load)`. A join of that with a raw series, by `ignoring(job)`, was clean and had 2 of 5 hosts. After a shard was scaled away, the sum was 80 for 50.

**Found by.** An independent tester of [the fix that added the label](../pairs/operator-shards-passed-for-a-pair.md), on real processes.

**Cause.** A gateway gave `prometheus_shard` to series with `instance` but no `job`, and not to the same host's raw series.

**Fix.** No series with `instance` gets it. The rule does not follow `--producer-label`, since a producer such as a cluster can span shards.

**Test.** `TestAHostsSeriesHaveTheSameLabelsFromAnyShard`.

**Cost.** The totals of a host with jobs in two shards [pass for a pair's again](../pairs/labels-do-not-tell-a-shards-total.md).
