# What a shard keeps for its other replicas does not follow `--memory` (open)

**How it showed.** Under late samples a server's heap [grew by 93 MB](../../decisions/storage/one-account.md#the-test), of which this was a part. No real server has been taken past its limit this way.

**Found by.** The developer of the account of memory, by reading.

**Cause.** A writer's outbox has the steps that it has computed in the last 10 s, up to 64 MiB for each shard. Eight shards may thus keep all of a server of 512 MiB.
Each view also keeps its last mend, of up to 64 KiB, with no bound on their sum. Both are counted, but have no share, so nothing gives way.

**Fix.** None has been tried. Both could take a part of the shard's budget, as replaced steps do. A replica that finds the outbox too short already asks view by view, and a mend can begin without the last.

**Not listed with it.** The scratch memory of a huge push is not in the account either. It is that of one batch for each shard, and is freed each minute.

**Test.** `TestAnOutboxKeepsToASmallServersMemory` in `internal/storage/slabs` is expected to fail. It fills an outbox directly, and does not cover the last mends.
