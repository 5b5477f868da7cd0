# A federated pair of Prometheus 2 and 3 counted buckets twice

**How it showed.** One server had been upgraded. Both `le="1"` and `le="1.0"` were saved, so a clean 90th percentile was 2.47 for 3.67, and a share was 1.6.

**Found by.** An independent test of clients.

**Cause.** `/federate` gives no types, so the scrape loop respells nothing, and the collector chose a server for each spelling.

**Fix.** The two are one series. It is saved as its target spells it, until no server has given that for five minutes. One scrape ends the old spelling and begins the new.
A server that has just been upgraded gives both for a lookback, and only the newer counts.

**Not chosen.** To save `le="1.0"` always would break the rules of a federated pair that has not been upgraded. To keep each series' first spelling would give a selector only some of the hosts.

**Cost.** Each bound of a federated pair is parsed at each scrape. A series that the Prometheus 3 gives first changes its spelling at its second scrape.
[A change of spelling](../../open/respelt-bounds-make-quantiles-spike.md) still divides a rate.

**A bug of the fix.** That first change [can page falsely](../../open/a-mixed-federated-pair-pages-as-it-settles.md). The fix stays, since the buckets counted twice for good without it.

**Test.** `TestAFederatedPairOfPrometheus2And3HasEachBucketOnce`.
