# In a flood, connections were closed under their next request

**How it showed.** With more busy connections than half the limit on open files, one or two queries in a hundred were reset with no reply.

**Found by.** The outside review of 0.2.

**Cause.** A newcomer closed the connection that had been idle longest. In a flood that is microseconds, and its next request was on its way or already waiting to be read.

**Fix.** A connection makes way only after three seconds without a request, and if nothing is waiting on it. Otherwise the newcomer gets a 429.

**Test.** `TestAConnectionThatWasJustUsedDoesNotMakeWay` in `internal/wire/access`.
