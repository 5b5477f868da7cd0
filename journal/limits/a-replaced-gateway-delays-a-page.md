# A host that dies as its gateway is replaced pages late (a limit)

**How it showed.** Two of three gateways were removed, and a host behind the same address died 5 s later. It paged after 119 s, where it had taken 34 s, and `VouchGatewayDown` paged first.
So did hosts that had died in an outage of everything, after which the gateway had a new name.

**Found by.** An independent test of [the fixes for dead gateways](../bugs/fixed/alerts/a-dead-gateway-goes-unnoticed.md).

**Cause.** A gateway that has gone is missed while some address of its senders is not served elsewhere with the same witness. One that takes over more hosts has another witness, and nobody serves a dead host's address.

**Fix.** None yet. The fixes stay, since without them every healthy host behind a dead gateway pages.

**What failed.** A sender was taken to have moved if another gateway served its address, and the roster had heard its witness since. But one witness does not speak for an address whose hosts push separately.
In an independent test one host failed over, and its healthy neighbours that did not were paged as down, at 5 of 12 sites. That is worse than a late page, so it was undone. A fix needs each gateway to report all of its producers.

**Test.** `TestAGatewayIsStillMissedIfAnotherHasItsSendersAndMore` in `internal/wire/holdup` pins the limit. So does `TestAHostThatDiesWithItsGatewayIsExcusedForAWhile`.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. The host is named at once, and VouchGatewayDown pages first.
