# A host that dies as its gateway is replaced pages late (open)

**How it showed.** Two of three gateways were removed, and a host behind the same address died 5 s later. It paged after 119 s, where it had taken 34 s, and `VouchGatewayDown` paged first.
So did hosts that had died in an outage of everything, after which the gateway had a new name.

**Found by.** An independent test of [the fixes for dead gateways](a-dead-gateway-goes-unnoticed.md).

**Cause.** A gateway that has gone is missed while some address of its senders is not served elsewhere with the same witness. One that takes over more hosts has another witness, and nobody serves a dead host's address.

**Fix.** For the first case. A sender has also moved if another gateway serves its address, and the roster has had all of its witness's series since the gateway went.

**What is left.** A host that used that very gateway, and dies with it, sends what one does that still tries only that gateway. To page for it at once would page for every healthy host behind a dead gateway.

**Cost.** For up to 90 s after a gateway has gone whose senders' address another serves, each server goes through its producers twice a second.

**Test.** `TestAGatewayIsNotMissedOnceAnotherHasItsSendersAndMore` in `internal/wire/holdup` shows the fix. `TestAHostThatDiesWithItsGatewayIsNotExcused` is expected to fail.
