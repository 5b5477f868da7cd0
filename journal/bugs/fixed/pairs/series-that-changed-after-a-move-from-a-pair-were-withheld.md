# After a move from a pair to a collector, series that changed were withheld

**How it showed.** A collector had every scrape, and both Prometheus servers had been stopped. For five minutes, any series that began or ended was a `gap` back to before the stop, and sums were refused.

**Found by.** An independent test of the guide to moving over.

**Cause.** A collector was left out when asking whether all senders were in trouble, so two silent replicas were all.

**Fix.** The time for which a collector has the target, and lacks nothing by its own fault, is no such trouble. A replica's torn scrape that is shown still is.

**Cost.** None.

**Test.** `TestSeriesMayChangeOnceACollectorHasTakenOverFromAPair`.
