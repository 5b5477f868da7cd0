# With one server dead, a pause of the others failed queries at once

**How it showed.** One of three servers was dead, and the others paused for 0.3 s now and then. Of 1,819 queries through a gateway, 27 got a 503 within milliseconds. With no dead server, the same pauses failed none.

**Found by.** An independent test of clients, on real processes.

**Cause.** A server is taken for silent after 60 ms, and ranks behind one that refuses connections, since asking that one costs nothing. But after that refusal, a query was sent on only to a server that was not silent.

**Fix.** A query that has no reply at all goes to any server that is not gone, and waits for it as a first attempt would. One that has a server's refusal still returns that at once.

**Cost.** If the others are frozen for good, such a query is refused after 5 s, as it is when all three are.

**Test.** `TestAReadWaitsOutAPauseOfTheServersThatAreLeft` in `internal/collector/proxy`.
