# A server whose machine had been suspended answered without acknowledged samples

**How it showed.** A virtual machine was paused for 10 s, while the others acknowledged a late sample. When it woke, it certified answers that lacked the sample.

**Found by.** The outside review of 0.2.

**Cause.** Leases and contacts are timed by the monotonic clock, which stands still in a suspension. To the server, no time had passed.

**Fix.** Each query compares the wall clock with the monotonic one. If the first has gained, the query waits until 1.5 s after that was noticed, when no old contact can seem to hold. It then needs a tick that was sent after the suspension. The waits for other servers' leases still go by the monotonic clock alone, so no step of the wall clock can shorten them. A machine on which both clocks stand still cannot know that it was paused [without asking another](../clocks/a-pause-of-both-clocks-outstayed-the-lease.md).

**Test.** `TestANodeThatWasSuspendedNeedsANewTick` and `TestSuspensionsAreNoticedHoweverTheWallClockWasSetBefore` in `storage/store`.

**Cost.** A step ahead of a server's wall clock, of over 30 ms, delays its queries for up to 1.5 s. Each query reads the clocks twice more, under a lock.
