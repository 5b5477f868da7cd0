# A collector that federated a pair counted it twice

**How it showed.** The clean sum was 60 for 30, and it was refused once one of the pair had stopped.

**Found by.** An independent tester, on real processes.

**Cause.** A collector took the replica labels only out of its own external labels.

**Fix.** It takes them off scraped series too, unless they are the target's. Each series comes from one replica, until that has missed a scrape. The other's first sample is passed over if it could fake a reset.
A lane for each replica, as for pushes, would need a collector to keep several streams for one producer. So the other replica's samples are not saved, and a failover can leave a named gap of about an interval.

**Test.** `TestAFederatedPairCountsOnceAndOutlastsOneOfItsServers`.
