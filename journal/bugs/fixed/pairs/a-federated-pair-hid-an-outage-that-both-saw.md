# A federated pair hid an outage that both servers saw

**How it showed.** 60 hosts failed for one interval, and both servers had an `up` of 0 for each. A clean `min_over_time(up[30s])` had no 0 for 11 of them. It came with [an earlier fix](a-federated-pair-followed-its-broken-server.md), and was not released.

**Found by.** An independent test of that fix, on real processes.

**Cause.** The collector remembered only the newest sample of each server. So each one's 0 was passed over for the other's 1, which was of the turn before or after.

**Fix.** It remembers the newest 0 that it has passed over. A 0 of the other server within a step of that is saved, whichever leads. The leader's next 1 waits until the other has had its turn, as that one's 0 could not be saved after it.
With two collectors, a 1 is no longer shown beside the other's 0 if its sender has had a 0 too. That was a sample too many.

**Tried.** To have the shard match two collectors' hidden zeros as well. No phase of the test needed it, so it was left out.

**Cost.** 8 bytes for each federated series of a pair, and 64 more for an `up` that has had such a 0.

**Test.** `TestAnOutageThatBothFederatedServersSawIsSaved` in `internal/collector/scraper`.
