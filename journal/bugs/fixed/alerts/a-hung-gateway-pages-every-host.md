# A hung gateway paged every healthy host

**How it showed.** One of two gateways was paused, and its balancer took it out after 40 s. `up == 0` paged for 28 to 40 of a Prometheus's 40 healthy targets, and `VouchGatewayDown` never did. No release had it.

**Found by.** An independent test of gateways and acknowledgements, on real processes.

**Cause.** [Senders now go round the gateways](../../../decisions/ingest/sharing-senders.md). Each gateway lists a sender for six minutes after its last push, so the live one seemed to serve those that were stuck at the other.
The live one also went on letting senders go, into the one that hung. Their hosts fell silent too late to be excused.

**Fix.** A gateway reports the origins that it has let go in the last six minutes. Those are stranded when a gateway that they have used is gone, and the roster excuses just the hosts that fell silent then.
So is one that was let go and has not been seen since. And a gateway lets a sender go only while the servers reply that they hear every gateway. Servers of 0.6 never do.

**What failed.** The first fix trusted the live gateway again at the origin's next push. That passed the tester's script. But two senders behind one address now have one witness everywhere, so the one that goes on would speak for the one that is stuck.
To demand a recent push has the same hole.

**Cost.** [The late page at a gateway's removal](../../../limits/a-replaced-gateway-delays-a-page.md) now also holds for a busy sender that dies in those seconds. After a gateway has gone for good, or come back under another name, the load evens out only after 15 minutes.
A gateway lets go only of the 2,048 origins that it tells apart. One that hangs for over 15 minutes and stays in the balancer gets senders again.

**Tests.** `TestASenderThatWasLetGoIsStrandedAtAGatewayThatHangs` in `internal/wire/holdup`, and `TestASenderIsLetGoOnlyWhileTheServersHearEveryGateway` in `internal/collector/uplink`.
