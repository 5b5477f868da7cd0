# A deletion that the network had held up deleted samples that came after its second attempt

**How it showed.** The path to a server dropped packets. A client gave up its deletion, closed the connection, got its 204 elsewhere and pushed corrected samples. When the path healed, those were deleted.

**Found by.** A tester of that fix.

**Cause.** The client's kernel goes on sending a request after a close, and sends the close only once the request is acknowledged. So [the server saw an open connection and fresh bytes](../operating/abandoned-changes-took-effect-late.md), and was done before the close came.

**Fix.** Before any change, a server or a gateway acknowledges the request, waits for two of the connection's round trips, and looks again. If the close itself is lost then, [it is still not seen](../../../limits/a-hang-up-that-is-not-seen.md).

**Test.** `TestAChangeIsRefusedIfItsCloseFollowsARoundTripLater` in `wire/access`.

**Cost.** Each change takes a few round trips longer at each node that it passes, and at most a second.
