# Most servers that were paused together could answer without a late sample

**How it showed.** Three of five servers are paused with all their clocks. The other two acknowledged a late sample once the leases had run out. For up to 6 s after waking, the three answered without it.

**Found by.** A review of what the documents admit.

**Cause.** A lease is timed by the clocks of a majority of all servers, but the server that acknowledges took it to be over by its own clock alone.

**Fix.** It waits until heartbeats show that the term has passed on half of the servers' clocks, since every majority includes one of those. Servers that are marked dead, or were absent at the last recovery and have not been heard since, do not count.
To ask only that half are in contact would release the sample just as the others wake. [Asking two owners of every shard](../../../decisions/replication/witnesses.md#two-servers-paused-together) costs what `--barrier-reads` does.

**Test.** `TestMostNodesThatWerePausedTogetherHaveNoLease` pauses any number of three to seven nodes, for any time.

**Cost.** If most servers fall silent within one term, late samples are not acknowledged until one is back or they are recovered from or removed, even in shards that have their majority. A lease that has to run out takes up to 200 ms longer.
