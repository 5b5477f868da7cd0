# Two servers that are paused together, with all their clocks, vouch for each other's leases

**How it showed.** By reasoning, and then in a test. Two of four or more servers share a hypervisor that stops all their clocks. The others acknowledge a late sample once the two leases have run out. On waking, each of the two gets its echo from the other, and answers without the sample until it has caught up.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [A query checks its lease](a-pause-of-both-clocks-outstayed-the-lease.md) by the clock of whichever peer answers first. With three servers that is enough, since the third can acknowledge nothing alone.

**Fix.** None by default. To the two, the first moment after waking is exactly the last before the pause, so they would have to wait before every query for two owners of every shard. That is nearly every server. Each query would then be as slow as the slowest of them, much as with `--barrier-reads`, which [we measured](../../../decisions/replication/leases.md) at seven times the dashboards' p99, and above the limit of 100 ms.

**Closed** since: a query now needs the echoes of a majority, so one of them is from outside any pause of half of the servers or fewer. [The options](../../../decisions/replication/witnesses.md).

**Test.** `TestTwoNodesThatWerePausedTogetherHaveNoLease` in `storage/lease`.
