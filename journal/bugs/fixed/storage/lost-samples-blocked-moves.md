# One lost span kept a shard from ever moving

**How it showed.** Half an hour of one series was damaged on every replica, inside a planned range. No new replica became whole, so a drain never ended.

**Found by.** The outside review of 0.2.

**Cause.** A replica is whole once its backfill has ended, and those steps can never be computed.

**Fix.** One that has lost samples is whole as soon as it has nothing to compute for the moment.

**Test.** `TestAReplicaBecomesWholeThoughItsSummariesNeedLostSamples` in `storage/store`.

**Cost.** Such a shard may move before all its summaries have, and its first queries are then slower. The server still calls itself backfilling for up to 30 minutes after a start.
