# A target that goes while a Prometheus and a collector both scrape it can stay in clean answers (open)

**How it showed.** Both read one discovery file, and 40 of 41 targets were taken out of it. 50 s later `sum(x)` was a clean 8. Version 0.2 gave 1.

**Found by.** A tester of recent fixes.

**Cause.** By reading, each one's stale markers are dropped, since the target seems to have moved to the other. The collector then has no target of that producer and retires it, which ends the series with its last value in the lookback.

**Fix.** None has been built or tried. Leaving the series overdue would name each such pod for a day, since its producer sends nothing more. The shard should remember that it has dropped one sender's marker, and save the other's.

**Test.** `TestATargetThatGoesWhileAPrometheusAndACollectorHaveItIsNotCounted`, which is expected to fail.
