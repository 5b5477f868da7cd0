# One lost span kept a shard from ever moving

**How it showed.** Half an hour of one series was damaged on every replica, inside a planned range. No new replica became whole, so a drain never ended.

**Cause.** A replica is whole once its backfill has ended, and those steps can never be computed.

**Fix.** Once it has met lost samples, it is whole when it has nothing else left to compute.

**Test.** `TestAReplicaBecomesWholeThoughItsSummariesNeedLostSamples` in `storage/store`.
