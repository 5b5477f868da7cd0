# What a shard kept for its other replicas did not follow `--memory`

**How it showed.** Under late samples a server's heap [grew by 93 MB](../../../decisions/storage/one-account.md#the-test), of which this was a part.

**Found by.** The developer of the account of memory, by reading.

**Cause.** A writer's outbox had the steps that it computed in the last 10 s, up to 64 MiB for each shard. Eight shards could thus keep all of a server of 512 MiB. Each view also kept its last mend, of up to 64 KiB, with no bound on their sum.

**Fix.** The outbox takes at most a quarter of the shard's budget, and the last mends an eighth.

**Cost.** On a small server, a replica that lags asks view by view sooner, and a mend may begin without the last. Neither was timed.

**Test.** `TestAnOutboxKeepsToASmallServersMemory` in `storage/slabs`. The bound on the last mends has none.
