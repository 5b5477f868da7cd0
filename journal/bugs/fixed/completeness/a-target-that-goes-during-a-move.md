# A target that went while a Prometheus and a collector both scraped it stayed in clean answers

**How it showed.** Both read one discovery file, and 40 of 41 targets were taken out of it. 50 s later `sum(x)` was a clean 8. Version 0.2 gave 1.

**Found by.** A tester of recent fixes.

**Cause.** Each one's stale markers were dropped, since the target seemed to have moved to the other. The collector then had no target of that producer and retired it, which ended the series with its last value in the lookback.

**Fix.** The shard remembers for each series that its pusher or its collector has let it go, until that sender has a value of it again. It then saves the other's marker, in either order. A collector's is moved to just after the pusher's last value, if that is newer. Leaving the series overdue would have named each such pod for a day.

**Test.** `TestATargetThatGoesWhileAPrometheusAndACollectorHaveItIsNotCounted`. `TestATargetMovesToAPrometheusThatOnceHadLetItGo` shows that a value undoes it.

**Cost.** It is part of format 5, and takes two spare bits of each series, in memory and in a checkpoint. It changes nothing while a second collector may have the target, or if the pusher's marker comes second and is older than the collector's last value.
