# The Prometheus Operator's shards passed for a pair

**How it showed.** Two shards recorded 20 and 30 under one name. The sum was a clean 20 or 30. Version 0.3 gave 50.

**Found by.** Independent tests on real processes.

**Cause.** The Operator's shards differ only in `prometheus_replica`, which is the pod's name. Gateways dropped all of it, though only its last number tells replicas apart.

**Fix.** A gateway keeps the shard's number as `prometheus_shard`, on the series that lack `instance`. Each shard is a member of its own, and its replicas still count once.
Evidence from samples cannot do this. The totals are in one shard of Vouch, which may have no target of either sender, and a true pair's totals differ too.

**Test.** `TestTheTotalsOfAnOperatorsShardsStayApart`.

**Cost.** Those series of the second and later shards get a label. Shards with replica names of another form still need an external label of their own.
