# A dead gateway could go unnoticed, and page its healthy hosts

**How it showed.** A gateway was dead for 60 s. `up == 0` paged for its healthy hosts, and `VouchGatewayDown` did not fire. That took a restart of all servers meanwhile (3 runs of 3), or a sender with the same address at another gateway (2 of 2).

**Found by.** The tester of [an earlier fix](own-trouble-pages-healthy-hosts.md), on real processes.

**Cause.** Servers knew gateways only in memory. And they told senders apart by address alone, so they took these for ones that had found another gateway.

**Fix.** A server keeps the gateways that it knows in a file. And a gateway reports with each address the least hash among its producers, which is the same wherever one sender pushes.
Leaving it all to the roster was the other way. Each rollout of gateways behind a balancer would then excuse any host that died in those seconds, and page for the gateway.

**Cost.** One hash for each producer of a push. The second part takes new gateways.

**Tests.** `TestADeadGatewayIsMissedThoughAnotherServesTheSameAddress` and `TestARestartNeitherEndsNorRenewsTheExcuseOfADeadGateway` are in `internal/wire/holdup`. So is `TestAGatewayThatDiesWithTheServersIsMissed`.
