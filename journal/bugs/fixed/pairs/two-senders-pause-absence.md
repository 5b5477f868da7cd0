# Two senders could keep a dead host from being named

**How it showed.** In a review of [the bound on one sender](../ingest/one-sender-pauses-absence.md). While two hosts were refused in turn, their shard declared nobody absent, however long that lasted. Two hosts that had made a flood their usual share also had the shard refuse everybody else.

**Found by.** A reviewer of an earlier fix.

**Cause.** Any two senders passed for an overload, in which hosts that the shard has not heard from may be waiting too.

**Fix.** A lasting overload takes more than eight senders, in a shard, a gateway or a relay. Two to eight pass for one for 20 s, which is how a true one begins and ends, and again only after a calm minute. Meanwhile the shard lists them in its ticks, as it did one alone, so they are then named but not paged for. Each host has its part of that list, whatever its ports. Their waiting batches stall no queue while the log moves. [More senders than that](../../../limits/many-senders-pause-absence.md) now pause only themselves.

**Test.** `TestTwoHostsThatAreRefusedAllTheTimeDoNotPauseAbsenceForGood`, `TestEveryTickListsAHostThatIsRefusedBesideAFewWithManyPorts` and `TestAFewHostsUsualFloodsKeepOutNobodyWhileTheLogMoves` in `storage/store`, and `TestOnlyManySendersPassForAnOverloadForLong` in `sched/share`.

**Cost.** If a shard turns up to eight hosts away for over half a minute, answers name them as absent, where they used to wait and then be refused as `stale`. So are [a few whose own tokens a full gateway refuses](../alerts/hosts-behind-one-flooding-host.md), and for those a rule on `up` may page. A gateway speaks for [the hosts that wait behind refused ones](../alerts/hosts-behind-a-few-refused-ones-paged.md).
