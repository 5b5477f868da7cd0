# In a flood, a starved server could close a new connection without a reply

**How it showed.** One query of 750,426 in a flood lost its connection, on a machine with twice as much work as cores. Before [the fix for kept connections](busy-connections-reset.md), it was one in fifty.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** When the pool of connections whose credentials are not checked yet was full, it closed its oldest, also one whose request had been read and waited for a core. Accepting waited only while the request was still in the kernel.

**Fix.** Accepting now waits from the arrival of a request until its reply, and a connection that waits for its client is closed first. The wait ends 10 s after the request began. It used to be 100 ms for each newcomer however old the request was, so strangers who never read their replies could hold a port to ten new connections a second.
That first let a stranger with 420 connections hold a newcomer up for 8 s, with request after request whose replies it hardly read. So a stranger's connection is waited for only once, and none while it is being written to.

**Test.** `TestARequestThatAwaitsItsCheckIsNotClosedForANewcomer`, `TestASilentConnectionMakesWayBeforeAnOlderRequest`, `TestAStrangersRequestHoldsUpNewcomersOnlySoLong`, `TestAStrangersFurtherRequestsHoldUpNobody`, `TestAReplyThatIsNotTakenHoldsUpNobody` and `TestNewcomersWaitWhileWeHaveYetToReadTheOldest`.

**Cost.** Each read on an anonymous connection takes one more system call.
