# A dead gateway can go unnoticed, and page its healthy hosts (open)

**How it showed.** A gateway was dead for 60 s. `up == 0` paged for its healthy hosts, and `VouchGatewayDown` did not fire. That took a restart of all servers meanwhile (3 runs of 3), or a sender with the same address at another gateway (2 of 2).

**Found by.** The tester of [an earlier fix](own-trouble-pages-healthy-hosts.md), on real processes.

**Cause.** Servers know gateways only in memory. And `holdup.Set.isServed` tells senders apart by address alone, so it takes these for ones that have found another gateway.

**Fix.** None has been tried, for lack of time. Servers would have to save the gateways that they know, and leave it to the roster to tell which hosts have found another.

**Test.** `TestADeadGatewayIsMissedThoughAnotherServesTheSameAddress` in `internal/wire/holdup` is expected to fail. No test shows the restart.
