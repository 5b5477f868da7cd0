# In a flood, a starved server can close a new connection without a reply (open)

**How it showed.** One query of 750,426 in a flood lost its connection, on a machine with twice as much work as cores. Before [the fix for kept connections](busy-connections-reset.md), it was one in fifty.

**Cause.** Most likely, the pool of connections whose credentials are not checked yet was full. It then closes its oldest, also one whose request has been read and waits for a core.

**Fix.** None yet. Accepting could wait for such a connection, as it does for one with unread bytes.

**Test.** `TestARequestThatAwaitsItsCheckIsNotClosedForANewcomer`, which is expected to fail.
