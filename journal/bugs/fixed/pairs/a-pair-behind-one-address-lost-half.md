# A pair that was federated through one address lost half its samples

**How it showed.** A balancer took the two servers in turn. `sum(sum_over_time(queued[1m]))` was a clean 30 where each server said 72. 0.6 has it too.

**Found by.** An independent test of clients, on real processes.

**Cause.** The collector dropped the other server's samples while the leader's lead ran, though the scrape had no others. It then ended the series, so the hole was not named.
It also ended them when a server on a target of its own lost a host. The other's samples began up to three intervals later, and a rate of 60 was a clean 42.

**Fix.** A series does not end while either server has it. A scrape that has only the other server takes that one's sample, unless it is of the turn that is saved, could fake a reset, or alone says that the host is down. Then the last sample is repeated.
A scrape that lacks the series takes the newest that the other target has read, and hands the lead to that.

A first version took the last gap of a server for its interval. Behind a balancer that chooses at random that is often a multiple, and a tenth of the samples were lost. It is now the shortest.

**Cost.** About 80 more bytes for each federated series of a pair.

**What is left.** [One case](../../open/one-address-for-a-federated-pair.md) behind one address.

**Test.** `TestAPairThatIsFederatedThroughOneAddressHasEachTurnOnce`, `TestAPairThatIsFederatedAtRandomHasEachTurnOnce` and `TestAFederatedServerThatLosesItsHostLeavesNoHole` in `internal/collector/scraper`.
