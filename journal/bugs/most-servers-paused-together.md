# Most servers that are paused together can answer without a late sample (open)

**How it showed.** Three of five servers are paused with all their clocks. The other two acknowledge a late sample once the leases have run out. For up to 6 s after waking, the three answer without it.

**Found by.** A review of what the documents admit.

**Cause.** A lease is timed by the clocks of a majority of all servers, and a shard needs only two of its three.

**Fix.** None. [Asking two owners of every shard](../witnesses.md#two-servers-paused-together) is complete, and costs what `--barrier-reads` does. Holding acknowledgements while most servers are silent would stop the late samples of shards that are healthy.

**Test.** `TestMostNodesThatWerePausedTogetherHaveNoLease` is expected to fail.
