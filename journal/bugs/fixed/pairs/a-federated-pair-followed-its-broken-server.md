# A federated pair was read from its broken server

**How it showed.** A collector federated both servers of a real pair. When the disk of the one that it read from filled, a sum stayed a clean 6 for four minutes while the other said 600, and nothing paged.
When that one lost its way to the targets, `sum(up)` was a clean 0, and `up == 0` paged for every host. 0.6 has both.

**Found by.** An independent test of clients, on real processes.

**Cause.** A server led a series for as long as it offered it. One that saves nothing repeats its last samples for five minutes, and one that cannot scrape offers a fresh `up` of 0.

**Fix.** The collector remembers the other server's newest sample of each series. The leader's offer is passed over if the other is more than one and a half of its steps ahead, or has an `up` that is not 0 for the same turn. The lead then runs out as it does for a series that is lacking.
An `up` that falls is no longer taken for a counter's reset.

**Cost.** 32 bytes for each federated series of a pair. A host that is really down has its first 0 up to an interval later, when both servers have seen it. A stuck server is left after two to three intervals.

**Test.** `TestAFederatedPairLeavesAServerThatRepeatsItsLastSamples` and `TestAFederatedHostIsDownOnlyIfBothServersSaySo` in `internal/collector/scraper`.
