# A target that moves from a Prometheus to a slower collector that cannot reach it is a clean zero (open)

**How it showed.** A Prometheus scraped 20 targets every 5 s, and a collector failed to every 15 s. The Prometheus then dropped them, and 37 s later 14 were a clean 0 while their `up` was 0. In the other direction it was 1 of 12. With equal intervals it was none.

**Found by.** A tester of the last fixes.

**Cause.** By reading, the pusher's `up` of 1 closes the collector's failure, and its stale markers then end the series. A zero reopens only what another collector had.

**Fix.** None has been tried. The one to try has such a zero reopen what a pusher had too.

**Test.** `TestATargetIsFailingIfItMovesFromAPrometheusToASlowerCollectorThatCannotReachIt` in `internal/collector/scraper`, which is expected to fail.
